package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** The copy of the controllers' records in a cluster's store. See also {@link LostClusterRun}. */
class RecordsInStoreTest extends RecordsCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatAreAwayHoldUpOnlyUpdates(boolean silent) {
    serve();
    if (silent) {
      world.shared().health().stallUnder(RECORDS, 1000 * SECOND);
    } else {
      leader().refuseSharedWrites();
    }
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(10 * SECOND);
    assertThat(ask(new Request.Describe()).toString()).contains("cannot keep its records in");

    cluster.ensemble().depose(0);
    assertThat(call("job", new TableRequest.Get(2))).isEqualTo(new TableReply.Value(0));
    if (silent) {
      // Otherwise the leader could write no output either.
      requireExact(submit(counting(5)));
    }
    assertThat(replies).isEmpty();
    assertThat(ask(new Request.Cancel("job"))).isEqualTo(new Reply.Accepted());
    // A store that answers and takes no more may be full, and then only this makes room.
    assertThat(world.shared().filesUnder(STORE + "/job-1.job").isEmpty()).isEqualTo(!silent);
  }

  @Test
  void jobWhoseRecordCouldNotBeStoredIsRefusedAndNeverRuns() {
    serve();
    world.shared().health().stallUnder(RECORDS, 1000 * SECOND);
    world.eventQueue().runFor(5 * SECOND);

    client.ask(new Request.Submit(counting(5).withStore(STORE)), replies::add);
    world.eventQueue().runFor(200 * SECOND);

    assertThat(replies).singleElement().asString().contains("gave up waiting for the store");
    assertThat(((Reply.Listed) ask(new Request.ListJobs())).jobs()).hasSize(1);
  }

  @Test
  void cancellingFreesAStoreThatIsTooFullForItsRecord() {
    serve();
    var _ = world.shared().health().fill();
    ask(new Request.Cancel("job"));
    await(() -> world.shared().filesUnder(STORE + "/job-1.job").isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void readAheadOfAFullStoreIsNotUndoneByTheLossOfEveryDisk(boolean full, boolean newLeader) {
    serve();
    var health = world.shared().health();
    Runnable mend = full ? health.fill() : health.takeDown();
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(10 * SECOND);
    if (newLeader) {
      cluster.ensemble().depose(0);
    }
    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    assertThat(call("job", new TableRequest.Get(2))).isEqualTo(new TableReply.Value(0));
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    cluster.machines().forEach(Machine::kill);
    mend.run();

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(100));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", Cluster.CHECKPOINTS})
  void onlyAReadOfAKeyWhoseUpdateWaitsForTheRecordsWaitsToo(String checkpoints) {
    List<String> options = List.of("--input", "input");
    var spec =
        new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 3, 1, checkpoints, 3, 0);
    submit(spec.withStore(STORE));
    ask(adding(0));
    leader().refuseSharedWrites();
    world.eventQueue().runFor(5 * SECOND);
    assertThat(get("job")).isEqualTo(1);
    client.ask(adding(1), _ -> {});
    world.eventQueue().runFor(SECOND);

    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    assertThat(call("job", new TableRequest.Get(2))).isEqualTo(new TableReply.Value(0));
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();

    leader().allowSharedWrites();
    await(() -> !replies.isEmpty());
    assertThat(get("job")).isEqualTo(2);
  }

  @Test
  void heirGoesBackBehindAReadOnlyOnAnOperatorsWord() {
    serve();
    cluster.workers().forEach(Machine::refuseSharedWrites);
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(10 * SECOND);
    assertThat(get("job")).isEqualTo(101);
    cluster.machines().forEach(CountingCluster::takeAway);

    Cluster heir = startHeir("heir");
    SimulatedClient later = new SimulatedClient(heir, "operator-client", 10 * SECOND);
    later.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    world.eventQueue().runFor(120 * SECOND);
    assertThat(replies).noneMatch(Reply.Served.class::isInstance);

    later.ask(new Request.Resume("job", Optional.empty(), /* fromStore= */ true), _ -> {});
    world.eventQueue().runFor(10 * SECOND);
    assertThat(valueIn(heir, 1)).isEqualTo(new TableReply.Value(100));
  }

  @Test
  void logIsBounded() {
    serve();
    for (int update = 0; update < 600; update++) {
      ask(adding(update));
      assertThat(world.shared().filesUnder(RECORDS)).hasSizeLessThan(2 * 256);
    }
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(700));
  }

  @Test
  void upgradedClusterGetsItsRecordsIntoItsStore() {
    cluster.setDefaultStore("");
    serveWithInput(SERVING);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    OldStore.setFormat(cluster, 9);
    cluster.setDefaultStore(STORE);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(60 * SECOND);

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(100));
  }

  @Test
  void recordsThatTheStoreLosesAreWrittenAgain() {
    serve();
    world.shared().filesUnder(RECORDS).forEach(world.shared()::lose);
    world.eventQueue().runFor(20 * SECOND);

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recordsThatAreLostFromTheEndOfTheLogAreWrittenAgain(int laterUpdates) {
    serve();
    List<String> before = world.shared().filesUnder(RECORDS);
    ask(adding(7));
    world.eventQueue().runFor(5 * SECOND);
    loseAllBut(before);
    for (int update = 0; update < laterUpdates; update++) {
      ask(adding(update));
    }
    world.eventQueue().runFor(12 * SECOND);

    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(101 + laterUpdates));
  }

  @Test
  void heirWaitsForAnOperatorIfItsStoreGoesBackToTheFormerOwner() {
    serve();
    cluster.machines().forEach(CountingCluster::takeAway);
    Map<String, byte[]> backup = copyOfRecords();
    Cluster heir = startHeir("heir");
    SimulatedClient later = new SimulatedClient(heir, "later-client", 10 * SECOND);
    later.ask(adding(1), replies::add);
    await(() -> replies.size() == 1);

    loseAllBut(List.of());
    backup.forEach(world.shared()::put);
    world.eventQueue().runFor(15 * SECOND);
    later.ask(adding(2), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).hasSize(1);
    assertThat(later.lastProblem()).contains("has gone back", "tessera accept-records");
    assertThat(world.shared().filesUnder(RECORDS))
        .containsAll(backup.keySet())
        .noneMatch(file -> file.endsWith("-heir"));

    later.ask(new Request.AcceptRecords(), _ -> {});
    await(() -> replies.size() == 2);
    heir.machines().forEach(CountingCluster::takeAway);
    assertThat(valueIn(startHeir("next"), 1)).isEqualTo(new TableReply.Value(102));
  }

  @Test
  void leaderWithoutTheMountConfirmsNothingAndWritesNothingUnderIt() {
    serve();
    leader().unmount(STORE);
    restart();
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(leader().disk().filesUnder(STORE)).isEmpty();

    leader().setMounted(true);
    await(() -> !replies.isEmpty());
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(101));
  }

  @Test
  void mountThatGoesAsALeaderBeginsIsNotRecordedAsAbsent() {
    serve();
    leader().delayTasks("open-records", SECOND);
    cluster.ensemble().depose(0);
    world.eventQueue().runFor(SECOND / 2);
    byte[] place = cluster.ensemble().metadata().get("records-place");
    leader().unmount(STORE);
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(20 * SECOND);

    assertThat(cluster.ensemble().metadata().get("records-place")).isEqualTo(place);
    assertThat(replies).isEmpty();
    assertThat(leader().disk().filesUnder(STORE)).isEmpty();
  }

  @Test
  void recordsFollowTheClusterToAnotherStore() {
    serve();
    cluster.setDefaultStore(World.SHARED + "/next");
    world.eventQueue().runFor(5 * SECOND);

    assertThat(world.shared().filesUnder(RECORDS))
        .allMatch(file -> file.contains("/owners/"))
        .anyMatch(file -> file.endsWith(".left"));
    assertThat(world.shared().filesUnder(World.SHARED + "/next/records"))
        .anyMatch(file -> !file.contains("/owners/"));
  }

  @Test
  void clusterLeavesAStoreThatIsSilentOnAnOperatorsWord() {
    serve();
    world.shared().health().stallUnder(RECORDS, 1000 * SECOND);
    cluster.setDefaultStore(World.SHARED + "/next");
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(client.lastProblem()).contains("which it is to leave", "tessera accept-records");

    ask(new Request.AcceptRecords());

    await(() -> !replies.isEmpty());
    assertThat(world.shared().filesUnder(World.SHARED + "/next/records"))
        .anyMatch(file -> !file.contains("/owners/"));
  }

  @ParameterizedTest
  @ValueSource(strings = {World.SHARED + "/next", ""})
  void replacedClusterStaysFencedWithAnotherStore(String next) {
    serve();
    cluster.machines().forEach(Machine::kill);
    takeOver();
    List<String> files = world.shared().filesUnder(STORE);
    cluster.setDefaultStore(next);
    cluster.machines().forEach(cluster::start);

    assertThat(((Reply.Described) ask(new Request.Describe())).status().replaced()).isPresent();
    assertThat(ask(adding(1)).toString()).contains("another cluster was started");
    assertThat(ask(new Request.Cancel("job")).toString()).contains("another cluster was started");
    world.eventQueue().runFor(70 * SECOND);
    assertThat(world.shared().filesUnder(STORE)).containsAll(files);
  }

  @Test
  void servingJobThatHadConfirmedNothingBeginsAgain() {
    cluster.workers().forEach(Machine::refuseSharedWrites);
    Submission job = submit(spec(List.of("--input", "input")).withStore(STORE));
    client.ask(adding(1), replies::add);
    await(() -> kinds(job).contains("checkpoint"));
    world.eventQueue().runFor(5 * SECOND);

    assertThat(replies).isEmpty();
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(0));
  }

  @Test
  void batchJobGoesOnAfterTheLossOfEveryDisk() {
    Submission job = submit(counting(5).withStore(STORE));
    awaitRound(job, 12);
    cluster.machines().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.machines().forEach(cluster::start);

    assertThat(awaitEnd("count").state()).isEqualTo(JobState.DONE);
    assertThat(watch("count").events().toString()).contains("from_round=10");
    assertThat(world.shared().exists(World.SHARED + "/out/_SUCCESS")).isTrue();
  }

  @Test
  void erasedClusterAnswersOnlyStatusUntilItsStoreIsBack() {
    serve();
    cluster.machines().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
    Runnable back = world.shared().health().takeDown();
    cluster.machines().forEach(cluster::start);

    client.ask(new Request.ListJobs(), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(ask(new Request.Describe()).toString()).contains("whether its store has any");
    assertThat(replies).isEmpty();

    back.run();
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void replacedClusterThatWasIdleAnswersAndDeletesNothing() {
    serve();
    world.eventQueue().runFor(15 * SECOND);
    takeOver();
    world.eventQueue().runFor(2 * SECOND);
    List<String> files = world.shared().filesUnder(STORE);

    assertThat(ask(new Request.ListJobs()).toString()).contains("another cluster was started");
    Runnable back = world.shared().health().takeDown();
    restart();
    assertThat(ask(new Request.Cancel("job")).toString()).contains("another cluster was started");
    back.run();
    world.eventQueue().runFor(70 * SECOND);
    assertThat(world.shared().filesUnder(STORE)).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"goes on", "elects", "restarts"})
  void replacedClusterThatCannotReachTheStoreAnswersNoStaleRead(String fate) {
    serve();
    cluster.machines().forEach(machine -> machine.unmount(STORE));
    Cluster heir = startHeir("heir");
    new SimulatedClient(heir, "writer", SECOND).ask(adding(1), replies::add);
    await(() -> !replies.isEmpty());
    switch (fate) {
      case "elects" -> cluster.ensemble().depose(0);
      case "restarts" -> restart();
      default -> {}
    }

    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    client.ask(new Request.ListTables(), replies::add);
    world.eventQueue().runFor(120 * SECOND);

    assertThat(replies).hasSize(1);
    assertThat(client.lastProblem()).contains("another cluster may have been started");
    assertThat(ask(new Request.Describe())).isInstanceOf(Reply.Described.class);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "/store, false", "/store, true"})
  void replacedClusterTakesNoOtherFileSystemForItsStore(String mountPoint, boolean restarts) {
    // The records must have been placed while it was a mount point.
    leader().unmount(World.SHARED + mountPoint);
    leader().setMounted(true);
    serve();
    cluster.machines().forEach(machine -> machine.cover(World.SHARED + mountPoint));
    Cluster heir = startHeir("heir");
    new SimulatedClient(heir, "writer", SECOND).ask(adding(1), replies::add);
    await(() -> !replies.isEmpty());
    if (restarts) {
      restart();
    }

    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    client.ask(new Request.ListTables(), replies::add);
    client.ask(adding(2), replies::add);
    world.eventQueue().runFor(120 * SECOND);

    assertThat(replies).hasSize(1);
    assertThat(client.lastProblem()).contains("another cluster may have been started");
    assertThat(leader().disk().exists(RECORDS)).isFalse();
  }

  @Test
  void recordsAreWrittenToAnotherFileSystemOnceAnOperatorHasMadeTheirDirectory() {
    serve();
    leader().cover(World.SHARED);
    world.eventQueue().runFor(60 * SECOND);
    client.ask(new Request.ListTables(), replies::add);
    world.eventQueue().runFor(10 * SECOND);
    assertThat(client.lastProblem()).contains("mkdir -p " + RECORDS + "/cluster");

    leader().disk().makeDirectory(RECORDS + "/cluster");

    await(() -> !replies.isEmpty());
    await(() -> leader().disk().filesUnder(RECORDS).size() > 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOutlastTheLeaseOnlyOnceTheStoreIsBackOrOnAnOperatorsWord(boolean operator) {
    serve();
    Runnable back = world.shared().health().takeDown();
    world.eventQueue().runFor(20 * SECOND);
    assertThat(get("job")).isEqualTo(100);
    world.eventQueue().runFor(20 * SECOND);
    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();

    if (operator) {
      ask(new Request.AcceptRecords());
    } else {
      back.run();
    }

    await(() -> !replies.isEmpty());
    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
  }

  @ParameterizedTest
  @CsvSource({"drop, false", "drop, true", "roll back, false", "roll back, true", "publish, true"})
  void changeOfATableIsNotSeenBeforeTheStoreHasIt(String change, boolean newLeader) {
    for (String table : List.of("other", "table", "table")) {
      Submission job = publish(table);
      await(() -> job.state() == JobState.DONE);
    }
    long live = versionOf("table");
    if (change.equals("publish")) {
      byte[] names = cluster.ensemble().metadata().get("table-names");
      var _ = publish("table");
      await(() -> !Arrays.equals(names, cluster.ensemble().metadata().get("table-names")));
    }
    leader().refuseSharedWrites();
    if (!change.equals("publish")) {
      client.ask(
          change.equals("drop")
              ? new Request.DropTable("table", live)
              : new Request.PromoteVersion("table", live, Optional.empty()),
          replies::add);
    }
    world.eventQueue().runFor(10 * SECOND);
    if (newLeader) {
      cluster.ensemble().depose(0);
    }

    client.ask(new Request.DescribeTable("table"), replies::add);
    client.ask(new Request.ListTables(), replies::add);
    assertThat(versionOf("other")).isPositive();
    world.eventQueue().runFor(10 * SECOND);
    assertThat(replies).isEmpty();

    leader().allowSharedWrites();
    await(() -> replies.size() == (change.equals("publish") ? 2 : 3));
    assertThat(((Reply.Tables) ask(new Request.ListTables())).tables())
        .noneMatch(table -> table.version() == live);
  }

  @Test
  void controllersThatOthersHaveReplacedStayFencedWithAnotherStore() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable putBack = cluster.ensemble().setAside();
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    List<String> files = world.shared().filesUnder(STORE);
    putBack.run();
    cluster.setDefaultStore(World.SHARED + "/next");
    cluster.machines().forEach(cluster::start);

    assertThat(ask(callOf("job", new TableRequest.Get(1))).toString()).contains("has taken over");
    assertThat(ask(adding(2)).toString()).contains("has taken over");
    world.eventQueue().runFor(70 * SECOND);
    assertThat(world.shared().filesUnder(STORE)).containsAll(files);
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(101));
  }

  @Test
  void controllersThatOthersHaveReplacedWaitForAnOperator() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable putBack = cluster.ensemble().setAside();
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    List<String> files = world.shared().filesUnder(STORE);
    putBack.run();
    cluster.machines().forEach(cluster::start);

    client.ask(adding(2), replies::add);
    world.eventQueue().runFor(70 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(client.lastProblem()).contains("other controllers of this cluster");
    assertThat(world.shared().filesUnder(STORE)).containsAll(files);

    ask(new Request.AcceptRecords());
    await(() -> !replies.isEmpty());
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(102));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedControllersGoOnWaitingWhateverBecomesOfTheStore(boolean putBack) {
    serve();
    cluster.machines().forEach(Machine::kill);
    Map<String, byte[]> backup = copyOfRecords();
    Cluster successors = startEmptyControllers();
    assertThat(valueIn(successors, 1)).isEqualTo(new TableReply.Value(100));
    new SimulatedClient(successors, "writer", 10 * SECOND).ask(adding(1), replies::add);
    await(() -> replies.size() == 1);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(20 * SECOND);

    if (putBack) {
      loseAllBut(List.of());
      backup.forEach(world.shared()::put);
    } else {
      var _ = world.shared().health().takeDown();
    }
    restart();
    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    world.eventQueue().runFor(70 * SECOND);

    assertThat(replies).hasSize(1);
    assertThat(client.lastProblem()).contains("other controllers of this cluster");
  }

  @Test
  void controllersWaitIfTheStoreGoesBackToThoseThatTheyReplaced() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Map<String, byte[]> backup = copyOfRecords();
    Cluster successors = startEmptyControllers();
    SimulatedClient writer = new SimulatedClient(successors, "writer", 10 * SECOND);
    writer.ask(adding(1), replies::add);
    await(() -> replies.size() == 1);

    loseAllBut(List.of());
    backup.forEach(world.shared()::put);
    writer.ask(adding(2), replies::add);
    world.eventQueue().runFor(70 * SECOND);
    assertThat(replies).hasSize(1);
    assertThat(writer.lastProblem()).contains("has gone back");

    writer.ask(new Request.AcceptRecords(), _ -> {});
    await(() -> replies.size() == 2);
    cluster.machines().forEach(cluster::start);
    client.ask(adding(3), replies::add);
    world.eventQueue().runFor(70 * SECOND);
    assertThat(replies).hasSize(2);
    assertThat(valueIn(successors, 1)).isEqualTo(new TableReply.Value(102));
  }

  @Test
  void ofTwoSetsOfEmptyControllersThatImportAtOnceOneGoesOn() {
    serve();
    cluster.machines().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.machines().forEach(cluster::start);
    Cluster others = startEmptyControllers();
    // Each lists the owners before the other has written: both listings end at one instant.
    List<Cluster> both = List.of(cluster, others);
    both.forEach(it -> it.controllers().getFirst().delayTasks("import-records", 10 * SECOND));
    await(() -> both.stream().allMatch(it -> it.ensemble().metadata().containsKey(IMPORTING)));
    world.eventQueue().runFor(SECOND);
    world.shared().health().stallUnder(RECORDS + "/cluster/owners", 20 * SECOND);
    await(() -> world.shared().filesUnder(RECORDS + "/cluster/owners").size() > 1);

    client.ask(adding(1), replies::add);
    SimulatedClient writer = new SimulatedClient(others, "writer", 10 * SECOND);
    writer.ask(adding(2), replies::add);
    world.eventQueue().runFor(100 * SECOND);

    assertThat(world.shared().filesUnder(RECORDS + "/cluster/owners"))
        .filteredOn(file -> file.contains("/0000000000000002-"))
        .hasSize(2);
    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
    assertThat(client.lastProblem() + writer.lastProblem()).contains("other controllers of this");
    others.machines().forEach(CountingCluster::takeAway);
    assertThat(valueInHeir(1)).isEqualTo(new TableReply.Value(101));
  }

  @Test
  void clusterThatGivesUpItsStoreGoesOnAndLeavesNoRecordsThere() {
    serve();
    cluster.setDefaultStore("");
    world.eventQueue().runFor(SECOND);

    assertThat(ask(adding(1))).isInstanceOf(Reply.Served.class);
    assertThat(world.shared().filesUnder(RECORDS))
        .allMatch(file -> file.contains("/owners/"))
        .anyMatch(file -> file.endsWith(".left"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void erasedClusterWithoutTheMountOfItsStoreWaitsForIt(boolean initSawTheStore) {
    if (initSawTheStore) {
      cluster.markStore();
    }
    serve();
    cluster.machines().forEach(CountingCluster::takeAway);
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.machines().forEach(machine -> machine.unmount(STORE));
    cluster.machines().forEach(cluster::start);

    client.ask(new Request.ListJobs(), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(client.lastProblem()).contains("mount it");

    cluster.machines().forEach(machine -> machine.setMounted(true));
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void oldCopyOfTheControllersWaitsForAnOperatorAndLeavesTheRecordsAlone() {
    serve();
    cluster.machines().forEach(Machine::kill);
    Runnable backup = cluster.ensemble().setAside();
    cluster.machines().forEach(cluster::start);
    ask(adding(1));
    cluster.machines().forEach(CountingCluster::takeAway);
    List<String> files = world.shared().filesUnder(RECORDS + "/cluster");
    backup.run();
    cluster.ensemble().copyDisks();
    cluster.machines().forEach(cluster::start);

    client.ask(new Request.ListJobs(), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(client.lastProblem()).contains("the store has later records");

    ask(new Request.AcceptRecords());
    await(() -> !replies.isEmpty());
    world.eventQueue().runFor(10 * SECOND);
    assertThat(world.shared().filesUnder(RECORDS + "/cluster")).isEqualTo(files);
  }

  @Test
  void damagedRecordsAreRefused() {
    serve();
    List.of(1, 2, 3).forEach(id -> ask(adding(id)));
    cluster.machines().forEach(CountingCluster::takeAway);
    List<String> log =
        world.shared().filesUnder(RECORDS).stream()
            .filter(it -> it.matches(".*/\\w{16}-\\w{16}"))
            .toList();
    byte[] last = world.shared().read(log.getLast()).orElseThrow();

    world.shared().put(log.getLast(), Arrays.copyOf(last, last.length - 1));
    assertThat(takeOver()).contains("is damaged");
    last[last.length / 2] ^= 1;
    world.shared().put(log.getLast(), last);
    assertThat(takeOver()).contains("is damaged");
    world.shared().lose(log.getLast());
    world.shared().lose(log.get(1));
    assertThat(takeOver()).contains("file number 1 of the records is missing");
  }
}
