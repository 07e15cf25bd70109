package tessera.core.table.partition;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import tessera.core.step.Snapshot;

/**
 * One partition of one table: a frozen version, which any thread may read between commits, and a
 * pending one, which is guarded by the partition's monitor.
 */
public interface TablePartition {
  /** The length of the segment with which the chain of a partition that has spilled begins. */
  int SUMMARY_BYTES = 30;

  /** How many entries the frozen version holds. */
  long size();

  /** Makes the next commit keep the frozen entries, even in a table of one round. */
  void keep();

  /** Makes the next commit drop the frozen entries, even if they are kept. */
  void clear();

  /**
   * Makes the pending version the frozen one.
   *
   * @return false if an exact sum now holds a value past its bound
   */
  boolean commit();

  /**
   * Pins the frozen version, under this partition's numbers. The previous snapshot must have been
   * written.
   */
  Snapshot snapshot(int table, int partition);

  /** The same, for a partition that may add several segments at once. */
  default List<Snapshot> snapshots(int table, int partition) {
    return List.of(snapshot(table, partition));
  }

  /** Deletes its files, when it is of no further use. */
  default void release() {}

  /** Applies a segment that a snapshot wrote, or throws if it is malformed. */
  void restore(InputStream segment) throws IOException;

  /**
   * The checked front of a segment, if the rest can be read in place. Called on any task, before
   * the earlier segments have been applied.
   */
  default Optional<byte[]> headOf(SavedBytes segment) {
    return Optional.empty();
  }

  /**
   * In place of {@link #restore}, for a segment that has such a head. Returns what copies the rest,
   * which runs on a task of the epoch beside its rounds.
   */
  default Runnable open(byte[] head, SavedBytes segment) throws IOException {
    throw new IllegalStateException("no segment of this partition is read in place");
  }

  /** Whether it still reads a segment in place. */
  default boolean readsInPlace() {
    return false;
  }

  /** Whether what it has restored is known to have been saved by the job's present code. */
  default boolean wasSavedBySameCode() {
    return false;
  }

  /** Roughly; callable from any thread. */
  long bytes();

  /** See {@code RoundRunner.rewrite}. */
  Snapshot renew(int table, int partition, int position);

  /**
   * Marks the frozen version, which was just pinned or restored, as one to {@link #revert} to.
   *
   * @param undoable whether later commits are worth logging, so that it can return past them
   */
  default void mark(boolean undoable) {}

  /**
   * Between epochs: becomes what a restore of a marked version would give, if it can. If not, it is
   * of no further use. Either way its marks are gone.
   *
   * @param age 0 for the latest mark, and 1 for the one before
   */
  default boolean revert(int age) {
    return false;
  }
}
