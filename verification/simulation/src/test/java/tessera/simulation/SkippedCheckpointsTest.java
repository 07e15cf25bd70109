package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.core.store.Manifest;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.SavedMeansDurable;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A batch job takes no checkpoint after a restore, but takes one after its last round. */
class SkippedCheckpointsTest {
  private static final long PATIENCE = 120 * SECOND;

  @ParameterizedTest
  @ValueSource(ints = {6, 18})
  void restoredCheckpointGetsItsCopiesBackWithoutBeingSavedAgain(int workers) {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(workers));
      SavedMeansDurable saved = new SavedMeansDurable(cluster, new Damage());
      Submission job = submit(cluster, job(world, 1, 0, Integer.MAX_VALUE), 1);
      assertThat(world.eventQueue().runUntil(() -> !savedRounds(job).isEmpty(), PATIENCE)).isTrue();

      cluster.workers().get(3).cutPower();
      cluster.workers().get(3).disk().erase();
      assertThat(saved.fewestCopies("job")).isEqualTo(2);

      assertThat(world.eventQueue().poll(() -> saved.fewestCopies("job") == 3, PATIENCE)).isTrue();
      // The repair and the recovery begin together, and either may end first.
      BooleanSupplier recovered =
          () -> job.events().stream().anyMatch(event -> event.kind().equals("recovery"));
      assertThat(world.eventQueue().runUntil(recovered, PATIENCE)).isTrue();
      world.eventQueue().runFor(30 * SECOND);
      assertThat(savedRounds(job)).containsExactly(1L);
      assertThat(saved.fewestCopies("job")).isEqualTo(3);
    }
  }

  @Test
  void drainedWorkersFilesGetThreeCopiesAlthoughTheirJobHasTwoWorkers() {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(3));
      // Such a job saves for a drain, but takes no new worker in.
      Submission job = submit(cluster, job(world, 1, 0, Integer.MAX_VALUE), JobSpec.NEVER);
      world.eventQueue().runFor(5 * SECOND);
      job.onEvent(
          event -> {
            if (event.kind().equals("checkpoint")) {
              cluster.workers().getFirst().disk().health().stall(5 * SECOND);
              cluster.addWorker();
            }
          });
      List<Reply> replies = new ArrayList<>();

      new SimulatedClient(cluster, "operator", SECOND)
          .ask(new Request.Drain("worker-2"), replies::add);

      assertThat(world.eventQueue().runUntil(() -> !replies.isEmpty(), PATIENCE)).isTrue();
      assertThat(job.events()).filteredOn(event -> event.kind().equals("moved")).hasSize(1);
      assertThat(cluster.ensemble().metadata().entrySet())
          .filteredOn(entry -> entry.getKey().startsWith("checkpoint-"))
          .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files())
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file.holders())
                      .containsExactlyInAnyOrder("worker-0", "worker-1", "worker-3"));
    }
  }

  /** Recording takes as long as several rounds, so that no one slow round decides the outcome. */
  @ParameterizedTest(name = "{0} rounds, saved every {1}")
  @CsvSource({"6, 3", "7, 4", "3, 3", "400, 200"})
  void deathAfterTheLastRoundRepeatsNoRound(int rounds, int every) {
    Latencies usual = Latencies.USUAL;
    Latencies slowRecording =
        new Latencies(
            usual.loop(), usual.task(), usual.kernel(), usual.network(), usual.disk(), SECOND / 20);
    try (World world = new World(new SeededRandom(1), slowRecording)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(3));
      AtomicBoolean recorded = new AtomicBoolean();
      // A checkpoint that was still in flight would be another reason to skip the last.
      IntConsumer afterRound =
          round -> {
            while (round == every && !recorded.get()) {
              world.compute();
            }
          };
      Submission job = submit(cluster, job(world, rounds, rounds, 2000, afterRound), every);
      job.onEvent(event -> recorded.compareAndSet(false, event.kind().equals("checkpoint")));

      assertThat(world.eventQueue().runUntil(() -> roundsRun(job) == rounds, PATIENCE)).isTrue();
      world.eventQueue().runFor(SECOND);
      cluster.workers().getLast().kill();
      assertThat(world.eventQueue().runUntil(() -> job.state().stopped(), PATIENCE)).isTrue();

      assertThat(savedRounds(job)).contains((long) every, (long) rounds);
      assertThat(job.events()).anyMatch(event -> event.kind().equals("recovery"));
      assertThat(roundsRun(job)).isEqualTo(rounds);
    }
  }

  /** Runs some rounds, and then computes for a while before it writes its output. */
  private static Job job(World world, int rounds, int expectedRounds, int laterWork) {
    return job(world, rounds, expectedRounds, laterWork, _ -> {});
  }

  private static Job job(
      World world, int rounds, int expectedRounds, int laterWork, IntConsumer afterRound) {
    return (tables, _) -> {
      LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
      Output output = tables.output();
      var add =
          tables.kernel("add", partition -> partition.of(counts).update(partition.index(), 1));
      var write = tables.kernel("write", partition -> partition.of(output).add(1).endLine());
      return controller -> {
        controller.expectRounds(expectedRounds);
        for (int round = 0; round < rounds; round++) {
          controller.round(add);
          afterRound.accept(round + 1);
        }
        for (int step = 0; step < laterWork; step++) {
          world.compute();
        }
        controller.pass(write);
      };
    };
  }

  private static Submission submit(Cluster cluster, Job code, int every) {
    cluster.offer("job", () -> code);
    int workers = cluster.workers().size();
    List<String> options = List.of("--output", SingleJobRun.OUTPUT);
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                "job",
                1,
                "job",
                new byte[0],
                options,
                World.SHARED,
                workers,
                every,
                "",
                4 * workers,
                0));
    job.submit();
    return job;
  }

  private static List<Long> savedRounds(Submission job) {
    return job.events().stream()
        .filter(event -> event.kind().equals("checkpoint"))
        .map(event -> Long.parseLong(event.get("round").orElseThrow()))
        .toList();
  }

  private static long roundsRun(Submission job) {
    return job.events().stream().filter(event -> event.kind().equals("round")).count();
  }
}
