package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.core.backup.BackupClient;
import tessera.protocol.Request;
import tessera.testkit.world.World;

/** What the commands {@code backup} and {@code restore} leave behind, and what they pass on. */
class BackupCommandsTest extends ServingCluster {
  private final List<List<String>> declared = new ArrayList<>();

  BackupCommandsTest() {
    serve(
        (tables, options) -> {
          declared.add(options.inferredTexts("--price", _ -> List.of("30", "70")));
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
  }

  @Test
  void restoredJobKeepsItsInferredOptions() {
    terminal.backUp();
    terminal.restore(Optional.empty());

    assertThat(get("copy")).isEqualTo(100);
    assertThat(declared.getLast()).containsExactly("30", "70");
  }

  @Test
  void lateUploadForAKilledBackupDoesNotRefuseTheNext() {
    world.shared().put(BACKUP + "/data-7/5a-0", new byte[1]);

    terminal.backUp();

    assertThat(world.shared().filesUnder(BACKUP + "/data-7")).isEmpty();
    terminal.run(
        () ->
            assertThatThrownBy(() -> terminal.backups().backUp(8, "job", Request.BackUp.Kind.JOB))
                .hasMessageContaining("is not empty"));
  }

  @Test
  void restoreUnderABadNameMakesNoDirectory() {
    terminal.backUp();
    String checkpoints = World.SHARED + "/saved";
    world.shared().makeDirectory(checkpoints);
    var settings =
        new BackupClient.JobSettings(1, checkpoints, Optional.empty(), Optional.empty(), "");

    terminal.run(
        () -> {
          BackupClient backups = terminal.backups();
          assertThatThrownBy(() -> backups.restoreJob(9, "x/y", backups.open(), settings))
              .hasMessageContaining("letters, digits");
          assertThat(backups.directory().files().list(checkpoints)).isEmpty();
        });
  }
}
