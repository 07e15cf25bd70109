package tessera.graph.links.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.bundle.Bundle;
import tessera.graph.links.bundle.BundleBuilder;
import tessera.graph.links.bundle.HeldLinks;
import tessera.graph.links.bundle.Inbox;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Bins;
import tessera.graph.links.packed.Blocks;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;
import tessera.graph.links.share.Reading;
import tessera.storage.links.LinkSource;

/**
 * Sends links to the owners of their sources, who build a bundle from them. A parcel is a
 * partition's number, whether it is of lone pages, and one run. The report lists the new bundles.
 */
final class ShuffleStep implements Step {
  private static final int BLOCKS_AN_ITEM = 64;

  private final GraphInput input;
  private final LinkSource source;
  private final Placement placement;
  private final Order.Shuffle order;
  private final List<Reading> readings;
  private final HeldLinks heldLinks;
  private final Parsed parsed;
  private final Ranges ranges;
  private final int linkColumns;

  /** For each range, 1 if its partition is wanted and otherwise 0. */
  private final int[] wanted;

  private final @Nullable Inbox[] inboxes;
  private final List<Inbox> owned = new ArrayList<>();

  ShuffleStep(
      GraphInput input,
      LinkSource source,
      Placement placement,
      int worker,
      Order.Shuffle order,
      List<Reading> readings,
      HeldLinks heldLinks,
      Parsed parsed) {
    this.input = input;
    this.source = source;
    this.placement = placement;
    this.order = order;
    this.readings = readings;
    this.heldLinks = heldLinks;
    this.parsed = parsed;
    ranges = heldLinks.ranges();
    linkColumns = Run.columnsFor(input);
    inboxes = new Inbox[placement.partitions()];
    BitSet partitions = new BitSet();
    for (int partition : order.wanted()) {
      partitions.set(partition);
      if (placement.ownerOf(partition) == worker) {
        Blocks blocks = parsed.blocks();
        Inbox inbox = new Inbox(partition, new Pile(blocks, linkColumns), new Pile(blocks, 1));
        inboxes[partition] = inbox;
        owned.add(inbox);
      }
    }
    wanted =
        IntStream.range(0, ranges.count())
            .map(range -> partitions.get(ranges.partition(range)) ? 1 : 0)
            .toArray();
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    send(lanes, parsed.links(), false);
    send(lanes, parsed.lonePages(), true);
  }

  private void send(Lanes lanes, List<Pile> piles, boolean lone) throws IOException {
    record Slice(Pile pile, int from, int to) {}
    List<Slice> slices = new ArrayList<>();
    for (Pile pile : piles) {
      for (int from = 0; from < pile.blocks(); from += BLOCKS_AN_ITEM) {
        slices.add(new Slice(pile, from, Math.min(pile.blocks(), from + BLOCKS_AN_ITEM)));
      }
    }
    List<Reading> unread = readings.stream().filter(reading -> reading.lone() == lone).toList();
    if (slices.isEmpty() && unread.isEmpty()) {
      return;
    }
    List<Dealer> dealers =
        IntStream.range(0, lanes.count()).mapToObj(_ -> new Dealer(lone)).toList();
    lanes.forEach(
        slices.size(),
        (lane, item) -> {
          Slice slice = slices.get(item);
          Dealer dealer = dealers.get(lane.index());
          Bins.Outlet outlet = outlet(lane, lone);
          slice.pile().drain(lane, slice.from(), slice.to(), run -> dealer.deal(run, outlet));
        });
    lanes.forEach(
        unread.size(),
        (lane, item) -> {
          Dealer dealer = dealers.get(lane.index());
          Bins.Outlet outlet = outlet(lane, lone);
          unread
              .get(item)
              .read(source, input, lane, (links, count) -> dealer.dealWanted(links, count, outlet));
        });
    lanes.forEach(dealers.size(), (lane, item) -> dealers.get(item).bins.flush(outlet(lane, lone)));
  }

  private Bins.Outlet outlet(Lane lane, boolean lone) {
    return (range, run) -> {
      int partition = ranges.partition(range);

      int length = run.length();
      lane.parcel(placement.ownerOf(partition), Integer.BYTES + 1 + length)
          .putInt(partition)
          .put((byte) (lone ? 1 : 0))
          .put(run.array(), run.offset(), length);
      lane.send();
    };
  }

  @Override
  public void receive(ByteBuffer parcel) {
    Inbox inbox = Objects.requireNonNull(inboxes[parcel.getInt()], "links for another worker");
    boolean lone = parcel.get() != 0;
    Run run = new Run(lone ? 1 : linkColumns);
    run.moveTo(parcel.array(), parcel.arrayOffset() + parcel.position());
    (lone ? inbox.lonePages() : inbox.links()).add(run);
  }

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    if (owned.isEmpty()) {
      parsed.blocks().discard();
      return Wire.encode(long[].class, new long[0]);
    }
    Bundle bundle =
        new BundleBuilder(input, order.cut(), ranges, parsed.blocks()).build(owned, lanes);
    parsed.blocks().discard();
    heldLinks.add(bundle);
    return Wire.encode(long[].class, new long[] {bundle.identity()});
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        long[].class,
        Bits.concatenate(Wire.decode(long[].class, report), Wire.decode(long[].class, other)));
  }

  /** One lane's bins, one for each range. */
  private final class Dealer {
    private final long[][] unpacked;
    private final Bins bins;
    private final int[] rangeOf = new int[Run.MAX_LINKS];
    private final int[] chosen = new int[Run.MAX_LINKS];

    Dealer(boolean lone) {
      unpacked = new long[lone ? 1 : linkColumns][Run.MAX_LINKS];
      bins = new Bins(ranges.count(), unpacked.length, order.links() / placement.workers());
    }

    /** Takes parsed links, all of which are wanted. */
    void deal(Run run, Bins.Outlet outlet) {
      // In an input that is sorted by source, nearly every run goes on as it is.
      int range = ranges.rangeOf(run.least(Run.SOURCE));
      if (range == ranges.rangeOf(run.most(Run.SOURCE))) {
        outlet.accept(range, run);
        return;
      }
      for (int column = 0; column < unpacked.length; column++) {
        run.unpack(column, unpacked[column]);
      }
      deal(run.count(), outlet);
    }

    /** Takes links that are being read again, most of which other workers still hold. */
    void dealWanted(long[][] columns, int count, Bins.Outlet outlet) {
      for (int from = 0; from < count; from += Run.MAX_LINKS) {
        int kept = choose(columns[Run.SOURCE], from, Math.min(count, from + Run.MAX_LINKS));
        for (int column = 0; column < columns.length; column++) {
          for (int i = 0; i < kept; i++) {
            unpacked[column][i] = columns[column][chosen[i]];
          }
        }
        deal(kept, outlet);
      }
    }

    private int choose(long[] sources, int from, int to) {
      int kept = 0;
      for (int i = from; i < to; i++) {
        chosen[kept] = i;
        kept += wanted[ranges.rangeOf(sources[i])];
      }
      return kept;
    }

    private void deal(int count, Bins.Outlet outlet) {
      ranges.rangesOf(unpacked[Run.SOURCE], count, rangeOf);
      bins.deal(unpacked, rangeOf, count, outlet);
    }
  }
}
