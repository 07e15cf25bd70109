package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.core.backup.BackupClient;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A job is restored into its {@code --store} before it is recorded. */
class RestoreIntoStoreTest extends CountingCluster {
  private static final String STORE = World.SHARED + "/store";

  @BeforeEach
  void backUpAndCancel() {
    serve(
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
    terminal.backUp();
    ask(new Request.Cancel("job"));
    terminal.store = STORE;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobOutlivesEveryWorkerFromTheMomentItIsRecorded(boolean newLeader) {
    startRestore();
    await(() -> has("checkpoint-"));

    replaceWorkers();
    if (newLeader) {
      restartLeader();
    }

    requireRestored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersLostOnTheWayToTheStoreCostOnlyTime(boolean newLeader) {
    startRestore();
    await(() -> has(StoreCopy.KEY));

    replaceWorkers();
    if (newLeader) {
      restartLeader();
    }

    requireRestored();
  }

  @Test
  void removalOfAnEarlierLeadersCopySparesTheNextOne() {
    startRestore();
    await(() -> !world.shared().filesUnder(STORE).isEmpty());
    assertThat(has("checkpoint-")).isFalse();

    restartLeader();

    requireRestored();
  }

  @Test
  void jobGoesBackToTheRestoredCopyWithItsHistory() {
    terminal.restore(Optional.empty());
    cluster.workers().forEach(Machine::refuseSharedWrites);
    assertThat(storedCopy().history()).isNotEmpty();
    client.ask(adding(), _ -> {});
    world.eventQueue().runFor(5 * SECOND);

    replaceWorkers();
    restartLeader();

    assertThat(ask(adding())).isInstanceOf(Reply.Served.class);
    assertThat(get("copy")).isEqualTo(101);
  }

  @Test
  void refusedRestoreLeavesNothingInTheStore() {
    cluster.offer("job", () -> (_, _) -> Controller::serveForever);
    assertThatThrownBy(() -> terminal.restore(Optional.empty())).hasMessageContaining("Refused");

    world.eventQueue().runFor(30 * SECOND);

    assertThat(has(StoreCopy.KEY)).isFalse();
    terminal.run(() -> assertThat(terminal.backups().directory().files().list(STORE)).isEmpty());
  }

  private void requireRestored() {
    terminal.awaitSuccess();
    replaceWorkers();
    assertThat(get("copy")).isEqualTo(100);
    assertThat(ask(adding())).isInstanceOf(Reply.Served.class);
    world.eventQueue().runFor(30 * SECOND);
    replaceWorkers();
    assertThat(get("copy")).isEqualTo(101);
  }

  private static Request adding() {
    return callOf("copy", new TableRequest.Update(1, 1, new TableRequest.NamedId("later")));
  }

  private void startRestore() {
    await(() -> !has("checkpoint-"));
    var settings =
        new BackupClient.JobSettings(
            1, "", Optional.empty(), Optional.empty(), "", Optional.empty(), false);
    terminal.start(
        () -> terminal.backups().restoreJob(12, "copy", terminal.backups().open(), settings));
  }

  private boolean has(String prefix) {
    return cluster.ensemble().metadata().keySet().stream().anyMatch(key -> key.startsWith(prefix));
  }

  private Manifest storedCopy() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(StoreCopy.KEY))
        .flatMap(entry -> Wire.decode(StoreCopy.Recorded.class, entry.getValue()).copy().stream())
        .findFirst()
        .orElseThrow();
  }

  private void replaceWorkers() {
    for (Machine worker : List.copyOf(cluster.workers())) {
      if (worker.process().isPresent()) {
        takeAway(worker);
        cluster.addWorker();
      }
    }
  }

  private void restartLeader() {
    cluster.controllers().getFirst().kill();
    cluster.start(cluster.controllers().getFirst());
  }
}
