package tessera.jobs.pagerank;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.DoubleTable;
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
 * without links.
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

  private final String location;
  private final Graph links;
  private final DoubleTable marks;
  private final VertexValues file;

  /** A bit for each of 64 consecutive pages of a partition, under the id of the first. */
  private final LongTable words;

  private final LongAggregate absentLines;
  private final LongAggregate absent;
  private final LongAggregate found;
  private final Aggregate<Long> leastHeapBytes;
  private final Derived<OwnSeeds> own;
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
    own =
        tables.derived(
            "own-seeds", partition -> new OwnSeeds(partition.of(words), partition.of(links)));
    // Build 13fc7636 saved no outline, and ran its first kernel first. As this one does not, that
    // build's history is refused.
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
              read(partition, slice::contains, _ -> {}, hash -> listed.update(hash, 1));
            });
    countAbsent =
        tables.kernel(
            "count-absent-seeds",
            partition -> partition.of(hashes).forEach((_, _) -> partition.update(absent, 1)));
  }

  /** Tells which of a partition's pages are in the teleport set. */
  static Predicate<Graph.Vertex> teleportSet(Optional<Seeds> seeds, Partition partition) {
    if (seeds.isEmpty()) {
      return _ -> true;
    }
    OwnSeeds own = partition.get(seeds.get().own);
    Graph.View pages = partition.of(seeds.get().links);
    return page -> own.contains(page.id(), pages);
  }

  /** Returns how many are in the graph. Call it before any other pass. */
  long load(Controller controller) {
    controller.pass(markPages);
    controller.pass(markSeeds);
    long sliceLines = controller.get(leastHeapBytes).orElseThrow() / HEAP_BYTES_PER_ABSENT_SEED;
    long lines = controller.get(absentLines);
    controller.pass(keep);
    long seeds = controller.get(found);
    long leftOut = countInSlices(lines, sliceLines, slice -> countAbsent(controller, slice));
    if (seeds == 0) {
      throw new BadInputException(
          "%s: none of its %d seeds is in the graph".formatted(location, leftOut));
    } else if (leftOut > 0) {
      controller.note(
          "%d of %d seeds are not in the graph, and are left out"
              .formatted(leftOut, leftOut + seeds));
    }
    return seeds;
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
    read(partition, _ -> true, id -> seeds.update(id, MARK), _ -> partition.update(absentLines, 1));
    partition.update(leastHeapBytes, Runtime.getRuntime().maxMemory());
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
   * and passes on the ids of those that are pages, and the hashes of the others.
   */
  private void read(
      Partition partition, LongPredicate wanted, LongConsumer pages, LongConsumer others) {
    Batch batch = new Batch(partition.of(marks), pages, others);
    DoubleTable.Visitor take =
        (id, hash) -> {
          if (wanted.test((long) hash)) {
            batch.add(id, (long) hash);
          }
        };
    partition.of(file).forEach(partition.of(links).ids(), take);
    batch.flush();
  }

  /** Asks which ids are pages, many at a time. */
  private static final class Batch {
    private final DoubleTable.View marks;
    private final LongConsumer pages;
    private final LongConsumer others;
    private final long[] ids = new long[BATCH];
    private final long[] hashes = new long[BATCH];
    private int count;

    Batch(DoubleTable.View marks, LongConsumer pages, LongConsumer others) {
      this.marks = marks;
      this.pages = pages;
      this.others = others;
    }

    void add(long id, long hash) {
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
          pages.accept(ids[at]);
        } else {
          others.accept(hashes[at]);
        }
      }
      count = 0;
    }
  }

  /** The {@link #words} of one partition that have any seed. */
  private static final class OwnSeeds {
    private final int[] firstIndexes;

    /** With their signs flipped, so that they ascend as signed numbers. */
    private final long[] firstIds;

    private final long[] bits;

    OwnSeeds(LongTable.View words, Graph.View pages) {
      firstIndexes =
          IntStream.range(0, Math.ceilDiv(pages.size(), Long.SIZE))
              .map(word -> word * Long.SIZE)
              .filter(index -> words.get(pages.idAt(index)) != 0)
              .toArray();
      long[] ids = Arrays.stream(firstIndexes).mapToLong(pages::idAt).toArray();
      firstIds = Arrays.stream(ids).map(id -> id ^ Long.MIN_VALUE).toArray();
      bits = Arrays.stream(ids).map(words::get).toArray();
    }

    /** It does without {@link Graph.View#indexOf}, whose directory takes four bytes a page. */
    boolean contains(long id, Graph.View pages) {
      int place = Arrays.binarySearch(firstIds, id ^ Long.MIN_VALUE);
      int word = place >= 0 ? place : ~place - 1;
      if (word < 0) {
        return false;
      }
      int index = firstIndexes[word];
      int last = index + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits[word]);
      if (Long.compareUnsigned(id, pages.idAt(last)) > 0) {
        return false;
      }
      for (int step = Long.SIZE / 2; step > 0; step /= 2) {
        if (index + step <= last && Long.compareUnsigned(pages.idAt(index + step), id) <= 0) {
          index += step;
        }
      }
      return (bits[word] >>> (index % Long.SIZE) & 1) != 0;
    }
  }
}
