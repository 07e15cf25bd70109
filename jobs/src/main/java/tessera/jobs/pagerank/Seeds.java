package tessera.jobs.pagerank;

import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.ExactTotal;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.VertexValues;

/**
 * The pages of {@code --seeds}. As in TrustRank, they take the place of all pages as the teleport
 * set: the pages on which ranks start, and which share the random jump and the rank of pages
 * without links, in proportion to their weights. A repeated seed has the greatest of its weights.
 *
 * <p>No list is too long for the heap. Seeds are collected in the array that will hold the ranks,
 * and kept as a bit for each page. Those that the graph lacks are counted a slice at a time.
 */
final class Seeds {
  /** The least that the ranks' exact sum can hold, so that no number of repeats exceeds it. */
  private static final double MARK = 0x1p-60;

  private static final int BATCH = 1 << 14;

  /** A slice's hash table takes about an eighth of a heap, even if one worker has all of it. */
  private static final int HEAP_BYTES_PER_ABSENT_SEED = 512;

  /** Added to a slice's count before the next is sized by it, since a small count may be chance. */
  private static final int COUNT_MARGIN = 1000;

  /** The seeds whose hashes leave a remainder of at least {@code from}, and below {@code to}. */
  record Slice(long from, long to, long divisor) {
    boolean contains(long hash) {
      long remainder = Math.floorMod(Partitioner.mix(hash), divisor);
      return remainder >= from && remainder < to;
    }
  }

  record WeightRange(double least, double most) {
    WeightRange with(WeightRange other) {
      return new WeightRange(Math.min(least, other.least), Math.max(most, other.most));
    }
  }

  private final String location;
  private final Graph links;
  private final DoubleTable marks;
  private final VertexValues file;

  /** A bit for each of 64 consecutive pages of a partition, under the id of the first. */
  private final LongTable words;

  /** Empty if all the seeds weigh the same. Otherwise the heaviest has 1. */
  private final DoubleTable weights;

  private final Aggregate<WeightRange> weightRange;
  private final Aggregate<ExactTotal> totalWeight;
  private final Kernel<Double> readWeights;
  private final Kernel<Codec.Nothing> addWeights;
  private final LongAggregate absentLines;
  private final LongAggregate absent;
  private final LongAggregate found;
  private final Aggregate<Long> leastHeapBytes;
  private final Derived<BitSet> own;
  private final Kernel<Codec.Nothing> markPages;
  private final Kernel<Codec.Nothing> markSeeds;
  private final Kernel<Codec.Nothing> keep;
  private final Kernel<Slice> listAbsent;
  private final Kernel<Codec.Nothing> countAbsent;

  /** {@code marks} is the table of the ranks, which is free until {@link #load} returns. */
  Seeds(Tables tables, Graph links, String location, DoubleTable marks) {
    this.location = location;
    this.links = links;
    this.marks = marks;
    file = VertexValues.declareIds(tables, "seed-file", location);
    words = tables.longs("seed-bits", links.ranges(), Merge.sum());
    // Text ids that the graph lacks all have one number, so they are told apart by their hashes.
    LongTable hashes = tables.longs("seed-hashes", Partitioner.hash(), Merge.max(), Lifetime.ROUND);
    absentLines = tables.longAggregate("absent-seed-lines", Merge.sum());
    absent = tables.longAggregate("absent-seeds", Merge.sum());
    found = tables.longAggregate("found-seeds", Merge.sum());
    leastHeapBytes = tables.aggregate("least-heap", Codec.LONG, Math::min);
    own = tables.derived("own-seeds", this::indexesOfSeeds);
    keep = tables.kernel("keep-seeds", this::keep);
    markPages =
        tables.kernel(
            "mark-pages",
            partition -> partition.of(links).forEachVertex(page -> page.update(marks, MARK)));
    markSeeds = tables.kernel("read-seeds", this::markSeeds);
    listAbsent =
        tables.kernel(
            "list-absent-seeds",
            Codec.ofRecord(Slice.class),
            (partition, slice) -> {
              LongTable.View listed = partition.of(hashes);
              read(partition, slice::contains, (_, _) -> {}, hash -> listed.update(hash, 1));
            });
    countAbsent =
        tables.kernel(
            "count-absent-seeds",
            partition -> partition.of(hashes).forEach((_, _) -> partition.update(absent, 1)));
    weights = tables.doubles("seed-weights", links.ranges(), Merge.max());
    weightRange =
        tables.aggregate("seed-weight-range", Codec.ofRecord(WeightRange.class), WeightRange::with);
    totalWeight = tables.aggregate("seed-weight", ExactTotal.CODEC, ExactTotal::merge);
    readWeights =
        tables.kernel(
            "read-seed-weights",
            Codec.DOUBLE,
            (partition, most) -> {
              DoubleTable.View kept = partition.of(weights);
              read(partition, _ -> true, (id, weight) -> kept.update(id, weight / most), _ -> {});
            });
    addWeights =
        tables.kernel(
            "add-seed-weights",
            partition -> {
              ExactTotal total = new ExactTotal();
              partition.of(weights).forEach((_, weight) -> total.add(weight));
              partition.update(totalWeight, total);
            });
  }

  /** The weights of a partition's pages in the teleport set, which are 0 outside it. */
  static ToDoubleFunction<Graph.Vertex> teleportWeights(
      Optional<Seeds> seeds, Partition partition) {
    if (seeds.isEmpty()) {
      return _ -> 1;
    }
    BitSet own = partition.get(seeds.get().own);
    DoubleTable.View weights = partition.of(seeds.get().weights);
    return page -> {
      if (!own.get(page.index())) {
        return 0;
      }
      double weight = weights.get(page.id());
      return weight == Double.NEGATIVE_INFINITY ? 1 : weight;
    };
  }

  /** Returns the total weight of those in the graph. Call it before any other pass. */
  double load(Controller controller) {
    controller.pass(markPages);
    controller.pass(markSeeds);
    long sliceLines = controller.get(leastHeapBytes).orElseThrow() / HEAP_BYTES_PER_ABSENT_SEED;
    long lines = controller.get(absentLines);
    Optional<WeightRange> range = controller.get(weightRange);
    controller.pass(keep);
    long seeds = controller.get(found);
    long leftOut = countInSlices(lines, sliceLines, slice -> countAbsent(controller, slice));
    if (seeds == 0) {
      throw new BadInputException(
          "%s: none of its %d seeds is in the graph".formatted(location, leftOut));
    }
    noteAbsent(controller, leftOut, seeds);
    if (range.orElseThrow().most == 0) {
      throw new BadInputException(
          location + ": all its seeds that are in the graph have the weight 0");
    } else if (range.get().least == range.get().most) {
      return (double) seeds;
    }
    controller.pass(markPages);
    controller.pass(readWeights, range.get().most);
    controller.pass(addWeights);
    return controller.get(totalWeight).orElseThrow().value();
  }

  static void noteAbsent(Controller controller, long absent, long found) {
    if (absent > 0) {
      controller.note(
          "%d of %d seeds are not in the graph, and are left out"
              .formatted(absent, absent + found));
    }
  }

  /**
   * Adds up the distinct seeds on so many lines, in slices of about {@code most} at most. Lines may
   * repeat, so a slice that held few is followed by a wider one.
   */
  static long countInSlices(long lines, long most, ToLongFunction<Slice> distinctIn) {
    long divisor = Math.ceilDiv(lines, most);
    long total = 0;
    long from = 0;
    long width = 1;
    while (from < divisor) {
      long to = Math.min(divisor, from + width);
      long count = distinctIn.applyAsLong(new Slice(from, to, divisor));
      total += count;
      width = Math.max(1, (to - from) * most / (count + COUNT_MARGIN));
      from = to;
    }
    return total;
  }

  private long countAbsent(Controller controller, Slice slice) {
    controller.pass(markPages);
    controller.pass(listAbsent, slice);
    controller.pass(countAbsent);
    return controller.get(absent);
  }

  private void markSeeds(Partition partition) {
    DoubleTable.View seeds = partition.of(marks);
    DoubleSummaryStatistics seen = new DoubleSummaryStatistics();
    DoubleTable.Visitor mark =
        (id, weight) -> {
          seeds.update(id, MARK);
          seen.accept(weight);
        };
    read(partition, _ -> true, mark, _ -> partition.update(absentLines, 1));
    if (seen.getCount() > 0) {
      partition.update(weightRange, new WeightRange(seen.getMin(), seen.getMax()));
    }
    partition.update(leastHeapBytes, Runtime.getRuntime().maxMemory());
  }

  private BitSet indexesOfSeeds(Partition partition) {
    Graph.View pages = partition.of(links);
    long[] bits = new long[Math.ceilDiv(pages.size(), Long.SIZE)];
    Arrays.setAll(bits, word -> partition.of(words).get(pages.idAt(word * Long.SIZE)));
    return BitSet.valueOf(bits);
  }

  private void keep(Partition partition) {
    Graph.View pages = partition.of(links);
    LongTable.View kept = partition.of(words);
    int[] next = {0};
    pages.forEachVertex(
        page -> {
          int index = next[0]++;
          if (page.get(marks) > 0) {
            kept.update(pages.idAt(index - index % Long.SIZE), 1L << (index % Long.SIZE));
            partition.update(found, 1);
          }
        });
  }

  /**
   * Just after {@link #markPages}: reads a partition's share of the seeds that have wanted hashes,
   * and passes on the ids and weights of those that are pages, and the hashes of the others.
   */
  private void read(
      Partition partition, LongPredicate wanted, DoubleTable.Visitor pages, LongConsumer others) {
    Batch batch = new Batch(partition.of(marks), pages, others);
    VertexValues.WeightedVisitor take =
        (id, hash, weight) -> {
          if (wanted.test(hash)) {
            batch.add(id, hash, weight);
          }
        };
    partition.of(file).forEachWeighted(partition.of(links).ids(), take);
    batch.flush();
  }

  /** Asks which ids are pages, many at a time. */
  private static final class Batch {
    private final DoubleTable.View marks;
    private final DoubleTable.Visitor pages;
    private final LongConsumer others;
    private final long[] ids = new long[BATCH];
    private final long[] hashes = new long[BATCH];
    private final double[] weights = new double[BATCH];
    private int count;

    Batch(DoubleTable.View marks, DoubleTable.Visitor pages, LongConsumer others) {
      this.marks = marks;
      this.pages = pages;
      this.others = others;
    }

    void add(long id, long hash, double weight) {
      weights[count] = weight;
      ids[count] = id;
      hashes[count++] = hash;
      if (count == BATCH) {
        flush();
      }
    }

    void flush() {
      double[] marked = marks.fetch(Arrays.copyOf(ids, count)).await();
      for (int at = 0; at < count; at++) {
        if (marked[at] > 0 && hashes[at] >= 0) {
          pages.visit(ids[at], weights[at]);
        } else {
          others.accept(hashes[at]);
        }
      }
      count = 0;
    }
  }
}
