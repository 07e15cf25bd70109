package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.workload.InputProbe.CONTENT;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Input;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.PublishedInput;
import tessera.api.Records;
import tessera.api.TableRequest;
import tessera.core.store.Manifest;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Wire;
import tessera.simulation.workload.BreakableService;
import tessera.simulation.workload.InputProbe;
import tessera.simulation.workload.ProbedInput;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A serving job that has answered a call depends on no file of its input. */
class SavedInputTest extends ServingCluster {
  private static final String FILES = World.SHARED + "/input";

  SavedInputTest() {
    super(5, disk -> ProbedInput.files(FILES).forEach(disk::put));
    cluster.offer("job", InputProbe::new);
  }

  @ParameterizedTest
  @EnumSource
  void jobSeesWhatABatchJobSeesAfterItsInputAndTwoDisksAreLost(ProbedInput kind) {
    long content = contentInABatchJob(kind);
    start(kind, "");
    deleteInput();

    eraseAndKill(cluster.workers().subList(0, 2));
    requireIntact("job", content);
    restart();
    requireIntact("job", content);
  }

  @ParameterizedTest
  @EnumSource
  void backupIsRestoredWithoutTheInput(ProbedInput kind) {
    start(kind, Cluster.CHECKPOINTS);
    long content = valueOf("job", CONTENT);
    deleteInput();
    terminal.backUp();

    terminal.restore(Optional.empty());

    requireIntact("copy", content);
  }

  @ParameterizedTest
  @EnumSource
  void changedInputIsNotReadAgain(ProbedInput kind) {
    start(kind, Cluster.CHECKPOINTS);
    long content = valueOf("job", CONTENT);
    world
        .shared()
        .filesUnder(FILES)
        .forEach(file -> world.shared().put(file, LINKS.getBytes(UTF_8)));
    world.shared().put(FILES + "/vectors/added.fvecs", new byte[] {1, 0, 0, 0, 0, 0, 0, 0});
    world.shared().put(FILES + "/urls/_temporary/part-1", LINKS.getBytes(UTF_8));

    eraseAndKill(cluster.workers());
    cluster.workers().forEach(cluster::start);

    requireIntact("job", content);
  }

  /** Its workers' own copies are all that is left. */
  @Test
  void inputIsSavedAgainIfTheCheckpointsAreDeleted() {
    start(ProbedInput.TEXT, Cluster.CHECKPOINTS);
    long content = valueOf("job", CONTENT);
    deleteInput();

    world.shared().filesUnder(Cluster.CHECKPOINTS).stream()
        .filter(file -> !file.endsWith(".jar"))
        .forEach(world.shared()::lose);
    requireIntact("job", content);
    restart();

    requireIntact("job", content);
  }

  @Test
  void idleJobSavesItsInputAndSaysSo() {
    Submission job = submit(spec(ProbedInput.NUMBERS.options(FILES), JobSpec.NEVER, ""));
    await(() -> job.events().toString().contains("has saved its input"));
    deleteInput();

    restart();

    assertThat(valueOf("job", CONTENT)).isNotZero();
  }

  @Test
  void recoveryWritesNoInputAgainThatHasAllItsCopies() {
    start(ProbedInput.VECTORS, "");
    List<Manifest.Chain> chains = inputChains();

    restart();
    IntStream.range(0, 5).forEach(_ -> get("job"));

    assertThat(chains).isNotEmpty().isEqualTo(inputChains());
  }

  @Test
  void failedJobIsResumedWithoutItsInput() {
    var service = new BreakableService(InputProbe::new);
    cluster.offer("job", service);
    Submission job = start(ProbedInput.RECORDS, "");
    long content = valueOf("job", CONTENT);
    deleteInput();
    service.setBroken(true);
    client.ask(callOf("job", new TableRequest.Get(1)), _ -> {});
    await(() -> job.state() == JobState.FAILED);

    service.setBroken(false);
    job.resume();
    await(() -> job.state() == JobState.RUNNING);

    requireIntact("job", content);
  }

  @Test
  void jarThatNeedsWeightsThatWereNotSavedIsRefused() {
    Function<UnaryOperator<GraphInput>, Job> code =
        edges ->
            (tables, options) -> {
              GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
              var _ = Graph.declare(tables, "links", edges.apply(input));
              serveCounts(tables);
              return Controller::serveForever;
            };
    serve(code.apply(edges -> edges), List.of("--input", FILES + "/numbers"));

    restoreWith(code.apply(GraphInput::withWeights));

    assertThat(failureOf("copy")).contains("asks for the weights of \"links\"");
  }

  @Test
  void jarThatNeedsOtherColumnsThanWereSavedIsRefused() {
    Function<String, Job> code =
        column ->
            (tables, options) -> {
              var source =
                  Records.columns(FileInput.from(options), List.of(column), Fields::position);
              var _ = Records.declare(tables, "rows", source);
              serveCounts(tables);
              return Controller::serveForever;
            };
    serve(code.apply("name"), List.of("--input", FILES + "/records", "--header"));

    restoreWith(code.apply("count"));

    assertThat(failureOf("copy")).contains("asks for the columns [count]", "saved [name]");
  }

  @Test
  void jarThatReadsFilesInPlaceOfAPublishedTableIsRefused() {
    Function<Boolean, Job> code =
        files ->
            (tables, options) -> {
              FileInput input = FileInput.from(options);
              Input<?> _ =
                  files
                      ? Points.declare(tables, "points", input)
                      : PublishedInput.declare(
                          tables, "points", "none", PublishedInput.Mode.OPTIONAL);
              serveCounts(tables);
              return Controller::serveForever;
            };
    serve(code.apply(false), List.of("--input", FILES + "/vectors"));

    restoreWith(code.apply(true));

    assertThat(failureOf("copy")).contains("its saved state was made without them");
  }

  /** That is how a backup's tables are written out. */
  @Test
  void jarThatNoLongerServesReadsTheSavedInput() {
    Function<Boolean, Job> code =
        serves ->
            (tables, options) -> {
              Points points = Points.declare(tables, "points", options);
              LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
              if (!serves) {
                return controller -> controller.note("it has " + points.count(controller));
              }
              var _ =
                  tables.service(
                      "idle",
                      Codec.LONG,
                      Codec.LONG,
                      key -> key,
                      Partitioner.hash(),
                      (partition, keys) -> keys.stream().map(partition.of(counts)::get).toList());
              return Controller::serveForever;
            };
    cluster.offer("job", () -> code.apply(true));
    Submission job = submit(spec(List.of("--input", FILES + "/vectors")));
    await(() -> job.events().toString().contains("has saved its input"));
    deleteInput();

    restoreWith(code.apply(false));

    assertThat(awaitEnd("copy").events().toString()).contains("it has 120");
  }

  private void restoreWith(Job other) {
    terminal.backUp();
    byte[] jar = {1, 2, 3};
    cluster.offer("job", jar, () -> other);
    terminal.restore(Optional.of(jar));
  }

  @Test
  void badRecordThatOnlyAKernelWouldMeetFailsTheJobBeforeItAnswers() {
    cluster.offer(
        "job",
        () ->
            (tables, options) -> {
              var source = Records.lines(FileInput.from(options), line -> line.getLong(0));
              var _ = Records.declare(tables, "lines", source);
              serveCounts(tables);
              return Controller::serveForever;
            });
    world.shared().put(INPUT, "1\ntwo\n".getBytes(UTF_8));

    submit(spec(List.of("--input", INPUT)));

    assertThat(failureOf("job")).contains("part-0:2", "a whole number");
  }

  @Test
  void inputWithoutRecordsIsSavedToo() {
    world.shared().put(FILES + "/none/a.csv", "name,count\n".getBytes(UTF_8));
    serve(new InputProbe(), List.of("--kind", "records", "--input", FILES + "/none", "--header"));
    long content = valueOf("job", CONTENT);
    deleteInput();

    restart();

    requireIntact("job", content);
  }

  @Test
  void inputOfVeryManyFilesIsServed() {
    // Long names stand in for many files.
    for (int file = 0; file < 450; file++) {
      world.shared().put(FILES + "/many/" + file + "x".repeat(40_000), "1 2\n".getBytes(UTF_8));
    }
    serve(ServingCluster::onGraph, List.of("--input", FILES + "/many"));
    deleteInput();

    restart();

    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--ids=text"})
  void loadedEventCountsTheBadRecordsOfAGraph(String ids) {
    world.shared().put(INPUT, "1 2\n7\n2 3\n8\n3 1\n9\n".getBytes(UTF_8));
    List<String> options = List.of(("--input input/part-0 --max-bad-records 5 " + ids).split(" "));

    Submission job = serve(ServingCluster::onGraph, options);

    await(() -> job.events().stream().anyMatch(event -> event.kind().equals("loaded")));
    assertThat(job.events())
        .filteredOn(event -> event.kind().equals("loaded"))
        .map(event -> event.get("bad_records"))
        .containsExactly(Optional.of("3"));
  }

  private long contentInABatchJob(ProbedInput kind) {
    List<String> options = new ArrayList<>(kind.options(FILES));
    options.addAll(List.of("--batch", "--output", "output"));
    Submission batch =
        submit(new JobSpec("batch", 2, "job", new byte[0], options, World.SHARED, 2, 1, "", 2, 0));
    await(() -> batch.state().stopped());
    assertThat(batch.failure()).isEmpty();
    return Long.parseLong(
        new String(world.shared().read(World.SHARED + "/output/content").orElseThrow(), UTF_8));
  }

  /** Returns once the job has acknowledged that key 1 is 100. */
  private Submission start(ProbedInput kind, String checkpoints) {
    Submission job = submit(spec(kind.options(FILES), 1, checkpoints));
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("id")));
    return job;
  }

  private static JobSpec spec(List<String> options, int every, String checkpoints) {
    return new JobSpec(
        "job", 1, "job", new byte[0], options, World.SHARED, 5, every, checkpoints, 7, 0);
  }

  private void deleteInput() {
    world.shared().filesUnder(FILES).forEach(world.shared()::lose);
  }

  private static void eraseAndKill(List<Machine> workers) {
    workers.forEach(Machine::kill);
    workers.forEach(worker -> worker.disk().erase());
  }

  private List<Manifest.Chain> inputChains() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("checkpoint-"))
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).chains().stream())
        .filter(Manifest.Chain::isInput)
        .toList();
  }
}
