package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A job waits for the mount of its output, whenever that goes. */
class OutputMountTest {
  private static final String OUTPUT = World.SHARED + "/out";

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster =
      new Cluster(world, new ClusterShape(1, 3, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));

  @Test
  void mountThatEveryMachineLosesBeforeTheLoadIsWaitedFor() {
    Submission job = submit("job", OUTPUT, 4);
    world.eventQueue().runFor(10 * SECOND);
    assertThat(world.shared().exists(OUTPUT)).isTrue();

    cluster.addWorker();
    List<Machine> all = new ArrayList<>(cluster.controllers());
    all.addAll(cluster.workers());

    finishesAfterOutageOf(all, job);
  }

  @Test
  void mountThatTheLeaderLosesWhileItMovesThePartsIsWaitedFor() {
    Submission job = submit("job", OUTPUT, 3);
    await(() -> !namesWith("part").isEmpty());
    assertThat(namesWith("_SUCCESS")).isEmpty();

    finishesAfterOutageOf(cluster.controllers(), job);
  }

  private void finishesAfterOutageOf(List<Machine> machines, Submission job) {
    machines.forEach(machine -> machine.setMounted(false));
    world.eventQueue().runFor(60 * SECOND);
    assertThat(job.failure()).isEmpty();
    assertThat(job.state().stopped()).isFalse();
    machines.forEach(machine -> machine.setMounted(true));

    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(namesWith("_SUCCESS")).hasSize(1);

    Submission undisturbed = submit("undisturbed", World.SHARED + "/again", 3);
    await(() -> undisturbed.state() == JobState.DONE);
    assertThat(linesIn(OUTPUT)).isNotEmpty().isEqualTo(linesIn(World.SHARED + "/again"));
  }

  private List<String> linesIn(String output) {
    return world.shared().filesIn(output).entrySet().stream()
        .filter(file -> file.getKey().startsWith("part"))
        .flatMap(file -> new String(file.getValue(), UTF_8).lines())
        .sorted()
        .toList();
  }

  private Submission submit(String name, String output, int workers) {
    world.eventQueue().runFor(SECOND);
    cluster.offer("job", Ledger::new);
    List<String> arguments =
        List.of(
            "--rounds",
            "2",
            "--senders",
            "2",
            "--updates",
            "20",
            "--keys",
            "10",
            "--output",
            output);
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                name, name.length(), "job", new byte[0], arguments, "/", workers, 5, "", 100, 0));
    job.submit();
    return job;
  }

  private List<String> namesWith(String prefix) {
    return world.shared().filesIn(OUTPUT).keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .toList();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }
}
