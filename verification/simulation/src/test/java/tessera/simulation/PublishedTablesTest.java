package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.api.Tables;
import tessera.core.shuffle.ShuffleSettings;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.KeyList;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Published tables in situations that random faults seldom reach. */
public class PublishedTablesTest {
  private static final long PATIENCE = 120 * SECOND;
  private static final int PARTITIONS = 4;
  private static final List<String> KEYS =
      LongStream.range(0, 50).mapToObj(key -> "k" + key).toList();
  private static final QueueName HOST = new QueueName("crawl", "host");

  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, 5, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 2 * SECOND);
  private int jobs;

  /** Writes {@code --lines}, such as "a 1;b 2". A field is a number if it looks like one. */
  static final class GivenLines implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      List<String> given =
          Stream.of(options.text("--lines").split(";", -1))
              .filter(line -> !line.isEmpty())
              .toList();
      Output output = tables.output();
      Kernel<Codec.Nothing> write =
          tables.kernel(
              "write",
              partition -> {
                Output.Lines lines = partition.of(output);
                for (int i = partition.index(); i < given.size(); i += partition.count()) {
                  for (String field : given.get(i).split(" ", -1)) {
                    var _ =
                        field.matches("-?[0-9]+")
                            ? lines.add(Long.parseLong(field))
                            : lines.add(field);
                  }
                  lines.endLine();
                }
              });
      return controller -> controller.pass(write);
    }
  }

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  public void tableHasAllItsCopiesElsewhereWhileADrainedWorkerStillRuns() {
    publish(linesWith(7));
    world.eventQueue().runFor(30 * SECOND);
    List<Machine> workers = cluster.workers();
    int copies = workers.stream().mapToInt(each -> checkpointFilesOn(each).size()).sum();
    assertThat(checkpointFilesOn(workers.getFirst())).isNotEmpty();

    ask(new Request.Drain(cluster.nameOf(workers.getFirst())));
    world.eventQueue().runFor(30 * SECOND);

    assertThat(workers.stream().skip(1).mapToInt(each -> checkpointFilesOn(each).size()).sum())
        .as("copies on the workers that stay")
        .isGreaterThanOrEqualTo(copies);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drained", "replaced", "erased", "corrupt"})
  void tableSurvivesTheLossOfEveryDiskInTurnWithNoJobRunning(String fate) {
    publish(linesWith(7));

    for (Machine worker : cluster.workers()) {
      if (fate.equals("drained")) {
        assertThat(ask(new Request.Drain(cluster.nameOf(worker))))
            .isInstanceOf(Reply.Accepted.class);
      }
      worker.kill();
      if (fate.equals("corrupt")) {
        checkpointFilesOn(worker).forEach(worker.disk()::corrupt);
      } else {
        worker.disk().erase();
      }
      if (fate.equals("replaced")) {
        cluster.rename(worker);
      }
      cluster.start(worker);
      world.eventQueue().runFor(fate.equals("drained") ? SECOND : 30 * SECOND);
    }

    assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(7));
    assertThat(describe().copies()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateCopyOfASubmissionDoesNotPublishAnOlderTableAgain(boolean newLeader) {
    cluster.offer("nightly", GivenLines::new);
    List<JobSpec> nights = new ArrayList<>();
    for (int night = 1; night <= 2; night++) {
      List<String> options =
          List.of("--publish=table", "--lines=" + String.join(";", linesWith(night)));
      nights.add(
          new JobSpec(
              "nightly",
              night,
              "nightly",
              new byte[0],
              options,
              World.SHARED,
              5,
              1,
              "",
              PARTITIONS,
              0));
      Submission job = new Submission(cluster, nights.getLast());
      job.submit();
      await(() -> job.state().stopped());
    }

    if (newLeader) {
      cluster.ensemble().leader().kill();
    }
    ask(new Request.Submit(nights.getFirst()));
    world.eventQueue().runFor(10 * SECOND);

    assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(2));
  }

  @Test
  void copiesThatVanishUnderARunningWorkerAreRepaired() {
    publish(linesWith(7));
    world.eventQueue().runFor(30 * SECOND);

    for (Machine worker : cluster.workers()) {
      worker.disk().erase();
      worker.disk().makeDirectory(Cluster.STATE);
      assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(7));
      world.eventQueue().runFor(10 * SECOND);
    }

    assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(7));
  }

  @Test
  public void deposedLeaderDoesNotPassOffAReplacedVersionAsTheLatest() {
    publish(linesWith(1));
    TableInfo first = describe();
    Machine old = cluster.ensemble().leader();
    cluster.ensemble().depose(10 * PATIENCE);
    await(() -> cluster.ensemble().leader() != null);
    assertThat(cluster.ensemble().leader()).isNotSameAs(old);

    publish(linesWith(2));

    assertThat(ask(KeyList.split(first, KEYS).getFirst().request(true)))
        .isEqualTo(new Reply.VersionGone());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deposedLeaderDoesNotPassOffAnEarlierJobAsTheLatest(boolean wholeStatus) {
    publish(linesWith(1));
    List<Status.Job> earlier = ((Reply.Listed) ask(new Request.ListJobs())).jobs();
    cluster.ensemble().depose(10 * PATIENCE);
    await(() -> cluster.ensemble().leader() != null);

    publish(linesWith(2));

    List<Status.Job> jobs =
        wholeStatus
            ? ((Reply.Described) ask(new Request.Describe())).status().jobs()
            : ((Reply.Listed) ask(new Request.ListJobs())).jobs();
    assertThat(jobs.getLast().id()).isNotEqualTo(earlier.getLast().id());
  }

  @Test
  void lookupThatWasMeantForAnotherTableWithThatVersionNumberGetsNoRows() {
    publish(linesWith(1));
    TableInfo own = describe();
    TableInfo other =
        new TableInfo(
            "other",
            own.version(),
            own.job(),
            own.publishedMillis(),
            own.columns(),
            own.declaredColumns(),
            own.bytes(),
            own.maxValueBytes(),
            own.shards(),
            own.copies());

    assertThat(ask(KeyList.split(other, KEYS).getFirst().request(true)))
        .isEqualTo(new Reply.VersionGone());
    assertThat(ask(new Request.ReadSegment(other, 0, 0, 1))).isEqualTo(new Reply.VersionGone());
  }

  @Test
  void replacedVersionStaysWhileItIsReadAndIsThenRemoved() {
    publish(linesWith(1));
    TableInfo first = describe();
    publish(linesWith(2));

    for (int reads = 0; reads < 5; reads++) {
      world.eventQueue().runFor(20 * SECOND);
      assertThat(lookUp(first, KEYS)).isEqualTo(linesWith(1));
    }
    ask(new Request.DropTable("table", first.version()));
    assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(2));
    ask(new Request.DropTable("table", describe().version()));
    world.eventQueue().runFor(40 * SECOND);

    assertThat(ask(KeyList.split(first, KEYS).getFirst().request(false)))
        .isEqualTo(new Reply.VersionGone());
    assertThat(cluster.workers().stream().flatMap(worker -> checkpointFilesOn(worker).stream()))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "a 1;b 2;a 3, more than one line has the key a",
    "a 1;b text, fields of the same types",
    "a 1;b 1;c 1;d 1;e 1 1, fields of the same types",
    "a 1;2 1, fields of the same types"
  })
  void linesThatMakeNoTableFailTheJobAndLeaveTheOldVersion(String lines, String message) {
    publish(linesWith(1));

    Submission job = run(GivenLines::new, "--publish=table", "--lines=" + lines);

    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
    assertThat(job.failure().orElseThrow().message()).contains(message);
    assertThat(lookUp(describe(), KEYS)).isEqualTo(linesWith(1));
  }

  @Test
  void outputWithNoLinesIsATableWithNoRows() {
    publish(List.of());

    assertThat(describe().rows()).isZero();
    assertThat(lookUp(describe(), List.of("1", "a"))).containsExactly("absent", "absent");
  }

  @Test
  void malformedRequestsAreRefused() {
    publish(List.of("1 1"));
    long version = describe().version();

    assertThat(
            Stream.of(
                    new Request.Lookup(
                        version, describe().fingerprint(), false, 99, new byte[] {3, 1, 2, 3}),
                    new Request.Lookup(
                        version, describe().fingerprint(), false, 99, new byte[] {8, 1}),
                    new Request.Lookup(
                        version,
                        describe().fingerprint(),
                        false,
                        99,
                        new byte[] {-1, -1, -1, -1, -1}),
                    new Request.Lookup(
                        version,
                        describe().fingerprint(),
                        false,
                        0,
                        new byte[] {8, 1, 0, 0, 0, 0, 0, 0, 0}),
                    new Request.ReadSegment(version, Optional.empty(), List.of(), -1, 0, 1),
                    new Request.ReadSegment(version, Optional.empty(), List.of(), 0, 2, 1))
                .map(this::ask))
        .allMatch(Reply.Refused.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedJobIsResumedOnlyUntilALaterOnePublishesItsTable(boolean overtaken) {
    publish(linesWith(1));
    boolean[] broken = {true};
    Job failing =
        (tables, options) -> {
          Program program = new GivenLines().declare(tables, options);
          return broken[0]
              ? _ -> {
                throw new IllegalStateException("broken");
              }
              : program;
        };
    Submission job = run(() -> failing, "--publish=table", "--lines=k0 2");
    if (overtaken) {
      publish(linesWith(3));
    }
    cluster.ensemble().leader().kill();
    world.eventQueue().runFor(PATIENCE);

    broken[0] = false;
    job.resume();
    await(() -> job.state().stopped());

    assertThat(lookUp(describe(), List.of("k0"))).containsExactly(overtaken ? "k0 3" : "k0 2");
    assertThat(job.state()).isEqualTo(overtaken ? JobState.FAILED : JobState.DONE);
  }

  @Test
  void failedJobKeepsItsVersionOfADroppedTableForItsResumption() {
    publish(linesWith(3));
    boolean[] broken = {true};
    Job summing =
        (tables, _) -> {
          PublishedInput input =
              PublishedInput.declare(tables, "in", "table", PublishedInput.Mode.REQUIRED);
          LongAggregate sum = tables.longAggregate("sum", Merge.sum());
          Kernel<Codec.Nothing> add =
              tables.kernel(
                  "add",
                  partition ->
                      partition.of(input).forEach(row -> partition.update(sum, row.getLong(1))));
          return controller -> {
            if (broken[0]) {
              throw new IllegalStateException("broken");
            }
            controller.round(add);
            controller.note("sum " + controller.get(sum));
          };
        };
    Submission job = run(() -> summing);
    ask(new Request.DropTable("table", describe().version()));
    cluster.ensemble().leader().kill();
    world.eventQueue().runFor(PATIENCE);

    broken[0] = false;
    job.resume();
    await(() -> job.state().stopped());

    assertThat(job.events()).anyMatch(event -> event.get("message").equals(Optional.of("sum 150")));
    assertThat(run(() -> summing).failure().orElseThrow().message())
        .contains("no published table named table");
  }

  @ParameterizedTest
  @CsvSource({
    "REQUIRED, replaced, 150",
    "REQUIRED, dropped, 150",
    "OPTIONAL, replaced, 150",
    "OPTIONAL, created, 0",
    "REQUIRED, created, 200"
  })
  void jobReadsTheVersionThatWasLatestWhenItWasAccepted(
      PublishedInput.Mode mode, String fate, long expected) {
    if (!fate.equals("created")) {
      publish(linesWith(3));
    }
    cluster.offer(
        "reader",
        () ->
            (tables, _) -> {
              PublishedInput input = PublishedInput.declare(tables, "in", "table", mode);
              LongAggregate sum = tables.longAggregate("sum", Merge.sum());
              Kernel<Codec.Nothing> add =
                  tables.kernel(
                      "add",
                      partition ->
                          partition
                              .of(input)
                              .forEach(row -> partition.update(sum, row.getLong(1))));
              return controller -> {
                controller.round(add);
                controller.note("sum " + controller.get(sum));
              };
            });
    int moreWorkers = cluster.workers().size() + 1;
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                "reader",
                1,
                "reader",
                new byte[0],
                List.of(),
                World.SHARED,
                moreWorkers,
                1,
                "",
                PARTITIONS,
                0));
    job.submit();
    await(job::accepted);

    if (fate.equals("dropped")) {
      ask(new Request.DropTable("table", describe().version()));
    } else {
      publish(linesWith(4));
    }
    cluster.ensemble().leader().kill();
    world.eventQueue().runFor(PATIENCE);
    cluster.addWorker();
    await(() -> job.state().stopped());

    assertThat(job.events())
        .anyMatch(event -> event.get("message").equals(Optional.of("sum " + expected)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void pageRankFromATableEqualsPageRankFromItsFiles(String ids) {
    world.shared().put(World.SHARED + "/monday", "1 2\n2 3\n3 1\n4 1\n9 4\n".getBytes(UTF_8));
    world.shared().put(World.SHARED + "/tuesday", "1 2\n2 3\n3 1\n4 2\n5 4\n".getBytes(UTF_8));
    String kind = "--ids=" + ids;
    run(
        PageRank::new,
        kind,
        "--input=monday",
        "--start-table=table",
        "--publish=table",
        "--output=first");

    run(
        PageRank::new,
        kind,
        "--input=tuesday",
        "--iterations=2",
        "--start=first",
        "--output=second");
    run(
        PageRank::new,
        kind,
        "--input=tuesday",
        "--iterations=2",
        "--start-table=table",
        "--publish=table");

    assertThat(lookUp(describe(), List.of("1", "2", "3", "4", "5")))
        .isEqualTo(Lines.ofParts(world.shared().filesIn(World.SHARED + "/second")));
  }

  @Test
  void frontierLeasesEachUrlOnceInTheOrderOfTheLatestVersion() {
    submit("frontier", Frontier::new, "--port=1", "--order-by=table");
    put("a", "b", "c", "d", "e", "f", "g", "h", "i");
    assertThat(lease(1)).containsExactly("a");

    publish(List.of("a 9", "b -1", "d 5", "f 7", "j 6"));
    assertThat(lease(1)).containsExactly("f");
    put("j");
    assertThat(lease(1)).containsExactly("j");

    publish(List.of("f 9", "h 8", "e 3", "c 3", "d -4"));
    assertThat(lease(1)).containsExactly("h");
    cluster.workers().subList(0, 2).forEach(Machine::kill);
    assertThat(lease(3)).containsExactly("c", "e", "d");

    ask(new Request.DropTable("table", describe().version()));
    assertThat(lease(9)).containsExactly("b", "g", "i");
  }

  @Test
  void frontierFindsAUrlsRankUnderItsNormalForm() {
    publish(List.of("http://a/1 1", "http://a/2 2", "http://a/3 3", "http://a/3#own 0"));
    submit("frontier", Frontier::new, "--port=1", "--order-by=table");
    put("http://a/3#own", "http://A:80/1", "http://a/2", "http://a/3#x");

    for (String url : List.of("http://a/3#x", "http://a/2", "http://A:80/1", "http://a/3#own")) {
      assertThat(lease(1)).containsExactly(url);
    }
  }

  @Test
  void frontierGoesOnInTheOrderOfDiscoveryWhenItsTableIsLost() {
    publish(List.of("b 2", "c 3"));
    cluster
        .workers()
        .forEach(
            worker ->
                checkpointFilesOn(worker).forEach(each -> worker.disk().put(each, new byte[0])));
    submit("frontier", Frontier::new, "--port=1", "--order-by=table");
    put("a", "b", "c");

    // One at a time: a lease that is slow is asked for again, and a repeated answer has no order.
    for (String url : List.of("a", "b", "c")) {
      assertThat(lease(1)).containsExactly(url);
    }
  }

  @Test
  void urlThatWasLeasedOutOfTurnIsNotAlsoLeasedAsFresh() {
    publish(List.of("c 2", "b 1"));
    submit("frontier", Frontier::new, "--port=1", "--order-by=table");
    put("a", "b", "c");
    assertThat(leaseAndHold(1)).extracting(Url::text).containsExactly("c");

    cluster.ensemble().leader().kill();

    assertThat(leaseAndHold(9)).extracting(Url::text).containsExactly("b", "a");
  }

  @Test
  void versionOfAnErasedClusterIsNotTakenForOneWithItsNumber() {
    publish(linesWith(7));
    TableInfo table = describe();
    TableInfo erased = table.restoredAs(table.name(), table.version(), "another-job");

    assertThat(ask(new Request.ReadSegment(table, 0, 0, 1))).isInstanceOf(Reply.Rows.class);
    assertThat(ask(new Request.ReadSegment(erased, 0, 0, 1))).isInstanceOf(Reply.VersionGone.class);
    assertThat(ask(new Request.ReadTableFiles(erased.version(), erased.fingerprint())))
        .isInstanceOf(Reply.VersionGone.class);
  }

  private void put(String... urls) {
    List<Command.Item> items =
        Stream.of(urls)
            .map(url -> new Command.Item(new Url(HOST, url, new byte[0]), Optional.empty()))
            .toList();
    call(new Command.Put(items, 1));
  }

  /** Waits out any recovery, and the politeness delay that starts with it. */
  private List<Url> leaseAndHold(int count) {
    world.eventQueue().runFor(30 * SECOND);
    call(new Command.IsActive());
    Command.Wanted wanted = new Command.Wanted(Optional.empty(), Optional.empty(), count, 1 << 30);
    world.eventQueue().runFor(30 * SECOND);
    Answer answer = call(new Command.Lease(world.random().bits(), wanted, 1, 0, 1, 0));
    return ((Answer.Leased) answer).urls();
  }

  private List<String> lease(int count) {
    List<Url> urls = leaseAndHold(count);
    Optional<Command.Completion> done =
        Optional.of(new Command.Completion(Command.Completion.NEVER, 1, 1));
    call(new Command.Put(urls.stream().map(url -> new Command.Item(url, done)).toList(), 1));
    return urls.stream().map(Url::text).toList();
  }

  private Answer call(Command command) {
    byte[] request =
        Envelope.CODEC.encode(Envelope.of(HOST.partition(PARTITIONS), PARTITIONS, command));
    Reply reply = ask(new Request.Call("frontier", Frontier.SERVICE, List.of(request)));
    return Answer.CODEC.decode(((Reply.Served) reply).replies().getFirst());
  }

  private static List<String> linesWith(int value) {
    return KEYS.stream().map(key -> key + " " + value).toList();
  }

  private void publish(List<String> lines) {
    Submission job = run(GivenLines::new, "--publish=table", "--lines=" + String.join(";", lines));
    assertThat(job.state()).as("%s", job.failure()).isEqualTo(JobState.DONE);
  }

  private Submission run(Supplier<Job> code, String... options) {
    Submission job = submit("job-" + ++jobs, code, options);
    await(() -> job.state().stopped());
    return job;
  }

  private Submission submit(String name, Supplier<Job> code, String... options) {
    cluster.offer(name, code);
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                name,
                1,
                name,
                new byte[0],
                List.of(options),
                World.SHARED,
                5,
                1,
                "",
                PARTITIONS,
                0));
    job.submit();
    await(() -> job.accepted() || job.state().stopped());
    return job;
  }

  private TableInfo describe() {
    return ((Reply.Tables) ask(new Request.DescribeTable("table"))).tables().getFirst();
  }

  private List<String> lookUp(TableInfo table, List<String> keys) {
    KeyList list = KeyList.split(table, keys).getFirst();
    return list.rows(((Reply.Rows) ask(list.request(false))).bytes()).stream()
        .map(row -> row.map(Row::toString).orElse("absent"))
        .toList();
  }

  private static List<String> checkpointFilesOn(Machine worker) {
    return worker.disk().filesUnder(Cluster.STATE + "/checkpoint-files");
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, PATIENCE)).as("in time").isTrue();
  }
}
