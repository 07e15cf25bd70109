package tessera.graph.links.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.bundle.Bundle;
import tessera.graph.links.bundle.HeldLinks;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.route.KeyBlock;

/**
 * Sends bundles' keys to the partitions that their values will go to. Relays learn from the keys
 * that pass them which values they can combine.
 */
final class IntroduceStep implements Step {
  /** What the workers hold in all. */
  record Report(long pages, long links) {}

  /** Blocks of one bundle for one partition. One lane sends them, so they tend to stay in order. */
  private record Delivery(long bundle, List<KeyBlock> blocks) {}

  private final HeldLinks heldLinks;
  private final Placement placement;
  private final int worker;
  private final Order.Introduce order;
  private final boolean sendsAlong;
  private final BitSet bare = new BitSet();

  /** By partition, then by bundle. */
  private final Map<Integer, Map<Long, List<KeyBlock>>> received = new TreeMap<>();

  /** Those for bare partitions only: no others are sent by every bundle. */
  private final PassingKeys passing;

  IntroduceStep(
      HeldLinks heldLinks,
      Placement placement,
      int worker,
      Order.Introduce order,
      GraphInput input) {
    this.heldLinks = heldLinks;
    this.placement = placement;
    this.worker = worker;
    this.order = order;
    sendsAlong = input.use() != GraphInput.Use.FOLLOW;
    Arrays.stream(order.bare()).forEach(bare::set);
    passing = new PassingKeys(placement.machines().get(worker).heapBytes());
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    List<Delivery> deliveries = new ArrayList<>();
    for (Bundle bundle : heldLinks.bundles()) {
      boolean stranger = Arrays.binarySearch(order.strangers(), bundle.identity()) >= 0;
      Map<Integer, List<KeyBlock>> byPartition = new TreeMap<>();
      for (KeyBlock block : bundle.keys()) {
        if (stranger || bare.get(block.partition())) {
          byPartition.computeIfAbsent(block.partition(), _ -> new ArrayList<>()).add(block);
        }
      }
      byPartition.values().forEach(each -> deliveries.add(new Delivery(bundle.identity(), each)));
    }
    // Each worker starts elsewhere, so that they do not all send to the same one at once.
    int start = (int) ((long) deliveries.size() * worker / placement.workers());
    lanes.forEach(
        deliveries.size(),
        (lane, item) -> send(deliveries.get((start + item) % deliveries.size()), lane));
  }

  private void send(Delivery delivery, Lane lane) {
    for (KeyBlock block : delivery.blocks()) {
      int bytes = Long.BYTES + 3 * Integer.BYTES + block.runs().length;
      lane.parcel(placement.ownerOf(block.partition()), bytes)
          .putLong(delivery.bundle())
          .putInt(block.partition())
          .putInt(block.channel())
          .putInt(block.count())
          .put(block.runs());
      lane.send();
    }
  }

  @Override
  public void receive(ByteBuffer parcel) {
    long bundle = parcel.getLong();
    KeyBlock block = read(parcel);
    synchronized (received) {
      received
          .computeIfAbsent(block.partition(), _ -> new TreeMap<>())
          .computeIfAbsent(bundle, _ -> new ArrayList<>())
          .add(block);
    }
  }

  @Override
  public boolean hold(ByteBuffer parcel, int slot) {
    long bundle = parcel.getLong();
    KeyBlock block = read(parcel);
    if (sendsAlong && block.channel() == KeyBlock.ROUTE && bare.get(block.partition())) {
      passing.add(bundle, block);
    }
    return false;
  }

  private static KeyBlock read(ByteBuffer parcel) {
    KeyBlock block =
        new KeyBlock(
            parcel.getInt(), parcel.getInt(), parcel.getInt(), new byte[parcel.remaining()]);
    parcel.get(block.runs());
    return block;
  }

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    heldLinks.learn(order.bare(), passing.drain(lanes));
    heldLinks.settle(received, order.bundles(), lanes);
    List<LinkPartition> members = heldLinks.members();
    return Wire.encode(
        Report.class,
        new Report(
            members.stream().mapToLong(member -> member.pages().count()).sum(),
            members.stream().mapToLong(LinkPartition::links).sum()));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Report one = Wire.decode(Report.class, report);
    Report two = Wire.decode(Report.class, other);
    return Wire.encode(Report.class, new Report(one.pages + two.pages, one.links + two.links));
  }
}
