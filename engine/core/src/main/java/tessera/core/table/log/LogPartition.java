package tessera.core.table.log;

import tessera.api.Lifetime;
import tessera.core.table.partition.TablePartition;
import tessera.core.table.primitive.LongList;

/** A partition whose frozen version is a {@link LogMap}, and whose pending one is only writes. */
abstract sealed class LogPartition implements TablePartition
    permits HashedPartition, ObjectPartition {
  /** A table's writes may take this fraction of the heap before any is merged. */
  static final int BIN_HEAP_FRACTION = 32;

  final LogMap frozen = new LogMap();
  final LogChain chain = new LogChain(frozen);

  /**
   * In a table of single numbers, the keys that the last round changed. In a table of one round
   * that is all of them, and this is empty, unless that round kept the table: then they follow one
   * placeholder, which says so.
   */
  final LongList changed = new LongList();

  final Lifetime lifetime;
  private final Marks marks = new Marks(frozen, chain, changed);
  private boolean keeping;
  private boolean clearing;

  LogPartition(Lifetime lifetime) {
    this.lifetime = lifetime;
  }

  /**
   * Applies the round's writes to the frozen version, and returns what {@link #commit} does.
   *
   * @param kept whether it still has the entries of earlier rounds
   */
  abstract boolean applyWrites(boolean kept);

  abstract void dropWrites();

  abstract long pendingBytes();

  @Override
  public final long size() {
    return frozen.size();
  }

  @Override
  public final synchronized void keep() {
    keeping = true;
  }

  @Override
  public final synchronized void clear() {
    clearing = true;
  }

  @Override
  public final synchronized boolean commit() {
    marks.beforeCommit();
    changed.clear();
    boolean kept = !clearing && (keeping || lifetime == Lifetime.JOB);
    keeping = false;
    clearing = false;
    if (!kept) {
      frozen.clear();
    }
    boolean withinBound = applyWrites(kept);
    frozen.clean(chain.wantedTail());
    return withinBound;
  }

  @Override
  public final synchronized void mark(boolean undoable) {
    marks.add(undoable);
  }

  @Override
  public synchronized boolean revert(int age) {
    keeping = false;
    clearing = false;
    dropWrites();
    return marks.revert(age);
  }

  @Override
  public final long bytes() {
    return frozen.bytes() + pendingBytes() + changed.bytes() + marks.bytes();
  }
}
