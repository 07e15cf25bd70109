package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.KeyList;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** The versions that a published table keeps, and rollbacks among them. */
class TableVersionsTest {
  private static final String STORE = World.SHARED + "/store";
  private static final List<String> KEYS =
      LongStream.range(0, 30).mapToObj(key -> "k" + key).toList();

  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, 5, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 2 * SECOND);
  private String store = "";

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void rollbacksGoFurtherAndFurtherBackUnderHigherVersions() {
    IntStream.rangeClosed(1, 4).forEach(this::publish);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(kept()).containsExactly("4: night 4", "3: night 3", "2: night 2");

    ask(rollback(4));
    assertThat(kept()).containsExactly("5: night 3", "4: night 4", "2: night 2");
    ask(rollback(5));

    assertThat(refusal(rollback(6))).contains("keeps no earlier version");
    assertThat(refusal(promotion(6, 1))).contains("keeps no version 1");
    assertThat(ask(new Request.DescribeVersion("table", 1))).isEqualTo(new Reply.VersionGone());
    assertThat(kept()).containsExactly("6: night 2", "5: night 3", "4: night 4");
  }

  @Test
  void rollbackSkipsAVersionThatWasRolledBack() {
    publish(1);
    publish(2);
    ask(rollback(2));
    publish(3);

    ask(rollback(4));

    assertThat(kept()).startsWith("5: night 1");
  }

  @Test
  void lateRequestsLeaveALaterVersionAlone() {
    IntStream.rangeClosed(1, 3).forEach(this::publish);
    Reply first = ask(rollback(3));
    publish(4);

    assertThat(ask(rollback(3))).isEqualTo(first);
    assertThat(refusal(rollback(4))).contains("version 5 of table became live");
    assertThat(kept()).startsWith("5: night 4");
  }

  @Test
  void readerOfTheLatestVersionLearnsOfARollback() {
    publish(1);
    publish(2);
    List<TableInfo> before = versions();

    ask(rollback(2));

    for (TableInfo old : before) {
      assertThat(ask(KeyList.split(old, KEYS).getFirst().request(true)))
          .isEqualTo(new Reply.VersionGone());
    }
    assertThat(before.stream().map(this::read)).containsExactly("2: night 2", "1: night 1");
    assertThat(outdated(2)).contains("its table table has been rolled back");
    assertThat(outdated(1)).isEmpty();
  }

  @Test
  void backfillsNeitherGoLiveNorPushOutTheEarlierVersion() {
    publish(1, "--keep-versions=2");
    publish(2);
    IntStream.rangeClosed(3, 5).forEach(night -> publish(night, "--no-promote"));
    assertThat(kept()).containsExactly("2: night 2", "5: night 5", "4: night 4", "1: night 1");
    assertThat(outdated(4)).isEmpty();
    assertThat(outdated(3)).contains("its table table no longer keeps its version");

    ask(promotion(2, 4));
    assertThat(kept()).startsWith("6: night 4");
    ask(rollback(6));
    assertThat(kept()).startsWith("7: night 2");
    ask(rollback(7));
    assertThat(kept()).startsWith("8: night 1");
  }

  @Test
  void versionOfAnotherTableIsNeitherDescribedNorPromoted() {
    publish(1);
    run("other", 2, List.of("--publish=other", "--lines=a 1"));

    assertThat(refusal(promotion(1, 2))).contains("keeps no version 2");
    assertThat(ask(new Request.DescribeVersion("table", 2))).isEqualTo(new Reply.VersionGone());
  }

  static IntStream moments() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void rollbackCountsOnceWheneverTheLeaderDies(int moment) {
    IntStream.rangeClosed(1, 3).forEach(this::publish);
    assertThat(versions()).hasSize(3);
    List<Reply> replies = new ArrayList<>();

    client.ask(rollback(3), replies::add);
    world.eventQueue().runFor(SECOND * moment * moment / 10_000);
    restartLeader();
    await(() -> !replies.isEmpty());

    assertThat(read(((Reply.Tables) replies.getFirst()).tables().getFirst()))
        .isEqualTo("4: night 2");
    world.eventQueue().runFor(60 * SECOND);
    assertThat(kept()).containsExactly("4: night 2", "3: night 3", "1: night 1");
  }

  @Test
  void keptVersionsSurviveTheLossOfEveryDiskTwoAtATime() {
    publishAllKinds();

    for (int first = 0; first < 4; first++) {
      erase(cluster.workers().subList(first, first + 2));
    }

    requireAllKindsAndDrop();
  }

  @Test
  void keptVersionsSurviveTheLossOfAllDisksWithAStore() {
    store = STORE;
    publishAllKinds();
    world.eventQueue().runFor(10 * SECOND);

    erase(cluster.workers());

    requireAllKindsAndDrop();
    assertThat(world.shared().filesUnder(STORE)).isEmpty();
  }

  @Test
  void versionThatCannotBeReadIsNotMadeLive() {
    publish(1);
    erase(cluster.workers());
    publish(2);

    assertThat(refusal(rollback(2))).contains("have no copy");
    assertThat(read(versions().getFirst())).isEqualTo("2: night 2");
  }

  @Test
  void lostVersionThatHasBeenReplacedHoldsNoDrainUp() {
    publish(1);
    erase(cluster.workers());
    publish(2);

    assertThat(ask(new Request.Drain(cluster.nameOf(cluster.workers().getFirst()))))
        .isInstanceOf(Reply.Accepted.class);
  }

  @Test
  void drainGivesUpNoVersionWhoseHoldersAreOnlyAway() {
    publish(1);
    publish(2);
    List<Machine> away = cluster.workers().subList(1, cluster.workers().size());
    away.forEach(Machine::kill);
    erase(cluster.workers().subList(0, 1));
    world.eventQueue().runFor(2 * SECOND);
    client.ask(new Request.Drain(cluster.nameOf(cluster.workers().getFirst())), _ -> {});
    world.eventQueue().runFor(60 * SECOND);

    away.forEach(cluster::start);
    world.eventQueue().runFor(5 * SECOND);

    assertThat(kept()).containsExactly("2: night 2", "1: night 1");
  }

  @Test
  void drainDoesNotWaitForAVersionThatTheStoreHasLostToo() {
    store = STORE;
    publish(1);
    world.shared().filesUnder(STORE + "/kept").forEach(world.shared()::lose);
    erase(cluster.workers());
    publish(2);
    world.eventQueue().runFor(90 * SECOND);

    ask(new Request.Drain(cluster.nameOf(cluster.workers().getFirst())));

    assertThat(kept()).containsExactly("2: night 2");
  }

  private void publishAllKinds() {
    IntStream.rangeClosed(1, 3).forEach(this::publish);
    publish(4, "--no-promote");
    ask(rollback(3));
  }

  private void requireAllKindsAndDrop() {
    assertThat(kept()).containsExactly("5: night 2", "4: night 4", "3: night 3", "1: night 1");
    assertThat(versions()).allMatch(version -> version.copies() == 3);
    assertThat(((Reply.Described) ask(new Request.Describe())).status().saved())
        .extracting(Status.Saved::owner)
        .containsExactly(
            "the table table",
            "version 1 of the table table",
            "version 3 of the table table",
            "version 4 of the table table");
    ask(new Request.DropTable("table", 5));
    world.eventQueue().runFor(90 * SECOND);
    assertThat(cluster.workers())
        .allMatch(
            worker -> worker.disk().filesUnder(Cluster.STATE + "/checkpoint-files").isEmpty());
  }

  private void erase(List<Machine> workers) {
    for (Machine worker : workers) {
      worker.kill();
      worker.disk().erase();
      cluster.start(worker);
    }
    restartLeader();
    world.eventQueue().runFor(60 * SECOND);
  }

  private void restartLeader() {
    Machine leader = cluster.ensemble().leader();
    leader.kill();
    cluster.start(leader);
  }

  private static Request rollback(long from) {
    return new Request.PromoteVersion("table", from, Optional.empty());
  }

  private static Request promotion(long from, long to) {
    return new Request.PromoteVersion("table", from, Optional.of(to));
  }

  private String refusal(Request request) {
    return ((Reply.Refused) ask(request)).failure().message();
  }

  private Optional<String> outdated(int night) {
    return ((Reply.ResultChecked) ask(new Request.CheckResult("night-" + night, night, 0)))
        .outdated();
  }

  private void publish(int night, String... options) {
    List<String> words = new ArrayList<>(List.of(options));
    words.add("--publish=table");
    words.add("--lines=" + String.join(";", KEYS.stream().map(key -> key + " " + night).toList()));
    run("night-" + night, night, words);
  }

  private void run(String name, int submission, List<String> words) {
    cluster.offer(name, PublishedTablesTest.GivenLines::new);
    JobSpec spec =
        new JobSpec(name, submission, name, new byte[0], words, World.SHARED, 5, 1, "", 4, 0);
    Submission job = new Submission(cluster, spec.withStore(store));
    job.submit();
    await(() -> job.state() == JobState.DONE);
  }

  private List<TableInfo> versions() {
    return ((Reply.Tables) ask(new Request.ListVersions("table"))).tables();
  }

  private List<String> kept() {
    return versions().stream().map(this::read).toList();
  }

  /** The version's number, and the night that all its rows are from. */
  private String read(TableInfo version) {
    KeyList keys = KeyList.split(version, KEYS).getFirst();
    List<Long> nights =
        keys.rows(((Reply.Rows) ask(keys.request(false))).bytes()).stream()
            .map(row -> row.orElseThrow().getLong(1))
            .distinct()
            .toList();
    assertThat(nights).hasSize(1);
    assertThat(version.job()).isEqualTo("night-" + nights.getFirst());
    return version.version() + ": night " + nights.getFirst();
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 120 * SECOND)).as("in time").isTrue();
  }
}
