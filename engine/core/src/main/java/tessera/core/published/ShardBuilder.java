package tessera.core.published;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThreads;
import tessera.core.table.primitive.LongList;
import tessera.internal.ByteSink;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TableLayout;
import tessera.protocol.rows.TopRows;

/**
 * Sorts one shard's rows into segments, in bounded memory. Rows are first distributed into buckets
 * by their hashes. Each segment is then sorted in memory, from the few buckets that overlap it.
 */
final class ShardBuilder {
  /** How many of a shard's greatest rows are repeated in its last segment, if they fit in one. */
  private static final int TOP_ROWS = 1000;

  private static final int BUCKETS = 1024;

  // Chunks that bypass the page cache are read one at a time, so they are as large as a heap
  // allows.
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 60 << 10;
  private static final int CHUNKS_HEAP_FRACTION = 128;

  private static final int MIN_BLOCKS = 4;

  /** The encoded segments in order, and then that of the greatest rows. */
  record Built(
      LocalFile store,
      List<LocalFile.Block<byte[]>> segments,
      TableInfo.Shard shard,
      int maxValueBytes) {}

  /** Guarded by its own lock while rows arrive. */
  private static final class Bucket {
    final ByteSink tail = new ByteSink(0);
    final List<LocalFile.Block<byte[]>> chunks = new ArrayList<>();
    long rows;
    long bytes;
    int maxRowBytes = 1;
    int maxValueBytes;
  }

  private final List<Row.Type> columns;
  private final int segmentBytes;
  private final LocalFile unsorted;
  private final int chunkBytes;
  private final Supplier<LocalFile> stores;
  private final List<Bucket> buckets = Stream.generate(Bucket::new).limit(BUCKETS).toList();

  ShardBuilder(
      List<Row.Type> columns, int segmentBytes, long heapBytes, Supplier<LocalFile> stores) {
    this.columns = columns;
    this.segmentBytes = segmentBytes;
    unsorted = stores.get();
    this.stores = stores;
    chunkBytes =
        Math.clamp(heapBytes / CHUNKS_HEAP_FRACTION / BUCKETS, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  /** Takes rows, each after its position in this shard. Called on several threads at once. */
  void add(ByteInput rows) {
    while (rows.hasRemaining()) {
      long position = rows.readLong();
      EncodedRow row = new EncodedRow(columns, rows);
      Bucket bucket = buckets.get(TableLayout.partOf(position, BUCKETS));
      synchronized (bucket) {
        bucket.tail.writeLittleEndianLong(position);
        row.appendTo(bucket.tail);
        bucket.rows++;
        bucket.bytes += row.encodedBytes();
        bucket.maxRowBytes = Math.max(bucket.maxRowBytes, row.encodedBytes());
        bucket.maxValueBytes = Math.max(bucket.maxValueBytes, row.valueBytes());
        if (bucket.tail.length() >= chunkBytes) {
          bucket.chunks.add(unsorted.append(bucket.tail.array(), 0, bucket.tail.length()));
          bucket.tail.clear();
          if (bucket.tail.array().length > 4 * chunkBytes) {
            // Every bucket would otherwise keep the room for its longest row.
            bucket.tail.reallocate(0);
          }
        }
      }
    }
  }

  /** Called once all rows have been added. */
  Built build(TaskThreads threads) throws IOException {
    long bytes = buckets.stream().mapToLong(bucket -> bucket.bytes).sum();
    int segments = Math.toIntExact(1 + bytes / segmentBytes);
    TableInfo.Shard shard =
        new TableInfo.Shard(
            buckets.stream().mapToLong(bucket -> bucket.rows).sum(),
            segments,
            (int) Math.max(MIN_BLOCKS, bytes / segments / SegmentFormat.BLOCK_BYTES));
    int maxRowBytes = buckets.stream().mapToInt(bucket -> bucket.maxRowBytes).max().orElseThrow();
    int topCount = Math.clamp(segmentBytes / maxRowBytes, 1, TOP_ROWS);
    LocalFile sorted = stores.get();
    TopRows top = new TopRows(topCount);
    Map<Integer, LocalFile.Block<byte[]>> chunks = new ConcurrentSkipListMap<>();
    threads.forEach(
        segments,
        (_, segment) -> {
          int[] rowsByBlock = new int[shard.blocks()];
          List<EncodedRow> rows = sortedRows(segment, segments, rowsByBlock);
          chunks.put(segment, sorted.adopt(SegmentFormat.encode(rows, rowsByBlock)));
          TopRows own = new TopRows(topCount);
          rows.forEach(own::offer);
          synchronized (top) {
            own.rows().forEach(top::offer);
          }
        });
    unsorted.close();
    buckets.forEach(bucket -> bucket.chunks.clear());
    byte[] greatest = SegmentFormat.encode(top.rows(), new int[] {top.rows().size()});
    chunks.put(shard.topSegment(), sorted.adopt(greatest));
    int maxValueBytes = buckets.stream().mapToInt(each -> each.maxValueBytes).max().orElseThrow();
    return new Built(sorted, List.copyOf(chunks.values()), shard, maxValueBytes);
  }

  /** A segment's rows by block and then by hash. Also counts the rows of each block. */
  private List<EncodedRow> sortedRows(int segment, int segments, int[] rowsByBlock) {
    LongList positions = new LongList();
    List<EncodedRow> rows = rowsOf(segment, segments, positions);
    // Rows are sorted as longs: by 20 bits for the block, 20 more of the hash, and their index.
    long[] keys = new long[rows.size()];
    for (int i = 0; i < keys.length; i++) {
      long position = TableLayout.within(positions.get(i), segments);
      int block = TableLayout.partOf(position, rowsByBlock.length);
      rowsByBlock[block]++;
      keys[i] =
          (long) block << 44 | TableLayout.within(position, rowsByBlock.length) >>> 44 << 24 | i;
    }
    Arrays.sort(keys);
    List<EncodedRow> result = new ArrayList<>(keys.length);
    for (long key : keys) {
      result.add(rows.get((int) key & 0xffffff));
    }
    for (int from = 0, to = 1; to <= keys.length; to++) {
      if (to == keys.length || keys[to] >>> 24 != keys[from] >>> 24) {
        if (to - from > 1) {
          sortByKey(result.subList(from, to));
        }
        from = to;
      }
    }
    return result;
  }

  private static void sortByKey(List<EncodedRow> rows) {
    rows.sort((one, other) -> one.compareColumn(other, 0));
    for (int i = 1; i < rows.size(); i++) {
      if (rows.get(i).compareColumn(rows.get(i - 1), 0) == 0) {
        throw RowCollector.refusal("more than one line has the key " + rows.get(i).getText(0));
      }
    }
  }

  private List<EncodedRow> rowsOf(int segment, int segments, LongList positions) {
    int first = TableLayout.partOf(TableLayout.startOf(segment, segments), BUCKETS);
    int last = TableLayout.partOf(TableLayout.startOf(segment + 1, segments) - 1, BUCKETS);
    List<EncodedRow> rows = new ArrayList<>();
    for (int index = first; index <= last; index++) {
      Bucket bucket = buckets.get(index);
      boolean shared = index == first || index == last;
      for (int chunk = 0; chunk <= bucket.chunks.size(); chunk++) {
        ByteInput in =
            new ByteInput(
                chunk < bucket.chunks.size()
                    ? bucket.chunks.get(chunk).read(new byte[0])
                    : bucket.tail.toArray());
        while (in.hasRemaining()) {
          long position = in.readLong();
          EncodedRow row = new EncodedRow(columns, in);
          if (TableLayout.partOf(position, segments) == segment) {
            rows.add(shared ? row.copy() : row);
            positions.add(position);
          }
        }
      }
    }
    if (rows.size() > 0xffffff) {
      throw RowCollector.refusal("too many lines have the key " + rows.getLast().getText(0));
    }
    return rows;
  }
}
