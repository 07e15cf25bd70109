package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.Segment;
import tessera.core.table.partition.TablePartition;

/**
 * The saved form of a partition that has spilled, which lasts from epoch to epoch. Its first
 * segment is a {@link Summary}. The others are the pieces of its {@link Runs} and the ranges of its
 * {@link LogChain}, in the order in which they were first saved. A checkpoint removes those that
 * the partition no longer has, and adds the new ones.
 */
final class SpilledChain {
  /**
   * What the other segments cannot tell.
   *
   * @param segments how many of them there are
   * @param changesAreNewestRun whether the last round's changes are that, and not a list of keys
   * @param code a hash of the code that has placed the keys, or has checked their places
   */
  record Summary(long entries, int segments, boolean changesAreNewestRun, long code) {
    private static final int BYTES = TablePartition.SUMMARY_BYTES - SegmentHead.PREFIX_BYTES;

    static Summary read(InputStream segment) throws IOException {
      ByteBuffer head = SegmentHead.read(segment, BYTES);
      return new Summary(head.getLong(), head.getInt(), head.get() != 0, head.getLong());
    }

    void write(OutputStream out) throws IOException {
      ByteBuffer head = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
      head.putLong(entries)
          .putInt(segments)
          .put((byte) (changesAreNewestRun ? 1 : 0))
          .putLong(code);
      SegmentHead.write(SegmentHead.SUMMARY, head.array(), out);
    }
  }

  /**
   * What has been saved.
   *
   * @param summary null if what has been saved, if anything, is from before the partition spilled
   * @param parts the pieces and ranges, which are told apart by their identity
   */
  record Position(@Nullable Summary summary, List<Object> parts) {}

  /** The run of each piece that has yet to be written. */
  private final Map<Object, Run> pins = new LinkedHashMap<>();

  private final long code;
  private Position saved;

  /** For a partition that has just spilled. */
  SpilledChain(long code) {
    this.code = code;
    saved = new Position(null, List.of());
  }

  /** For a restore, which goes on with {@link #restored}. */
  SpilledChain(long code, Summary summary) {
    this.code = code;
    saved = new Position(summary, new ArrayList<>());
  }

  /** The summary, while a restore has yet to bring some of the segments that it counts. */
  Optional<Summary> restoring() {
    return Optional.ofNullable(saved.summary).filter(each -> saved.parts.size() < each.segments);
  }

  void restored(Object part) {
    saved.parts.add(part);
  }

  boolean wasSavedBySameCode() {
    return saved.summary != null && saved.summary.code == code;
  }

  Position position() {
    return saved;
  }

  /** Forgets the later segments, whose checkpoints were never recorded. */
  void returnTo(Position earlier) {
    saved = earlier;
  }

  /**
   * The changes that make the chain hold these runs and this log.
   *
   * @param newRange what the log's chain has just given as its next segment
   */
  List<Snapshot> next(
      int table,
      int partition,
      Runs runs,
      LogChain log,
      Segment newRange,
      long entries,
      boolean changesAreNewestRun) {
    List<Object> wanted = new ArrayList<>(runs.pieces());
    wanted.addAll(log.ranges());
    Set<Object> lacking = Collections.newSetFromMap(new IdentityHashMap<>());
    lacking.addAll(wanted);
    List<Snapshot> changes = new ArrayList<>();
    List<Object> parts = new ArrayList<>();
    for (Object part : saved.parts) {
      if (lacking.remove(part)) {
        parts.add(part);
      } else {
        changes.add(Segment.NONE.asRenewal(table, partition, 1 + parts.size()));
      }
    }
    Summary summary = new Summary(entries, wanted.size(), changesAreNewestRun, code);
    if (saved.summary == null) {
      changes.add(segmentOf(summary, Integer.MAX_VALUE).asLastingSnapshot(table, partition));
    } else if (!summary.equals(saved.summary)) {
      changes.add(segmentOf(summary, 0).asRenewal(table, partition, 0));
    }
    for (Object part : wanted) {
      if (lacking.contains(part)) {
        parts.add(part);
        Segment added =
            part instanceof Run.Piece piece
                ? pin(piece)
                : new Segment(0, 0, newRange.content(), newRange.unpin());
        changes.add(added.asLastingSnapshot(table, partition));
      }
    }
    saved = new Position(summary, parts);
    return changes;
  }

  /** A saved segment once more; or nothing, if the next snapshot will remove it. */
  Optional<Segment> again(int position, Runs runs, LogChain log) {
    if (saved.summary == null) {
      return Optional.empty();
    } else if (position == 0) {
      return Optional.of(segmentOf(saved.summary, 0));
    }
    Object part = saved.parts.get(position - 1);
    return part instanceof Run.Piece piece
        ? Optional.of(piece).filter(runs::has).map(this::pin)
        : Optional.of((LogChain.Range) part).filter(log::has).map(log::again);
  }

  /** A checkpoint that its epoch's end has cut short unpins nothing. */
  synchronized void unpinAll() {
    pins.values().forEach(Run::release);
    pins.clear();
  }

  private static Segment segmentOf(Summary summary, int dropsOldest) {
    return new Segment(dropsOldest, 0, summary::write, () -> {});
  }

  private synchronized Segment pin(Run.Piece piece) {
    Object pin = new Object();
    var _ = piece.run().retain();
    pins.put(pin, piece.run());
    return new Segment(0, 0, piece::save, () -> unpin(pin));
  }

  private synchronized void unpin(Object pin) {
    Optional.ofNullable(pins.remove(pin)).ifPresent(Run::release);
  }
}
