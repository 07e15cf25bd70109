package tessera.core.stage;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.stage.StoreCommand.Name;
import tessera.core.stage.StoreCommand.Report;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;

/**
 * A worker's side of {@link StoredResults}. Its uploads outlast steps and epochs. All that it
 * copies can be computed again, so a store that fails or hangs fails no step.
 */
final class ResultStore {
  private static final Logger LOG = LoggerFactory.getLogger(ResultStore.class);
  private static final int UPLOADS_AT_ONCE = 2;
  private static final int ATTEMPTS = 5;
  private static final int BUFFER_BYTES = 384 << 10;
  private static final int PLAN = -1;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** What a byte takes to come from a worker that is busy, and has other takers. */
  private static final int GIVER_NANOS_PER_BYTE = 50;

  /** Ten times what a byte costs a core to send, so that copies add at most a tenth to a stage. */
  private static final int LEAST_NANOS_PER_BYTE = 250;

  /** The same for the requests that a file takes, however short it is. */
  private static final long LEAST_NANOS = 100_000_000;

  /** {@code blocks} gives none once the result has been dropped. */
  private record Upload(Name name, String prefix, Supplier<List<Block>> blocks, int attempt) {}

  private final Environment environment;
  private final LocalFiles localFiles;
  private final Results results;
  private final Deque<Upload> waiting = new ArrayDeque<>();

  /** Those that are waiting or running. The driver asks again for all that it does not find. */
  private final Set<Name> unfinished = new HashSet<>();

  /** Those that this worker has written to the store, or read from it, and where. */
  private final Map<Name, String> inStore = new HashMap<>();

  private int running;
  private CompletableFuture<Boolean> uploadEnded = new CompletableFuture<>();
  private volatile boolean closed;

  ResultStore(Environment environment, LocalFiles localFiles, Results results) {
    this.environment = environment;
    this.localFiles = localFiles;
    this.results = results;
    localFiles.beforeClosing(() -> closed = true);
  }

  Step step(String prefix, byte[] own) {
    return new StoreStep(prefix, own);
  }

  Downloads downloads() {
    return new Downloads();
  }

  /** One step's reading of results. Once the store has hung, it tries no more. */
  final class Downloads {
    private final Reading reading = new Reading(PATIENCE);

    Optional<Result> read(String prefix, Name name, LocalFile into, TaskThread thread) {
      String location = name.locationAfter(prefix);
      List<Block> blocks = reading.read(location, name.task(), into, thread);
      if (blocks.isEmpty()) {
        return Optional.empty();
      }
      Result result = Result.Writer.copy(blocks);
      noteInStore(nameOf(name.stage(), name.task(), result.blocks()), location);
      return Optional.of(result);
    }
  }

  /** See {@link StoreCommand.Upload}. */
  void uploadIfWorthIt(String prefix, StoreCommand.Wanted wanted, boolean lacking) {
    Result result = results.get(wanted.stage(), wanted.task());
    if (!lacking && locationOf(wanted.stage(), wanted.task(), result.blocks()).isPresent()) {
      return;
    }
    if (wanted.always()
        || result.nanos
            > LEAST_NANOS_PER_BYTE * ResultFile.bytesOf(result.blocks()) + LEAST_NANOS) {
      upload(
          prefix,
          wanted.stage(),
          wanted.task(),
          () ->
              results
                  .find(wanted.stage(), wanted.task())
                  .filter(result::equals)
                  .map(Result::blocks)
                  .orElse(List.of()));
    }
  }

  /** Copies all of the load's decisions in the background. */
  void uploadPlan(String prefix, StoredResults.Plan plan) {
    try (LocalFile none = localFiles.create()) {
      byte[] bytes = Wire.encode(StoredResults.Plan.class, plan);
      List<Block> blocks = List.of(new Block(PLAN, 0, 0, 0, 0, none.wrap(bytes)));
      upload(prefix, 0, PLAN, () -> blocks);
    }
  }

  private void upload(String prefix, long stage, int task, Supplier<List<Block>> blocks) {
    Name name = nameOf(stage, task, blocks.get());
    synchronized (this) {
      if (!unfinished.add(name)) {
        return;
      }
    }
    enqueue(new Upload(name, prefix, blocks, 1));
  }

  private static Name nameOf(long stage, int task, List<Block> blocks) {
    return new Name(stage, task, blocks.getFirst().tag(), ResultFile.bytesOf(blocks), 0);
  }

  /** Where a result with these blocks is in the store, if this worker knows. */
  synchronized Optional<String> locationOf(long stage, int task, List<Block> blocks) {
    return inStore.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(inStore.get(nameOf(stage, task, blocks)));
  }

  private synchronized void noteInStore(Name name, String location) {
    inStore.put(name, location);
  }

  /**
   * Reads those of the results that are in the store to the disk, unless it stalls for as long as
   * their giver would take to send them.
   */
  void downloadBesideSteps(List<ResultCopies.Offer> offers, TaskThread thread) {
    long bytes = offers.stream().mapToLong(ResultCopies.Offer::bytes).sum();
    Reading reading = new Reading(Duration.ofNanos(LEAST_NANOS + GIVER_NANOS_PER_BYTE * bytes));
    for (ResultCopies.Offer each : offers.stream().filter(it -> it.stored().isPresent()).toList()) {
      String location = each.stored().orElseThrow();
      LocalFile file = localFiles.create();
      List<Block> blocks = List.of();
      try {
        blocks = reading.read(location, each.task(), file, thread);
      } finally {
        if (blocks.isEmpty()) {
          file.close();
        }
      }
      if (!blocks.isEmpty()) {
        results.adopt(each.stage(), blocks, file);
        noteInStore(
            nameOf(each.stage(), each.task(), Result.Writer.copy(blocks).blocks()), location);
      }
    }
  }

  private void enqueue(Upload upload) {
    synchronized (this) {
      if (upload.name.task() == PLAN) {
        waiting.addFirst(upload);
      } else {
        waiting.addLast(upload);
      }
      if (running == UPLOADS_AT_ONCE) {
        return;
      }
      running++;
    }
    environment.scheduler().start("store", this::uploadAll);
  }

  private synchronized Optional<Upload> next() {
    uploadEnded.complete(true);
    running -= waiting.isEmpty() ? 1 : 0;
    return Optional.ofNullable(waiting.poll());
  }

  /** Becomes true when an upload ends, and false if none runs, or none ends in time. */
  private synchronized CompletableFuture<Boolean> nextEnd() {
    CompletableFuture<Boolean> next = new CompletableFuture<>();
    uploadEnded = next;
    environment
        .scheduler()
        .schedule(running == 0 ? Duration.ZERO : PATIENCE, () -> next.complete(false));
    return next;
  }

  private void uploadAll() {
    for (Optional<Upload> each = next(); each.isPresent(); each = next()) {
      Upload upload = each.get();
      if (tryToWrite(upload) || upload.attempt == ATTEMPTS) {
        synchronized (this) {
          unfinished.remove(upload.name);
        }
      } else {
        Upload again = new Upload(upload.name, upload.prefix, upload.blocks, upload.attempt + 1);
        environment.scheduler().schedule(RETRY_DELAY, () -> enqueue(again));
      }
    }
  }

  /** Returns whether there is nothing more to do. */
  private boolean tryToWrite(Upload upload) {
    Supplier<List<Block>> blocks = () -> closed ? List.of() : upload.blocks.get();
    List<Block> content = blocks.get();
    if (content.isEmpty()) {
      return true;
    }
    long writer = Stage.hash(environment.scheduler().nowNanos(), environment.network().address());
    Name of = upload.name;
    String location =
        new Name(of.stage(), of.task(), of.digest(), of.bytes(), writer)
            .locationAfter(upload.prefix);
    try (FileStore.Writer file = environment.files().createUncached(location)) {
      ResultFile.write(content, new BufferedOutputStream(file, BUFFER_BYTES));
      file.commit();
      noteInStore(of, location);
      return true;
    } catch (IOException | RuntimeException e) {
      if (!blocks.get().isEmpty()) {
        LOG.warn("cannot write {}: {}", location, e.toString());
      }
      return blocks.get().isEmpty();
    }
  }

  private final class StoreStep implements Step {
    private final String prefix;
    private final byte[] command;
    private final Queue<Report> reports = new ConcurrentLinkedQueue<>();
    private final Reading reading = new Reading(PATIENCE);

    StoreStep(String prefix, byte[] command) {
      this.prefix = prefix;
      this.command = command;
    }

    @Override
    public void run(TaskThreads threads) throws IOException {
      if (command.length == 0) {
        return;
      }
      switch (Wire.decode(StoreCommand.class, command)) {
        case StoreCommand.Upload(var wanted, boolean lacking) ->
            wanted.forEach(each -> uploadIfWorthIt(prefix, each, lacking));
        case StoreCommand.Finish _ ->
            threads.forEach(
                1,
                (thread, _) -> {
                  while (thread.await(nextEnd())) {
                    thread.checkAborted();
                  }
                });
        case StoreCommand.Look(boolean forPlan) ->
            threads.forEach(1, (thread, _) -> reports.add(look(forPlan, thread)));
      }
    }

    @Override
    public boolean sendsMessages() {
      return false;
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      return Wire.encode(Report.class, reports.stream().reduce(Report.EMPTY, Report::with));
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return Wire.combine(Report.class, report, other, Report::with);
    }

    /** Plans only grow, so the longest that can be read is the best. */
    private Report look(boolean forPlan, TaskThread thread) {
      int slash = prefix.lastIndexOf('/');
      List<Name> files =
          reading
              .ask(thread, () -> environment.files().list(prefix.substring(0, slash)))
              .orElse(List.of())
              .stream()
              .flatMap(file -> Name.ofWhole(file, prefix.substring(slash + 1)).stream())
              .sorted(Comparator.comparingLong(Name::bytes).reversed())
              .toList();
      for (Name plan : files.stream().filter(it -> forPlan && it.task() == PLAN).toList()) {
        try (LocalFile into = localFiles.create(plan.bytes())) {
          for (Block block : reading.read(plan.locationAfter(prefix), PLAN, into, thread)) {
            return new Report(files, block.bytes().read(new byte[0]));
          }
        }
      }
      return new Report(files, new byte[0]);
    }
  }

  /** Calls to the store, which end once one has had no answer in time. */
  private final class Reading {
    private final Duration patience;
    private volatile boolean hangs;

    Reading(Duration patience) {
      this.patience = patience;
    }

    /** None if the file cannot be read whole. */
    List<Block> read(String location, int task, LocalFile into, TaskThread thread) {
      Optional<FileStore.Reader> file = ask(thread, () -> openWhole(location));
      if (file.isEmpty()) {
        return List.of();
      }
      try (var in = new BufferedInputStream(new Download(file.get(), thread), BUFFER_BYTES)) {
        return ResultFile.read(in, task, into);
      } catch (IOException e) {
        LOG.warn("cannot read {}: {}", location, e.toString());
        return List.of();
      }
    }

    private FileStore.Reader openWhole(String location) throws IOException {
      FileStore.Reader file = environment.files().open(location);
      file.expect(0, Long.MAX_VALUE);
      return file;
    }

    /**
     * Calls the store on a task that no epoch waits for. Empty if that fails, or takes too long.
     */
    private <T> Optional<T> ask(TaskThread thread, Callable<T> call) {
      if (hangs) {
        return Optional.empty();
      }
      CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
      environment
          .scheduler()
          .schedule(
              patience,
              () -> {
                if (!answer.isDone()) {
                  hangs = true;
                  LOG.warn("the store does not answer");
                  answer.complete(Optional.empty());
                }
              });
      environment.scheduler().start("store", () -> answer.complete(outcomeOf(call)));
      return thread.await(answer);
    }

    private <T> Optional<T> outcomeOf(Callable<T> call) {
      try {
        return Optional.of(call.call());
      } catch (Exception e) {
        LOG.warn("cannot use the store: {}", e.toString());
        return Optional.empty();
      }
    }

    private final class Download extends InputStream {
      private final FileStore.Reader file;
      private final TaskThread thread;
      private long position;

      Download(FileStore.Reader file, TaskThread thread) {
        this.file = file;
        this.thread = thread;
      }

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int found =
            ask(thread, () -> file.read(position, into, offset, length))
                .orElseThrow(() -> new IOException("the store failed"));
        position += found;
        return found == 0 ? -1 : found;
      }

      @Override
      public void close() {
        Callable<Boolean> closing =
            () -> {
              file.close();
              return true;
            };
        environment.scheduler().start("store", () -> outcomeOf(closing));
      }
    }
  }
}
