package tessera.core.table.log;

import java.util.List;
import java.util.Optional;
import tessera.core.table.primitive.LongList;

/**
 * The two latest versions of a {@link LogMap} to which it can return; see {@code
 * TablePartition.mark}. It returns by writing the old values again, as a round might, so its {@link
 * LogChain} can go on from where it was then.
 */
final class Marks {
  private record Undo(UndoLog log, long[] changed) {}

  private record Mark(LogChain.Position position, Optional<Undo> undo) {}

  private final LogMap map;
  private final LogChain chain;
  private final LongList changed;

  /** The latest first. */
  private volatile List<Mark> marks = List.of();

  /** The list has the keys that the last round changed. */
  Marks(LogMap map, LogChain chain, LongList changed) {
    this.map = map;
    this.chain = chain;
    this.changed = changed;
  }

  void add(boolean undoable) {
    Optional<Undo> undo =
        undoable ? Optional.of(new Undo(new UndoLog(), changed.toArray())) : Optional.empty();
    map.logTo(undo.map(Undo::log).orElse(null));
    Mark mark = new Mark(chain.position(), undo);
    marks = marks.isEmpty() ? List.of(mark) : List.of(mark, marks.getFirst());
  }

  void beforeCommit() {
    if (!marks.isEmpty() && marks.getFirst().undo.isEmpty()) {
      marks = List.of();
    }
  }

  /** Something has changed that it cannot undo. */
  void forget() {
    marks = List.of();
    map.logTo(null);
  }

  boolean revert(int age) {
    List<Mark> passed = marks;
    forget();
    if (age >= passed.size()) {
      return false;
    }
    for (Undo undo : passed.stream().limit(age + 1L).flatMap(mark -> mark.undo.stream()).toList()) {
      if (!undo.log.undo(map)) {
        return false;
      }
      changed.clear();
      for (long key : undo.changed) {
        changed.add(key);
      }
    }
    chain.returnTo(passed.get(age).position);
    return true;
  }

  long bytes() {
    // No stream, since each report of progress asks this of every partition of every table.
    long bytes = 0;
    for (Mark mark : marks) {
      bytes += mark.undo.isPresent() ? mark.undo.get().log.bytes() : 0;
    }
    return bytes;
  }
}
