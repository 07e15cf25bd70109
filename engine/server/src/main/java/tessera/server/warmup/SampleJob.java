package tessera.server.warmup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import tessera.core.coordinator.ControllerNode;
import tessera.core.coordinator.ControllerSettings;
import tessera.core.driver.DriverNode;
import tessera.core.process.ChildEndpoint;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.spi.JobLoader;
import tessera.core.spi.LocalDisk;
import tessera.core.spi.MetadataStore;
import tessera.core.spi.ParentChannel;
import tessera.core.task.Ticks;
import tessera.core.worker.WorkerNode;
import tessera.core.worker.WorkerSettings;
import tessera.core.worker.executor.ExecutorNode;
import tessera.formats.Storage;
import tessera.formats.compression.Compression;
import tessera.formats.generate.GraphRecipe;
import tessera.formats.generate.GraphWriter;
import tessera.net.LoopScheduler;
import tessera.protocol.Failure;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;

/**
 * Runs PageRank, from rows of URLs to Parquet, on a controller and workers that are the real ones
 * but exist only in this heap. They have an event loop and threads of their own, and share nothing
 * with the process's real node but its code.
 */
final class SampleJob implements IdleWarmup.Work {
  private static final String CONTROLLER = "controller:1";
  private static final String INPUT = "/links";
  private static final int WORKERS = 2;
  private static final long WORKER_HEAP_BYTES = 256 << 20;

  /** The input is made in parts, so that making it can be given up between them. */
  private static final int PARTS = 16;

  /** The end of the job that a thread descends from. A library's pool may keep it for longer. */
  private static final InheritableThreadLocal<Future<?>> OWNER = new InheritableThreadLocal<>();

  private final LocalDisk disk;
  private final JobLoader jobs;
  private final long links;
  private final int runs;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private final LoopScheduler scheduler = new LoopScheduler(outcome::completeExceptionally);
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final MemoryFiles files = new MemoryFiles();
  private final List<InProcessLauncher> launchers = new ArrayList<>();
  private int executors;

  SampleJob(LocalDisk disk, JobLoader jobs, long links, int runs) {
    this.disk = disk;
    this.jobs = jobs;
    this.links = links;
    this.runs = runs;
  }

  static boolean ownsThread() {
    Future<?> ended = OWNER.get();
    return ended != null && !ended.isDone();
  }

  @Override
  public CompletableFuture<Boolean> start() {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    // All of the job's threads descend from this one.
    Runnable begin =
        () -> {
          OWNER.set(ended);
          scheduler.start("warm-up", this::writeInput);
          var _ = outcome.whenComplete((_, _) -> scheduler.post(() -> shutDown(ended)));
        };
    Thread.ofPlatform().daemon().name("warm-up").start(begin);
    return ended.thenCompose(_ -> outcome);
  }

  @Override
  public void stop() {
    outcome.complete(false);
  }

  private void shutDown(CompletableFuture<Boolean> ended) {
    var _ =
        CompletableFuture.allOf(
                launchers.stream()
                    .map(InProcessLauncher::close)
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) -> {
                  scheduler.close();
                  var _ = scheduler.retireThreads();
                  ended.complete(true);
                });
  }

  private void writeInput() {
    try {
      var recipe = GraphRecipe.of("sites", Map.of("links", Long.toString(links), "ids", "urls"));
      GraphWriter writer = new GraphWriter(files, recipe, /* rows= */ true);
      for (int part = 0; part < PARTS && !outcome.isDone(); part++) {
        writer.write(INPUT, new GraphWriter.Layout(part, PARTS, 1, false, Compression.ZSTD), false);
      }
      scheduler.post(this::startCluster);
    } catch (IOException | RuntimeException e) {
      outcome.completeExceptionally(e);
    }
  }

  private void startCluster() {
    if (outcome.isDone()) {
      return;
    }
    List<String> controllers = List.of(CONTROLLER);
    var settings =
        new ControllerSettings(
            "controller",
            1,
            0,
            WORKER_HEAP_BYTES,
            "/controller",
            "",
            controllers,
            () -> "",
            "",
            "",
            "");
    launchers.add(new InProcessLauncher(scheduler, this::startDriver));
    var controller =
        new ControllerNode(
            at(CONTROLLER), launchers.getLast(), settings, ShuffleSettings.DEFAULT, () -> true);
    controller.start();
    controller.lead(new Forgetful());
    for (int number = 0; number < WORKERS; number++) {
      // With a host each, they exchange values as machines do.
      String name = "worker-" + number;
      Member member = new Member(name, 1, name + ":1", "", 1, WORKER_HEAP_BYTES);
      launchers.add(new InProcessLauncher(scheduler, parent -> startExecutor(name, parent)));
      var own = new WorkerSettings(member, 0, "/" + name, 2 * WORKER_HEAP_BYTES, 1, controllers);
      new WorkerNode(at(member.address()), launchers.getLast(), own).start();
    }
    new Client().submit();
  }

  private ChildEndpoint.Role startDriver(ParentChannel parent) {
    DriverNode driver = new DriverNode(at(""), parent, "/controller");
    driver.start();
    return driver;
  }

  private ChildEndpoint.Role startExecutor(String worker, ParentChannel parent) {
    var settings = new ExecutorNode.Settings("/" + worker, List.of(CONTROLLER), WORKER_HEAP_BYTES);
    ExecutorNode executor =
        new ExecutorNode(at(worker + ":" + (2 + executors++)), parent, settings);
    executor.start();
    return executor;
  }

  private Environment at(String address) {
    return new Environment(
        scheduler, network.at(address), files, disk, Storage.outputOfCluster(), jobs);
  }

  /** Submits the runs, one after another. */
  private final class Client implements Network.Receiver {
    private final Network.Connection leader = network.at("").connect(CONTROLLER, this);
    private int run;
    private long lastEvent;
    private long requests;
    private Request asked = new Request.Describe();

    void submit() {
      run++;
      lastEvent = 0;
      String options =
          "--input=%s --ids=text --rows --iterations=12 --output=/ranks-%d --output-format=parquet"
              .formatted(INPUT, run);
      List<String> arguments = List.of(options.split(" ", -1));
      ask(
          new Request.Submit(
              new JobSpec(
                  name(), run, "pagerank", new byte[0], arguments, "/", WORKERS, 3, "", 0, 0)));
    }

    private String name() {
      return "warm-up-" + run;
    }

    private void ask(Request request) {
      asked = request;
      leader.send(
          Frames.head(new Message.ClientRequest(++requests, request)), ByteBuffer.allocate(0));
    }

    @Override
    public void received(Network.Connection connection, ByteBuffer frame) {
      if (Frames.decode(frame).message() instanceof Message.ClientReply(_, Reply reply)) {
        switch (reply) {
          case Reply.Accepted _ -> ask(new Request.Watch(name(), lastEvent));
          case Reply.Progress progress -> follow(progress);
          case Reply.Refused(Failure failure) -> fail(failure.message());
          default -> scheduler.schedule(Ticks.LENGTH, () -> ask(asked));
        }
      }
    }

    private void follow(Reply.Progress progress) {
      progress.events().forEach(event -> lastEvent = event.serial());
      if (!progress.state().stopped()) {
        ask(new Request.Watch(name(), lastEvent));
      } else if (progress.state() != JobState.DONE) {
        fail(progress.failure().map(Failure::message).orElse("it was " + progress.state()));
      } else if (run < runs) {
        files.delete("/ranks-" + run);
        submit();
      } else {
        outcome.complete(true);
      }
    }

    @Override
    public void closed(Network.Connection connection) {
      fail("its controller closed the connection");
    }

    private void fail(String why) {
      outcome.completeExceptionally(new IllegalStateException(why));
    }
  }

  /** This leader has no successor, so nothing that it writes is ever read. */
  private final class Forgetful implements MetadataStore {
    @Override
    public long term() {
      return 1;
    }

    @Override
    public Map<String, byte[]> initial() {
      return Map.of();
    }

    @Override
    public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
      scheduler.post(done);
    }

    @Override
    public Optional<Copies> copies() {
      return Optional.empty();
    }
  }
}
