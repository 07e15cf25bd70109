package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.core.backup.BackupClient;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** Each passes only while its bug shows. */
@Tag("known-bug")
class KnownStorageBugsTest extends ServingCluster {
  KnownStorageBugsTest() {
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    submit(
        new JobSpec(
            "job",
            1,
            "job",
            new byte[0],
            List.of(),
            World.SHARED,
            1,
            1,
            Cluster.CHECKPOINTS,
            3,
            0));
    update("first");
  }

  @Test
  void cloneOfTheBlockDevicesDeletesNothingOfItsOriginal() {
    Runnable original = stop();
    cluster.machines().forEach(cluster::start);
    ask(new Request.Cancel("job"));
    var _ = stop();
    cluster.workers().forEach(worker -> worker.disk().erase());
    original.run();
    cluster.machines().forEach(cluster::start);

    assertThrows(AssertionError.class, () -> assertThat(get("job")).isEqualTo(1));
  }

  @Test
  void newWorkerThatMetABlockSnapshotDoesNotStopTheGoodRecords() {
    Runnable snapshot = stop();
    cluster.machines().forEach(cluster::start);
    update("second");
    Runnable good = stop();
    snapshot.run();
    cluster.controllers().forEach(cluster::start);
    cluster.addWorker();
    world.eventQueue().runFor(20 * SECOND);
    var _ = stop();
    good.run();
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(20 * SECOND);

    Reply reply = ask(new Request.ListJobs());
    assertThrows(AssertionError.class, () -> assertThat(reply).isInstanceOf(Reply.Listed.class));
  }

  @Test
  void interruptedRestoreLeavesNothingInCheckpoints() {
    terminal.backUp();
    terminal.beforeFirstPoll = _ -> {};
    var settings =
        new BackupClient.JobSettings(
            1, Cluster.CHECKPOINTS, Optional.empty(), Optional.empty(), "");
    terminal.start(
        () -> terminal.backups().restoreJob(9, "copy", terminal.backups().open(), settings));
    world.eventQueue().runFor(200 * SECOND);

    List<String> left = world.shared().filesUnder(Cluster.CHECKPOINTS + "/copy-9");
    assertThrows(AssertionError.class, () -> assertThat(left).isEmpty());
  }

  private void update(String id) {
    call("job", new TableRequest.Update(1, 1, new TableRequest.NamedId(id)));
  }

  /** Returns what puts the controllers' disks back, as a snapshot of their devices would. */
  private Runnable stop() {
    cluster.machines().stream().filter(each -> each.process().isPresent()).forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    return cluster.ensemble().setAside();
  }
}
