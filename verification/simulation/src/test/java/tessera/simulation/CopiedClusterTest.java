package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.core.metadata.KnownDisks;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A cluster and a copy of all its disks take turns, and see the same shared storage. */
class CopiedClusterTest extends ServingCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDeletesNothingOfItsOriginal(boolean inStore) {
    serve(inStore);
    Runnable original = stop();
    List<String> files = world.shared().filesUnder(Cluster.CHECKPOINTS);

    startAsCopy();
    update(5);
    restart();
    update(5);
    cancel();

    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isNotEmpty().isEqualTo(files);
    startWithoutWorkersDisks(original);
    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void originalDeletesNothingThatItsCopyHasAcknowledged(boolean inStore) {
    serve(inStore);
    Runnable original = stop();
    startAsCopy();
    update(1);
    Runnable copy = stop();

    startWithoutWorkersDisks(original);
    update(5);
    cancel();

    startWithoutWorkersDisks(copy);
    assertThat(get("job")).isEqualTo(100);
    assertThat(valueOf("job", 2)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleCopySavesItsStateAgain(boolean inStore) {
    serve(inStore);
    var _ = stop();
    List<String> inherited = world.shared().filesUnder(Cluster.CHECKPOINTS);
    startAsCopy();
    world.eventQueue().runFor(20 * SECOND);
    Runnable copy = stop();

    inherited.forEach(world.shared()::lose);

    startWithoutWorkersDisks(copy);
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void clusterOnACopyOfAnOutsideEnsembleDeletesNothingOfItsOriginal() {
    moveEnsembleTo("a:2181", "b:2181");
    serve(false);
    List<String> files = world.shared().filesUnder(Cluster.CHECKPOINTS);
    moveEnsembleTo("c:2181");
    cancel();
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isNotEmpty().isEqualTo(files);
  }

  @Test
  void upgradeOnAnOutsideEnsembleMayBeOfACopy() {
    serve(false);
    List<String> files = world.shared().filesUnder(Cluster.CHECKPOINTS);
    var _ = stop();
    OldStore.setFormat(cluster, 9);
    cluster.setOutsideServers(List.of("c:2181"));
    cluster.machines().forEach(cluster::start);
    cancel();
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isNotEmpty().isEqualTo(files);
  }

  @Test
  void backupOfTheOnlyControllerIsNotServedAtTheUpgradeWhileWorkersAreAway() {
    serve(false);
    var _ = stop();
    Runnable backup = cluster.ensemble().setAside();
    cluster.machines().forEach(cluster::start);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    // Workers save what they have seen once a second.
    world.eventQueue().runFor(SECOND);
    var _ = stop();
    backup.run();
    cluster.ensemble().metadata().remove(KnownDisks.KEY);
    OldStore.setFormat(cluster, 9);
    cluster.ensemble().copyDisks();
    cluster.controllers().forEach(cluster::start);

    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.ListRevoked(), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();

    cluster.workers().forEach(cluster::start);
    await(() -> !replies.isEmpty());
    assertThat(replies.toString()).contains("has seen a later record");
  }

  @Test
  void outsideEnsembleWhoseServersAreReplacedInTurnIsNoCopy() {
    moveEnsembleTo("a:2181", "b:2181");
    serve(false);
    moveEnsembleTo("b:2181", "c:2181");
    moveEnsembleTo("c:2181", "d:2181");
    cancel();
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isEmpty();
  }

  private void moveEnsembleTo(String... servers) {
    cluster.setOutsideServers(List.of(servers));
    restart();
    ask(new Request.ListJobs());
  }

  @Test
  void copyThatCancelsAJobLeavesTheOriginalsClaimOnItsOutput() {
    serve(
        (tables, _) -> {
          serveCounts(tables);
          var _ = tables.output();
          return Controller::serveForever;
        },
        List.of("--output", "out"));
    Runnable original = stop();
    cluster.ensemble().copyDisks();
    cluster.controllers().forEach(cluster::start);
    cluster.workers().forEach(worker -> ask(new Request.Drain(cluster.nameOf(worker))));
    cancel();
    assertThat(watch("job").state()).isEqualTo(JobState.CANCELLED);

    cluster.controllers().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    original.run();
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(get("job")).isEqualTo(100);
  }

  private void serve(boolean inStore) {
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    String checkpoints = inStore ? "" : Cluster.CHECKPOINTS;
    submit(
        new JobSpec("job", 1, "job", new byte[0], List.of(), World.SHARED, 3, 1, checkpoints, 3, 0)
            .withStore(inStore ? Cluster.CHECKPOINTS : ""));
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("first")));
    world.eventQueue().runFor(5 * SECOND);
  }

  /** Adds 1 to each of the next keys, so many times. */
  private void update(int times) {
    for (int each = 0; each < times * times; each++) {
      var id = new TableRequest.NamedId("at " + world.eventQueue().now());
      call("job", new TableRequest.Update(2 + each % times, 1, id));
    }
  }

  private void cancel() {
    ask(new Request.Cancel("job", Optional.empty()));
    world.eventQueue().runFor(70 * SECOND);
  }

  /** Returns what puts the records back. */
  private Runnable stop() {
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    return cluster.ensemble().setAside();
  }

  private void startAsCopy() {
    cluster.ensemble().copyDisks();
    cluster.machines().forEach(cluster::start);
  }

  private void startWithoutWorkersDisks(Runnable records) {
    var _ = stop();
    cluster.workers().forEach(worker -> worker.disk().erase());
    records.run();
    cluster.machines().forEach(cluster::start);
  }
}
