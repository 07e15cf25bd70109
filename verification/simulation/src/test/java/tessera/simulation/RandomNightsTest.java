package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.saved.Import;
import tessera.protocol.JobState;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.KeyList;
import tessera.simulation.NightsModel.Kind;
import tessera.simulation.NightsModel.Night;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;

/**
 * Random jobs, failures, retries, promotions and drops on one table and one graph, while machines
 * restart. After each, the cluster must agree with the {@link NightsModel}. {@code -Dnights=N} runs
 * N seeds.
 */
class RandomNightsTest {
  private static final int STEPS = 60;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("nights", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void clusterAgreesWithTheModel(long seed) {
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      Operator operator = new Operator(graphs, new SeededRandom(seed));
      for (int step = 0; step < STEPS; step++) {
        operator.act();
        operator.compare();
      }
      operator.compareColumns();
    }
  }

  private static final class Operator {
    private final KeptGraphs graphs;
    private final SeededRandom random;
    private final NightsModel model = new NightsModel();
    private final Map<Long, Submission> jobs = new TreeMap<>();
    private final Set<Long> broken = new HashSet<>();
    private final List<Night> failed = new ArrayList<>();
    private final List<Night> done = new ArrayList<>();
    private final List<Request> drops = new ArrayList<>();
    private long checks;

    Operator(KeptGraphs graphs, SeededRandom random) {
      this.graphs = graphs;
      this.random = random;
      graphs.cluster.offer("publish", () -> breakable(Operator::publish));
      graphs.cluster.offer("columns", () -> breakable(Operator::saveColumns));
      graphs.cluster.offer("keep", () -> breakable(new Import()));
    }

    void act() {
      if (random.oneIn(6)) {
        Machine machine =
            Optional.ofNullable(graphs.cluster.ensemble().leader())
                .filter(_ -> random.oneIn(2))
                .orElseGet(() -> any(graphs.cluster.workers()));
        Runnable restart =
            () -> {
              machine.kill();
              graphs.cluster.start(machine);
            };
        graphs.world.eventQueue().after(random.below(100) * SECOND / 500, restart);
      }
      switch (random.below(12)) {
        case 0, 1, 2 -> retry();
        case 3, 4 -> promote();
        case 5 -> drop();
        default -> submit();
      }
      // Retired versions go after 30 s.
      graphs.runFor(random.oneIn(8) ? 35 : 3);
    }

    private void submit() {
      Kind kind = any(List.of(Kind.values()));
      Night night = model.submit(kind.readsGraph() && model.pieces.isEmpty() ? Kind.IMPORT : kind);
      boolean fails = random.oneIn(2);
      if (fails) {
        broken.add(night.number());
      }
      String publish = "publish --publish table --keep-versions 100";
      String command =
          switch (night.kind()) {
            case PUBLISH -> publish;
            case BACKFILL -> publish + " --no-promote";
            case IMPORT -> "keep --input generated:web?links=20&seed=1 --keep web";
            case CHANGE -> "keep --graph web";
            case COLUMNS, OTHER_COLUMNS ->
                "columns --graph web --into " + night.kind().columns().getFirst();
          };
      jobs.put(night.number(), graphs.start(command + " --night " + night.number()));
      conclude(night, !fails);
    }

    private void retry() {
      if (!failed.isEmpty()) {
        Night night = failed.remove(random.below(failed.size()));
        broken.remove(night.number());
        jobs.get(night.number()).resume();
        conclude(night, model.mayRetry(night));
      }
    }

    private void conclude(Night night, boolean succeeds) {
      Submission job = jobs.get(night.number());
      graphs.await(() -> job.state().stopped());
      assertThat(job.state())
          .as("%s: %s", night, job.failure())
          .isEqualTo(succeeds ? JobState.DONE : JobState.FAILED);
      (succeeds ? done : failed).add(night);
      if (succeeds) {
        model.commit(night);
      }
      if (succeeds && night.kind().publishes()) {
        assertThat(job.events().stream().flatMap(event -> event.get("message").stream()))
            .contains("read " + night.table());
      }
    }

    private void promote() {
      List<TableInfo> versions = versions();
      if (!versions.isEmpty()) {
        Optional<TableInfo> to = Optional.of(any(versions)).filter(_ -> random.oneIn(2));
        graphs.ask(
            new Request.PromoteVersion(
                "table", versions.getFirst().version(), to.map(TableInfo::version)));
        to.map(this::nightIn).ifPresentOrElse(model::promote, model::rollBack);
      }
    }

    private void drop() {
      if (random.oneIn(2)) {
        versions().stream()
            .map(TableInfo::version)
            .max(Long::compare)
            .ifPresent(newest -> drops.add(new Request.DropTable("table", newest)));
        model.dropTable();
      } else if (!model.pieces.isEmpty()) {
        String piece = any(List.copyOf(model.pieces.keySet()));
        drops.add(graphs.drop(piece));
        model.dropPiece(piece);
      }
      // All but the last are late repeats.
      drops.forEach(drop -> assertThat(graphs.ask(drop)).isEqualTo(new Reply.Accepted()));
    }

    void compare() {
      List<Long> nights = versions().stream().map(this::nightIn).toList();
      assertThat(nights).containsExactlyInAnyOrderElementsOf(model.versions);
      assertThat(nights.stream().findFirst().orElse(0L)).isEqualTo(model.live());

      Map<String, String> authors = new TreeMap<>();
      for (KeptInfo web : graphs.web().stream().toList()) {
        Stream.concat(Stream.of(web.base()), web.columns().stream())
            .forEach(piece -> authors.put(piece.name(), piece.job()));
      }
      assertThat(authors.keySet()).isEqualTo(model.pieces.keySet());
      model.pieces.forEach(
          (piece, night) ->
              assertThat(authors).containsEntry(piece, jobs.get(night).spec().name()));

      for (Night night : done) {
        var spec = jobs.get(night.number()).spec();
        Reply reply = graphs.ask(new Request.CheckResult(spec.name(), spec.submission(), checks++));
        assertThat(((Reply.ResultChecked) reply).outdated().isEmpty())
            .as("%s: %s", night, reply)
            .isEqualTo(model.isCurrent(night));
      }
    }

    void compareColumns() {
      model.values.forEach(
          (column, night) ->
              assertThat(graphs.export(column).values()).containsOnly(night.toString()));
    }

    private List<TableInfo> versions() {
      return graphs.ask(new Request.ListVersions("table")) instanceof Reply.Tables(var all)
          ? all
          : List.of();
    }

    private long nightIn(TableInfo version) {
      KeyList key = KeyList.split(version, List.of("0")).getFirst();
      byte[] rows = ((Reply.Rows) graphs.ask(key.request(false))).bytes();
      return key.rows(rows).getFirst().orElseThrow().getLong(1);
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.below(choices.size()));
    }

    private Job breakable(Job job) {
      return (tables, options) -> {
        long night = nightOf(options);
        Program program = job.declare(tables, options);
        return broken.contains(night)
            ? _ -> {
              throw new IllegalStateException("broken");
            }
            : program;
      };
    }

    private static long nightOf(Options options) {
      return options.integer("--night", 1, STEPS);
    }

    private static Program publish(Tables tables, Options options) {
      long night = nightOf(options);
      var last = PublishedInput.declare(tables, "last", "table", PublishedInput.Mode.OPTIONAL);
      var read = tables.longAggregate("read", Merge.sum());
      Output output = tables.output();
      var write =
          tables.kernel(
              "write",
              partition -> {
                partition.of(last).forEach(row -> partition.update(read, row.getLong(1)));
                if (partition.index() == 0) {
                  partition.of(output).add(0L).add(night).endLine();
                }
              });
      return controller -> {
        controller.round(write);
        controller.note("read " + controller.get(read));
      };
    }

    private static Program saveColumns(Tables tables, Options options) {
      long night = nightOf(options);
      Output output = tables.output();
      Graph graph = Graph.declare(tables, "in", GraphInput.from(options, GraphInput.Use.VERTICES));
      var write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(graph)
                      .forEachVertex(
                          page ->
                              partition
                                  .of(output)
                                  .addUnsigned(page.id())
                                  .add(night)
                                  .add(night)
                                  .endLine()));
      return controller -> controller.pass(write);
    }
  }
}
