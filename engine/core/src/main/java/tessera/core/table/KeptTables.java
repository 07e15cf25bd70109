package tessera.core.table;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.table.log.TableMemory;
import tessera.core.table.partition.TablePartition;
import tessera.protocol.Shortage;

/**
 * The partitions of a job's tables that a worker carries from one epoch to the next, so that it
 * need not restore them. Each is marked whenever it equals a checkpoint. It is kept if it can
 * return to the mark of the checkpoint that the next epoch starts from: always after a move, which
 * ends an epoch at a saved barrier, and after a fault if it has logged its commits. Belongs to the
 * task that runs steps, or until the restore to an {@code EarlyRestore}.
 */
public final class KeptTables {
  private record Key(int table, int partition) {}

  private final boolean undoable;
  private final Optional<LocalFiles> files;
  private final TableMemory memory;
  private final long code;
  private final Map<Key, TablePartition> partitions = new LinkedHashMap<>();

  /** For owned partitions whose keys come from a loaded input: how to make them anew. */
  private final Map<Key, Supplier<? extends TablePartition>> makers = new HashMap<>();

  private final Set<Key> empty = new HashSet<>();

  // The checkpoints of the two latest marks. One may be in flight, and the other is then recorded.
  private long latest;
  private long previous;

  /**
   * Holds nothing yet.
   *
   * @param undoable whether commits are logged, which pays if rounds change little of the tables
   * @param code a hash of all that decides which partition has a key
   */
  public KeptTables(boolean undoable, Optional<LocalFiles> files, long code) {
    this.code = code;
    this.undoable = undoable;
    this.files = files;
    memory = new TableMemory(files, /* serves= */ undoable);
  }

  /** For a job that has no mailboxes, and whose tables never spill. */
  public KeptTables(boolean undoable) {
    this(undoable, Optional.empty(), /* code= */ 0);
  }

  /** Where partitions keep what does not fit in memory. */
  LocalFiles files() {
    return files.orElseThrow();
  }

  /** How one of the job's local files has failed, if any has. Its inputs have theirs there too. */
  public Optional<LocalFile.DiskException> diskFailure() {
    return files.flatMap(LocalFiles::failure);
  }

  TableMemory memory() {
    return memory;
  }

  /** See {@link TableMemory#shortage}. */
  public Optional<Shortage> shortage(int worker) {
    return memory.shortage(worker);
  }

  long code() {
    return code;
  }

  /** One that this worker owns. Any task of a restore may call it. */
  public TablePartition partition(int table, int partition) {
    return Objects.requireNonNull(partitions.get(new Key(table, partition)));
  }

  /** Whether some partition still reads the restored checkpoint's files. */
  public boolean readsInPlace() {
    return partitions.values().stream().anyMatch(TablePartition::readsInPlace);
  }

  /** An epoch begins from a checkpoint, or from none if its id is 0. Frees what is of no use. */
  public void revertTo(long checkpoint, IntPredicate owned) {
    if (checkpoint == 0 || (checkpoint != latest && checkpoint != previous)) {
      clear();
    }
    makers.keySet().removeIf(key -> !owned.test(key.partition));
    int age = checkpoint == latest ? 0 : 1;
    for (var all = partitions.entrySet().iterator(); all.hasNext(); ) {
      var each = all.next();
      if (!owned.test(each.getKey().partition) || !each.getValue().revert(age)) {
        each.getValue().release();
        all.remove();
      }
    }
    mark(checkpoint);
  }

  public boolean has(int table, int partition) {
    return partitions.containsKey(new Key(table, partition));
  }

  public boolean canRemake(int table, int partition) {
    return makers.containsKey(new Key(table, partition));
  }

  /** An empty partition in place of one that is still owned, and was not kept. */
  public TablePartition remake(int table, int partition) {
    return Objects.requireNonNull(makers.get(new Key(table, partition))).get();
  }

  /** Keeps such a partition, which now equals the checkpoint that the epoch starts from. */
  public void keep(int table, int partition, TablePartition restored) {
    restored.mark(undoable);
    partitions.put(new Key(table, partition), restored);
  }

  /** All partitions were just restored from a checkpoint, or pinned for it. */
  public void mark(long checkpoint) {
    previous = latest;
    latest = checkpoint;
    empty.clear();
    partitions.values().forEach(each -> each.mark(undoable && checkpoint != 0));
  }

  /** Whether a partition was made in this epoch, and has yet to be restored. */
  public boolean lacks(int table, int partition) {
    return empty.contains(new Key(table, partition));
  }

  public long bytes() {
    return partitions.values().stream().mapToLong(TablePartition::bytes).sum();
  }

  public void clear() {
    partitions.values().forEach(TablePartition::release);
    partitions.clear();
  }

  /** As {@link #take}, for one that a later epoch may {@link #remake} before it has loaded. */
  <P extends TablePartition> P takeRemakable(
      int table, int partition, Predicate<P> fits, Supplier<P> make) {
    makers.put(new Key(table, partition), make);
    return take(table, partition, fits, make);
  }

  /** The partition that was kept, if it fits; or else a new one. */
  @SuppressWarnings("unchecked") // A table's partitions are of one class in every epoch.
  <P extends TablePartition> P take(int table, int partition, Predicate<P> fits, Supplier<P> make) {
    Key key = new Key(table, partition);
    P held = (P) partitions.remove(key);
    if (held == null || !fits.test(held)) {
      held = make.get();
      empty.add(key);
    }
    partitions.put(key, held);
    return held;
  }
}
