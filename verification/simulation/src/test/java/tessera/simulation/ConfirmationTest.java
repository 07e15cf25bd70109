package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.StoreCopy;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** With {@code --store}, nothing is confirmed before the store has it, and reads do not wait. */
class ConfirmationTest extends CountingCluster {
  private static final String STORE = World.SHARED + "/store";

  private final List<Reply> replies = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateOutlivesEveryWorkerFromTheMomentOfItsAcknowledgement(boolean newLeader) {
    serveOneKey();
    for (int update = 0; update < 10; update++) {
      ask(adding(1, "update " + update));
    }

    replaceAll(newLeader);

    assertThat(get("job")).isEqualTo(110);
  }

  @Test
  void updateWaitsForASilentStoreWhileReadsAndBackupsDoNot() {
    serveOneKey();
    world.shared().health().stallUnder(STORE, 1000 * SECOND);
    client.ask(adding(1, "held"), replies::add);
    // Until every worker has a request that hangs.
    world.eventQueue().runFor(WORKERS * 65 * SECOND);

    assertThat(call("job", new TableRequest.Get(2))).isEqualTo(new TableReply.Absent());
    terminal.backUp();
    assertThat(replies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateThatWasLostBeforeTheStoreHadItIsHandledAgain(boolean newLeader) {
    serveOneKey();
    cluster.workers().forEach(Machine::refuseSharedWrites);
    client.ask(adding(1, "held"), replies::add);
    world.eventQueue().runFor(5 * SECOND);
    assertThat(replies).isEmpty();

    replaceAll(newLeader);

    await(() -> !replies.isEmpty());
    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
    assertThat(get("job")).isEqualTo(101);
  }

  @Test
  void noticeToAllWorkersLosesNoAcknowledgedUpdate() {
    serveOneKey();
    List<Machine> gone = new ArrayList<>();
    for (Machine worker : cluster.workers()) {
      cluster.giveNotice(
          worker,
          Duration.ofSeconds(2),
          _ -> {
            gone.add(worker);
            takeAway(worker);
          });
    }
    int sent = 0;
    for (; gone.size() < WORKERS; sent++) {
      client.ask(adding(1, "update " + sent), replies::add);
      world.eventQueue().runFor(SECOND / 20);
    }

    gone.forEach(_ -> cluster.addWorker());

    int all = sent;
    await(() -> replies.size() == all);
    assertThat(get("job")).isEqualTo(100 + all);
  }

  @Test
  void readShowsNothingThatOnlyWorkersWhichMayEraseTheirDisksHave() {
    serveOneKey();
    List<Machine> leavers = List.copyOf(cluster.workers());
    leavers.forEach(each -> cluster.giveNotice(each, Duration.ofSeconds(25), _ -> {}));
    world.eventQueue().runFor(5 * SECOND);
    leavers.forEach(Machine::refuseSharedWrites);
    client.ask(adding(1, "held"), _ -> {});
    world.eventQueue().runFor(8 * SECOND);

    client.ask(callOf("job", new TableRequest.Get(1)), replies::add);
    world.eventQueue().runFor(8 * SECOND);

    assertThat(replies).noneMatch(Reply.Served.class::isInstance);
    replaceAll(false);
    await(() -> get("job") == 101);
  }

  @Test
  void tableIsPublishedOnlyOnceTheStoreHasIt() {
    Submission job = submit(counting(2).withArguments(List.of("--publish=table")).withStore(STORE));
    cluster.workers().forEach(Machine::refuseSharedWrites);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(((Reply.Tables) ask(new Request.ListTables())).tables()).isEmpty();
    assertThat(status().job("count").orElseThrow().detail()).contains("store");
    assertThat(ask(new Request.Drain(cluster.nameOf(cluster.workers().getFirst()))))
        .isEqualTo(new Reply.Accepted());

    cluster.workers().forEach(Machine::allowSharedWrites);
    await(() -> kinds(job).contains("published"));
    replaceAll(false);
    world.eventQueue().runFor(30 * SECOND);

    assertThat(status().saved()).singleElement().extracting(Status.Saved::lostFiles).isEqualTo(0);
  }

  @Test
  void restoredJobAndTableOutliveEveryWorker() {
    serveOneKey();
    terminal.backUp();
    ask(new Request.Cancel("job"));
    terminal.store = STORE;
    terminal.restore(Optional.empty());
    replaceAll(false);
    assertThat(get("copy")).isEqualTo(100);

    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    await(() -> job.state().stopped());
    terminal.location = World.SHARED + "/table";
    terminal.run(
        () -> {
          terminal.backups().backUp(21, "table", Request.BackUp.Kind.TABLE);
          terminal.backups().restoreTable(22, "again", terminal.backups().open(), false);
        });
    replaceAll(false);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(((Reply.Tables) ask(new Request.ListVersions("again"))).tables().getFirst().copies())
        .isEqualTo(3);
  }

  @Test
  void upgradeGivesTheClustersStoreToAJobAndATableThatHaveNone() {
    serveWithInput(ServingCluster::onGraph);
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    await(() -> job.state().stopped());
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    OldStore.setFormat(cluster, 9);
    cluster.setDefaultStore(STORE);
    cluster.machines().forEach(cluster::start);

    ask(adding(7, "later"));
    assertThat(world.shared().filesUnder(STORE + "/job-1.job")).isNotEmpty();
    world.eventQueue().runFor(20 * SECOND);
    replaceAll(true);

    assertThat(get("job")).isEqualTo(107);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(((Reply.Tables) ask(new Request.ListVersions("table"))).tables().getFirst().copies())
        .isEqualTo(3);
  }

  @Test
  void upgradeGivesTheClustersStoreToAJobThatBeganBeforeThereWereStores() {
    serveWithInput(ServingCluster::onGraph);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    byte[] old = Wire.encode(JobMetadata.Context.class, new JobMetadata.Context(false, "", false));
    cluster
        .ensemble()
        .metadata()
        .replaceAll((key, value) -> key.startsWith("context-") ? old : value);
    upgradeWithADefaultStore();
    ask(adding(3, "later"));
    restart();
    ask(adding(4, "last"));

    replaceAll(true);

    assertThat(get("job")).isEqualTo(107);
  }

  @Test
  void batchJobThatSpansTheUpgradePublishesInTheClustersStore() {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    upgradeWithADefaultStore();
    await(() -> job.state().stopped());

    replaceAll(true);

    world.eventQueue().runFor(30 * SECOND);
    assertThat(((Reply.Tables) ask(new Request.ListVersions("table"))).tables().getFirst().copies())
        .isEqualTo(3);
    assertThat(world.shared().exists(STORE + "/count-1.job")).isFalse();
  }

  private void upgradeWithADefaultStore() {
    OldStore.setFormat(cluster, 9);
    cluster.setDefaultStore(STORE);
    cluster.machines().forEach(cluster::start);
  }

  @Test
  void jobThatALeaderWithoutTheMountAdmittedWaitsForItAndGoesOn() {
    Machine leader = cluster.controllers().getFirst();
    leader.unmount(STORE);
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    Submission job = new Submission(cluster, spec(List.of()).withStore(STORE));
    job.machine().unmount(STORE);
    job.submit();
    await(job::accepted);
    List<Reply> early = new ArrayList<>();
    client.ask(adding(100, "first"), early::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(early).noneMatch(Reply.Served.class::isInstance);
    assertThat(status().toString()).contains("and the leader see different directories");

    leader.setMounted(true);
    ask(adding(100, "first"));
    replaceAll(true);
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void workerWithoutTheMountWritesNothingInADirectoryThatWasLeftUnderIt() {
    List<Machine> lacking = cluster.workers().subList(0, WORKERS - 1);
    for (Machine worker : lacking) {
      worker.unmount(STORE);
      worker.disk().makeDirectory(STORE + "/job-1.job");
    }
    serveOneKey();

    lacking.forEach(worker -> assertThat(worker.disk().filesUnder(STORE)).isEmpty());
    replaceAll(true);
    assertThat(get("job")).isEqualTo(100);
  }

  /** A worker beside the leader would take that directory for the store's. */
  @Test
  void upgradeMakesNoDirectoryForACopyUnderABareMountPoint() {
    serveWithInput(ServingCluster::onGraph);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    OldStore.setFormat(cluster, 9);
    cluster.setDefaultStore(STORE);
    Machine leader = cluster.controllers().getFirst();
    leader.unmount(STORE);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(60 * SECOND);

    assertThat(leader.disk().exists(STORE + "/job-1.job")).isFalse();
    assertThat(status().toString()).contains("and the leader see different directories");

    leader.setMounted(true);
    ask(adding(7, "later"));
    replaceAll(true);
    assertThat(get("job")).isEqualTo(107);
  }

  @Test
  void withoutAStoreAnUpdateWaitsForTheRepairOfWhatItBuildsOn() {
    serveWithInput(ServingCluster::onGraph);
    world.eventQueue().runFor(20 * SECOND);
    cluster.workers().forEach(worker -> worker.disk().health().setSlowness(50));

    for (Machine worker : cluster.workers().subList(0, 3)) {
      takeAway(worker);
      ask(adding(1, worker.name()));
      assertThat(status().saved().getFirst().survivesLostDisks()).contains(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void jobThatIsReadAndUpdatedWithoutPauseGoesOnByItself(int steps) {
    serveOneKey();
    world.shared().health().setSlowness(50);
    int updates = 150 + steps;
    for (int update = 0; update < updates; update++) {
      client.ask(adding(1, "update " + update), replies::add);
      client.ask(callOf("job", new TableRequest.Get(1)), _ -> {});
      world.eventQueue().runFor(SECOND / 23);
    }

    replaceAll(false);

    await(() -> replies.size() == updates);
    assertThat(get("job")).isEqualTo(100 + updates);
  }

  @Test
  void workersThatCannotWriteToTheStoreAreNotAskedForEveryUpdate() {
    serveOneKey();
    cluster.workers().subList(0, WORKERS - 1).forEach(Machine::refuseSharedWrites);
    ask(adding(1, "finds the last worker"));
    long began = world.eventQueue().now();

    for (int update = 0; update < 20; update++) {
      ask(adding(1, "update " + update));
    }

    assertThat(world.eventQueue().now() - began).isLessThan(10 * SECOND);
  }

  @Test
  void emptiedStoreGetsATableOfFormat9Again() {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")).withStore(STORE));
    await(() -> job.state().stopped());
    stopLeaderWithCopiesOfFormat9();
    cluster.start(cluster.controllers().getFirst());
    world.eventQueue().runFor(5 * SECOND);
    terminal.run(() -> terminal.backups().directory().files().delete(STORE + "/kept"));
    restart();

    await(() -> !world.shared().filesUnder(STORE + "/kept").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void workersThatAllFallSilentShowNoReadAheadOfASoundStore(int steps) {
    serveOneKey();
    world.shared().health().setSlowness(50);
    int updates = 50 + steps;
    for (int update = 0; update < updates; update++) {
      client.ask(adding(1, "update " + update), replies::add);
      client.ask(callOf("job", new TableRequest.Get(1)), _ -> {});
      world.eventQueue().runFor(SECOND / 23);
    }

    List<Machine> silent = cluster.workers();
    var _ = world.cut((from, to) -> silent.contains(from) || silent.contains(to));
    world.eventQueue().runFor(8 * SECOND);
    replaceAll(false);

    await(() -> replies.size() == updates);
    assertThat(get("job")).isEqualTo(100 + updates);
  }

  @Test
  void inputIsCalledSavedOnlyOnceTheStoreHasIt() {
    world.shared().put(INPUT, LINKS.getBytes(StandardCharsets.UTF_8));
    cluster.offer("job", () -> ServingCluster::onGraph);
    cluster.workers().forEach(Machine::refuseSharedWrites);
    Submission job = submit(spec(List.of("--input", "input")).withStore(STORE));
    BooleanSupplier announced = () -> job.events().toString().contains("no longer needs the files");
    await(() -> kinds(job).contains("checkpoint"));
    world.eventQueue().runFor(5 * SECOND);
    assertThat(announced.getAsBoolean()).isFalse();

    restart();
    cluster.workers().forEach(Machine::allowSharedWrites);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(announced.getAsBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void storeThatListsFilesButCannotReadThemIsWaitedFor(int secondsBeforeTheLoss) {
    serveOneKey();
    Runnable mend = world.shared().health().failReads();
    cluster.workers().forEach(Machine::refuseSharedWrites);
    world.eventQueue().runFor(secondsBeforeTheLoss * SECOND);
    cluster.workers().forEach(CountingCluster::takeAway);
    cluster.workers().forEach(cluster::start);
    world.eventQueue().runFor(60 * SECOND);

    mend.run();
    cluster.workers().forEach(Machine::allowSharedWrites);
    assertThat(get("job")).isEqualTo(100);
  }

  private void stopLeaderWithCopiesOfFormat9() {
    cluster.controllers().getFirst().kill();
    world.eventQueue().runFor(SECOND);
    cluster
        .ensemble()
        .metadata()
        .replaceAll(
            (key, value) -> {
              if (!key.startsWith(StoreCopy.KEY)) {
                return value;
              }
              var now = Wire.decode(StoreCopy.Recorded.class, value);
              return Wire.encode(
                  StoreCopy.Recorded.class,
                  new StoreCopy.Recorded(
                      now.dataset(), now.directory(), now.copy(), 0, Volumes.NONE, false));
            });
  }

  @Test
  void emptiedStoreDoesNotStopAJobWhoseCopyWasBegunInFormat9() {
    serveOneKey();
    stopLeaderWithCopiesOfFormat9();
    terminal.run(
        () -> {
          var files = terminal.backups().directory().files();
          files.delete(files.list(STORE).getFirst().location());
        });
    cluster.start(cluster.controllers().getFirst());

    assertThat(ask(adding(1, "later"))).isInstanceOf(Reply.Served.class);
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
    ask(adding(100, "first"));
  }

  private static Request adding(long amount, String id) {
    return callOf("job", new TableRequest.Update(1, amount, new TableRequest.NamedId(id)));
  }

  private void replaceAll(boolean newLeader) {
    for (Machine worker : List.copyOf(cluster.workers())) {
      if (worker.process().isPresent()) {
        takeAway(worker);
        cluster.addWorker();
      }
    }
    if (newLeader) {
      cluster.controllers().getFirst().kill();
      cluster.start(cluster.controllers().getFirst());
    }
  }

  private Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }
}
