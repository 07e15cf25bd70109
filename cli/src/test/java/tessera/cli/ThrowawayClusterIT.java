package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.example.Labelled;
import org.example.Trapped;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code run} with no {@code --cluster} clears up after itself, however it ends. */
class ThrowawayClusterIT {
  @TempDir Path work;

  @Test
  void theDemoLosesAWorkerAndShowsTheTopPages() throws Exception {
    Command demo = Command.start(work, "demo", "--links", "2M").succeeds();

    assertThat(demo.err()).contains("killing worker-2", "Recovered", "Done");
    assertThat(demo.out().lines().filter(line -> line.matches(" *\\d+  0\\.\\d+"))).hasSize(10);
    assertThat(leftovers()).isEmpty();
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  /** The JVM treats TERM as it does Ctrl-C, whose signal a background process would ignore. */
  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void aSignalDuringOutputLeavesNoOutputAndNoProcess(String signal) throws Exception {
    Command run = startHeldInOutput();
    Command.signal(signal, run.process().pid());

    assertThat(run.status()).isNotZero();
    if (signal.equals("KILL")) {
      eventually().until(() -> Results.processesUsing(work).isEmpty());
    }
    assertThat(Results.processesUsing(work)).isEmpty();
    assertThat(Results.names(work.resolve("out"))).isEmpty();
    assertThat(leftovers()).isEmpty();
  }

  @Test
  void itsProcessesAreStartedAgainIfTheyDie() throws Exception {
    Command run = startHeldInOutput();
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
    Files.delete(work.resolve("bait"));

    run.succeeds();
    assertThat(Results.lines(work.resolve("out"))).containsExactly("label 3");
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  @Test
  void aSignalDuringTheCommitWaitsForIt() throws Exception {
    HeldCommit commit = new HeldCommit(work.resolve("out"));
    Command run = startHeldInOutput("--overwrite");
    commit.set();
    Files.delete(work.resolve("bait"));
    commit.awaitBegun();

    Command.signal("TERM", run.process().pid());
    eventually().until(() -> run.err().contains("Waiting for") || !run.process().isAlive());
    assertThat(run.process().isAlive()).as(run::err).isTrue();
    commit.release();

    run.succeeds();
    assertThat(Results.lines(work.resolve("out"))).containsExactly("label 3");
  }

  private Command startHeldInOutput(String... options) throws Exception {
    UserJar.write(work.resolve("user.jar"), "label");
    Path bait = Files.createFile(work.resolve("bait"));
    Command run =
        Command.start(
            work,
            List.of("run", "--jar", "user.jar", Trapped.class.getName(), "--workers", 2),
            List.of("--trap", "WAIT", "--kernel", "write", "--after", 1, "--bait", "bait"),
            List.of("--job", Labelled.class.getName(), "--rounds", 3, "--output", "out"),
            List.of(options));
    run.awaitTrap(bait);
    return run;
  }

  /** The cluster's directory and any staging directory. */
  private List<String> leftovers() throws Exception {
    return Results.names(work).stream()
        .filter(name -> !name.matches("std(out|err)\\d+|user.jar|bait|bait.runs|out"))
        .toList();
  }
}
