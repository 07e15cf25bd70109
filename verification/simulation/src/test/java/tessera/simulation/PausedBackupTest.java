package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.TableRequest;
import tessera.protocol.Request;
import tessera.testkit.world.EventQueue;

class PausedBackupTest extends ServingCluster {
  @Test
  void backupWhoseDirectoryWasDeletedReplacesNoLaterOne() {
    serveWithInput(ServingCluster::onGraph);
    Terminal first = new Terminal();
    List<Runnable> wake = new ArrayList<>();
    first.beforeFirstPoll = wake::add;
    first.start(
        () ->
            assertThatThrownBy(() -> first.backups().backUp(5, "job", Request.BackUp.Kind.JOB))
                .hasMessageContaining("was deleted while"));
    await(() -> !wake.isEmpty());
    // As on an object store, where the workers' late uploads bring the data back.
    world.shared().lose(BACKUP + "/data-5/_STARTED");
    call("job", new TableRequest.Update(1, 7, new TableRequest.NamedId("later")));
    world.eventQueue().runFor(2 * EventQueue.SECOND);
    var uploads = world.shared().filesIn(BACKUP + "/data-5");
    terminal.backUp();
    uploads.forEach((name, bytes) -> world.shared().put(BACKUP + "/data-5/" + name, bytes));

    wake.getFirst().run();
    first.awaitSuccess();

    terminal.restore(Optional.empty());
    assertThat(get("copy")).isEqualTo(107);
  }
}
