package tessera.graph.links.bundle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.engine.step.Lanes;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.ids.Boundaries;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Bins;
import tessera.graph.links.packed.Blocks;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;
import tessera.graph.links.route.KeyBlock;
import tessera.graph.links.route.Strip;

/** A bundle's links on their way from the order of their arrival into a route, sorted by target. */
final class Buckets {
  /** Sorted links and their counters then fit a core's own cache. */
  private static final int LINKS_EACH = 1 << 18;

  /** Dealing into more than this costs more than sorting larger ones. */
  private static final int MOST = 1024;

  private static final int SAMPLES_EACH = 32;

  private final List<Bucket> buckets = new ArrayList<>();
  private final Boundaries index;
  private final int columns;
  private final long links;

  /** Cuts buckets of equal size by a sample of the targets, which it sorts. */
  Buckets(long[] sample, long links, int columns, Cut cut, Blocks blocks) {
    this.links = links;
    this.columns = columns;
    Bits.sortUnsigned(sample);
    long[] starts = new long[countFor(links)];
    starts[0] = cut.least();
    int count = 1;
    for (int bucket = 1; bucket < starts.length && sample.length > 0; bucket++) {
      long start = sample[(int) ((long) bucket * sample.length / starts.length)];
      if (start != starts[count - 1]) {
        starts[count++] = start;
      }
    }
    for (int bucket = 0; bucket < count; bucket++) {
      long most = bucket + 1 < count ? starts[bucket + 1] - 1 : cut.most();
      buckets.add(new Bucket(starts[bucket], most, new Pile(blocks, columns)));
    }
    index = new Boundaries(Arrays.copyOf(starts, count));
  }

  private static int countFor(long links) {
    return Math.clamp(Math.max(links / LINKS_EACH, Math.min(16, links >> 10)), 1, MOST);
  }

  /** How many links each sampled one should stand for. */
  static long linksEachSample(long links) {
    return Math.max(1, links / ((long) SAMPLES_EACH * countFor(links)));
  }

  /** One lane's way in. */
  final class Dealer {
    private final Bins bins = new Bins(buckets.size(), columns, links);
    private final int[] bucketOf = new int[Run.MAX_LINKS];
    private final Bins.Outlet outlet = (bucket, run) -> buckets.get(bucket).pile().add(run);

    void deal(long[][] batch, int count) {
      index.floors(batch[Run.TARGET], count, bucketOf);
      bins.deal(batch, bucketOf, count, outlet);
    }

    void flush() {
      bins.flush(outlet);
    }
  }

  /** Gives the buckets their places in a few large arrays, which a collector leaves alone. */
  void allocateRoute(Lanes lanes) throws IOException {
    List<List<Bucket>> groups = new ArrayList<>();
    long filled = 0;
    for (Bucket bucket : buckets) {
      long bytes = (long) Integer.BYTES * bucket.pile().links();
      if (groups.isEmpty() || filled + bytes > Blocks.LARGE_ARRAY_BYTES) {
        groups.add(new ArrayList<>());
        filled = 0;
      }
      groups.getLast().add(bucket);
      filled += bytes;
    }
    lanes.forEach(groups.size(), (_, group) -> allocate(groups.get(group)));
  }

  private void allocate(List<Bucket> group) {
    int size = group.stream().mapToInt(bucket -> bucket.pile().links()).sum();
    int[] sorted = new int[size];
    double[] weights = columns > Run.WEIGHT ? new double[size] : null;
    int offset = 0;
    for (Bucket bucket : group) {
      bucket.place(sorted, weights, offset);
      offset += bucket.pile().links();
    }
  }

  void sort(Ranges ranges, Lanes lanes) throws IOException {
    List<Bucket> largestFirst =
        buckets.stream().sorted(Comparator.comparingInt(bucket -> -bucket.pile().links())).toList();
    List<IdCounts> laneCounts =
        IntStream.range(0, lanes.count()).mapToObj(_ -> new IdCounts()).toList();
    byte[][] scratch = new byte[lanes.count()][KeyBlock.SCRATCH_BYTES];
    lanes.forEach(
        buckets.size(),
        (lane, item) ->
            largestFirst
                .get(item)
                .sort(laneCounts.get(lane.index()), scratch[lane.index()], ranges, lane));
  }

  List<KeyBlock> keys() {
    return buckets.stream().flatMap(bucket -> bucket.keys().stream()).toList();
  }

  /** All strips in the order of their targets, each counting keys from its partition's first. */
  List<Strip> strips() {
    List<Strip> strips = new ArrayList<>();
    for (Bucket bucket : buckets) {
      Strip before = strips.isEmpty() ? null : strips.getLast();
      for (Strip strip : bucket.strips()) {
        strips.add(
            before != null && before.partition() == strip.partition()
                ? strip.after(before.firstKey() + before.keys())
                : strip);
      }
    }
    return strips;
  }
}
