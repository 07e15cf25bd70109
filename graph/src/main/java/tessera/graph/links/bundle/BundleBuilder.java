package tessera.graph.links.bundle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.graph.GraphInput;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Bins;
import tessera.graph.links.packed.Blocks;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;
import tessera.graph.links.route.Fan;
import tessera.graph.links.route.KeyBlock;
import tessera.graph.links.route.Route;

/**
 * Turns what the shuffle brought into a bundle, in three passes: number each partition's sources,
 * deal the links into buckets by target, and sort each bucket.
 */
public final class BundleBuilder {
  private final GraphInput input;
  private final Cut cut;
  private final Ranges ranges;
  private final Blocks blocks;
  private final int columns;
  private final boolean sendsAlong;

  public BundleBuilder(GraphInput input, Cut cut, Ranges ranges, Blocks blocks) {
    this.input = input;
    this.cut = cut;
    this.ranges = ranges;
    this.blocks = blocks;
    columns = Run.columnsFor(input);
    sendsAlong = input.use() != GraphInput.Use.FOLLOW;
  }

  /** Drains the inboxes, which are in the order of their partitions. */
  public Bundle build(List<Inbox> inboxes, Lanes lanes) throws IOException {
    List<Draft> drafts = inboxes.stream().map(Draft::new).toList();
    List<Draft> largestFirst =
        drafts.stream().sorted(Comparator.comparingInt(draft -> -draft.links)).toList();
    long links = drafts.stream().mapToLong(draft -> draft.links).sum();
    lanes.forEach(drafts.size(), (lane, item) -> largestFirst.get(item).number(links, lane));

    int slots = 0;
    for (Draft draft : drafts) {
      draft.firstSlot = slots;
      slots = Math.addExact(slots, draft.sources().count() + 1);
    }
    long[] sample = drafts.stream().flatMapToLong(draft -> draft.targets.build()).toArray();
    List<Popular> popular = Popular.among(sample, links);
    Buckets buckets = new Buckets(sample, links, columns, cut, blocks);
    List<Buckets.Dealer> dealers =
        IntStream.range(0, lanes.count()).mapToObj(_ -> buckets.new Dealer()).toList();
    lanes.forEach(
        drafts.size(),
        (lane, item) -> largestFirst.get(item).deal(dealers.get(lane.index()), lane));
    lanes.forEach(dealers.size(), (_, item) -> dealers.get(item).flush());

    if (sendsAlong) {
      buckets.allocateRoute(lanes);
    }
    buckets.sort(ranges, lanes);
    List<KeyBlock> keys = new ArrayList<>(buckets.keys());
    List<Fan> fans = buildFans(drafts, keys, lanes);
    Route route = Route.of(buckets.strips(), slots, lanes);
    return Bundle.of(drafts.stream().map(Draft::member).toList(), route, fans, keys, popular);
  }

  /** Adds the fans' keys to the list. */
  private List<Fan> buildFans(List<Draft> drafts, List<KeyBlock> keys, Lanes lanes)
      throws IOException {
    record Found(int slot, Pile targets, List<KeyBlock> keys) {}
    List<Found> found = new ArrayList<>();
    for (Draft draft : drafts) {
      for (int slot = 0; slot < draft.fans.size(); slot++) {
        found.add(new Found(draft.firstSlot + slot, draft.fans.get(slot), new ArrayList<>()));
      }
    }
    lanes.forEach(
        found.size(),
        (lane, item) -> {
          Found fan = found.get(item);
          fan.keys().addAll(Fan.keys(item + 1, fan.targets(), ranges, lane));
        });
    List<Fan> fans = new ArrayList<>();
    for (Found fan : found) {
      int[] partitions = fan.keys().stream().mapToInt(KeyBlock::partition).distinct().toArray();
      fans.add(new Fan(fans.size() + 1, fan.slot(), partitions));
      keys.addAll(fan.keys());
    }
    return fans;
  }

  /** A partition on its way to becoming a member. */
  private final class Draft {
    private final Inbox inbox;
    private final int links;
    private final LongStream.Builder targets = LongStream.builder();

    /** The targets of each fan, by slot. */
    private final List<Pile> fans = new ArrayList<>();

    private IdCounts counts = new IdCounts();
    private @Nullable Sources sources;
    private @Nullable Adjacency adjacency;
    private int firstSlot;
    private long unsampled;

    Draft(Inbox inbox) {
      this.inbox = inbox;
      links = inbox.links().links();
    }

    Sources sources() {
      return Objects.requireNonNull(sources);
    }

    LinkPartition member() {
      return new LinkPartition(inbox.partition(), links, firstSlot, sources(), adjacency);
    }

    void number(long bundleLinks, Lane lane) {
      int range = ranges.rangeOfPartition(inbox.partition());
      cut.reset(counts, ranges, range, (long) links + inbox.lonePages().links());
      sources = Sources.number(inbox, counts, input.weighted(), lane);
      long linksEach = Buckets.linksEachSample(bundleLinks);
      inbox
          .links()
          .read(
              lane,
              run -> {
                unsampled += run.count();
                if (unsampled >= linksEach) {
                  unsampled %= linksEach;
                  targets.add(run.first(Run.TARGET));
                }
              });
    }

    void deal(Buckets.Dealer buckets, Lane lane) {
      if (input.use() != GraphInput.Use.SEND_ALONG) {
        adjacency = new Adjacency(sources(), Bits.toHold(cut.most()) > 32, input.weighted());
      }
      int fanCount = sendsAlong && !input.weighted() ? sources().countFrom(Fan.DEGREE) : 0;
      while (fans.size() < fanCount) {
        fans.add(new Pile(blocks, 1));
      }
      Bins fanBins = new Bins(Math.max(1, fanCount), 1, links);
      Bins.Outlet toFan = (slot, run) -> fans.get(slot).add(run);
      long[][] batch = new long[columns][Run.MAX_LINKS];
      int[] slots = new int[Run.MAX_LINKS];
      long[][] fanTargets = new long[1][Run.MAX_LINKS];
      inbox
          .links()
          .drain(
              lane,
              run -> {
                int count = run.count();
                for (int column = 0; column < columns; column++) {
                  run.unpack(column, batch[column]);
                }
                counts.lookUp(batch[Run.SOURCE], count, slots);
                if (adjacency != null) {
                  adjacency.add(slots, batch, count);
                }
                int kept = relabel(batch, slots, count, fanTargets[0]);
                fanBins.deal(fanTargets, slots, count - kept, toFan);
                buckets.deal(batch, kept);
              });
      fanBins.flush(toFan);
      counts = new IdCounts();
    }

    /**
     * Replaces sources by their slots in the bundle, and returns how many links are left in the
     * batch. Those of fans leave it: their targets and slots go to the front of the other arrays.
     */
    private int relabel(long[][] batch, int[] slots, int count, long[] fanTargets) {
      long[] labels = batch[Run.SOURCE];
      if (fans.isEmpty()) {
        for (int i = 0; i < count; i++) {
          labels[i] = (long) firstSlot + slots[i];
        }
        return count;
      }
      int kept = 0;
      for (int i = 0, fanCount = fans.size(); i < count; i++) {
        int slot = slots[i];
        long target = batch[Run.TARGET][i];
        labels[kept] = (long) firstSlot + slot;
        batch[Run.TARGET][kept] = target;
        slots[i - kept] = slot;
        fanTargets[i - kept] = target;
        kept += (fanCount - 1 - slot) >>> 31;
      }
      return kept;
    }
  }
}
