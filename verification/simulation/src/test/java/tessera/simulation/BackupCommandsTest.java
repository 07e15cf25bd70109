package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupDirectory;
import tessera.core.spi.FileStore;
import tessera.protocol.JobSpec;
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

  @Test
  void backupIsNotCompletedByAManifestWithTooFewCopies() {
    FileStore sound = terminal.backups().directory().files();
    InvocationHandler makesOneCopy =
        (_, method, arguments) -> {
          if (method.getName().equals("createIrreplaceable")) {
            throw new IOException("too few copies");
          }
          return method.invoke(sound, arguments);
        };
    var files =
        (FileStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileStore.class}, makesOneCopy);
    var backups =
        new BackupClient(new BackupDirectory(files, BACKUP), terminal, Duration.ofSeconds(10));

    terminal.run(
        () ->
            assertThatThrownBy(() -> backups.backUp(8, "job", Request.BackUp.Kind.JOB))
                .hasMessage("too few copies"));

    assertThat(world.shared().exists(BACKUP + "/_MANIFEST")).isFalse();
  }

  @Test
  void restoreGivesUpIfTooFewDisksCanBeRead() {
    terminal.backUp();
    cluster.controllers().forEach(each -> each.colocateWith(cluster.workers().getLast()));
    var _ = cluster.workers().getFirst().disk().health().takeDown();
    world.eventQueue().runFor(10 * SECOND);
    var settings = new BackupClient.JobSettings(1, "", Optional.empty(), Optional.empty(), "");

    terminal.run(
        () ->
            assertThatThrownBy(
                    () ->
                        terminal
                            .backups()
                            .restoreJob(9, "copy", terminal.backups().open(), settings))
                .hasMessageContaining("too few workers"));
  }

  @Test
  void restoredJobReplacesOnlyTheOutputThatItsOriginalWouldHave() {
    String output = World.SHARED + "/out";
    ask(new Request.Cancel("job"));
    cluster.offer(
        "once",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              var lines = tables.output();
              var write = tables.kernel("write", partition -> partition.of(lines).add(1).endLine());
              return controller -> {
                controller.serve();
                controller.serve();
                controller.pass(write);
              };
            });
    world.shared().put(output + "/part-00000", new byte[1]);
    submit(
        new JobSpec(
            "once",
            2,
            "once",
            new byte[0],
            List.of("--output", output, "--overwrite"),
            "/",
            3,
            1,
            "",
            3,
            0));
    call("once", new TableRequest.Get(1));
    terminal.backUp(11, "once");
    ask(new Request.Cancel("once"));
    terminal.restore(Optional.empty());
    call("copy", new TableRequest.Get(1));
    assertThat(awaitEnd("copy").failure()).isEmpty();

    assertThatThrownBy(() -> terminal.restore(14, "later", Optional.empty(), backup -> backup))
        .hasMessageContaining("holds an output");
  }
}
