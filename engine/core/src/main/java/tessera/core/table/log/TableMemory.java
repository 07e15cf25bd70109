package tessera.core.table.log;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import tessera.core.input.LocalFiles;
import tessera.protocol.Shortage;

/**
 * How much of one worker's heap a job's hashed tables take together, and the sizes that follow from
 * how much they may. While they are within that limit none of them uses the disk. Safe for any
 * thread.
 */
public final class TableMemory {
  /** Spilled partitions have this fraction of the limit for recent writes, and for pending ones. */
  private static final int SHARE_FRACTION = 4;

  /** One merge's blocks take this fraction of the limit. */
  private static final int MERGE_FRACTION = 16;

  /** Memory is counted again whenever this fraction of a share has been written. */
  private static final int COUNTING_FRACTION = 16;

  /** A few thousand more keys can make the maps of all partitions double. */
  private static final int MAX_UNCOUNTED_BYTES = 16 << 10;

  /** Less than this fraction of a share is not worth a run. */
  private static final int LEAST_RUN_FRACTION = 4;

  /** Clients wait while a serving job's new run is saved. */
  private static final int MAX_SERVING_SHARE_BYTES = 16 << 20;

  // The collector divides the heap into about so many regions, of a power of two bytes.
  private static final int REGIONS = 2048;
  private static final int MIN_REGION_BYTES = 1 << 20;
  private static final int MAX_REGION_BYTES = 32 << 20;

  private static final int MAX_SORT_BYTES = 16 << 20;
  private static final int MAX_PIECE_BYTES = 8 << 20;
  private static final int MAX_SHARED_FILE_BYTES = 16 << 20;
  private static final int MAX_BLOCK_BYTES = 4 << 10;
  private static final int MAX_FAN_IN = 64;

  private final Optional<LocalFiles> files;
  private final boolean serves;
  private final AtomicLong heldBytes = new AtomicLong();

  // Of the sizes of the partitions' maps, in KiB: their sum, and that of their squares.
  private final AtomicLong mapSizes = new AtomicLong();
  private final AtomicLong mapSquares = new AtomicLong();

  /** A batch job cannot do with less than it needs, so it goes on until it fails. */
  final Optional<TableRoom> room;

  private final Optional<RunFiles> runFiles;
  private final AtomicInteger heldPartitions = new AtomicInteger();
  private final AtomicInteger spilledPartitions = new AtomicInteger();
  private volatile long limitBytes = Long.MAX_VALUE / 2;
  private volatile long regionBytes = MIN_REGION_BYTES;
  private volatile int ownedPartitions = 1;

  /** Without files there is no limit. */
  public TableMemory(Optional<LocalFiles> files, boolean serves) {
    this.files = files;
    this.serves = serves;
    runFiles = files.map(RunFiles::new);
    room = files.filter(_ -> serves).map(TableRoom::new);
  }

  /** An epoch begins, in which the worker has this heap and so many partitions of each table. */
  public void resize(long heapBytes, int partitions) {
    if (files.isPresent()) {
      long usable = files.get().tableHeapBytes(heapBytes);
      // A serving job also keeps what it derives from its tables, and its clients' requests.
      limitBytes = serves ? usable / 3 * 2 : usable;
    }
    long region = Math.clamp(heapBytes / REGIONS, MIN_REGION_BYTES, MAX_REGION_BYTES);
    regionBytes = Long.highestOneBit(2 * region - 1);
    ownedPartitions = Math.max(1, partitions);
  }

  /**
   * The most that the heap loses beside so many bytes that lie in so many arrays. An array of half
   * a region or more takes whole regions, so one of a power of two bytes may take twice its size.
   */
  long wasteOf(long bytes, int arrays) {
    long most = arrays * regionBytes;
    // Shards double one by one, so some are that large while their mean is half as much.
    return bytes < most / 4 ? 0 : Math.min(bytes, most);
  }

  /** What one partition holds has changed. */
  void recount(long beforeBytes, long bytes) {
    if (bytes != beforeBytes) {
      heldBytes.addAndGet(bytes - beforeBytes);
    }
    if ((bytes == 0) != (beforeBytes == 0)) {
      heldPartitions.addAndGet(bytes == 0 ? -1 : 1);
    }
  }

  /** One partition's map has changed its size. */
  void resizeMap(long beforeBytes, long bytes) {
    long before = beforeBytes >> 10;
    long now = bytes >> 10;
    if (serves && now != before) {
      mapSizes.addAndGet(now - before);
      mapSquares.addAndGet(now * now - before * before);
    }
  }

  /**
   * Whether a map of this size is to become a run. A batch job keeps most of the limit free for a
   * round's writes. A serving job's rounds are small, so its maps use all of it, and the largest go
   * first: runs are then few and long, and a small table that is much used stays in memory.
   */
  boolean isDueForFlush(long bytes, boolean hasRuns) {
    if (hasRuns && bytes >= (serves ? MAX_SERVING_SHARE_BYTES : shareBytes())) {
      return true;
    }
    // The mean is weighted by size, so the largest map reaches it. A restore cannot wait for that.
    return isOverLimit()
        && bytes >= shareBytes() / LEAST_RUN_FRACTION
        && (isFarOverLimit() || bytes >> 10 >= mapSquares.get() / Math.max(1, mapSizes.get()));
  }

  /** A round that writes more to a spilled partition is committed as a run of its own. */
  long largeRoundBytes() {
    return serves ? shareBytes() : shareBytes() / LEAST_RUN_FRACTION;
  }

  /** Once after a round's commits: whether the tables are near the end of their room. */
  public Optional<Shortage> shortage(int worker) {
    return room.flatMap(each -> each.shortage(worker, limitBytes));
  }

  /** The most that a merge which begins now may write. */
  long mergeableBytes() {
    return room.map(TableRoom::mergeableBytes).orElse(Long.MAX_VALUE);
  }

  boolean serves() {
    return serves;
  }

  /** See {@link LocalFiles#overlap}. */
  void overlap(int count, IntConsumer read) {
    files.orElseThrow().overlap(count, read);
  }

  void addSpilledPartitions(int count) {
    spilledPartitions.addAndGet(count);
  }

  boolean isOverLimit() {
    return heldBytes.get() > limitBytes;
  }

  /** Whether there is no room even for the moment that a commit takes. */
  boolean isFarOverLimit() {
    return heldBytes.get() > limitBytes + limitBytes / 8;
  }

  /**
   * What a spilled partition may keep of recent writes, and as much again of pending ones. Over the
   * limit any partition may have to spill, so those of all tables divide the room.
   */
  long shareBytes() {
    return shareAmong((isOverLimit() ? heldPartitions : spilledPartitions).get());
  }

  private long shareAmong(int partitions) {
    long even = limitBytes / SHARE_FRACTION / Math.max(ownedPartitions, partitions);
    return serves ? Math.min(even, MAX_SERVING_SHARE_BYTES) : even;
  }

  /** How much may be written to a partition before it counts its memory again. */
  long uncountedBytes() {
    return Math.min(MAX_UNCOUNTED_BYTES, shareAmong(heldPartitions.get()) / COUNTING_FRACTION);
  }

  int sortBytes() {
    // A nearly full heap has few free regions in a row.
    return (int) Math.min(shareAmong(spilledPartitions.get()) / 2, MAX_SORT_BYTES);
  }

  /** For sorting a map into a run. That of a serving job should need no file besides the run. */
  int flushBytes() {
    return serves
        ? (int) Math.min(limitBytes / 8, MAX_SERVING_SHARE_BYTES + MAX_SERVING_SHARE_BYTES / 4)
        : sortBytes();
  }

  int pieceBytes() {
    return (int) Math.min(limitBytes / 32, MAX_PIECE_BYTES);
  }

  int blockBytes() {
    return Math.clamp(limitBytes / 1024, 1, MAX_BLOCK_BYTES);
  }

  /**
   * How many runs one thread may read at once. It holds a whole block of each, and a block has at
   * least one record, however large.
   */
  int fanIn(int largestBlockBytes) {
    long fitting = limitBytes / MERGE_FRACTION / Math.max(Run.CHUNK_BYTES, largestBlockBytes);
    int least = largestBlockBytes > Run.CHUNK_BYTES ? 2 : Runs.GROWTH;
    return Math.clamp(fitting, least, MAX_FAN_IN);
  }

  /** Small runs share a file until it has so many bytes. */
  long sharedFileBytes() {
    return Math.min(limitBytes / 8, MAX_SHARED_FILE_BYTES);
  }

  RunFiles runFiles() {
    return runFiles.orElseThrow();
  }
}
