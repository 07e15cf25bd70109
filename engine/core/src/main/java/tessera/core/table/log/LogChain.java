package tessera.core.table.log;

import java.util.ArrayList;
import java.util.List;
import tessera.core.table.partition.Segment;

/**
 * The saved form of a {@link LogMap}: each segment is a range of its log. A segment goes when the
 * log's tail has passed it, and a run of small recent ones is written again as one. So the number
 * of segments grows with the logarithm of the log's size, which its worker's memory bounds.
 *
 * <p>A worker's chains share each checkpoint's file, and all join their runs in the same
 * checkpoints. So most files soon die whole, and the others have few dead segments. Otherwise every
 * file would be half dead, and freeing them would write more than the tables do.
 */
final class LogChain {
  /** The fewest older segments worth writing again. */
  private static final int MIN_RUN = 7;

  /** A run is at most this fraction of the log, or the least size if that is more. */
  private static final int RUN_FRACTION = 32;

  private static final int MIN_RUN_LIMIT_BYTES = 64 << 10;

  /**
   * Segments of some tens of KiB fit in no such run until the log is large, and hundreds of them in
   * each chain would slow every checkpoint. They are joined once, in a long run of up to this size.
   */
  private static final int LONG_RUN_LIMIT_BYTES = 1 << 20;

  private static final int MIN_LONG_RUN = 24;

  // In checkpoints: how often runs are joined, and how often long ones.
  private static final int PERIOD = MIN_RUN + 1;
  private static final int LONG_PERIOD = 4 * PERIOD;

  /** A long run is at most so many times the new segment, so a small change stays quick to save. */
  private static final int LONG_RUN_FACTOR = 512;

  record Range(long from, long to, long bytes) {}

  /** What has been saved. */
  record Position(List<Range> ranges, long savedTo, long savedBytes, boolean savedChanges) {}

  private final LogMap map;
  private final List<Range> ranges = new ArrayList<>();
  private long savedTo;
  private long savedBytes;

  /** The saved segments that have no range any more, and that the next one drops. */
  private int forgotten;

  /** Whether the newest segment lists changed keys, which a quiet round must then take back. */
  private boolean savedChanges;

  /** The number of the checkpoint that added the newest segment. */
  private long lastCheckpoint;

  LogChain(LogMap map) {
    this.map = map;
  }

  Position position() {
    return new Position(List.copyOf(ranges), savedTo, savedBytes, savedChanges);
  }

  /** Forgets the later segments, whose checkpoints were never recorded. */
  void returnTo(Position earlier) {
    ranges.clear();
    ranges.addAll(earlier.ranges);
    savedTo = earlier.savedTo;
    savedBytes = earlier.savedBytes;
    savedChanges = earlier.savedChanges;
  }

  /** Those of the saved segments, in their order. */
  List<Range> ranges() {
    return ranges;
  }

  /**
   * Makes a range of the saved segment that has just been applied to the map, so that the chain
   * goes on from the saved one. Nothing may be cleaned meanwhile: a record that moved would be in a
   * range whose segment lacks it.
   */
  Range restored(boolean listsChanges) {
    savedChanges = listsChanges;
    map.seal();
    map.forgetWork();
    ranges.add(new Range(savedTo, map.log().head(), map.appendedBytes() - savedBytes));
    savedTo = map.log().head();
    savedBytes = map.appendedBytes();
    return ranges.getLast();
  }

  /** Whether this very range is still saved, and not just one that is equal. */
  @SuppressWarnings("ReferenceEquality")
  boolean has(Range range) {
    return ranges.stream().anyMatch(each -> each == range);
  }

  /** A saved range once more, less what has been replaced since. */
  Segment again(Range range) {
    Log log = map.log();
    Log pinned = log.pin(Math.max(range.from(), log.tail()), Math.max(range.to(), log.tail()));
    return new Segment(0, 0, out -> LogSegment.write(pinned, new long[0], out), log::unpin);
  }

  /** Makes the next segment hold the whole log, in place of all the others. */
  void restart() {
    forgotten += ranges.size();
    ranges.clear();
    savedTo = 0;
    savedBytes = 0;
  }

  /**
   * The next segment, which also lists the keys that the last round changed.
   *
   * @param checkpoint its number, as the worker's other chains count too
   */
  Segment next(long[] changed, long checkpoint) {
    Log log = map.log();
    map.seal();
    int dropsOldest = forgotten;
    forgotten = 0;
    while (!ranges.isEmpty() && ranges.getFirst().to() <= log.tail()) {
      ranges.removeFirst();
      dropsOldest++;
    }
    long from = Math.max(savedTo, log.tail());
    long bytes = Math.min(map.appendedBytes() - savedBytes, log.recordBytes());
    savedTo = log.head();
    savedBytes = map.appendedBytes();
    if (from == log.head() && changed.length == 0 && !savedChanges) {
      return new Segment(dropsOldest, 0, _ -> {}, () -> {});
    }
    savedChanges = changed.length > 0;
    int dropsNewest = runToReplace(bytes, checkpoint);
    lastCheckpoint = checkpoint;
    for (int i = 0; i < dropsNewest; i++) {
      Range replaced = ranges.removeLast();
      from = Math.max(replaced.from(), log.tail());
      bytes += replaced.bytes();
    }
    ranges.add(new Range(from, log.head(), bytes));
    Log pinned = log.pin(from, log.head());
    return new Segment(
        dropsOldest, dropsNewest, out -> LogSegment.write(pinned, changed, out), log::unpin);
  }

  /** The longest run whose oldest segment is a small part of it, so rewriting makes headway. */
  private int runToReplace(long newBytes, long checkpoint) {
    if (!beginsPeriod(checkpoint, PERIOD)) {
      return 0;
    }
    boolean mayBeLong = beginsPeriod(checkpoint, LONG_PERIOD);
    boolean awaitsLongRun = !mayBeLong && newBytes <= LONG_RUN_LIMIT_BYTES / LONG_PERIOD;
    long limit =
        Math.max(MIN_RUN_LIMIT_BYTES, awaitsLongRun ? 0 : map.log().recordBytes() / RUN_FRACTION);
    long longLimit = mayBeLong ? Math.min(LONG_RUN_LIMIT_BYTES, LONG_RUN_FACTOR * newBytes) : 0;
    long total = newBytes;
    int longest = 0;
    for (int run = 1; run <= ranges.size(); run++) {
      long oldest = ranges.get(ranges.size() - run).bytes();
      total += oldest;
      if (total > Math.max(limit, longLimit)) {
        break;
      }
      if ((total <= limit && run >= MIN_RUN && 4 * oldest <= total)
          || (run >= MIN_LONG_RUN && 16 * oldest <= total)) {
        longest = run;
      }
    }
    return longest;
  }

  private boolean beginsPeriod(long checkpoint, int period) {
    return Math.floorDiv(checkpoint, period) != Math.floorDiv(lastCheckpoint, period);
  }
}
