package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.records.Inheritance;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** What a cluster does when its records and its store's have had different pasts. */
class RecordHistoriesTest extends RecordsCluster {
  private static final String NEXT = World.SHARED + "/next";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatHaveDivergedFromTheStoresAreNotReplaced(boolean losesControllers) {
    serve();
    eraseAll();
    cluster.setDefaultStore("");
    cluster.machines().forEach(cluster::start);
    submit(spec(List.of("--input", "input")));
    ask(adding(1));
    world.eventQueue().runFor(2 * SECOND);
    List<String> saved = filesOnWorkers();

    if (losesControllers) {
      loseControllers(() -> cluster.setDefaultStore(STORE));
    } else {
      cluster.setDefaultStore(STORE);
    }
    world.eventQueue().runFor(5 * SECOND);

    requireNoAnswer();
    assertThat(filesOnWorkers()).containsAll(saved);
    assertThat(status()).contains(losesControllers ? "seen later records" : "have diverged");
  }

  @Test
  void recordsThatAnOperatorDecidesAgainstAreSetAside() {
    serve();
    eraseAll();
    cluster.setDefaultStore("");
    cluster.machines().forEach(cluster::start);
    submit(spec(List.of("--input", "input")).withStore(NEXT));
    ask(adding(1));
    cluster.setDefaultStore(STORE);
    world.eventQueue().runFor(10 * SECOND);

    ask(new Request.AcceptRecords());
    ask(adding(2));

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(2));
    String aside =
        world.shared().filesUnder(RECORDS).stream()
            .map(file -> file.substring(RECORDS.length() + 1).replaceFirst("/.*", ""))
            .filter(name -> name.contains("set-aside"))
            .findAny()
            .orElseThrow();
    assertThat(valueIn(startHeir("other", STORE, aside), 1)).isEqualTo(new TableReply.Value(100));
  }

  @Test
  void controllersThatWentBackUnnoticedTakeTheStoresLaterRecords() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable snapshot = cluster.ensemble().setAside();
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    snapshot.run();
    cluster.machines().forEach(cluster::start);

    assertThat(get("job")).isEqualTo(101);
  }

  @Test
  void lostControllersDoNotTakeRecordsThatWerePutBack() {
    serve();
    Map<String, byte[]> backup = copyOfRecords();
    ask(adding(1));
    world.eventQueue().runFor(2 * SECOND);
    Map<String, byte[]> latest = copyOfRecords();
    loseControllers(
        () -> {
          loseAllBut(List.of());
          backup.forEach(world.shared()::put);
        });
    requireNoAnswer();

    latest.forEach(world.shared()::put);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(get("job")).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 40})
  void lostControllersGoOnHoweverManyLeadersTheStoreHasMissed(int elections) {
    serve();
    cluster.controllers().forEach(Machine::refuseSharedWrites);
    for (int i = 0; i < elections; i++) {
      cluster.ensemble().depose(0);
      world.eventQueue().runFor(3 * SECOND);
    }
    loseControllers(() -> cluster.controllers().forEach(Machine::allowSharedWrites));

    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {NEXT, ""})
  void fenceStaysWhenTheHeirLeavesTheStore(String next) {
    serve();
    cluster.machines().forEach(Machine::kill);
    Cluster heir = startHeir("heir");
    assertThat(valueIn(heir, 1)).isEqualTo(new TableReply.Value(100));
    heir.setDefaultStore(next);
    world.eventQueue().runFor(30 * SECOND);

    cluster.machines().forEach(cluster::start);

    assertThat(ask(adding(1)).toString()).contains("another cluster was started");
  }

  @ParameterizedTest
  @CsvSource({"/next, true", "/next, false", "'', true", "'', false"})
  void fenceIsNotOutwaitedByChangingTheStore(String next, boolean isSlow) {
    serve();
    cluster.machines().forEach(Machine::kill);
    takeOver();
    if (isSlow) {
      world.shared().health().stallUnder(RECORDS, 100 * SECOND);
    } else {
      leader().unmount(STORE);
    }
    cluster.setDefaultStore(next.isEmpty() ? "" : World.SHARED + next);
    cluster.machines().forEach(cluster::start);

    requireNoAnswer();
    leader().setMounted(true);
    assertThat(ask(adding(2)).toString()).contains("another cluster was started");
  }

  @Test
  void storeThatWasAwayWhenItWasLeftIsMarkedByALaterLeader() {
    serve();
    leaveWhileAway();
    restart();
    leader().setMounted(true);
    world.eventQueue().runFor(30 * SECOND);

    assertThat(takeOver()).contains("has left that store");
    eraseAll();
    cluster.setDefaultStore(STORE);
    cluster.machines().forEach(cluster::start);
    requireNoAnswer();
    assertThat(status()).contains("has left");
  }

  @Test
  void workersKeepLostControllersFromAFormerStoreThatHasNoMark() {
    serve();
    leaveWhileAway();
    Submission job = publish("later", NEXT);
    await(() -> job.state() == JobState.DONE);
    world.eventQueue().runFor(2 * SECOND);
    List<String> saved = filesOnWorkers();
    loseControllers(
        () -> {
          leader().setMounted(true);
          cluster.setDefaultStore(STORE);
        });
    requireNoAnswer();
    assertThat(filesOnWorkers()).containsAll(saved);

    cluster.setDefaultStore(NEXT);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(versionOf("later")).isPositive();
  }

  @Test
  void clusterReturnsToAStoreThatItHasLeft() {
    serve();
    for (String store : List.of(NEXT, STORE, "", STORE)) {
      cluster.setDefaultStore(store);
      world.eventQueue().runFor(15 * SECOND);
      ask(adding((int) (world.eventQueue().now() / SECOND)));
    }
    world.eventQueue().runFor(30 * SECOND);

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(104));
  }

  @ParameterizedTest
  @ValueSource(strings = {"unmounted", "down", "changed"})
  void copyOfTheControllersWaitsUntilItHasSeenItsStore(String fate) {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable backup = cluster.ensemble().setAside();
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    Runnable back = () -> leader().setMounted(true);
    switch (fate) {
      case "unmounted" -> leader().unmount(STORE);
      case "down" -> back = world.shared().health().takeDown();
      default -> {
        cluster.setDefaultStore(NEXT);
        back = () -> cluster.setDefaultStore(STORE);
        cluster.machines().forEach(Machine::kill);
      }
    }
    restore(backup);
    requireNoAnswer();
    assertThat(status()).contains("is a copy, and it cannot see");

    back.run();
    requireNoAnswer();
    assertThat(status()).contains("the store has later records");
  }

  @Test
  void backupThatIsRestoredAgainWaitsForTheRecordsOfItsFirstCopy() {
    serve();
    world.eventQueue().runFor(5 * SECOND);
    cluster.machines().forEach(Machine::kill);
    Runnable backup = cluster.ensemble().setAside();
    restore(backup);
    ask(new Request.AcceptRecords());
    ask(adding(1));

    restore(backup);

    requireNoAnswer();
    assertThat(status()).contains("the store has later records");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostControllersOfACopyTakeItsRecordsOnlyIfItsWorkersShowThatTheyAreTheirs(
      boolean losesWorkers) {
    serve();
    cluster.machines().forEach(Machine::kill);
    cluster.ensemble().copyDisks();
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    world.eventQueue().runFor(2 * SECOND);

    loseControllers(
        () ->
            cluster.workers().stream()
                .filter(_ -> losesWorkers)
                .forEach(
                    it -> {
                      takeAway(it);
                      cluster.start(it);
                    }));

    if (losesWorkers) {
      requireNoAnswer();
    } else {
      assertThat(get("job")).isEqualTo(101);
      ask(adding(2));
      restart();
      assertThat(get("job")).isEqualTo(102);
    }
  }

  @Test
  void clusterThatBeganEmptyStopsOnceItsStoreShowsRecordsOfCopies() {
    serve();
    cluster.machines().forEach(Machine::kill);
    restore(cluster.ensemble().setAside());
    ask(new Request.AcceptRecords());
    ask(adding(1));
    eraseAll();
    Runnable back = world.shared().health().takeDown();
    cluster.machines().forEach(cluster::start);
    ask(new Request.AcceptRecords());

    back.run();
    world.eventQueue().runFor(5 * SECOND);

    requireNoAnswer();
  }

  @Test
  void controllersThatWentBackDoNotLeaveAStoreThatHasLaterRecords() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable snapshot = cluster.ensemble().setAside();
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    snapshot.run();
    cluster.setDefaultStore(NEXT);
    cluster.machines().forEach(cluster::start);
    requireNoAnswer();

    cluster.setDefaultStore(STORE);

    assertThat(get("job")).isEqualTo(101);
  }

  @Test
  void heirMovesToAStoreThatItsPredecessorHasLeft() {
    serve();
    cluster.setDefaultStore(NEXT);
    world.eventQueue().runFor(15 * SECOND);
    cluster.machines().forEach(CountingCluster::takeAway);
    Cluster heir = startHeir("heir", NEXT, "");
    valueIn(heir, 1);

    heir.setDefaultStore(STORE);
    world.eventQueue().runFor(15 * SECOND);

    assertThat(valueIn(heir, 1)).isEqualTo(new TableReply.Value(100));
  }

  @Test
  void heirTakesTheRecordsThatItWasGivenBesideThoseOfACopy() {
    serve();
    cluster.machines().forEach(Machine::kill);
    restore(cluster.ensemble().setAside());
    ask(new Request.AcceptRecords());
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);

    assertThat(valueIn(startHeir("heir", STORE, cluster.id()), 1))
        .isEqualTo(new TableReply.Value(100));
  }

  @Test
  void heirThatIsGivenAnOldMirrorOfItsStoreIsNotReplaced() {
    serve();
    cluster.machines().forEach(CountingCluster::takeAway);
    copyOfRecords().forEach((file, bytes) -> world.shared().put(file.replace(STORE, NEXT), bytes));
    Cluster heir = startHeir("heir");
    assertThat(valueIn(heir, 1)).isEqualTo(new TableReply.Value(100));
    heir.setDefaultStore(NEXT);
    world.eventQueue().runFor(10 * SECOND);

    new SimulatedClient(heir, "operator", SECOND).ask(new Request.AcceptRecords(), _ -> {});

    assertThat(valueIn(heir, 1)).isEqualTo(new TableReply.Value(100));
  }

  @Test
  void heirOutranksRecordsWhoseOwnersTheStoreHasLost() {
    serve();
    loseControllers(() -> {});
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    world.shared().filesUnder(RECORDS + "/cluster/owners").forEach(world.shared()::lose);

    Cluster heir = startHeir("heir");
    new SimulatedClient(heir, "writer", SECOND).ask(adding(2), replies::add);
    await(() -> !replies.isEmpty());
    heir.machines().forEach(CountingCluster::takeAway);

    assertThat(valueIn(startHeir("next"), 1)).isEqualTo(new TableReply.Value(102));
  }

  @Test
  void storeIsKnownToBeInUseByTheHeirEvenAfterThatHasLeftIt() {
    serve();
    assertThat(isUsedByAnother()).isFalse();
    Cluster heir = startHeir("heir");
    assertThat(isUsedByAnother()).isTrue();

    valueIn(heir, 1);
    heir.setDefaultStore(NEXT);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(isUsedByAnother()).isTrue();
  }

  private boolean isUsedByAnother() {
    SimulatedProcess process = world.addMachine("terminal").boot();
    List<Boolean> answer = new ArrayList<>();
    process.start(
        "down",
        () -> {
          try {
            answer.add(Inheritance.isUsedBesides(cluster.id(), process.files(), STORE));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    await(() -> !answer.isEmpty());
    return answer.getFirst();
  }

  @Test
  void leaseRunsOutWhileItsMachineIsSuspended() {
    serve();
    cluster.machines().forEach(machine -> machine.unmount(STORE));
    List<SimulatedProcess> processes =
        cluster.machines().stream().flatMap(it -> it.process().stream()).toList();
    long pausedAt = world.eventQueue().now();
    processes.forEach(SimulatedProcess::pause);
    new SimulatedClient(startHeir("heir"), "writer", SECOND).ask(adding(1), replies::add);
    await(() -> !replies.isEmpty());
    replies.clear();

    processes.forEach(it -> it.hide(world.eventQueue().now() - pausedAt));
    processes.forEach(SimulatedProcess::resume);

    requireNoAnswer();
  }

  @Test
  void newLeaderFreesAFullStoreOfWhatIsCancelledOrDropped() {
    serve();
    Submission job = publish("table");
    await(() -> job.state() == JobState.DONE && !keptFiles().isEmpty());
    long version = versionOf("table");
    var _ = world.shared().health().fill();
    restart();

    client.ask(new Request.DropTable("table", version), _ -> {});
    ask(new Request.Cancel("job"));

    await(() -> world.shared().filesUnder(STORE + "/job-1.job").isEmpty() && keptFiles().isEmpty());
  }

  @Test
  void fullStoreKeepsTheVersionThatItsRecordsCallLive() {
    Submission first = publish("table", STORE, "--keep-versions", "1");
    await(() -> first.state() == JobState.DONE);
    List<String> live = keptFiles();
    byte[] names = cluster.ensemble().metadata().get("table-names");
    var _ = publish("table", STORE, "--keep-versions", "1");
    await(() -> !Arrays.equals(names, cluster.ensemble().metadata().get("table-names")));
    var _ = world.shared().health().fill();
    restart();

    world.eventQueue().runFor(120 * SECOND);

    assertThat(live).isNotEmpty();
    assertThat(keptFiles()).containsAll(live);
  }

  private List<String> keptFiles() {
    return world.shared().filesUnder(STORE + "/kept");
  }

  private void leaveWhileAway() {
    leader().unmount(STORE);
    cluster.setDefaultStore(NEXT);
    world.eventQueue().runFor(5 * SECOND);
    ask(new Request.AcceptRecords());
    ask(adding(1));
  }

  private void eraseAll() {
    cluster.machines().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
  }

  private void loseControllers(Runnable meanwhile) {
    cluster.controllers().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
    meanwhile.run();
    cluster.controllers().forEach(cluster::start);
  }

  private void restore(Runnable backup) {
    cluster.machines().forEach(CountingCluster::takeAway);
    backup.run();
    cluster.ensemble().copyDisks();
    cluster.machines().forEach(cluster::start);
  }

  /** Neither a read nor an update is answered, and no table is listed. */
  private void requireNoAnswer() {
    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    client.ask(
        callOf("job", new TableRequest.Update(2, 1, new TableRequest.NamedId("other"))),
        replies::add);
    client.ask(new Request.ListTables(), replies::add);
    world.eventQueue().runFor(70 * SECOND);
    assertThat(replies).noneMatch(it -> it instanceof Reply.Served || it instanceof Reply.Tables);
  }

  private String status() {
    return ask(new Request.Describe()).toString();
  }

  private List<String> filesOnWorkers() {
    return cluster.workers().stream()
        .flatMap(
            it ->
                it.disk().filesUnder(Cluster.STATE).stream()
                    .filter(file -> file.contains("checkpoint"))
                    .map(file -> it.name() + file))
        .toList();
  }
}
