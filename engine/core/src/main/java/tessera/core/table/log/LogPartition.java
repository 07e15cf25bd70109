package tessera.core.table.log;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Lifetime;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.SavedBytes;
import tessera.core.table.partition.Segment;
import tessera.core.table.partition.TablePartition;
import tessera.core.table.primitive.LongList;
import tessera.protocol.WireException;

/**
 * A partition whose frozen version is a {@link LogMap} above some sorted {@link Runs}, and whose
 * pending one is only writes.
 *
 * <pre>
 * in memory --its worker's tables pass their limit--> spilled --cleared--> in memory
 * </pre>
 *
 * <p>In memory there are no runs, and the map has every entry. Once spilled, the map has only
 * recent writes, and becomes a new run when {@link TableMemory} says so. A round with more writes
 * than its share sorts them on the disk, and commits them as one run. Either way a commit merges
 * each key's writes into its whole old value, so reads never merge.
 *
 * <p>Reading a run may wait for another worker. So commits and restores, beside which nothing else
 * uses the partition, do not hold its monitor.
 */
abstract sealed class LogPartition implements TablePartition
    permits HashedPartition, ObjectPartition {
  /** A table's writes may take this fraction of the heap before any is merged. */
  static final int BIN_HEAP_FRACTION = 32;

  /** What the map's index takes, on average. */
  static final int INDEX_BYTES_PER_KEY = 16;

  /** A segment of fewer blocks is as quickly read as opened. */
  private static final int LEAST_OPENED_BLOCKS = 16;

  /** What {@link Marks} does not know of a marked version of a partition that has spilled. */
  private record Mark(SpilledChain.Position position, long entries, @Nullable Run changedRun) {}

  LogMap frozen = new LogMap();

  /**
   * In a table of single numbers, the keys that the last round changed. In a table of one round
   * that is all of them, and this is empty, unless that round kept the table: then they follow one
   * placeholder, which says so.
   */
  final LongList changed = new LongList();

  /**
   * If the last round was committed as a run, that has the changed entries in place of the list.
   */
  @Nullable Run changedRun;

  final Lifetime lifetime;

  private final TableMemory memory;
  private final Runs runs;

  /** How many longs a value has, in a table with long keys; otherwise 0. */
  private final int valueLongs;

  /** See {@link SpilledChain.Summary}. */
  private final long code;

  private LogChain chain = new LogChain(frozen);
  private Marks marks = new Marks(frozen, chain, changed);

  /** The log before the last flush, if a snapshot had yet to be written from it. */
  private @Nullable Log flushedLog;

  /** From its first run on, even if it is cleared. */
  private @Nullable SpilledChain spilledChain;

  /** The latest first. */
  private List<Mark> spilledMarks = List.of();

  /** The round's writes that have left memory. */
  private @Nullable RecordSorter spilledWrites;

  /** How many it has, while it has runs. */
  private long entries;

  /** How many it has been saved in during this epoch. */
  private long checkpoints;

  private boolean keeping;
  private boolean clearing;

  /** It stays set if the end of an epoch cuts a commit short. */
  private boolean committing;

  /** Its part of what {@link #memory} has counted. */
  private long countedBytes;

  private long countedMapBytes;

  /** How much more may be written before it counts again. */
  private long bytesUntilCount;

  LogPartition(Lifetime lifetime, int valueLongs, TableMemory memory, long code) {
    this.code = code;
    this.lifetime = lifetime;
    this.valueLongs = valueLongs;
    this.memory = memory;
    runs = new Runs(memory);
  }

  /** Called first in each commit, and told whether the entries of earlier rounds are kept. */
  void beginCommit(boolean kept) {}

  /** Applies the round's writes to a map that has every entry, and returns what commit does. */
  abstract boolean applyWrites();

  /** The same for writes that {@link #moveWrites} has had sorted. */
  abstract boolean applySorted(MergedCursor writes, Committer committer, boolean asRun);

  /** Hands over the writes in memory, each a record whose state is a {@link WriteBuffer}'s. */
  abstract void moveWrites(RecordSorter sorter);

  /** Forgets the writes in memory, and frees their room. */
  abstract void dropWrites();

  abstract long pendingBytes();

  /** See {@link TableMemory#wasteOf}. */
  abstract long wasteOfPending(TableMemory heap);

  /** Roughly the most that the writes in memory would add to the map. */
  abstract long growthBytes();

  // Reading.

  public final boolean hasRuns() {
    return !runs.isEmpty();
  }

  @Override
  public final long size() {
    return hasRuns() ? entries : frozen.size();
  }

  /** For one thread, during one round. */
  final Reader reader() {
    return new Reader();
  }

  /** Finds single keys in a partition that has runs. */
  final class Reader {
    private final Runs.Lookup lookup = runs.lookupForKernel();
    private final Committer seeker = new Committer(frozen, lookup, null);

    /** A copy of the key's value, if it has one. */
    byte @Nullable [] valueOf(byte[] key, int at, int length) {
      lookup.rewind();
      if (!seeker.seek(key, at, length)) {
        return null;
      }
      int from = LogRecord.valueAt(seeker.bytes, seeker.at);
      return Arrays.copyOfRange(
          seeker.bytes, from, from + LogRecord.valueLength(seeker.bytes, seeker.at));
    }
  }

  /** Has those of these keys that are on the disk read together. */
  public final void prefetch(List<byte[]> keys) {
    runs.prefetch(
        keys.stream().filter(key -> frozen.find(key, 0, key.length) == LogIndex.ABSENT).toList());
  }

  /** Visits the record of each entry. */
  final void forEachRecord(LogRecord.Visitor visitor) {
    frozen.forEachRecord(/* withTombstones= */ false, visitor);
    if (!hasRuns()) {
      return;
    }
    for (MergedCursor old = runs.readAll(); old.nextKey(); ) {
      if (!LogRecord.isTombstone(old.bytes, old.at)
          && frozen.find(old.bytes, old.keyAt(), old.keyLength()) == LogIndex.ABSENT) {
        visitor.visit(old.bytes, old.at);
      }
    }
  }

  // Pending writes.

  @Override
  public final synchronized void keep() {
    keeping = true;
  }

  @Override
  public final synchronized void clear() {
    clearing = true;
  }

  /** After so many bytes of writes have been taken: moves them all to the disk if need be. */
  final void took(long bytes) {
    if (isDueForCount(bytes)) {
      count(0);
      if ((hasRuns() || memory.isOverLimit()) && pendingBytes() >= memory.shareBytes()) {
        moveWrites(sorter());
        dropWrites();
        sorter().spill();
        count(0);
      }
    }
  }

  private boolean isDueForCount(long bytes) {
    bytesUntilCount -= bytes;
    if (bytesUntilCount > 0) {
      return false;
    }
    bytesUntilCount = memory.uncountedBytes();
    return true;
  }

  private RecordSorter sorter() {
    if (spilledWrites == null) {
      spilledWrites = new RecordSorter(memory);
    }
    return spilledWrites;
  }

  private void dropAllWrites() {
    dropWrites();
    if (spilledWrites != null) {
      spilledWrites.close();
      spilledWrites = null;
    }
  }

  // Committing.

  @Override
  public final boolean commit() {
    boolean kept = endWrites();
    marks.beforeCommit();
    changed.clear();
    changedRun = null;
    if (!kept) {
      dropEntries();
    }
    beginCommit(kept);
    long logged = frozen.appendedBytes();
    boolean withinBound = commitsInMemory() ? applyWrites() : commitSorted();
    runs.endRound();
    frozen.clean();
    settle(Math.max(0, frozen.appendedBytes() - logged));
    memory.room.ifPresent(room -> room.committed(runs.blockBytes() + frozen.log().bytes()));
    committing = false;
    return withinBound;
  }

  /** Returns whether the entries of earlier rounds are kept. */
  private synchronized boolean endWrites() {
    boolean kept = !clearing && (keeping || lifetime == Lifetime.JOB);
    keeping = false;
    clearing = false;
    committing = true;
    return kept;
  }

  private void dropEntries() {
    frozen.clear();
    if (hasRuns()) {
      memory.addSpilledPartitions(-1);
      marks.forget();
    }
    runs.clear();
  }

  private boolean commitsInMemory() {
    if (hasRuns() || spilledWrites != null) {
      return false;
    }
    long growth = growthBytes();
    if (growth <= memory.shareBytes()) {
      return true;
    }
    count(growth);
    return !memory.isFarOverLimit();
  }

  private boolean commitSorted() {
    if (spilledWrites == null && growthBytes() == 0) {
      return true;
    }
    RecordSorter writes = sorter();
    moveWrites(writes);
    dropWrites();
    boolean asRun = !hasRuns() || writes.addedBytes() > memory.largeRoundBytes();
    if (asRun) {
      flush();
    }
    RunWriter run = asRun ? runs.begin() : null;
    Committer committer = new Committer(frozen, runs.lookup(), run);
    boolean withinBound = applySorted(writes.sorted(), committer, asRun);
    dropAllWrites();
    entries += committer.growth();
    if (run != null) {
      runs.finish(run, /* hasAll= */ committer.puts() == entries);
      changedRun = valueLongs == 1 ? runs.withNewestAsChanges(entries) : null;
    }
    return withinBound;
  }

  /** After the frozen version has changed: spills and merges what is due. */
  private void settle(long loggedBytes) {
    count(0);
    if (memory.isOverLimit()) {
      dropWrites();
      count(0);
    }
    if (frozen.size() > 0
        && (memory.isDueForFlush(frozen.bytes(), hasRuns())
            || runs.awaitRemovals(entries, frozen.size()))) {
      flush();
    }
    if (hasRuns()) {
      runs.merge(loggedBytes, entries, /* sparesNewest= */ changedRun != null);
      count(0);
    }
  }

  /** Turns the map into a run, and begins a new one. There is no returning to before that. */
  private void flush() {
    if (!hasRuns()) {
      entries = frozen.size();
      memory.addSpilledPartitions(1);
    }
    if (!hasRuns() || frozen.size() > 0) {
      RunWriter run = runs.begin();
      try (RecordSorter sorter =
          new RecordSorter(memory, memory.flushBytes(), frozen.log().recordBytes())) {
        frozen.forEachRecord(/* withTombstones= */ true, sorter::add);
        for (RecordCursor records = sorter.sorted(); records.next(); ) {
          run.add(records.bytes, records.at);
        }
      }
      runs.finish(run, /* hasAll= */ false);
    }
    changed.trim();
    if (frozen.log().isPinned()) {
      flushedLog = frozen.log();
      flushedLog.clear();
    }
    frozen = new LogMap();
    chain = new LogChain(frozen);
    marks = new Marks(frozen, chain, changed);
    spilledChain = Objects.requireNonNullElseGet(spilledChain, () -> new SpilledChain(code));
    count(0);
  }

  private void count(long expectedBytes) {
    long bytes =
        bytes()
            + expectedBytes
            + wasteOfPending(memory)
            // These arrays are of all sizes, so they waste half of the most.
            + memory.wasteOf(frozen.indexBytes(), LogIndex.SHARDS) / 2
            + frozen.log().pinnedBytes()
            + (frozen.log().isPinned() ? changed.bytes() : 0)
            + (flushedLog == null ? 0 : flushedLog.pinnedBytes());
    memory.recount(countedBytes, bytes);
    countedBytes = bytes;
    memory.resizeMap(countedMapBytes, frozen.bytes());
    countedMapBytes = frozen.bytes();
  }

  @Override
  public final long bytes() {
    return frozen.bytes() + runs.bytes() + pendingBytes() + changed.bytes() + marks.bytes();
  }

  // Saving and restoring. Until it spills, only a partition of objects has a lasting chain.

  @Override
  public final synchronized Snapshot snapshot(int table, int partition) {
    if (spilledChain != null) {
      throw new IllegalStateException("a spilled partition is saved in several segments");
    }
    Segment next = chain.next(changed.toArray(), ++checkpoints);
    return valueLongs == 0
        ? next.asLastingSnapshot(table, partition)
        : next.asSnapshot(table, partition);
  }

  @Override
  public final synchronized List<Snapshot> snapshots(int table, int partition) {
    if (spilledChain == null) {
      return List.of(snapshot(table, partition));
    }
    Segment newRange = chain.next(changed.toArray(), ++checkpoints);
    return spilledChain.next(table, partition, runs, chain, newRange, size(), changedRun != null);
  }

  @Override
  public final synchronized Snapshot renew(int table, int partition, int position) {
    Optional<Segment> again;
    if (spilledChain != null) {
      again = spilledChain.again(position, runs, chain);
    } else if (valueLongs == 0) {
      again = Optional.of(chain.again(chain.ranges().get(position)));
    } else {
      chain.restart();
      again = Optional.empty();
    }
    return again
        .map(segment -> segment.asRenewal(table, partition, position))
        .orElseGet(() -> Segment.NONE.asSnapshot(table, partition));
  }

  @Override
  public final void restore(InputStream bytes) throws IOException {
    PushbackInputStream segment = new PushbackInputStream(bytes);
    int kind = segment.read();
    if (kind >= 0) {
      segment.unread(kind);
    }
    if (kind == SegmentHead.SUMMARY && spilledChain == null) {
      spilledChain = new SpilledChain(code, SpilledChain.Summary.read(segment));
    } else if (spilledChain == null || spilledChain.position().summary() == null) {
      restoreUnspilled(segment);
    } else if (kind == SegmentHead.PIECE) {
      PieceIndex index = PieceIndex.read(segment);
      Run run = runs.restoring(index);
      run.restore(index, segment);
      restored(spilledChain, run.pieces.getLast());
    } else {
      LogSegment.read(segment, valueLongs, changed, frozen::apply);
      restored(spilledChain, chain.restored(changed.size() > 0));
    }
  }

  @Override
  public final Optional<byte[]> headOf(SavedBytes segment) {
    boolean isSmall =
        segment.length()
            < SegmentHead.PREFIX_BYTES + (long) LEAST_OPENED_BLOCKS * memory.blockBytes();
    return isSmall ? Optional.empty() : SegmentHead.ofPiece(segment);
  }

  @Override
  public final Runnable open(byte[] head, SavedBytes segment) throws IOException {
    if (spilledChain == null) {
      throw new WireException("a chain has a run, but no summary");
    }
    PieceIndex index = PieceIndex.read(new ByteArrayInputStream(head));
    Run run = runs.restoring(index);
    run.open(index, segment);
    Run.Piece piece = run.pieces.getLast();
    restored(spilledChain, piece);
    return piece::copy;
  }

  @Override
  public final boolean readsInPlace() {
    return runs.readsInPlace();
  }

  @Override
  public final boolean wasSavedBySameCode() {
    return spilledChain != null && spilledChain.wasSavedBySameCode();
  }

  private void restored(SpilledChain saved, Object part) {
    SpilledChain.Summary summary =
        saved.restoring().orElseThrow(() -> new WireException("a chain has too many segments"));
    saved.restored(part);
    if (saved.restoring().isEmpty()) {
      runs.restored();
      memory.addSpilledPartitions(hasRuns() ? 1 : 0);
      entries = summary.entries();
      changedRun = summary.changesAreNewestRun() ? runs.newest() : null;
      count(0);
      if (memory.isOverLimit() && frozen.size() > 0) {
        settle(0);
      }
    }
  }

  /** It may have been saved by a worker with more memory or fewer partitions, and not fit here. */
  private void restoreUnspilled(InputStream segment) throws IOException {
    LogSegment.read(segment, valueLongs, changed, this::replay);
    if (valueLongs == 0 && spilledChain == null) {
      var _ = chain.restored(/* listsChanges= */ false);
    }
    count(0);
  }

  private void replay(byte[] record, int at) {
    if (hasRuns()) {
      Committer committer = new Committer(frozen, runs.lookup(), null);
      committer.apply(record, at);
      entries += committer.growth();
    } else {
      frozen.apply(record, at);
    }
    if (valueLongs > 0 || hasRuns()) {
      frozen.clean();
    }
    if (isDueForCount(LogRecord.size(record, at))) {
      settle(0);
    }
  }

  @Override
  public final synchronized void mark(boolean undoable) {
    if (spilledChain != null && spilledChain.restoring().isPresent()) {
      throw new WireException("a restored chain lacks some of the segments that it counts");
    }
    marks.add(undoable);
    if (spilledChain != null) {
      Mark mark = new Mark(spilledChain.position(), entries, changedRun);
      spilledMarks =
          spilledMarks.isEmpty() ? List.of(mark) : List.of(mark, spilledMarks.getFirst());
    }
  }

  /** Merges do not change what the runs hold together, so they are not undone. */
  @Override
  public final synchronized boolean revert(int age) {
    checkpoints = 0;
    keeping = false;
    clearing = false;
    dropAllWrites();
    List<Mark> passed = spilledMarks;
    spilledMarks = List.of();
    flushedLog = null;
    // What it has opened was the ended epoch's to read.
    if (committing || readsInPlace() || !marks.revert(age)) {
      return false;
    }
    count(0);
    if (spilledChain == null) {
      if (valueLongs > 0) {
        chain.restart();
      }
      return true;
    }
    Mark mark = passed.get(age);
    spilledChain.unpinAll();
    spilledChain.returnTo(mark.position);
    entries = mark.entries;
    changedRun = mark.changedRun;
    return changedRun == null || runs.isNewestAndWhole(changedRun);
  }

  @Override
  public final synchronized void release() {
    dropAllWrites();
    if (spilledChain != null) {
      spilledChain.unpinAll();
    }
    memory.addSpilledPartitions(hasRuns() ? -1 : 0);
    runs.clear();
    memory.recount(countedBytes, 0);
    countedBytes = 0;
    memory.resizeMap(countedMapBytes, 0);
    countedMapBytes = 0;
  }
}
