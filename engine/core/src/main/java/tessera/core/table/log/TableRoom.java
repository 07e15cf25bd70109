package tessera.core.table.log;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import tessera.core.input.LocalFiles;
import tessera.protocol.Shortage;

/**
 * How much further one worker's tables can grow by spilling. Two things end that: the runs' indexes
 * stay in memory, and their blocks fill the disk. A serving job is told in time to stop growing,
 * and puts off the merges that its disk has no room for. Safe for any thread.
 */
final class TableRoom {
  /** A disk has its own runs, and on average four saved copies of as many. */
  private static final int COPIES = 5;

  /** For the checkpoints and runs of the rounds that go on. */
  private static final long SLACK_BYTES = 256 << 20;

  private static final long MIN_WARNING_BYTES = 1 << 30;

  /** What one partition's runs take, and what their merges have yet to write. */
  record Use(long indexBytes, long blockBytes, long unmergedBytes) {
    static final Use NONE = new Use(0, 0, 0);
  }

  private final LocalFiles files;
  private final AtomicLong indexBytes = new AtomicLong();
  private final AtomicLong blockBytes = new AtomicLong();
  private final AtomicLong unmergedBytes = new AtomicLong();

  /** Of the partitions that have been committed since {@link #shortage} was last asked. */
  private final AtomicLong largestBytes = new AtomicLong();

  TableRoom(LocalFiles files) {
    this.files = files;
  }

  void replace(Use before, Use now) {
    indexBytes.addAndGet(now.indexBytes - before.indexBytes);
    blockBytes.addAndGet(now.blockBytes - before.blockBytes);
    unmergedBytes.addAndGet(now.unmergedBytes - before.unmergedBytes);
  }

  void committed(long partitionBytes) {
    largestBytes.accumulateAndGet(partitionBytes, Math::max);
  }

  /** The most that one more merge may write. It needs no memory, since it drops what it reads. */
  long mergeableBytes() {
    return files.freeBytes() / COPIES - unmergedBytes.get();
  }

  /**
   * After a round's commits. Deleting frees room only by merges, so that of the largest is kept.
   */
  Optional<Shortage> shortage(int worker, long limitBytes) {
    long needed = SLACK_BYTES + COPIES * largestBytes.getAndSet(0);
    long left = files.freeBytes() - needed;
    long index = indexBytes.get();
    boolean isDiskFull = left < 0;
    if (index > limitBytes / 2 && !isDiskFull) {
      String cause =
          "has %d MiB of memory for the indexes of spilled tables, which take %d; add workers, or restore a backup with more --memory"
              .formatted((limitBytes / 4 * 3) >> 20, index >> 20);
      return Optional.of(new Shortage(worker, index > limitBytes / 4 * 3, cause));
    } else if (left < Math.max(MIN_WARNING_BYTES, COPIES * blockBytes.get() / 4)) {
      String cause =
          "has %d MiB left on its disk, of which merges and checkpoints need %d; free some space or add workers"
              .formatted((left + needed) >> 20, needed >> 20);
      return Optional.of(new Shortage(worker, isDiskFull, cause));
    }
    return Optional.empty();
  }
}
