package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.ScanStep;
import tessera.core.spi.FileStore;
import tessera.core.stage.Task;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.dictionary.DictionaryLoader.ChunkId;
import tessera.graph.dictionary.DictionaryLoader.Command;
import tessera.graph.dictionary.Findings.Batch;
import tessera.graph.dictionary.Findings.Finding;
import tessera.graph.dictionary.Findings.Merged;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.StoredBlock;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A worker's side of the steps that {@link DictionaryLoader} lists. Its resolved rows and its
 * shards stay on its disk for the whole job. All else is deleted when the load ends or the next
 * begins.
 */
final class DictionaryWorker {
  /** Larger chunks find few more repeats, and miss the processor's caches more often. */
  private static final long MAX_CHUNK_BYTES = 576 << 20;

  /** The threads' chunks, or the pieces that they merge, take this share of the heap together. */
  private static final int HEAP_SHARES = 5;

  private static final int MAX_SAMPLE_BYTES = 256;

  /** A worker claims at most so many even shares of the shards, as it must store and serve them. */
  private static final double MAX_SHARES = 1.4;

  /** What the dictionary needs of the graph's table. */
  interface Graph {
    boolean weighted();

    /**
     * Reads a split of edges, or if {@code numbered}, of a list of numbered names. Its report is
     * empty, or its encoded summary.
     */
    ScanStep.Outcome read(
        ScanStep.Task task, boolean numbered, ChunkWriter writer, TaskThread thread)
        throws IOException;

    /** See {@link Command.Collect}. */
    default void collect(Function<TaskThread, ChunkWriter> writers, TaskThreads threads)
        throws IOException {}

    /** See {@link Command.Label}. */
    void label(Dictionary dictionary, int[] checkedPartitions, String location);
  }

  private final Graph graph;
  private final FileStore store;
  private final LocalFiles files;

  // What outlives an epoch.
  private long loadId;
  private int batchesBegun;
  private final Map<Integer, OwnBatch> batches = new ConcurrentSkipListMap<>();
  private final List<Shard> shards = new CopyOnWriteArrayList<>();
  private final List<Shard> replicas = new CopyOnWriteArrayList<>();

  // What this epoch's steps have settled.
  private final Map<Integer, ShardMerge> merges = new ConcurrentSkipListMap<>();
  private final Map<Integer, Shard> shardsInLayout = new ConcurrentSkipListMap<>();
  private final List<LocalFile> temporary = new CopyOnWriteArrayList<>();
  private final AtomicInteger claimed = new AtomicInteger();
  private volatile boolean numbered;
  private volatile @Nullable ShardLayout layout;
  private final Map<Integer, StepFunction.Part> offered = new ConcurrentSkipListMap<>();
  private volatile @Nullable StepFunction function;

  DictionaryWorker(Graph graph, FileStore store, LocalFiles files) {
    this.graph = graph;
    this.store = store;
    this.files = files;
  }

  Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Placement.Machine machine = placement.machines().get(worker);
    long budget = Math.min(MAX_CHUNK_BYTES, machine.heapBytes() / HEAP_SHARES / machine.threads());
    return switch (Wire.decode(Command.class, common)) {
      case Command.Survey survey -> Findings.step((_, report) -> survey(survey, worker, report));
      case Command.Read read -> new Read(read, worker, own, budget);
      case Command.Collect collect ->
          Findings.step(
              (threads, report) -> {
                OwnBatch batch = new OwnBatch(budget, false, collect.hashSeed());
                graph.collect(batch::writerOf, threads);
                batch.endChunks(threads);
                report.accept(batch.describe(worker));
              });
      case Command.Sample sample -> answering((_, report) -> sample(sample, worker, report));
      case Command.Merge merge ->
          answering((threads, report) -> merge(merge, placement, worker, budget, threads, report));
      case Command.Trim trim -> Findings.step((_, _) -> trim(trim, worker));
      case Command.Resolve resolve -> answering((threads, _) -> resolve(resolve, worker, threads));
      case Command.Fetch fetch ->
          answering(
              (threads, _) ->
                  threads.forEach(
                      1,
                      (thread, _) ->
                          function =
                              new StepFunction(
                                  fetch,
                                  newFile(),
                                  placement.machines().get(worker).heapBytes(),
                                  thread)));
      case Command.Release _ -> Findings.step((_, _) -> release());
      case Command.Serve _ -> answering((_, _) -> {});
      case Command.Label label -> {
        int[] checked = label.check() ? placement.partitionsOf(worker) : new int[0];
        yield answering(
            (threads, _) ->
                threads.forEach(
                    1,
                    (thread, _) ->
                        graph.label(
                            dictionary(thread, request -> request), checked, label.location())));
      }
    };
  }

  /** Once resolved: writes the rows of one in so many of this worker's chunks, with their ids. */
  void translate(int lane, int lanes, RowWriter writer, boolean weighted) {
    List<List<StoredBlock>> own =
        batches.values().stream().flatMap(batch -> batch.rows.stream()).toList();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    for (int chunk = lane; chunk < own.size(); chunk += lanes) {
      for (StoredBlock block : own.get(chunk)) {
        writer.precedence(block.precedence());
        block.read(codec, batch);
        writer.addRows(batch);
      }
    }
  }

  /** Once fetched: what to add to a saved graph's numbers, or the groups of pages. */
  StepFunction function() {
    return Objects.requireNonNull(function);
  }

  /** Once resolved. */
  ShardLayout layout() {
    return Objects.requireNonNull(layout);
  }

  /** Once merged: this worker's shards, by their index in the layout. */
  Map<Integer, Shard> shards() {
    return shardsInLayout;
  }

  /** Lets other workers fetch a part, until the load ends. */
  void offer(int index, StepFunction.Part part) {
    offered.put(index, part);
  }

  /** Once resolved: see {@link Dictionary#Dictionary}. */
  Dictionary dictionary(TaskThread thread, UnaryOperator<byte[]> envelope) {
    return new Dictionary(layout(), numbered, thread, envelope);
  }

  /** Answers an encoded {@link Request}. Called on several threads at once. */
  byte[] answer(byte[] request) {
    return switch (Wire.decode(Request.class, request)) {
      case Request.Keys(ChunkId chunk, KeyRange range, int from, int bytes) ->
          Objects.requireNonNull(batches.get(chunk.batch()))
              .chunks
              .get(chunk.index())
              .names()
              .read(range, from, bytes);
      case Request.Claim _ ->
          ByteBuffer.allocate(Integer.BYTES).putInt(claimed.getAndIncrement()).array();
      case Request.Blocks(int index, long id, int from, int bytes) -> {
        KeyRun keys = shard(index).keys();
        int first = from >= 0 ? from : keys.blockOf(positionsOf(index, new long[] {id})[0]);
        yield keys.read(shard(index).range(), first, bytes);
      }
      case Request.Positions(int shard, ChunkId chunk) ->
          Objects.requireNonNull(merges.get(shard)).positionsOf(chunk);
      case Request.Breakpoints(int index) -> Objects.requireNonNull(offered.get(index)).encoded();
      case Request.KeysOf(int shard, long[] ids) -> shard(shard).keysAt(positionsOf(shard, ids));
      case Request.PositionsOf(int shard, List<byte[]> keys) ->
          Wire.encode(long[].class, shard(shard).positionsOf(keys));
    };
  }

  private long[] positionsOf(int shard, long[] ids) {
    long first = layout().firstIds()[shard];
    return numbered
        ? shard(shard).positionsOfNumbers(ids)
        : Arrays.stream(ids).map(id -> id - first).toArray();
  }

  private Shard shard(int index) {
    return Objects.requireNonNull(shardsInLayout.get(index));
  }

  private void survey(Command.Survey survey, int worker, Consumer<Finding> report) {
    release();
    boolean afresh = survey.afresh() || survey.loadId() != loadId;
    loadId = survey.loadId();
    shardsInLayout.clear();
    batches.values().stream().filter(each -> afresh || !each.resolved).forEach(OwnBatch::delete);
    batches.values().forEach(batch -> report.accept(batch.describe(worker)));
    for (List<Shard> held : List.of(shards, replicas)) {
      if (afresh) {
        held.forEach(shard -> shard.file().close());
        held.clear();
      }
      for (Shard shard : held) {
        report.accept(new Findings.Placed(shard.range(), worker, held == replicas));
      }
    }
    report.accept(new Findings.Room(files.freeBytes()));
  }

  /** Takes about so many of the chunks' keys, at random distances. */
  private void sample(Command.Sample command, int worker, Consumer<Finding> report) {
    List<KeyRun> runs =
        batches.values().stream().flatMap(each -> each.chunks.stream()).map(Chunk::names).toList();
    long stride = runs.stream().mapToLong(KeyRun::size).sum() / command.count() + 1;
    // All names of one number must be in one shard.
    int maxBytes = command.numbered() ? Long.BYTES : MAX_SAMPLE_BYTES;
    SplittableRandom random = new SplittableRandom(worker);
    long position = random.nextLong(stride);
    for (KeyRun run : runs) {
      KeyRun.Reader reader = run.new Reader();
      for (; position < run.size(); position += 1 + random.nextLong(2 * stride - 1)) {
        ByteString key = reader.keyAt(position);
        byte[] sample = Arrays.copyOf(key.array(), Math.min(key.length(), maxBytes));
        report.accept(new Findings.Sample(sample, stride));
      }
      position -= run.size();
    }
  }

  private void merge(
      Command.Merge command,
      Placement placement,
      int worker,
      long budget,
      TaskThreads threads,
      Consumer<Finding> report)
      throws IOException {
    numbered = command.numbered();
    List<Findings.Placed> all = command.shards();
    if (all.getFirst().worker() == Findings.Placed.UNCLAIMED) {
      int allThreads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
      double share = (double) all.size() * placement.machines().get(worker).threads() / allThreads;
      threads.forEach(
          (int) Math.ceil(MAX_SHARES * share),
          (thread, _) -> {
            int index = claim(thread);
            if (index < all.size()) {
              report.accept(merge(command, index, worker, budget, thread));
            }
          });
    } else {
      int[] own =
          IntStream.range(0, all.size()).filter(i -> all.get(i).worker() == worker).toArray();
      threads.forEach(
          own.length,
          (thread, item) -> report.accept(merge(command, own[item], worker, budget, thread)));
    }
  }

  private static int claim(TaskThread thread) {
    byte[] answer = thread.await(thread.ask(0, Wire.encode(Request.class, new Request.Claim())));
    return ByteBuffer.wrap(answer).getInt();
  }

  private Merged merge(Command.Merge command, int index, int worker, long budget, TaskThread thread)
      throws IOException {
    KeyRange range = command.shards().get(index).range();
    ShardMerge merge = merges.computeIfAbsent(index, _ -> beginMerge(range));
    KeyCursor saved =
        SavedNames.open(store, command.location(), command.saved().overlapping(range));
    merge.add(command, saved, budget, thread);
    Shard shard = merge.shard();
    if (command.last() && temporary.remove(shard.file())) {
      shards.add(shard);
    }
    shardsInLayout.put(index, shard);
    offer(index, shard.shifts());
    return new Merged(index, worker, merge.size(), shard.shifts().breakpoints());
  }

  private ShardMerge beginMerge(KeyRange range) {
    Optional<Shard> held =
        Stream.concat(shards.stream(), replicas.stream())
            .filter(each -> each.range().bounds().equals(range.bounds()))
            .findFirst();
    return new ShardMerge(
        held.orElseGet(() -> Shard.empty(range, newFile(), false)),
        held.isPresent(),
        this::newFile);
  }

  private void trim(Command.Trim command, int worker) {
    for (OwnBatch own : batches.values()) {
      own.chunks.forEach(chunk -> chunk.names().delete());
      if (command.kept().stream()
          .noneMatch(it -> it.worker() == worker && it.number() == own.number)) {
        own.delete();
      }
    }
    if (command.resolved()) {
      merges.values().forEach(ShardMerge::deletePositions);
    }
  }

  private void resolve(Command.Resolve command, int worker, TaskThreads threads)
      throws IOException {
    layout = command.layout();
    for (OwnBatch batch : batches.values()) {
      if (!batch.resolved) {
        batch.resolve(worker, threads);
      }
    }
    List<Integer> copied = command.replicas().getOrDefault(worker, List.of());
    threads.forEach(
        copied.size(),
        (thread, item) -> {
          int index = copied.get(item);
          Shard replica = Shard.empty(layout().range(index), newFile(), true);
          Pieces blocks = dictionary(thread, request -> request).blocksFrom(index, 0, 0);
          while (blocks.unread().hasRemaining()) {
            replica.keys().addBlocks(blocks.unread());
          }
          temporary.remove(replica.file());
          replicas.add(replica);
        });
  }

  private long[] idsOf(ChunkId chunk, long names, TaskThread thread) {
    Dictionary dictionary = dictionary(thread, request -> request);
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, layout().shards())
            .mapToObj(shard -> dictionary.ask(shard, new Request.Positions(shard, chunk)))
            .toList();
    long[] ids = new long[Math.toIntExact(names)];
    int[] count = {0};
    for (int shard = 0; shard < answers.size(); shard++) {
      DeltaList.decode(
          thread.await(answers.get(shard)), layout().firstIds()[shard], id -> ids[count[0]++] = id);
    }
    if (count[0] != ids.length) {
      throw new IllegalStateException("the shards numbered only some of a chunk's names");
    }
    return ids;
  }

  private void release() {
    temporary.forEach(LocalFile::close);
    temporary.clear();
    merges.clear();
    claimed.set(0);
    offered.clear();
    function = null;
  }

  /** A file that is deleted when the load ends or the next begins, unless it is kept before. */
  private LocalFile newFile() {
    LocalFile file = files.create();
    temporary.add(file);
    return file;
  }

  Step answering(Findings.Body body) {
    return Findings.step(body, this::answer);
  }

  /** A {@link Batch} of this worker's: at first chunks, and once resolved, only their rows. */
  private final class OwnBatch {
    final int number = batchesBegun++;
    final Set<Integer> splits = new ConcurrentSkipListSet<>();
    final List<Chunk> chunks = new CopyOnWriteArrayList<>();

    /** Those of each chunk that has any, with ids. */
    final List<List<StoredBlock>> rows = new ArrayList<>();

    volatile boolean resolved;

    private final List<LocalFile> ownFiles = new CopyOnWriteArrayList<>();
    private final Map<Integer, ChunkWriter> writers = new ConcurrentSkipListMap<>();
    private final Supplier<ChunkWriter> newWriter;

    OwnBatch(long budget, boolean numberedNames, long hashSeed) {
      newWriter =
          () ->
              new ChunkWriter(
                  ownFile(), ownFile(), budget, graph.weighted(), numberedNames, hashSeed);
      batches.put(number, this);
    }

    ChunkWriter writerOf(TaskThread thread) {
      return writers.computeIfAbsent(thread.index(), _ -> newWriter.get());
    }

    void endChunks(TaskThreads threads) throws IOException {
      List<ChunkWriter> all = List.copyOf(writers.values());
      threads.forEach(all.size(), (_, item) -> all.get(item).endChunk());
      all.forEach(writer -> chunks.addAll(writer.chunks()));
      writers.clear();
    }

    Batch describe(int worker) {
      return new Batch(
          worker, number, splits.stream().mapToInt(split -> split).toArray(), chunks.size());
    }

    void resolve(int worker, TaskThreads threads) throws IOException {
      List<LocalFile> unresolved = List.copyOf(ownFiles);
      Map<Integer, LocalFile> byThread = new ConcurrentSkipListMap<>();
      Map<Integer, List<StoredBlock>> byChunk = new ConcurrentSkipListMap<>();
      threads.forEach(
          chunks.size(),
          (thread, index) -> {
            Chunk chunk = chunks.get(index);
            if (!chunk.rows().isEmpty()) {
              long[] ids = idsOf(new ChunkId(worker, number, index), chunk.names().size(), thread);
              LocalFile file = byThread.computeIfAbsent(thread.index(), _ -> ownFile());
              byChunk.put(index, chunk.translate(ids, graph.weighted(), file, thread));
            }
          });
      rows.addAll(byChunk.values());
      chunks.clear();
      unresolved.forEach(LocalFile::close);
      resolved = true;
    }

    void delete() {
      ownFiles.forEach(LocalFile::close);
      batches.remove(number);
    }

    private LocalFile ownFile() {
      LocalFile file = files.create();
      ownFiles.add(file);
      return file;
    }
  }

  private final class Read extends ScanStep {
    private final boolean numberedNames;
    private final int worker;
    private final OwnBatch batch;

    Read(Command.Read command, int worker, byte[] own, long budget) {
      super(worker, own);
      this.worker = worker;
      numberedNames = command.numbered();
      batch = new OwnBatch(budget, numberedNames, command.hashSeed());
    }

    @Override
    protected Outcome read(Task task, TaskThread thread) throws IOException {
      batch.splits.add(task.index());
      return graph.read(task, numberedNames, batch.writerOf(thread), thread);
    }

    @Override
    protected void flush(TaskThreads threads) throws IOException {
      batch.endChunks(threads);
    }

    @Override
    protected byte[] complete(TaskThreads threads) {
      return Wire.encode(Batch.class, batch.describe(worker));
    }
  }
}
