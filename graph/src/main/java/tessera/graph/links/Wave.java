package tessera.graph.links;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.graph.links.bundle.Bundle;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.route.Fan;
import tessera.graph.links.route.Ferry;
import tessera.graph.links.route.KeyBlock;
import tessera.graph.links.route.Scan;
import tessera.graph.links.route.Strip;

/**
 * A value for each of a worker's pages, on its way along their links. Kernels fill in their
 * partitions' slots, and then all lanes scan the routes. It is used again in every round of one
 * epoch.
 *
 * <p>After the caller's header, a parcel holds a {@link Label} and then bare values: one for each
 * key of a strip, or the one value of a fan.
 */
public final class Wave {
  /** Where a parcel's values are to go. */
  public interface Destination {
    /** Merges value i into page {@code pages[first + i]}. */
    void mergeEach(int partition, int[] pages, int first, long[] values, int count);

    /** Merges the value into each of the pages. */
    void mergeAll(int partition, int[] pages, long value);
  }

  private final LinkTable table;
  private final Placement placement;
  private final Destination local;
  private final List<Bundle> bundles;
  private final List<long[]> values = new ArrayList<>();

  private final boolean[] filled;
  private final long silence;
  private final byte[] header;
  private final Consumer<Scan> combiner;
  private final int worker;
  private Scan[] scans = new Scan[0];

  /**
   * Makes room for the values.
   *
   * @param silence the value that the combiner takes as nothing sent
   * @param header what each parcel begins with
   * @param combiner calls the method that suits the merge
   * @param local takes what is for this worker, which needs no parcel
   */
  public Wave(
      LinkTable table,
      Placement placement,
      int worker,
      long silence,
      byte[] header,
      Consumer<Scan> combiner,
      Destination local) {
    this.table = table;
    this.local = local;
    this.placement = placement;
    this.worker = worker;
    this.silence = silence;
    this.header = header;
    this.combiner = combiner;
    bundles = List.copyOf(table.heldLinks().bundles());
    filled = new boolean[placement.partitions()];
    for (Bundle bundle : bundles) {
      long[] slots = new long[bundle.route().slots()];
      if (silence != 0) {
        Arrays.fill(slots, silence);
      }
      values.add(slots);
    }
  }

  public long bytes() {
    return values.stream().mapToLong(slots -> (long) Long.BYTES * slots.length).sum();
  }

  /** The array in which the caller must now set every one of the member's slots. */
  public long[] fill(LinkPartition member) {
    filled[member.partition()] = true;
    int bundle = 0;
    while (!bundles.get(bundle).members().contains(member)) {
      bundle++;
    }
    return values.get(bundle);
  }

  /** Sends what was filled in since the last call, if anything was. */
  public void send(Lanes lanes) throws IOException {
    if (bundles.stream().flatMap(each -> each.members().stream()).noneMatch(this::isFilled)) {
      return;
    }
    for (int i = 0; i < bundles.size(); i++) {
      for (LinkPartition member : bundles.get(i).members()) {
        if (!isFilled(member)) {
          Arrays.fill(values.get(i), member.firstSlot(), member.endSlot(), silence);
        }
        filled[member.partition()] = false;
      }
    }
    if (scans.length != lanes.count()) {
      scans = Stream.generate(Scan::new).limit(lanes.count()).toArray(Scan[]::new);
    }
    for (int i = 0; i < bundles.size(); i++) {
      send(bundles.get(i), values.get(i), lanes);
    }
  }

  /** Takes a parcel from just after its header. */
  public static void receive(LinkTable table, ByteBuffer parcel, Destination destination) {
    Label label = Label.read(parcel);
    LinkPartition member = table.member(label.partition());
    synchronized (member) {
      long[] values = member.unpacked(Octets.padded(label.count()));
      label.unpack(parcel, values);
      deliver(member, label, values, destination);
    }
  }

  private boolean isFilled(LinkPartition member) {
    return filled[member.partition()];
  }

  private void send(Bundle bundle, long[] slots, Lanes lanes) throws IOException {
    lanes.forEach(
        bundle.fans().size(), (lane, fan) -> send(bundle, bundle.fans().get(fan), slots, lane));
    for (List<Ferry> leg : bundle.route().legs()) {
      int[] segments = bundle.route().segments();
      lanes.forEach(segments.length, (lane, item) -> carry(leg, segments[item], slots, lane));
      // Each worker starts elsewhere, so that they do not all send to the same one at once.
      int first = (int) ((long) leg.size() * worker / placement.workers());
      lanes.forEach(
          leg.size(),
          (lane, item) -> send(bundle, leg.get((first + item) % leg.size()), slots, lane));
    }
  }

  private void carry(List<Ferry> leg, int segment, long[] slots, Lane lane) {
    scans[lane.index()].totals()[0] = Ferry.fetchSegment(segment, slots);
    for (Ferry ferry : leg) {
      ferry.carry(segment, slots);
    }
  }

  private void send(Bundle bundle, Ferry ferry, long[] slots, Lane lane) {
    scans[lane.index()].totals()[0] = ferry.fetchLanding(slots) + ferry.fetchNear(slots);
    for (Strip strip : ferry.strips()) {
      send(bundle, strip, slots, lane);
    }
  }

  private void send(Bundle bundle, Strip strip, long[] slots, Lane lane) {
    combiner.accept(scans[lane.index()].over(strip, slots));
    send(bundle, strip.partition(), KeyBlock.ROUTE, strip.firstKey(), strip.keys(), lane);
  }

  private void send(Bundle bundle, Fan fan, long[] slots, Lane lane) {
    for (int partition : fan.partitions()) {
      scans[lane.index()].totals()[0] = slots[fan.slot()];
      send(bundle, partition, fan.channel(), 0, 1, lane);
    }
  }

  /** Sends the first of the lane's totals. */
  private void send(Bundle bundle, int partition, int channel, int firstKey, int count, Lane lane) {
    long[] combined = scans[lane.index()].totals();
    int owner = placement.ownerOf(partition);
    Label label = new Label(partition, new long[] {bundle.identity()}, channel, firstKey, count);
    if (owner == worker) {
      deliver(table.member(partition), label, combined, local);
    } else {
      label.send(header, combined, owner, lane);
    }
  }

  private static void deliver(
      LinkPartition member, Label label, long[] values, Destination destination) {
    int[] pages = member.pagesOf(label.bundles(), label.channel());
    if (label.channel() == KeyBlock.ROUTE) {
      destination.mergeEach(member.partition(), pages, label.firstKey(), values, label.count());
    } else {
      destination.mergeAll(member.partition(), pages, values[0]);
    }
  }
}
