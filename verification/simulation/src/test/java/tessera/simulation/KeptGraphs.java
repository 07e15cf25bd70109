package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.core.shuffle.ShuffleSettings;
import tessera.graph.formula.Iterate;
import tessera.graph.saved.Import;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.cdlp.LabelPropagation;
import tessera.jobs.columns.ExportColumns;
import tessera.jobs.columns.LoadColumns;
import tessera.jobs.components.Components;
import tessera.jobs.harmonic.HarmonicCentrality;
import tessera.jobs.inlinks.Inlinks;
import tessera.jobs.kcore.KCore;
import tessera.jobs.lcc.ClusteringCoefficient;
import tessera.jobs.leiden.Leiden;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.jobs.walks.RandomWalks;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A simulated cluster, and what tests of kept graphs do with it. */
final class KeptGraphs implements AutoCloseable {
  private static final Map<String, Supplier<Job>> JOBS =
      Map.ofEntries(
          Map.entry("import", Import::new),
          Map.entry("pagerank", PageRank::new),
          Map.entry("components", Components::new),
          Map.entry("paths", Paths::new),
          Map.entry("bfs", BreadthFirstSearch::new),
          Map.entry("inlinks", Inlinks::new),
          Map.entry("export", ExportColumns::new),
          Map.entry("load", LoadColumns::new),
          Map.entry("iterate", Iterate::new),
          Map.entry("leiden", Leiden::new),
          Map.entry("walks", RandomWalks::new),
          Map.entry("harmonic", HarmonicCentrality::new),
          Map.entry("cdlp", LabelPropagation::new),
          Map.entry("kcore", KCore::new),
          Map.entry("lcc", ClusteringCoefficient::new));

  final World world;
  final Cluster cluster;
  final SimulatedClient client;
  String store = "";
  int partitions;
  private final Map<String, String> written = new TreeMap<>();
  private int submissions;

  KeptGraphs(long seed) {
    world = new World(new SeededRandom(seed), Latencies.USUAL);
    // With an odd seed segments are tiny, so that parts and columns have several.
    var settings =
        seed % 2 == 0
            ? ShuffleSettings.DEFAULT
            : new ShuffleSettings(2, 128, 64, 160, ShuffleSettings.DEFAULT.costs());
    cluster =
        new Cluster(world, new ClusterShape(3, 5, 1 + (int) (seed % 3), 0, 2 * SECOND, settings));
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    JOBS.forEach(cluster::offer);
    runFor(5);
  }

  /**
   * Writes the file {@code links}, of three sites, and {@code changes} and {@code removed}, which
   * add pages and drop others.
   */
  void writeCrawl(boolean urls) {
    SeededRandom random = new SeededRandom(7);
    IntFunction<String> id = page -> idOf(page, urls);
    StringBuilder links = new StringBuilder();
    for (int link = 0; link < 600; link++) {
      links
          .append(id.apply(10 + 2 * random.below(60)))
          .append(' ')
          .append(id.apply(10 + 2 * random.below(90)))
          .append('\n');
    }
    // Nothing links to 0 or 3. The first labels its component.
    write(
        "links",
        links + "%s %s\n%s %s\n".formatted(id.apply(0), id.apply(10), id.apply(3), id.apply(6)));
    write(
        "changes",
        "%s %s\n%s %s\n".formatted(id.apply(10), id.apply(33), id.apply(15), id.apply(12)));
    write("removed", id.apply(0) + "\n" + id.apply(3) + "\n");
  }

  /** Each source's targets in a file that has been written. */
  Map<String, List<String>> linksIn(String file) {
    Map<String, List<String>> links = new TreeMap<>();
    written
        .getOrDefault(file, "")
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(ends -> links.computeIfAbsent(ends[0], _ -> new ArrayList<>()).add(ends[1]));
    return links;
  }

  static String idOf(int page, boolean urls) {
    return urls ? "http://site%d.example/%03d".formatted(page % 3, page) : Integer.toString(page);
  }

  void write(String file, String text) {
    written.put(file, text);
    world.shared().put(World.SHARED + "/" + file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Submits a job, given as its name and its options with spaces between them. */
  Submission start(String command) {
    List<String> words = List.of(command.split(" +", 0));
    String code = words.getFirst();
    submissions++;
    JobSpec spec =
        new JobSpec(
            code + "-" + submissions,
            submissions,
            code,
            new byte[0],
            words.subList(1, words.size()),
            World.SHARED,
            1,
            2,
            "",
            partitions,
            0);
    Submission job = new Submission(cluster, spec.withStore(store));
    job.submit();
    return job;
  }

  Submission run(String command) {
    return requireDone(start(command));
  }

  Submission requireDone(Submission job) {
    await(() -> job.state().stopped());
    assertThat(job.failure()).isEmpty();
    return job;
  }

  String failureOf(Submission job) {
    await(() -> job.state().stopped());
    return job.failure().orElseThrow().message();
  }

  /** Runs a job with an output, and returns the rest of each line by its id. */
  Map<String, String> outputOf(String command) {
    String output = "out-" + submissions;
    run(command + " --output " + output);
    return read(output);
  }

  Map<String, String> read(String output) {
    Map<String, String> lines = new TreeMap<>();
    world
        .shared()
        .filesIn(World.SHARED + "/" + output)
        .forEach(
            (name, bytes) -> {
              if (name.matches("(.*/)?part-[^/]*")) {
                new String(bytes, StandardCharsets.UTF_8)
                    .lines()
                    .map(line -> line.split(" ", 2))
                    .forEach(
                        line ->
                            assertThat(lines.put(line[0], line.length > 1 ? line[1] : ""))
                                .isNull());
              }
            });
    assertThat(lines).isNotEmpty();
    return lines;
  }

  Map<String, String> export(String columns) {
    return outputOf("export --graph web --columns " + columns);
  }

  Optional<KeptInfo> web() {
    return ((Reply.KeptInputs) ask(new Request.ListKept()))
        .inputs().stream().filter(each -> each.name().equals("web")).findFirst();
  }

  List<String> columns() {
    return web().orElseThrow().columns().stream().map(KeptInfo.Piece::name).toList();
  }

  /** With the base go all columns. */
  Request drop(String piece) {
    return new Request.DropKept(
        "web",
        web()
            .orElseThrow()
            .versionsOf(each -> piece.equals(KeptInfo.BASE) || each.name().equals(piece)));
  }

  void erase(List<Machine> workers) {
    for (Machine worker : workers) {
      worker.kill();
      worker.disk().erase();
      cluster.start(worker);
    }
  }

  Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  void runFor(long seconds) {
    world.eventQueue().runFor(seconds * SECOND);
  }

  void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 180 * SECOND)).as("in time").isTrue();
  }

  @Override
  public void close() {
    world.close();
  }
}
