package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.core.shuffle.ShuffleSettings;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** What a fault costs a job whose rounds take a second each, and what its events say of that. */
class CostOfFaultsTest {
  private static final int ROUNDS = 30;
  private static final int WORKERS = 4;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster =
      new Cluster(world, new ClusterShape(1, WORKERS, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));

  @Test
  void roundAfterAFaultIsSavedWhateverTheInterval() {
    Submission job = run(10);
    awaitRound(job, 14);

    cluster.workers().getLast().kill();

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "checkpoint", "round")).containsExactly(10.0, 11.0, 20.0, 30.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobSavesMoreOftenAfterTwoLossesButNotAfterOneOfTwoWorkers(boolean together) {
    Submission job = run(10);
    awaitRound(job, 14);
    cluster.workers().getLast().kill();
    world.eventQueue().runFor(together ? SECOND / 2 : 4 * SECOND);

    cluster.workers().getFirst().kill();

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "checkpoint", "round").containsAll(List.of(27.0, 28.0, 29.0)))
        .isEqualTo(!together);
  }

  @Test
  void jobWithoutCheckpointsSavesNothingAfterAFaultEither() {
    Submission job = run(JobSpec.NEVER);
    awaitRound(job, 4);

    cluster.workers().getLast().kill();

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "checkpoint", "round")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker", "executor", "driver"})
  void jobEndsThoughSomethingIsKilledEveryTenthOfItsLength(String victim) {
    Submission job = run(10);

    for (int kill = 0; kill < 2 * ROUNDS && !job.state().stopped(); kill++) {
      world.eventQueue().runFor(ROUNDS * SECOND / 10);
      Machine worker = cluster.workers().get(kill % WORKERS);
      switch (victim) {
        case "worker" -> {
          worker.kill();
          cluster.start(worker);
        }
        case "executor" -> killChildren(worker);
        default -> killChildren(cluster.controllers().getFirst());
      }
    }

    assertThat(job.state()).as("%s", job.failure()).isEqualTo(JobState.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoverySaysWhatWasLost(boolean leaderDies) {
    Submission job = run(10);
    awaitRound(job, 14);
    world.eventQueue().runFor(9 * SECOND / 10);

    Machine victim = leaderDies ? cluster.controllers().getFirst() : cluster.workers().getLast();
    victim.kill();
    cluster.start(victim);

    await(() -> job.state() == JobState.DONE);
    List<Double> ends = numbers(job, "round", "at");
    assertThat(numbers(job, "recovery", "from_round")).containsExactly(10.0);
    assertThat(numbers(job, "recovery", "repeated_rounds"))
        .containsExactly((double) ends.size() - ROUNDS);
    assertThat(numbers(job, "recovery", "lost_seconds").getFirst())
        .isGreaterThan(3)
        .isCloseTo(numbers(job, "recovery", "at").getFirst() - ends.get(9), within(0.01));
  }

  @Test
  void timeWithoutALeaderCountsAsLost() {
    Submission job = run(10);
    awaitRound(job, 11);
    cluster.controllers().getFirst().kill();
    world.eventQueue().runFor(20 * SECOND);
    cluster.start(cluster.controllers().getFirst());

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "recovery", "seconds").getFirst()).isBetween(20.0, 25.0);
    assertThat(numbers(job, "recovery", "lost_seconds").getFirst()).isBetween(20.0, 26.0);
  }

  @Test
  void outageInWhichEveryMachineRestartedCountsAsLost() {
    Submission job = run(10);
    awaitRound(job, 11);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(60 * SECOND);
    cluster.machines().forEach(cluster::start);

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "recovery", "lost_seconds").getFirst()).isBetween(60.0, 70.0);
  }

  @Test
  void wholeOutageCountsOnceThoughTheNextLeaderDiesAlone() {
    wholeOutageAndABriefLeader(/* workersMeetIt= */ false);
  }

  @Test
  void wholeOutageCountsOnceThoughWorkersHaveTimedALaterOne() {
    wholeOutageAndABriefLeader(/* workersMeetIt= */ true);
  }

  private void wholeOutageAndABriefLeader(boolean workersMeetIt) {
    Submission job = run(1);
    Machine controller = cluster.controllers().getFirst();
    awaitRound(job, 5);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(60 * SECOND);
    cluster.start(controller);
    world.eventQueue().runFor(8 * SECOND);
    if (workersMeetIt) {
      cluster.start(cluster.workers().getFirst());
      world.eventQueue().runFor(SECOND);
    }
    controller.kill();
    cluster.machines().stream().filter(each -> each.process().isEmpty()).forEach(cluster::start);
    awaitRound(job, 15);
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
    await(() -> job.state() == JobState.DONE);

    assertThat(numbers(job, "recovery", "lost_seconds"))
        .satisfiesExactly(
            first -> assertThat(first).isBetween(67.0, 80.0),
            second -> assertThat(second).isLessThan(10));
  }

  @Test
  void outageCountsOnceThoughTheNextLeaderDiesBeforeTheRecovery() {
    Submission job = run(1);
    Machine controller = cluster.controllers().getFirst();
    awaitRound(job, 5);
    controller.kill();
    world.eventQueue().runFor(20 * SECOND);
    cluster.start(controller);
    await(
        () ->
            controller.process().orElseThrow().children().stream()
                .anyMatch(child -> child.job().equals("job")));
    controller.kill();
    cluster.start(controller);
    awaitRound(job, 15);
    controller.kill();
    cluster.start(controller);
    await(() -> job.state() == JobState.DONE);

    assertThat(numbers(job, "recovery", "lost_seconds"))
        .satisfiesExactly(
            first -> assertThat(first).isBetween(20.0, 30.0),
            second -> assertThat(second).isLessThan(10));
  }

  @Test
  void phasesAddUpThroughAMoveAndANewLeader() {
    Submission job = run(5);
    awaitRound(job, 7);
    new SimulatedClient(cluster, "operator", 2 * SECOND)
        .ask(new Request.Drain("worker-3"), _ -> {});
    awaitRound(job, 17);
    cluster.controllers().getFirst().kill();
    cluster.start(cluster.controllers().getFirst());

    await(() -> job.state() == JobState.DONE);

    Map<String, Double> phases = phasesOf(job);
    assertThat(phases.values().stream().mapToDouble(seconds -> seconds).sum())
        .isCloseTo(numbers(job, "done", "seconds").getFirst(), within(0.001));
    assertThat(phases.get("rounds"))
        .isCloseTo(
            numbers(job, "round", "seconds").stream().mapToDouble(each -> each).sum(), within(1.5));
    assertThat(phases.get("output")).isCloseTo(1, within(0.5));
    assertThat(phases.get("moves")).isPositive();
    assertThat(phases.get("recovery")).isPositive();
    assertThat(phases.get("publish")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15})
  void clockKeepsTheTimeSinceTheLastEventThroughANewLeader(int leaderlessSeconds) {
    Submission job =
        submit(
            1,
            List.of(),
            (tables, _) -> {
              var work =
                  tables.kernel(
                      "work",
                      partition -> IntStream.range(0, 4).forEach(_ -> takeASecond(partition)));
              return controller -> controller.round(work);
            });
    long submitted = world.eventQueue().now();
    Machine controller = cluster.controllers().getFirst();
    for (int leader = 0; leader < 3; leader++) {
      await(() -> job.state() == JobState.RUNNING);
      world.eventQueue().runFor(3 * SECOND);
      controller.kill();
      world.eventQueue().runFor(leaderlessSeconds * SECOND);
      cluster.start(controller);
      int recoveries = leader + 1;
      await(() -> numbers(job, "recovery", "at").size() == recoveries);
    }

    await(() -> job.state() == JobState.DONE);

    double seconds = (world.eventQueue().now() - submitted) / (double) SECOND;
    assertThat(numbers(job, "done", "seconds").getFirst()).isCloseTo(seconds, within(0.5));
    assertThat(phasesOf(job).get("rounds")).isCloseTo(3 * 3 + 4, within(1.5));
    assertThat(phasesOf(job).get("recovery")).isGreaterThan(3 * leaderlessSeconds);
  }

  @Test
  void recoveryThatWasShownIsNotReportedAgainByTheNextLeader() {
    Submission job = run(10);
    Machine controller = cluster.controllers().getFirst();
    awaitRound(job, 11);
    controller.kill();
    world.eventQueue().runFor(20 * SECOND);
    cluster.start(controller);
    await(() -> !numbers(job, "recovery", "at").isEmpty());

    controller.kill();
    cluster.start(controller);

    await(() -> job.state() == JobState.DONE);
    assertThat(numbers(job, "recovery", "lost_seconds"))
        .satisfiesExactly(
            first -> assertThat(first).isBetween(20.0, 26.0),
            second -> assertThat(second).isLessThan(6));
  }

  private static Map<String, Double> phasesOf(Submission job) {
    Map<String, Double> phases = new LinkedHashMap<>();
    Pattern.compile("\"(\\w+)\":([0-9.]+)")
        .matcher(job.events().getLast().get("phases").orElseThrow())
        .results()
        .forEach(each -> phases.put(each.group(1), Double.parseDouble(each.group(2))));
    return phases;
  }

  @Test
  void statusTellsAMoveFromARecovery() {
    Submission job = run(5);
    awaitRound(job, 7);
    SimulatedClient client = new SimulatedClient(cluster, "operator", 2 * SECOND);
    List<String> details = new ArrayList<>();

    client.ask(new Request.Drain("worker-3"), _ -> {});
    while (numbers(job, "moved", "at").isEmpty()) {
      client.ask(
          new Request.Describe(),
          reply -> details.add(((Reply.Described) reply).status().jobs().getFirst().detail()));
      world.eventQueue().runFor(SECOND / 1000);
    }

    assertThat(details).contains("moving partitions: worker-3 is being drained");
  }

  @Test
  void failureNamesItsWorker() {
    Submission job =
        submit(
            5,
            List.of(),
            (tables, _) -> {
              var work =
                  tables.kernel(
                      "work",
                      _ -> {
                        if (world.currentMachine().equals(cluster.workers().get(2))) {
                          throw new IllegalStateException("a bug");
                        }
                      });
              return controller -> controller.round(work);
            });

    await(() -> job.state() == JobState.FAILED);

    assertThat(job.events().getLast().get("worker")).contains("worker-2");
  }

  private Submission run(int checkpointEvery) {
    return submit(
        checkpointEvery,
        List.of("--output", World.SHARED + "/out"),
        (tables, _) -> {
          var counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
          var output = tables.output();
          var work =
              tables.kernel(
                  "work",
                  partition -> {
                    takeASecond(partition);
                    partition.of(counts).update(partition.index(), 1);
                  });
          var write =
              tables.kernel(
                  "write",
                  partition -> {
                    takeASecond(partition);
                    partition.of(output).add(partition.index()).endLine();
                  });
          return controller -> {
            IntStream.range(0, ROUNDS).forEach(_ -> controller.round(work));
            controller.pass(write);
          };
        });
  }

  private void takeASecond(Partition partition) {
    long until = world.eventQueue().now() + (partition.index() == 0 ? SECOND : 0);
    while (world.eventQueue().now() < until) {
      world.compute();
    }
  }

  private Submission submit(int checkpointEvery, List<String> arguments, Job code) {
    world.eventQueue().runFor(SECOND);
    cluster.offer("job", () -> code);
    var spec =
        new JobSpec(
            "job", 1, "job", new byte[0], arguments, "/", WORKERS, checkpointEvery, "", 8, 0);
    Submission job = new Submission(cluster, spec);
    job.submit();
    return job;
  }

  private static void killChildren(Machine machine) {
    machine.process().orElseThrow().children().stream()
        .filter(child -> child.process().running())
        .toList()
        .forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.KILLED, "was killed")));
  }

  private static List<Double> numbers(Submission job, String kind, String field) {
    return job.events().stream()
        .filter(event -> event.kind().equals(kind))
        .map((Event event) -> Double.parseDouble(event.get(field).orElseThrow()))
        .toList();
  }

  private void awaitRound(Submission job, double round) {
    await(() -> numbers(job, "round", "round").contains(round));
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).as("in time").isTrue();
  }
}
