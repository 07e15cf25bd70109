package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.example.Hoarder;
import org.example.Labelled;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.engine.wire.Status;

/**
 * Kernels fill the heap of every worker at once. {@code -Drepeats=N -Dthreads=T} make a soak of it.
 */
class FullHeapIT {
  private static final int WORKERS = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;
  private static Set<Long> pids;
  private static int jobs;

  @BeforeAll
  static void up() throws Exception {
    UserJar.write(work.resolve("jobs.jar"), "next");
    cluster = new TestCluster(work, WORKERS, Integer.getInteger("threads", 1), 1);
    pids = workerPids();
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  @ParameterizedTest(name = "arrays of {0} slots, kept after the failure: {1}")
  @CsvSource({"8, false", "1000, false", "1000000, false", "8, true", "1000000, true"})
  void theJobFailsWithItsPlaceNoWorkerIsLostAndTheNextJobRuns(int slots, boolean keep)
      throws Exception {
    for (int i = 0; i < Integer.getInteger("repeats", 1); i++) {
      String said = run(Hoarder.class, "--slots", slots, "--keep", keep).exitsWith(1).err();
      // Kernels that keep what they took can leave a worker no memory to report with.
      if (keep && said.contains("too completely to say where")) {
        assertThat(said).containsPattern("round 3: worker-\\d ran out of memory");
      } else {
        assertThat(said)
            .contains("OutOfMemoryError", "round 3, partition ")
            .containsAnyOf("org.example.Hoarder.hoard", "keeps stacks for its first four");
      }

      Path output = work.resolve("output-" + jobs);
      run(Labelled.class, "--rounds", 4, "--output", output).succeeds();
      assertThat(Results.lines(output)).containsExactly("next 4");
      eventually().until(FullHeapIT::workerPids, pids::equals);
    }
  }

  /** A worker that starts afresh keeps its pid, so only a neighbour can show what that costs. */
  @Test
  void aJobThatServesBesideItLosesNothing() {
    cluster.start("run", "counters", "--detach", "--min-workers", WORKERS).succeeds();
    try {
      for (int added = 1; added <= 2; added++) {
        cluster.start("table", "update", "counters", "counts", 7, 1).succeeds();
        run(Hoarder.class, "--slots", 8, "--keep", added == 2).exitsWith(1);
        assertThat(cluster.start("table", "get", "counters", "counts", 7).succeeds().out().strip())
            .isEqualTo(String.valueOf(added));
      }
    } finally {
      cluster.start("cancel", "counters").succeeds();
    }
  }

  private static Command run(Class<?> job, Object... options) {
    List<Object> common = List.of("--name", "job-" + ++jobs, "--min-workers", WORKERS);
    return cluster.start("run", "--jar", "jobs.jar", job.getName(), common, List.of(options));
  }

  private static Set<Long> workerPids() {
    return cluster.client().status().workers().stream()
        .map(Status.Worker::pid)
        .collect(Collectors.toSet());
  }
}
