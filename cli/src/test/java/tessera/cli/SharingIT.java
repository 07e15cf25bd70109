package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.example.Labelled;
import org.example.Trapped;
import org.example.Trapped.Trap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/** A nightly job and an analyst on one cluster. */
class SharingIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = TestCluster.withUserJar(work, 3, 3);
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aLowerJobFreesItsMemoryOutlastsALeaderAndEndsWithTheSameBits() throws IOException {
    List<Object> ranking = List.of("--input", "generated:web?links=100K", "--iterations", 20);
    cluster.start("run", "pagerank", ranking, "--output", "alone").succeeds();
    long memoryBytes = cluster.client().status().workers().getFirst().processes().memoryBytes();
    List<Object> most = List.of("--memory", (memoryBytes / 5 * 3 >> 20) + "m", "--min-workers", 3);
    Command analyst =
        startHeld("analyst", PageRank.class, "spread", ranking, most, List.of("--priority", -1));

    Command night = startHeld("night", Labelled.class, "count", List.of("--rounds", 10), most);

    assertThat(cluster.start("status").succeeds().out())
        .contains("giving way to night, of priority 0");
    TestCluster.kill(cluster.leader().pid());
    eventually().until(() -> job("night").state() == JobState.RECOVERING);
    assertThat(job("analyst").state()).isEqualTo(JobState.WAITING);
    assertThat(job("analyst").priority()).isEqualTo(-1);
    assertThat(job("analyst").savedRound()).isPositive();
    Files.delete(work.resolve("analyst.bait"));
    Files.delete(work.resolve("night.bait"));
    night.succeeds();
    analyst.succeeds();
    assertThat(Results.lines(work.resolve("analyst")))
        .isEqualTo(Results.lines(work.resolve("alone")));
    assertThat(Results.events(work.resolve("analyst.jsonl")))
        .extracting(Results::kind)
        .contains("continued")
        .doesNotContain("fault", "checkpoint_lost");
    cluster.up();
  }

  /** Returns once the job is held in a kernel, where it stays until its bait is deleted. */
  private static Command startHeld(String name, Class<?> job, String kernel, List<?>... options)
      throws IOException {
    Path bait = Files.createFile(work.resolve(name + ".bait"));
    Command run =
        cluster.start(
            List.of("run", "--jar", "user.jar", Trapped.class.getName(), "--job", job.getName()),
            List.of("--trap", Trap.WAIT, "--kernel", kernel, "--after", 8, "--bait", bait),
            List.of("--name", name, "--output", name, "--events", name + ".jsonl"),
            List.of("--checkpoint-every", 1),
            Stream.of(options).flatMap(List::stream).toList());
    run.awaitTrap(bait);
    return run;
  }

  private static Status.Job job(String name) {
    return cluster.job(name).orElseThrow();
  }
}
