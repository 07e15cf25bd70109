package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.core.task.Scope;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.workload.InputProbe;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** A simulated cluster, with a client and a terminal, for tests of a serving job named "job". */
abstract class ServingCluster {
  static final String INPUT = World.SHARED + "/input/part-0";
  static final String BACKUP = World.SHARED + "/backup";
  static final String LINKS = "1 2\n2 3\n";

  final World world = new World(new SeededRandom(1), Latencies.USUAL);
  final Cluster cluster;
  final SimulatedClient client;
  final Terminal terminal;

  ServingCluster() {
    this(3, _ -> {});
  }

  /** The action is given the shared disk before anything else has written to it. */
  ServingCluster(int workers, Consumer<Disk> prepare) {
    prepare.accept(world.shared());
    cluster = new Cluster(world, ClusterShape.plain(workers));
    client = new SimulatedClient(cluster, "client", 10 * SECOND);
    terminal = new Terminal();
  }

  @AfterEach
  void close() {
    world.close();
  }

  static Program onGraph(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
    ServedTable.declare(tables, tables.longs("counts", links.vertices(), Merge.sum()));
    return Controller::serveForever;
  }

  static void serveCounts(Tables tables) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    ServedTable.declare(tables, counts);
  }

  Submission serveWithInput(Job job) {
    world.shared().put(INPUT, LINKS.getBytes(UTF_8));
    return serve(job, List.of("--input", "input"));
  }

  /** Returns once the job has acknowledged that key 1 is 100. */
  Submission serve(Job job, List<String> options) {
    cluster.offer("job", () -> job);
    Submission submission = submit(spec(options));
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("id")));
    return submission;
  }

  Submission submit(JobSpec spec) {
    Submission submission = new Submission(cluster, spec);
    submission.submit();
    await(submission::accepted);
    return submission;
  }

  static JobSpec spec(List<String> options) {
    return new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 3, 1, "", 3, 0);
  }

  long get(String job) {
    return valueOf(job, 1);
  }

  long valueOf(String job, long key) {
    return ((TableReply.Value) call(job, new TableRequest.Get(key))).value();
  }

  /** For an {@link InputProbe}, which looks at its input again between any two calls. */
  void requireIntact(String job, long content) {
    assertThat(get(job)).isEqualTo(100);
    assertThat(get(job)).isEqualTo(100);
    assertThat(valueOf(job, InputProbe.CONTENT)).isEqualTo(content);
  }

  TableReply call(String job, TableRequest request) {
    Reply reply = ask(callOf(job, request));
    assertThat(reply).as(() -> watch(job).failure().toString()).isInstanceOf(Reply.Served.class);
    return TableReply.CODEC.decode(((Reply.Served) reply).replies().getFirst());
  }

  static Request.Call callOf(String job, TableRequest request) {
    List<byte[]> encoded = List.of(TableRequest.CODEC.encode(request));
    return new Request.Call(job, ServedTable.serviceName("counts"), encoded);
  }

  Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  Reply.Progress watch(String job) {
    return (Reply.Progress) ask(new Request.Watch(job, 0));
  }

  Reply.Progress awaitEnd(String job) {
    for (int second = 0; second < 300 && !watch(job).state().stopped(); second++) {
      world.eventQueue().runFor(SECOND);
    }
    return watch(job);
  }

  String failureOf(String job) {
    return awaitEnd(job).failure().orElseThrow().message();
  }

  void restart() {
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
  }

  void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }

  /** Runs the commands, each as a task that may block. */
  final class Terminal implements BackupClient.Session {
    final Machine machine = world.addMachine("terminal");
    private final SimulatedProcess process = machine.boot();
    private final List<Optional<Failure>> endings = new ArrayList<>();
    private final Scope scope = new Scope(process, failure -> endings.add(Optional.of(failure)));

    /** Of the backup. */
    String location = BACKUP;

    /** The cluster restarts after the first answer to each of these in turn. */
    List<Class<?>> restartAtRequests = List.of();

    /** Is given what to call when the command may go on. */
    Consumer<Runnable> beforeFirstPoll = Runnable::run;

    /** Those of a restored job. */
    String checkpoints = "";

    String store = "";
    boolean unchecked;

    /** Replies in place of the cluster's. */
    Optional<Iterator<Reply>> leader = Optional.empty();

    void backUp() {
      backUp(11, "job");
    }

    void backUp(long id, String job) {
      run(() -> backups().backUp(id, job, Request.BackUp.Kind.JOB));
    }

    void restore(Optional<byte[]> jar) {
      restore(jar, backup -> backup);
    }

    void restore(Optional<byte[]> jar, UnaryOperator<BackupContents> change) {
      restore(unchecked ? 13 : 12, "copy", jar, change);
    }

    void restore(long id, String name, Optional<byte[]> jar, UnaryOperator<BackupContents> change) {
      var settings =
          new BackupClient.JobSettings(
              1, checkpoints, Optional.empty(), Optional.empty(), "", jar, unchecked);
      run(
          () -> {
            BackupDirectory.Stored stored = backups().directory().verify();
            var changed = new BackupDirectory.Stored(stored.id(), change.apply(stored.backup()));
            backups().restoreJob(id, name, changed, settings);
          });
    }

    BackupClient backups() {
      return new BackupClient(
          new BackupDirectory(process.files(), location), this, Duration.ofMinutes(1), store);
    }

    void run(Scope.Body command) {
      start(command);
      awaitSuccess();
    }

    void start(Scope.Body command) {
      endings.clear();
      scope.start(
          "command",
          () -> {
            command.run();
            endings.add(Optional.empty());
          });
    }

    void awaitSuccess() {
      await(() -> !endings.isEmpty());
      assertThat(endings.getFirst()).isEmpty();
    }

    @Override
    public Reply ask(Request request) {
      if (leader.isPresent()) {
        return leader.get().next();
      }
      CompletableFuture<Reply> answer = new CompletableFuture<>();
      world
          .eventQueue()
          .after(0, () -> client.ask(request, reply -> answered(request, reply, answer)));
      Reply reply = scope.await(answer);
      assertThat(reply).isNotInstanceOf(Reply.Refused.class);
      return reply;
    }

    private void answered(Request request, Reply reply, CompletableFuture<Reply> answer) {
      if (!restartAtRequests.isEmpty() && restartAtRequests.getFirst().isInstance(request)) {
        restartAtRequests = restartAtRequests.subList(1, restartAtRequests.size());
        world.eventQueue().after(0, ServingCluster.this::restart);
      }
      Consumer<Runnable> before = beforeFirstPoll;
      beforeFirstPoll = Runnable::run;
      before.accept(() -> process.post(() -> answer.complete(reply)));
    }

    @Override
    public void sleep(Duration delay) {
      scope.sleep(delay);
    }
  }
}
