package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.TableRequest;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A cluster gets a store after it has saved a serving job and a table on its workers alone. */
class LateStoreTest extends ServingCluster {
  private static final String STORE = World.SHARED + "/store";

  private static final Job PUBLISHER =
      (tables, _) -> {
        var output = tables.output();
        var write = tables.kernel("write", it -> it.of(output).add(it.index()).add(1).endLine());
        return controller -> controller.pass(write);
      };

  @BeforeEach
  void saveWithoutAStore() {
    serve(
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
    cluster.offer("publisher", () -> PUBLISHER);
    List<String> options = List.of("--publish=table");
    Submission publisher =
        submit(
            new JobSpec(
                "publisher", 2, "publisher", new byte[0], options, World.SHARED, 3, 1, "", 3, 0));
    await(() -> publisher.state() == JobState.DONE);
    world.shared().makeDirectory(STORE);
  }

  @Test
  void whatWasSavedEarlierIsCopiedThereAndOutlivesEveryDisk() {
    cluster.setDefaultStore(STORE);
    world.eventQueue().runFor(20 * SECOND);
    call("job", adding(1));
    assertThat(saved()).hasSize(2).allMatch(each -> each.inStore() == Status.InStore.CURRENT);

    cluster.workers().forEach(CountingCluster::takeAway);
    loseControllers();
    cluster.workers().forEach(cluster::start);

    assertThat(get("job")).isEqualTo(101);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(saved()).hasSize(2).allMatch(each -> each.lostFiles() == 0);
  }

  @Test
  void storeThatTheWorkersCannotSeeIsNotTakenAndUpdatesGoOn() {
    giveStoreThatOnlyControllersSee();

    call("job", adding(1));

    assertThat(saved()).hasSize(2).allMatch(each -> each.inStore() == Status.InStore.NO_STORE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersKeepWhatTheStoresRecordsNameUntilItHasLaterOnes(boolean newLeader) {
    giveStoreThatOnlyControllersSee();
    Set<String> named = filesOnWorkers();
    TableInfo table = ((Reply.Tables) ask(new Request.ListTables())).tables().getFirst();
    cluster.controllers().forEach(Machine::refuseSharedWrites);

    client.ask(new Request.DropTable("table", table.version()), _ -> {});
    cluster.addWorker();
    cluster.workers().getFirst().kill();
    for (int id = 0; id < 20; id++) {
      client.ask(callOf("job", adding(id)), _ -> {});
      world.eventQueue().runFor(SECOND);
    }
    if (newLeader) {
      cluster.ensemble().depose(0);
    }
    world.eventQueue().runFor(20 * SECOND);
    cluster.start(cluster.workers().getFirst());
    world.eventQueue().runFor(10 * SECOND);
    assertThat(filesOnWorkers()).containsAll(named);

    cluster.controllers().forEach(Machine::allowSharedWrites);
    await(() -> filesOnWorkers().stream().noneMatch(named::contains));
  }

  @Test
  void lostControllersFindTheCheckpointThatTheStoresRecordsName() {
    giveStoreThatOnlyControllersSee();
    cluster.controllers().forEach(Machine::refuseSharedWrites);
    // A table of numbers is written whole after a recovery.
    cluster.workers().getFirst().kill();
    cluster.start(cluster.workers().getFirst());
    for (int id = 0; id < 40; id++) {
      var update = new TableRequest.Update(2, 1, new TableRequest.NamedId("id" + id));
      client.ask(callOf("job", update), _ -> {});
      world.eventQueue().runFor(SECOND / 4);
    }

    loseControllers();

    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", World.SHARED + "/larger"})
  void jobFollowsTheClusterAwayFromAStoreThatNeverTookItsFiles(String next) {
    cluster.workers().forEach(Machine::refuseSharedWrites);
    cluster.setDefaultStore(STORE);
    world.eventQueue().runFor(20 * SECOND);
    world.shared().health().stallUnder(STORE + "/job-", 10_000 * SECOND);
    cluster.workers().forEach(Machine::allowSharedWrites);

    world.shared().makeDirectory(World.SHARED + "/larger");
    cluster.setDefaultStore(next);
    world.eventQueue().runFor(20 * SECOND);

    call("job", adding(1));
    assertThat(saved().getFirst().inStore())
        .isEqualTo(next.isEmpty() ? Status.InStore.NO_STORE : Status.InStore.CURRENT);
  }

  @Test
  void jobThatAnUpgradeGaveTheStoreIsNotBegunAgainIfControllersAreLostBeforeItsFirstCopy() {
    giveStoreThatOnlyControllersSee();
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    OldStore.setFormat(cluster, 11);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(30 * SECOND);

    loseControllers();
    cluster.workers().forEach(worker -> worker.setMounted(true));

    assertThat(get("job")).isEqualTo(100);
  }

  private void giveStoreThatOnlyControllersSee() {
    cluster.workers().forEach(worker -> worker.setMounted(false));
    cluster.setDefaultStore(STORE);
    world.eventQueue().runFor(20 * SECOND);
  }

  private void loseControllers() {
    cluster.controllers().forEach(CountingCluster::takeAway);
    cluster.controllers().forEach(Machine::allowSharedWrites);
    cluster.ensemble().loseDisks(cluster.controllers());
    cluster.controllers().forEach(cluster::start);
  }

  private static TableRequest adding(int id) {
    return new TableRequest.Update(1, 1, new TableRequest.NamedId("id" + id));
  }

  private Set<String> filesOnWorkers() {
    return cluster.workers().stream()
        .flatMap(it -> CountersCluster.filesOn(it).stream().map(file -> it.name() + file))
        .collect(Collectors.toSet());
  }

  private List<Status.Saved> saved() {
    return ((Reply.Described) ask(new Request.Describe())).status().saved();
  }
}
