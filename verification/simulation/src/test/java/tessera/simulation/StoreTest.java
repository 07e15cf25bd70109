package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Status.InStore;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.KeyList;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** Saved files with {@code --store}, when more workers are lost than their copies survive. */
class StoreTest extends CountingCluster {
  private static final String STORE = World.SHARED + "/store";
  private static final String TABLE = "the table table";

  static IntStream tenthsOfASecond() {
    return IntStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("tenthsOfASecond")
  void batchJobGoesOnAfterLosingEveryWorker(int tenths) {
    Submission job = submit(counting(2).withStore(STORE));
    awaitRound(job, 9);
    world.eventQueue().runFor(tenths * SECOND / 10);

    replace(cluster.workers().subList(tenths % 3, WORKERS));
    if (tenths % 4 == 0) {
      restartController();
    }

    requireExact(job);
    assertThat(numbers(job, "recovery", "from_round")).isNotEmpty().allMatch(round -> round >= 8);
    world.eventQueue().runFor(40 * SECOND);
    assertThat(world.shared().filesUnder(STORE)).isEmpty();
  }

  @Test
  void jobThatIsRestoringFromTheStoreSurvivesAnotherLossOfAll() {
    Submission job = submit(counting(5).withStore(STORE));
    awaitRound(job, 8);
    replace(cluster.workers());
    await(() -> kinds(job).contains("recovery"));

    replace(cluster.workers().subList(WORKERS, 2 * WORKERS));

    requireExact(job);
    assertThat(numbers(job, "recovery", "from_round")).containsOnly(5);
  }

  @Test
  void filesThatTheLatestCopyDoesNotNeedAreDeleted() {
    serveOneKey();

    // Until the chain of segments has been compacted.
    for (int update = 0; update < 40; update++) {
      add(1, "update " + update);
      world.eventQueue().runFor(11 * SECOND);
    }

    assertThat(world.shared().filesUnder(STORE)).hasSizeBetween(1, saved("job").files());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void badCopyInTheStoreCostsOnlyTime(boolean gone) {
    Submission job = submit(counting(5).withStore(STORE));
    awaitRound(job, 8);
    world.shared().filesUnder(STORE).forEach(gone ? world.shared()::lose : world.shared()::corrupt);

    replace(cluster.workers());

    requireExact(job);
    assertThat(kinds(job)).contains("checkpoint_lost");
  }

  @Test
  void storeThatRefusesWritesHoldsNoRoundUpAndIsReported() {
    Submission job = submit(counting(2).withStore(STORE));
    cluster.workers().forEach(Machine::refuseSharedWrites);

    awaitRound(job, 10);

    assertThat(saved("count").inStore()).isEqualTo(InStore.NOT_YET);
    assertThat(saved("count").problem()).isNotEmpty();
    cluster.workers().forEach(Machine::allowSharedWrites);
    awaitRound(job, 19);
    assertThat(saved("count").inStore()).isNotEqualTo(InStore.NOT_YET);
    requireExact(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishedTableOutlivesEveryWorkerAndGoesWhenItIsDropped(boolean newLeader) {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")).withStore(STORE));
    await(() -> job.state() == JobState.DONE);

    assertThat(saved(TABLE).inStore()).isEqualTo(InStore.CURRENT);

    for (int first = 0; first <= WORKERS; first += WORKERS) {
      replace(cluster.workers().subList(first, first + WORKERS));
      if (newLeader) {
        restartController();
      }
      world.eventQueue().runFor(5 * SECOND);
      assertThat(saved(TABLE).lostFiles()).isEqualTo(saved(TABLE).files());
      world.eventQueue().runFor(20 * SECOND);
      assertThat(saved(TABLE).survivesLostDisks()).contains(2);
    }

    TableInfo table = ((Reply.Tables) ask(new Request.DescribeTable("table"))).tables().getFirst();
    for (int key = 0; key < KEYS; key++) {
      KeyList keys = KeyList.split(table, List.of(String.valueOf(key))).getFirst();
      assertThat(
              keys.rows(((Reply.Rows) ask(keys.request(false))).bytes()).getFirst().orElseThrow())
          .hasToString(lineOf(key));
    }
    ask(new Request.DropTable("table", table.version()));
    world.eventQueue().runFor(30 * SECOND + SECOND / 5);
    if (newLeader) {
      restartController();
    }
    world.eventQueue().runFor(60 * SECOND);
    assertThat(world.shared().filesUnder(STORE)).isEmpty();
  }

  @Test
  void servingJobGoesOnByItselfIfTheStoreHasEverything() {
    serveOneKey();

    replace(cluster.workers());

    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void servingJobGoesBackToAnOlderCopyOnlyOnAnOperatorsWord() {
    serveOneKey();
    Request goBack = new Request.Resume("job", Optional.empty(), true);
    add(10, "copied");
    world.eventQueue().runFor(4 * SECOND);
    showAnUpdateThatTheStoreLacks();
    assertThat(ask(goBack).toString()).contains("has lost nothing");

    replace(cluster.workers());
    world.eventQueue().runFor(120 * SECOND);

    Status.Job waiting = status().job("job").orElseThrow();
    assertThat(waiting.state()).isEqualTo(JobState.WAITING);
    assertThat(waiting.detail()).contains("updates of the last 5 s", "--from-store");
    assertThat(saved("job").inStore()).isEqualTo(InStore.OLDER);
    assertThat(ask(goBack)).isInstanceOf(Reply.Accepted.class);
    assertThat(get("job")).isEqualTo(110);
    add(5, "later");
    world.eventQueue().runFor(30 * SECOND);
    world.shared().filesUnder(STORE).forEach(world.shared()::lose);
    restart();
    assertThat(get("job")).isEqualTo(115);
  }

  @Test
  void disksThatArePutBackLoseNothingToAnOlderCopy() {
    serveOneKey();
    add(10, "copied");
    world.eventQueue().runFor(4 * SECOND);
    showAnUpdateThatTheStoreLacks();
    List<Runnable> disks = cluster.workers().stream().map(each -> each.disk().backUp()).toList();
    cluster.workers().forEach(CountingCluster::takeAway);
    cluster.workers().forEach(Machine::allowSharedWrites);
    cluster.workers().forEach(cluster::start);
    assertThat(failureOf("job")).contains("updates of the last", "--from-store");
    world.eventQueue().runFor(40 * SECOND);

    cluster.workers().forEach(Machine::kill);
    disks.forEach(Runnable::run);
    cluster.workers().forEach(cluster::start);
    world.eventQueue().runFor(20 * SECOND);
    ask(new Request.Resume("job"));

    assertThat(get("job")).isEqualTo(111);
  }

  @Test
  void filesThatTheStoreHasLostAreCopiedAgain() {
    serveOneKey();
    world.shared().filesUnder(STORE).forEach(world.shared()::lose);
    world.eventQueue().runFor(70 * SECOND);

    replace(cluster.workers());

    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void drainDoesNotWaitForAStoreThatRefusesWrites() {
    serveOneKey();
    cluster.workers().forEach(Machine::refuseSharedWrites);
    client.ask(
        callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("x"))), _ -> {});
    world.eventQueue().runFor(15 * SECOND);

    for (Machine worker : cluster.workers().subList(0, WORKERS - 3)) {
      assertThat(ask(new Request.Drain(cluster.nameOf(worker)))).isEqualTo(new Reply.Accepted());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"emptied", "cut short", "corrupt"})
  void tableThatTheStoreHasLostIsCopiedAgain(String harm) {
    publish();
    List<String> files = world.shared().filesUnder(STORE);
    switch (harm) {
      case "emptied" ->
          terminal.run(() -> terminal.backups().directory().files().delete(STORE + "/kept"));
      case "cut short" -> files.forEach(file -> world.shared().put(file, new byte[0]));
      default -> files.forEach(world.shared()::corrupt);
    }
    world.eventQueue().runFor(80 * SECOND);
    assertThat(saved(TABLE).inStore()).isEqualTo(InStore.CURRENT);

    replace(cluster.workers());
    world.eventQueue().runFor(30 * SECOND);

    assertThat(saved(TABLE).lostFiles()).isZero();
  }

  @Test
  void storeThatCannotBeSeenIsNotCalledCurrent() {
    publish();

    Runnable bringBack = world.shared().health().takeDown();
    world.eventQueue().runFor(70 * SECOND);
    assertThat(saved(TABLE).inStore()).hasToString("UNKNOWN");

    bringBack.run();
    world.eventQueue().runFor(5 * SECOND);
    assertThat(saved(TABLE).inStore()).isEqualTo(InStore.CURRENT);
  }

  private void publish() {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")).withStore(STORE));
    await(() -> job.state() == JobState.DONE);
    world.eventQueue().runFor(5 * SECOND);
  }

  private void serveOneKey() {
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    submit(spec(List.of()).withStore(STORE));
    add(100, "first");
    world.eventQueue().runFor(25 * SECOND);
  }

  /** Its client gives up without an acknowledgement, but a read has shown it. */
  private void showAnUpdateThatTheStoreLacks() {
    cluster.workers().forEach(Machine::refuseSharedWrites);
    SimulatedClient impatient = new SimulatedClient(cluster, "impatient", 1000 * SECOND);
    impatient.ask(
        callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("not copied"))),
        _ -> {});
    world.eventQueue().runFor(SECOND / 2);
    impatient.machine().kill();
    assertThat(get("job")).isEqualTo(111);
  }

  private void add(long amount, String id) {
    call("job", new TableRequest.Update(1, amount, new TableRequest.NamedId(id)));
  }

  private void replace(List<Machine> workers) {
    for (Machine worker : List.copyOf(workers)) {
      takeAway(worker);
      cluster.addWorker();
    }
  }

  private void restartController() {
    cluster.controllers().getFirst().kill();
    cluster.start(cluster.controllers().getFirst());
  }

  private Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }

  private Status.Saved saved(String owner) {
    return status().saved().stream().filter(it -> it.owner().equals(owner)).findAny().orElseThrow();
  }
}
