package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The ledger on real processes, with tables several times as large as its heaps. */
class SpillingIT {
  private static final List<String> LEDGER =
      List.of("--rounds 8 --senders 12 --updates 40000 --keys 3000000".split(" "));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  @Test
  void outputIsThatOfAmpleMemoryThoughADiskIsLostAndEverythingRestarts() throws Exception {
    Command.start(work, "run", "ledger", LEDGER, "--output", "ample", "--workers", 1).succeeds();
    Path events = work.resolve("events.jsonl");
    Path bait = Files.createFile(work.resolve("bait"));
    try (TestCluster cluster = TestCluster.withUserJar(work, 4, 1)) {
      Command run =
          cluster.start(
              "run",
              UserJar.held("tessera.jobs.ledger.Ledger", "send", 6, bait),
              List.of("--name", "small", "--output", "small", "--events", events),
              List.of("--checkpoint-every", 1, "--memory", "256m"),
              LEDGER);
      long victim = run.awaitTrap(bait);
      eventually().until(() -> cluster.job("small").orElseThrow().savedRound() >= 3);
      Path state = cluster.stateOf(victim);
      TestCluster.kill(victim);
      try (Stream<Path> files = Files.walk(state.resolve("checkpoint-files"))) {
        files.filter(Files::isRegularFile).forEach(file -> file.toFile().delete());
      }
      eventually().until(() -> !Results.events(events, "recovery").isEmpty());
      cluster.killEverything();
      Files.delete(bait);
      eventually().until(() -> Results.processesUsing(work.resolve("cluster")).isEmpty());
      cluster.up();
      run.succeeds();
    }
    assertThat(Results.events(events, "recovery"))
        .hasSizeGreaterThanOrEqualTo(2)
        .allMatch(event -> event.get("from_round").asLong() >= 3);
    List<String> ample = Results.lines(work.resolve("ample"));
    assertThat(ample).hasSizeGreaterThan(1_000_000);
    assertThat(Results.lines(work.resolve("small")).equals(ample)).as("the same lines").isTrue();
  }
}
