package tessera.core.table.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import tessera.protocol.WireException;

/**
 * The {@link Run}s of one partition, as in a size-tiered log-structured merge tree. A record holds
 * a key's whole value or its tombstone, so the newest run that has the key decides.
 *
 * <p>Neighbouring runs are merged a piece at a time, at commits, in proportion to what those write.
 * So no round and no checkpoint pays for a whole merge. Its pieces are saved as they are made, and
 * it goes on after a restore. Each piece at once replaces what it was merged from, so a merge frees
 * memory even when there is none left.
 */
final class Runs {
  /** The newest runs are merged once they are this many times as large as the oldest of them. */
  static final int GROWTH = 6;

  /** How many bytes may be merged for each that was written. */
  private static final int MERGING_RATE = 8;

  /** Neighbours often share a block. */
  private static final int KEYS_PER_READER = 4;

  private final TableMemory memory;
  private final FetchedRecords fetched = new FetchedRecords();

  /** The oldest first. */
  private final List<Run> complete = new ArrayList<>();

  /** Those that are being written, the oldest first. */
  private final List<Run> growing = new ArrayList<>();

  /** All that have a piece, the newest first. */
  private List<Run> readable = List.of();

  private long nextAge;

  /** How much more may be merged now. */
  private long creditBytes;

  private volatile TableRoom.Use use = TableRoom.Use.NONE;

  Runs(TableMemory memory) {
    this.memory = memory;
  }

  boolean isEmpty() {
    return complete.isEmpty();
  }

  Run newest() {
    return complete.getLast();
  }

  /** Whether a run is the newest, and no merge has begun to take its records. */
  boolean isNewestAndWhole(Run run) {
    return run.equals(newest()) && growing.stream().noneMatch(merged -> merged.covers(run));
  }

  boolean has(Run.Piece piece) {
    return readable.contains(piece.run()) && piece.run().pieces.contains(piece);
  }

  boolean readsInPlace() {
    return !isEmpty() && all().anyMatch(Run::readsInPlace);
  }

  long bytes() {
    return use.indexBytes() + fetched.bytes();
  }

  long blockBytes() {
    return use.blockBytes();
  }

  /** All that a checkpoint must hold. Those of one run are in order. */
  List<Run.Piece> pieces() {
    return all().flatMap(run -> run.pieces.stream()).toList();
  }

  /** Begins the next run. */
  RunWriter begin() {
    growing.add(new Run(memory, RunFiles.Kind.COMMITTED, nextAge, nextAge));
    nextAge++;
    return new RunWriter(growing.getLast(), memory, /* filtered= */ true);
  }

  /**
   * Completes the run that was just begun.
   *
   * @param hasAll whether it has every entry of the partition
   */
  void finish(RunWriter writer, boolean hasAll) {
    writer.finish();
    fetched.clear();
    Run run = growing.removeLast();
    if (hasAll) {
      clear();
    }
    complete.add(run);
    creditBytes += MERGING_RATE * run.blockBytes();
    measure();
  }

  void clear() {
    all().forEach(Run::release);
    fetched.clear();
    complete.clear();
    growing.clear();
    creditBytes = 0;
    measure();
  }

  /** The run of a saved piece. */
  Run restoring(PieceIndex index) {
    for (Run run : growing) {
      if (run.firstAge == index.firstAge() && run.lastAge == index.lastAge()) {
        return run;
      }
    }
    var kind = index.firstAge() < index.lastAge() ? RunFiles.Kind.MERGED : RunFiles.Kind.COMMITTED;
    growing.add(new Run(memory, kind, index.firstAge(), index.lastAge()));
    nextAge = Math.max(nextAge, index.lastAge() + 1);
    return growing.getLast();
  }

  /** All saved pieces have been added to their runs. */
  void restored() {
    growing.sort(Comparator.comparingLong(run -> run.firstAge));
    growing.stream().filter(Run::isComplete).forEach(complete::add);
    growing.removeIf(Run::isComplete);
    for (Run merged : growing) {
      if (inputsOf(merged).size() < 2) {
        throw new WireException("a saved run lacks its last piece");
      }
      raiseFloors(merged);
    }
    measure();
  }

  /** The records of every run. The first of each key is the one that counts. */
  MergedCursor readAll() {
    return new MergedCursor(cursorsOf(readable));
  }

  Lookup lookup() {
    return new Lookup(/* keeps= */ false);
  }

  /** For a kernel's reads. Those of a serving job are few, and most come before a write. */
  Lookup lookupForKernel() {
    return new Lookup(memory.serves());
  }

  /** Reads these keys together, and keeps what fits of them until {@link #endRound}. */
  void prefetch(List<byte[]> keys) {
    List<byte[]> wanted = new ArrayList<>();
    for (byte[] key : keys) {
      if (mayHave(key) && fetched.get(key, 0, key.length) == null) {
        wanted.add(key);
      }
    }
    if (wanted.size() < 2) {
      return;
    } else if (fetched.bytes() > memory.shareBytes() / 2) {
      fetched.clear();
    }
    wanted.sort(Arrays::compareUnsigned);
    IntConsumer read =
        item -> {
          Lookup lookup = new Lookup(/* keeps= */ true);
          int end = Math.min(wanted.size(), (item + 1) * KEYS_PER_READER);
          for (int at = item * KEYS_PER_READER; at < end; at++) {
            if (fetched.bytes() < memory.shareBytes()) {
              lookup.rewind();
              var _ = lookup.find(wanted.get(at), 0, wanted.get(at).length);
            }
          }
        };
    int items = Math.ceilDiv(wanted.size(), KEYS_PER_READER);
    // Reading an opened piece waits for another worker, which only a task may.
    readable.stream()
        .flatMap(run -> run.source().stream())
        .findFirst()
        .ifPresentOrElse(saved -> saved.overlap(items, read), () -> memory.overlap(items, read));
  }

  private boolean mayHave(byte[] key) {
    long hash = LogMap.hash(key, 0, key.length);
    for (Run run : readable) {
      Run.Piece piece = run.pieces.get(run.pieceOf(key, 0, key.length));
      if (KeyFilter.mayHave(piece.index.filter(), hash)) {
        return true;
      }
    }
    return false;
  }

  void endRound() {
    fetched.clear();
  }

  /** Finds single keys, for one thread, until the runs change. It is quickest if they ascend. */
  final class Lookup {
    private final List<RunCursor> cursors = cursorsOf(readable);

    /** Whether it adds what it reads to the fetched records. */
    private final boolean keeps;

    /** After a {@link #find} that has succeeded, the record is in this array, at this place. */
    byte[] bytes = RecordCursor.NO_BYTES;

    int at;

    private Lookup(boolean keeps) {
      this.keeps = keeps;
    }

    /** Says whether the key has a value. See {@link RunCursor#find}. */
    boolean find(byte[] key, int keyAt, int length) {
      byte[] record = fetched.get(key, keyAt, length);
      if (record != null) {
        return isAtValue(record, 0);
      }
      long hash = LogMap.hash(key, keyAt, length);
      for (int i = 0; i < cursors.size(); i++) {
        RunCursor cursor = cursors.get(i);
        if (cursor.find(key, keyAt, length, hash)) {
          if (keeps) {
            fetched.add(cursor.bytes, cursor.at, memory.shareBytes());
          }
          return isAtValue(cursor.bytes, cursor.at);
        }
      }
      return false;
    }

    private boolean isAtValue(byte[] found, int place) {
      bytes = found;
      at = place;
      return !LogRecord.isTombstone(found, place);
    }

    void rewind() {
      cursors.forEach(RunCursor::rewind);
    }
  }

  /**
   * Merges what is due after a commit. The newest merge goes first, since it is the shortest.
   * Merging waits while pieces are being copied.
   *
   * @param loggedBytes what the commit has added to the recent writes
   * @param entries how many the partition has
   * @param sparesNewest whether the newest run must stay as it is
   */
  void merge(long loggedBytes, long entries, boolean sparesNewest) {
    // A table that is no longer written still gets there.
    creditBytes += MERGING_RATE * loggedBytes + memory.blockBytes();
    while (creditBytes > 0 && !readsInPlace()) {
      beginMerge(entries, complete.size() - (sparesNewest ? 1 : 0));
      if (growing.isEmpty()) {
        creditBytes = 0;
      } else {
        mergePiece(growing.getLast(), /* marksOlder= */ false);
        measure();
      }
    }
  }

  /**
   * The run that has the records of the newest as its {@linkplain LogRecord#isChangedValue changed
   * values}. Other merges must spare that, so if a merge of all is due and paid for, it is made
   * now. Otherwise a table whose values change in every round would be saved three times over.
   */
  Run withNewestAsChanges(long entries) {
    if (complete.size() > 1
        && isDueForFullMerge(entries)
        && !readsInPlace()
        && bytesOf(complete) <= Math.min(creditBytes, memory.mergeableBytes())) {
      beginMergeOf(complete);
      while (!growing.isEmpty()) {
        mergePiece(growing.getLast(), /* marksOlder= */ true);
      }
      measure();
    }
    return newest();
  }

  /**
   * Of the runs that are in no merge, takes all if a third of the records are dead. Otherwise takes
   * as many of the newest as are worth it. It leaves out the oldest of those if room is short.
   */
  private void beginMerge(long entries, int end) {
    int first = isDueForFullMerge(entries) ? 0 : worthMerging(end, Long.MAX_VALUE);
    if (end - first >= 2) {
      long room = memory.mergeableBytes();
      // A merge of all writes only what is alive.
      double alive = first == 0 ? Math.min(1, (double) entries / Math.max(1, records())) : 1;
      if (alive * bytesOf(complete.subList(first, end)) > room) {
        first = worthMerging(end, room);
      }
    }
    if (end - first >= 2) {
      beginMergeOf(complete.subList(first, end));
    }
  }

  private void beginMergeOf(List<Run> inputs) {
    growing.add(
        new Run(
            memory, RunFiles.Kind.MERGED, inputs.getFirst().firstAge, inputs.getLast().lastAge));
  }

  private boolean isDueForFullMerge(long entries) {
    return growing.isEmpty() && records() > entries + entries / 2;
  }

  /**
   * Whether a merge would free much room, if only it had the removals among so many recent keys.
   */
  boolean awaitRemovals(long entries, long recentKeys) {
    return use.blockBytes() > memory.pieceBytes()
        && isDueForFullMerge(entries)
        && 2 * recentKeys >= records() - entries;
  }

  private long records() {
    long records = 0;
    for (Run run : complete) {
      records += run.records();
    }
    return records;
  }

  /** The oldest of the runs before the end that are worth merging, within so many bytes. */
  private int worthMerging(int end, long maxBytes) {
    // A read holds a block of each run, so there are fewer of those with large blocks.
    int growth = Math.min(GROWTH, memory.fanIn(Run.largestBlockOf(complete)));
    int first = end;
    long bytes = 0;
    for (int each = end - 1; each >= 0; each--) {
      Run run = complete.get(each);
      bytes += run.blockBytes();
      if (bytes > maxBytes || (!growing.isEmpty() && run.lastAge <= growing.getLast().lastAge)) {
        break;
      } else if (growth * run.blockBytes() <= bytes) {
        first = each;
      }
    }
    return first;
  }

  private void mergePiece(Run merged, boolean marksOlder) {
    List<Run> inputs = inputsOf(merged);
    boolean isOldest = inputs.getFirst().equals(complete.getFirst());
    List<RunCursor> cursors = cursorsOf(inputs.reversed());
    RunWriter writer = new RunWriter(merged, memory, /* filtered= */ true);
    for (MergedCursor records = new MergedCursor(cursors); records.nextKey(); ) {
      if (!isOldest || !LogRecord.isTombstone(records.bytes, records.at)) {
        if (writer.endsPieceBefore(records.bytes, records.keyAt(), records.keyLength())) {
          raiseFloors(merged);
          return;
        }
        writer.add(records.bytes, records.at);
        if (marksOlder && records.source() > 0) {
          writer.markUnchanged();
        }
      }
      creditBytes -= LogRecord.size(records.bytes, records.at);
    }
    writer.finish();
    growing.remove(merged);
    complete.add(complete.indexOf(inputs.getFirst()), merged);
    complete.removeAll(inputs);
    inputs.forEach(Run::release);
  }

  private void raiseFloors(Run merged) {
    byte[] limit = merged.pieces.getLast().index.limit();
    inputsOf(merged).forEach(input -> input.raiseFloor(limit));
  }

  private List<Run> inputsOf(Run merged) {
    return complete.stream().filter(merged::covers).toList();
  }

  private static List<RunCursor> cursorsOf(List<Run> runs) {
    List<RunCursor> cursors = new ArrayList<>(runs.size());
    for (Run run : runs) {
      cursors.add(new RunCursor(run));
    }
    return cursors;
  }

  private Stream<Run> all() {
    return Stream.concat(complete.stream(), growing.stream());
  }

  /** After any change to the runs. */
  private void measure() {
    // A merged run and its inputs have no key in common, so their order does not matter.
    readable =
        all()
            .filter(run -> !run.pieces.isEmpty())
            .sorted(Comparator.comparingLong(run -> -run.lastAge))
            .toList();
    long unmerged = 0;
    for (Run merged : growing) {
      unmerged += bytesOf(inputsOf(merged));
    }
    TableRoom.Use before = use;
    use = new TableRoom.Use(all().mapToLong(Run::indexBytes).sum(), bytesOf(readable), unmerged);
    memory.room.ifPresent(room -> room.replace(before, use));
  }

  private static long bytesOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::blockBytes).sum();
  }
}
