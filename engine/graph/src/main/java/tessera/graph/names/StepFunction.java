package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.stage.Result;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.VertexFunction;
import tessera.internal.ByteSink;
import tessera.internal.Varints;

/**
 * A function of all of a graph's numbers that every worker holds. Its value seldom changes from one
 * number to the next, and only the <em>breakpoints</em> where it does are stored: five bytes each,
 * with an index of four bytes for 256 numbers. Those beyond a third of the heap are kept in a file,
 * which a {@link DiskJoin} reads in <em>slices</em> that one thread has room for. It has two uses:
 *
 * <ul>
 *   <li>What to add to a saved graph's number to get the id in this load. Both are in the order of
 *       the keys, so that changes only where a name has come or gone, and saved rows stay sorted.
 *   <li>The id of a page's host.
 * </ul>
 */
final class StepFunction {
  private static final int BUCKET_BITS = Byte.SIZE;
  private static final int PAGE_BITS = 12;
  private static final int PAGE_ENTRIES = 1 << PAGE_BITS;
  private static final int IN_PAGE = PAGE_ENTRIES - 1;
  private static final int PAGE_INTS = PAGE_ENTRIES + PAGE_ENTRIES / Integer.BYTES;
  private static final int PAGE_BYTES = Integer.BYTES * PAGE_INTS;
  private static final int[] NO_BUFFER = {};

  /** In place of a slice. */
  static final int ON_HEAP = -1;

  /** Writes the breakpoints in one bucket, as blocks of varint differences. */
  static final class Part {
    private static final int BLOCK_BYTES = 64 << 10;

    private final Consumer<ByteSink> blocks;
    private final ByteSink pending = new ByteSink(0);
    private long lastNumber;
    private long lastValue;

    Part(Consumer<ByteSink> blocks) {
      this.blocks = blocks;
    }

    /** Its blocks go into a section of a result. */
    Part(Result.Writer output, int section) {
      this(block -> output.add(section, block.array(), 0, block.length()));
    }

    /** The numbers must ascend. */
    void add(long number, long value) {
      if (pending.length() == 0 || value != lastValue) {
        pending.writeVarint(number - lastNumber);
        pending.writeVarint(Varints.zigzag(value - lastValue));
        lastNumber = number;
        lastValue = value;
        if (pending.length() >= BLOCK_BYTES) {
          flush();
        }
      }
    }

    void flush() {
      if (pending.length() > 0) {
        blocks.accept(pending);
        pending.clear();
        lastNumber = 0;
        lastValue = 0;
      }
    }
  }

  /** For each bucket of numbers, how many breakpoints lie before it. */
  private final int[] bucketStarts;

  private record Cached(int number, int[] page) {}

  /**
   * Entry {@code i} is the value after {@code i} breakpoints, and the low bits of the next one's
   * number. A page has the values of its entries, and then their low bits, four to an int.
   */
  private final List<LocalFile.Block<int[]>> pages = new ArrayList<>();

  /** Direct-mapped. Its entries never change, so threads need no lock. */
  private final @Nullable Cached[] cache;

  private final int slicePages;
  private final LocalFile file;
  private final int[] unwritten = new int[PAGE_INTS];
  private int size;
  private int buckets;

  /** They are the first ones. */
  private int heapPages;

  /** Empty: {@link #add} the parts in order, and then {@link #finish} it. */
  StepFunction(long numbers, LocalFile file, long heapBytes, int threads) {
    this.file = file;
    file.limitHeap(heapBytes / 3);
    bucketStarts = new int[Math.toIntExact((numbers >>> BUCKET_BITS) + 2)];
    cache = new Cached[Math.clamp(heapBytes / 32 / PAGE_BYTES, 2, 1 << 13)];
    slicePages = Math.clamp(heapBytes / 16 / threads / PAGE_BYTES, 1, 1 << 13);
  }

  /** The numbers should ascend. In any other order, each may take a read of the disk. */
  int at(long number) {
    return at(number, cache);
  }

  private int at(long number, @Nullable Cached[] cache) {
    int bucket = (int) (number >>> BUCKET_BITS);
    int passed = bucketStarts[bucket];
    int end = bucketStarts[bucket + 1];
    int[] page = page(passed >>> PAGE_BITS, cache);
    while (passed < end && lowBits(page, passed & IN_PAGE) <= (number & 0xff)) {
      if ((++passed & IN_PAGE) == 0) {
        page = page(passed >>> PAGE_BITS, cache);
      }
    }
    return page[passed & IN_PAGE];
  }

  private static int lowBits(int[] page, int entry) {
    return (page[PAGE_ENTRIES + (entry >>> 2)] >>> Byte.SIZE * (entry & 3)) & 0xff;
  }

  private int[] page(int number, @Nullable Cached[] cache) {
    LocalFile.Block<int[]> block = pages.get(number);
    if (block.isOnHeap()) {
      return block.read(NO_BUFFER);
    }
    Cached cached = cache[number % cache.length];
    if (cached == null || cached.number != number) {
      cached = new Cached(number, block.read(NO_BUFFER));
      cache[number % cache.length] = cached;
    }
    return cached.page;
  }

  /** See {@link VertexFunction}. It asks for a temporary file only if it needs one. */
  RowSink join(Supplier<LocalFile> temporary, Runnable checkAborted, VertexFunction.Joined output) {
    return heapPages == pages.size()
        ? lookingUp(this::at, output)
        : new DiskJoin(this, temporary.get(), checkAborted, output);
  }

  /** Passes each batch on at once. It asks for the values in the order in which it lists them. */
  static RowSink lookingUp(LongToIntFunction valueOf, VertexFunction.Joined output) {
    return new RowSink() {
      private int[] values = {};

      @Override
      public void add(RowBatch rows) {
        values = values.length < rows.size() ? new int[2 * rows.size()] : values;
        lookUp(rows.sources, rows.rows, 0);
        lookUp(rows.targets, rows.edges(), rows.rows);
        output.accept(rows, values);
      }

      private void lookUp(long[] numbers, int count, int offset) {
        for (int i = 0; i < count; i++) {
          values[offset + i] = valueOf.applyAsInt(numbers[i]);
        }
      }
    };
  }

  int slices() {
    return Math.ceilDiv(pages.size() - heapPages, slicePages);
  }

  long sliceBytes() {
    return (long) slicePages * PAGE_BYTES;
  }

  /** That of the last page which the number's value may be on, or {@link #ON_HEAP}. */
  int sliceOf(long number) {
    int page = bucketStarts[(int) (number >>> BUCKET_BITS) + 1] >>> PAGE_BITS;
    return page < heapPages ? ON_HEAP : (page - heapPages) / slicePages;
  }

  /** For the numbers of any one slice. It reads each of its pages once, and the one before. */
  LongToIntFunction openSlice() {
    @Nullable Cached[] own = new Cached[slicePages + 1];
    return number -> at(number, own);
  }

  void add(ByteBuffer part, long offset) {
    for (long number = 0, value = offset; part.hasRemaining(); ) {
      number += Varints.read(part);
      value += Varints.unzigzag(Varints.read(part));
      fillBuckets((int) (number >>> BUCKET_BITS) + 1);
      int entry = size & IN_PAGE;
      unwritten[PAGE_ENTRIES + (entry >>> 2)] |= ((int) number & 0xff) << Byte.SIZE * (entry & 3);
      if (entry == IN_PAGE) {
        writePage();
      }
      size = Math.incrementExact(size);
      unwritten[size & IN_PAGE] = Math.toIntExact(value);
    }
  }

  void finish() {
    writePage();
    fillBuckets(bucketStarts.length);
  }

  private void writePage() {
    pages.add(file.append(unwritten, 0, PAGE_INTS));
    heapPages += pages.getLast().isOnHeap() ? 1 : 0;
    Arrays.fill(unwritten, 0);
  }

  private void fillBuckets(int end) {
    while (buckets < end) {
      bucketStarts[buckets++] = size;
    }
  }
}
