import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupDirectory;
import tessera.core.task.Scope;
import tessera.graph.saved.Import;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.workload.InputProbe;
import tessera.simulation.workload.ProbedInput;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** Runs in the simulator of a release of format 5: see the script {@code regenerate}. */
class MakeBackups implements BackupClient.Session {
  static final String INPUT = World.SHARED + "/input";

  final World world = new World(new SeededRandom(1), Latencies.USUAL);
  final List<String> inputs = new ArrayList<>();
  final Cluster cluster;
  final SimulatedClient client;
  final SimulatedProcess terminal;
  final Scope scope;

  MakeBackups() {
    ProbedInput.files(INPUT).forEach(world.shared()::put);
    inputs.addAll(ProbedInput.files(INPUT).keySet());
    cluster = new Cluster(world, ClusterShape.plain(3));
    client = new SimulatedClient(cluster, "client", 10 * SECOND);
    terminal = world.addMachine("terminal").boot();
    scope =
        new Scope(
            terminal,
            failure -> {
              throw new IllegalStateException(failure.toString());
            });
    cluster.offer("probe", InputProbe::new);
    cluster.offer("import", Import::new);
  }

  /** Takes the archive to write. */
  public static void main(String[] arguments) throws IOException {
    MakeBackups maker = new MakeBackups();
    maker.beginJobs();
    maker.begin("host-in-path", words("--input file://input/numbers"));
    maker.write(Path.of(arguments[0]));
  }

  void beginJobs() {
    for (ProbedInput kind : ProbedInput.values()) {
      begin(kind.label(), kind.options(INPUT));
    }
    begin("one-file", words("--kind records --input input/records/1.csv --header --max-bad-records 2"));
    String urls = "--input input/urls --csv --max-bad-records 5 --ids text";
    Submission saving = submit("import", "import", words(urls + " --output graph"));
    await(() -> saving.state() == JobState.DONE);
    begin("saved-graph", words("--input graph --csv --changes input/changes --removed input/url-list"));
  }

  static List<String> words(String line) {
    return List.of(line.split(" "));
  }

  Submission submit(String name, String code, List<String> options) {
    var job =
        new Submission(
            cluster, new JobSpec(name, 1, code, new byte[0], options, World.SHARED, 3, 1, "", 5, 0));
    job.submit();
    await(job::accepted);
    return job;
  }

  void begin(String name, List<String> options) {
    submit(name, "probe", options);
    backUp(name);
  }

  /** The job has then acknowledged that key 1 is 100. */
  void backUp(String name) {
    var update = new TableRequest.Update(1, 100, new TableRequest.NamedId("id"));
    List<byte[]> requests = List.of(TableRequest.CODEC.encode(update));
    run(
        () -> {
          Reply reply = ask(new Request.Call(name, ServedTable.serviceName("counts"), requests));
          if (!(reply instanceof Reply.Served)) {
            throw new IllegalStateException(name + ": " + reply);
          }
          clientFor("/backups/" + name).backUp(name.hashCode(), name, Request.BackUp.Kind.JOB);
          ask(new Request.Cancel(name));
        });
  }

  BackupClient clientFor(String path) {
    var directory = new BackupDirectory(terminal.files(), World.SHARED + path);
    return new BackupClient(directory, this, Duration.ofMinutes(1));
  }

  void run(Scope.Body command) {
    boolean[] done = {false};
    scope.start(
        "command",
        () -> {
          command.run();
          done[0] = true;
        });
    await(() -> done[0]);
  }

  /** The inputs come first and in their order, which gives them the same versions again. */
  void write(Path archive) throws IOException {
    List<String> files = new ArrayList<>(inputs);
    files.addAll(world.shared().filesUnder(World.SHARED + "/graph"));
    files.addAll(world.shared().filesUnder(World.SHARED + "/backups"));
    try (var zip = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (String file : files) {
        zip.putNextEntry(new ZipEntry(file.substring(1)));
        zip.write(world.shared().read(file).orElseThrow());
      }
    }
    world.close();
  }

  void await(BooleanSupplier condition) {
    if (!world.eventQueue().runUntil(condition, 300 * SECOND)) {
      throw new IllegalStateException("timed out");
    }
  }

  @Override
  public Reply ask(Request request) {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    world
        .eventQueue()
        .after(0, () -> client.ask(request, reply -> terminal.post(() -> answer.complete(reply))));
    return scope.await(answer);
  }

  @Override
  public void sleep(Duration delay) {
    scope.sleep(delay);
  }
}
