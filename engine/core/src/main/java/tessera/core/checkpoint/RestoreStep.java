package tessera.core.checkpoint;

import static java.util.stream.Collectors.groupingBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import tessera.core.checkpoint.RestorePlan.Result;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.core.store.Manifest;
import tessera.core.store.SavedFileReader;
import tessera.core.store.SegmentSearch;
import tessera.core.store.SegmentSearch.BadCopy;
import tessera.core.store.WorkerStore;
import tessera.core.table.partition.SavedBytes;
import tessera.core.table.partition.TablePartition;
import tessera.core.task.Scope;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * One worker's part in a restore: it finds each segment of its chains, and applies them in order.
 * Of a sorted run it reads only the index. One task then copies the blocks, beside the rounds.
 */
public final class RestoreStep implements Step {
  /** The tables that are to be filled. */
  public interface Target {
    /** Whether a chain is needed at all. */
    default boolean lacks(int table, int partition) {
      return true;
    }

    /** Takes the next segment of a chain, whose checksum was good. */
    void restore(int table, int partition, InputStream segment) throws IOException;

    /** The partition of a chain, if that may {@linkplain TablePartition#open open} segments. */
    default Optional<TablePartition> opener(int table, int partition) {
      return Optional.empty();
    }

    /** Fails the job if a partition holds a key that belongs in another. */
    void checkKeys(int table, int partition);

    /** Every segment of the step was applied. Those that were only opened have yet to be copied. */
    default void stepDone(List<Runnable> copying) {}
  }

  /** A read waits for a disk or a peer, and chains have many small segments, so reads overlap. */
  private static final int SEGMENTS_AHEAD = 16;

  private static final long BYTES_AHEAD = 8 << 20;

  /** A search costs as much as reading many kilobytes, so long runs of tiny segments share one. */
  private static final int TINY_BYTES = 256;

  private static final int MIN_RUN_SEGMENTS = 64;
  private static final int MAX_RUN_BYTES = 256 << 10;

  /** A segment that is being read. */
  private record Read(
      Manifest.Chain chain,
      Manifest.Segment segment,
      SegmentSearch search,
      CompletableFuture<Optional<Found>> found) {}

  /** Enough of a segment to go on with. */
  @FunctionalInterface
  private interface Found {
    void apply() throws IOException;
  }

  private final Scope scope;
  private final Target tables;
  private final RestorePlan.Command command;
  private final List<Manifest.Chain> chains;
  private final SavedFileReader reader;
  private final Map<SavedFileName, Manifest.SavedFile> files = new HashMap<>();
  private final Map<Manifest.Segment, byte[]> readAhead = new ConcurrentHashMap<>();
  private final Queue<SavedFileName> lost = new ConcurrentLinkedQueue<>();
  private final Queue<SavedFileName> unavailable = new ConcurrentLinkedQueue<>();

  private final Queue<Runnable> copying = new ConcurrentLinkedQueue<>();

  /** An empty command restores nothing. */
  public RestoreStep(EpochContext context, WorkerStore store, Target tables, byte[] command) {
    this.tables = tables;
    scope = context.scope();
    this.command =
        command.length == 0
            ? new RestorePlan.Command(
                List.of(), List.of(), Map.of(), /* checksKeys= */ false, /* opens= */ false)
            : Wire.decode(RestorePlan.Command.class, command);
    chains =
        this.command.chains().stream()
            .filter(chain -> tables.lacks(chain.table(), chain.partition()))
            .toList();
    reader = SavedFileReader.inEpoch(context, store, this.command.addresses());
    this.command.files().forEach(file -> files.put(file.name(), file));
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    List<List<Manifest.Segment>> runs = runsOfTinySegments();
    if (!runs.isEmpty()) {
      threads.forEach(runs.size(), (_, item) -> readRun(runs.get(item)));
    }
    var byPartition = chains.stream().collect(groupingBy(Manifest.Chain::partition));
    List<List<Manifest.Chain>> partitions = List.copyOf(byPartition.values());
    threads.forEach(partitions.size(), (_, item) -> restore(partitions.get(item)));
  }

  @Override
  public boolean sendsMessages() {
    return false;
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    if (lost.isEmpty() && unavailable.isEmpty()) {
      tables.stepDone(List.copyOf(copying));
    }
    List<BadCopy> bad = reader.badCopies.stream().distinct().toList();
    return Wire.encode(
        Result.class,
        new Result(bad, List.copyOf(lost), List.copyOf(unavailable), !copying.isEmpty()));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Result.class, report, other, Result::plus);
  }

  private List<List<Manifest.Segment>> runsOfTinySegments() {
    List<Manifest.Segment> tiny =
        chains.stream()
            .flatMap(chain -> chain.segments().stream())
            .filter(segment -> segment.bytes() <= TINY_BYTES && !readAhead.containsKey(segment))
            .sorted(
                Comparator.comparingLong((Manifest.Segment each) -> each.file().checkpoint())
                    .thenComparingInt(each -> each.file().writer())
                    .thenComparingLong(Manifest.Segment::offset))
            .toList();
    List<List<Manifest.Segment>> runs = new ArrayList<>();
    for (int from = 0, to = 0; from < tiny.size(); from = to) {
      Manifest.Segment first = tiny.get(from);
      while (to < tiny.size()
          && tiny.get(to).file().equals(first.file())
          && tiny.get(to).offset() - first.offset() < MAX_RUN_BYTES) {
        to++;
      }
      if (to - from >= MIN_RUN_SEGMENTS) {
        runs.add(tiny.subList(from, to));
      }
    }
    return runs;
  }

  private void readRun(List<Manifest.Segment> run) throws IOException {
    readAhead.putAll(SegmentSearch.readTogether(reader, fileOf(run.getFirst()), run));
  }

  private Manifest.SavedFile fileOf(Manifest.Segment segment) {
    return Objects.requireNonNull(files.get(segment.file()));
  }

  /** Has it use some segments that have been read and checked already. */
  public RestoreStep knowing(Map<Manifest.Segment, byte[]> segments) {
    readAhead.putAll(segments);
    return this;
  }

  List<Manifest.Chain> chains() {
    return chains;
  }

  /** Whether a chain's files are all whole on a worker's own disk. */
  boolean isOn(String worker, Manifest.Chain chain) {
    return chain.segments().stream().allMatch(each -> isWholeOn(worker, fileOf(each)));
  }

  private static boolean isWholeOn(String worker, Manifest.SavedFile file) {
    return file.isStriped()
        ? file.holders().getFirst().equals(worker)
        : file.holders().contains(worker);
  }

  /** Outside any step: restores one chain. Returns false once any copy has been bad or missing. */
  boolean tryToRestore(Manifest.Chain chain) throws IOException {
    restore(List.of(chain));
    return lost.isEmpty() && unavailable.isEmpty() && reader.badCopies.isEmpty();
  }

  boolean isShared(Manifest.Segment segment) {
    return fileOf(segment).isShared();
  }

  /** Outside any step: reads one segment. Empty once any copy has been bad. */
  Optional<byte[]> tryToRead(Manifest.Segment segment) throws IOException {
    var search = new SegmentSearch(reader, fileOf(segment), segment);
    Optional<InputStream> found = search.find().filter(_ -> reader.badCopies.isEmpty());
    Optional<byte[]> bytes =
        found.isEmpty() ? Optional.empty() : Optional.of(found.get().readAllBytes());
    search.release();
    return bytes;
  }

  /** Stops at the first segment that is not found. */
  private void restore(List<Manifest.Chain> ofPartition) throws IOException {
    Queue<Read> reads = new ArrayDeque<>();
    for (Manifest.Chain chain : ofPartition) {
      for (Manifest.Segment segment : chain.segments()) {
        while (!hasRoom(reads, segment)) {
          if (!apply(reads.remove())) {
            return;
          }
        }
        var search = new SegmentSearch(reader, fileOf(segment), segment);
        Read read = new Read(chain, segment, search, new CompletableFuture<>());
        byte[] known = readAhead.remove(segment);
        if (known == null) {
          scope.start("restore", () -> read.found.complete(find(read)));
        } else {
          read.found.complete(Optional.of(whole(chain, new ByteArrayInputStream(known))));
        }
        reads.add(read);
      }
    }
    for (Read read : reads) {
      if (!apply(read)) {
        return;
      }
    }
    if (command.checksKeys()) {
      ofPartition.forEach(chain -> tables.checkKeys(chain.table(), chain.partition()));
    }
  }

  /** A read of shared storage takes too long for a single block. */
  private Optional<Found> find(Read read) throws IOException {
    Manifest.SavedFile file = fileOf(read.segment);
    Optional<TablePartition> opener = tables.opener(read.chain.table(), read.chain.partition());
    if (command.opens() && !file.isShared() && opener.isPresent()) {
      SavedBytes saved = new OpenedSegment(scope, reader, file, read.segment);
      Optional<byte[]> head = opener.get().headOf(saved);
      if (head.isPresent()) {
        return Optional.of(() -> copying.add(opener.get().open(head.get(), saved)));
      }
    }
    return read.search.find().map(bytes -> whole(read.chain, bytes));
  }

  private Found whole(Manifest.Chain chain, InputStream bytes) {
    return () -> tables.restore(chain.table(), chain.partition(), bytes);
  }

  private static boolean hasRoom(Queue<Read> reads, Manifest.Segment next) {
    long bytes = next.bytes() + reads.stream().mapToLong(read -> read.segment.bytes()).sum();
    return reads.isEmpty() || (reads.size() < SEGMENTS_AHEAD && bytes <= BYTES_AHEAD);
  }

  /** Returns whether the segment was found. */
  private boolean apply(Read read) throws IOException {
    Optional<Found> found = scope.await(read.found);
    if (found.isEmpty()) {
      (read.search.hasSilentHolders() ? unavailable : lost).add(read.segment.file());
      return false;
    }
    found.get().apply();
    read.search.release();
    return true;
  }
}
