package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A first load that takes longer than the time between two faults, as on starved processors. */
class InterruptedLoadTest {
  private static final int WORKERS = 6;
  private static final String LINKS = World.SHARED + "/links";

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));

  @Test
  void loadOfNumbersEndsThoughWorkersKeepRestarting() {
    assertThat(loadWhileWorkersRestart("numbers")).isEqualTo(JobState.DONE);
  }

  @Test
  void loadOfTextIdsEndsThoughWorkersKeepRestarting() {
    assertThat(loadWhileWorkersRestart("text")).isEqualTo(JobState.DONE);
  }

  @ParameterizedTest
  @CsvSource({"numbers, driver", "text, driver", "numbers, executor", "text, executor"})
  void loadThatAdvancesNeverRunsOutOfAttempts(String ids, String victim) {
    // Each task must fit between two kills, or no load could advance.
    long loadNanos = timeOfLoad(ids, 480, 25);
    Machine machine =
        victim.equals("driver") ? cluster.controllers().getFirst() : cluster.workers().getLast();

    Submission job = submit(2, ids);
    int kills = 0;
    while (kills < 100 && !job.state().stopped()) {
      world.eventQueue().runFor(loadNanos / 10);
      // An executor that has been killed twice is left out, so each is killed once.
      if (victim.equals("executor")) {
        cluster.addWorker();
        machine = cluster.workers().get(kills);
      }
      machine.process().orElseThrow().children().stream()
          .filter(child -> child.process().running())
          .toList()
          .forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.KILLED, "was killed")));
      kills++;
    }

    awaitDone(job);
    assertThat(job.events())
        .filteredOn(event -> event.kind().equals("fault"))
        .hasSizeGreaterThan(6);
  }

  /** Restarts four workers in turn, each after three quarters of an undisturbed load's time. */
  private JobState loadWhileWorkersRestart(String ids) {
    long loadNanos = timeOfLoad(ids, 60, 200);
    Submission job = submit(2, ids);
    for (Machine worker : cluster.workers().subList(0, 4)) {
      world.eventQueue().runFor(loadNanos / 4 * 3);
      worker.kill();
      cluster.start(worker);
    }
    JobState state = job.state();
    awaitDone(job);
    return state;
  }

  private long timeOfLoad(String ids, int files, int linesEach) {
    for (int file = 0; file < files; file++) {
      StringBuilder lines = new StringBuilder();
      for (int line = 0; line < linesEach; line++) {
        lines.append(linesEach * file + line).append(',').append(line).append('\n');
      }
      world.shared().put("%s/%02d.csv".formatted(LINKS, file), lines.toString().getBytes(UTF_8));
    }
    cluster.offer("load", () -> this::declare);
    world.eventQueue().runFor(5 * SECOND);
    long start = world.eventQueue().now();
    awaitDone(submit(1, ids));
    long loadNanos = world.eventQueue().now() - start;
    assertThat(loadNanos).isGreaterThan(5 * SECOND);
    return loadNanos;
  }

  private void awaitDone(Submission job) {
    assertThat(world.eventQueue().runUntil(() -> job.state().stopped(), 300 * SECOND)).isTrue();
    assertThat(job.failure()).isEmpty();
  }

  private Submission submit(int number, String ids) {
    List<String> arguments = List.of("--input", LINKS, "--ids", ids);
    String name = "load-" + number;
    Submission job =
        new Submission(
            cluster,
            new JobSpec(name, number, "load", new byte[0], arguments, "/", 1, 5, "", WORKERS, 0));
    job.submit();
    return job;
  }

  /** Each line takes as long as a kernel. */
  private Program declare(Tables tables, Options options) {
    GraphInput input =
        GraphInput.from(options, GraphInput.Use.SEND_ALONG)
            .filter(
                List.of("0"),
                _ -> {
                  world.compute();
                  return true;
                });
    var _ = Graph.declare(tables, "links", input);
    var idle = tables.kernel("idle", _ -> {});
    return controller -> controller.round(idle);
  }
}
