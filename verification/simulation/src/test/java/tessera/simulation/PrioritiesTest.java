package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

/** A job of a higher priority, the night's, comes while another counts. */
class PrioritiesTest extends CountingCluster {
  private static final long MOST_OF_THE_MEMORY = Cluster.MEMORY_BYTES / 5 * 4;

  private static final Job SERVICE =
      (tables, _) -> {
        serveCounts(tables);
        return Controller::serveForever;
      };

  @Test
  void aLowerJobGivesWayFromItsLastRoundAndGoesOnAfterwards() {
    Submission lower = submit(counting(JobSpec.NEVER));
    awaitRound(lower, 3);

    Submission night = startNight();

    assertThat(status("count").state()).isEqualTo(JobState.WAITING);
    assertThat(status("count").detail()).isEqualTo("giving way to night, of priority 1");
    assertThat(executorsOf("count")).isEmpty();
    night.cancel();
    requireExact(lower);
    assertThat(numbers(lower, "round", "round")).hasSize(ROUNDS);
    assertThat(kinds(lower)).contains("continued").doesNotContain("fault", "recovery");
  }

  @Test
  void aJobInALongRoundGivesUpThatRoundAndItsMemory() {
    Submission lower = submit(endless("analyst", 600, WORKERS, MOST_OF_THE_MEMORY));
    await(() -> lower.state() == JobState.RUNNING);
    world.eventQueue().runFor(5 * SECOND);

    start(endless("night", 1, WORKERS, MOST_OF_THE_MEMORY).withPriority(1)).cancel();

    await(() -> kinds(lower).contains("moved"));
    assertThat(kinds(lower)).doesNotContain("fault", "recovery");
  }

  @Test
  void theHigherJobHasTheWholeHeapInAProcessThatIsWarm() {
    awaitRound(submit(counting(1)), 1);
    start(endless("analyst", 1, WORKERS, 0));
    List<Long> warm = executorsOf("count");

    startNight();

    assertThat(executorsOf("night")).isEqualTo(warm);
    for (Status.Worker worker : status().workers()) {
      var executor = worker.processes().of(status("night").id()).orElseThrow().ready();
      assertThat(executor.orElseThrow().heapBytes()).isEqualTo(worker.member().heapBytes());
    }
  }

  @Test
  void equalPrioritiesRunSideBySide() {
    Submission first = submit(counting(1).withPriority(1));
    awaitRound(first, 3);

    startNight();

    requireExact(first);
    assertThat(kinds(first)).doesNotContain("continued", "moved");
  }

  @Test
  void aServingJobIsNotStopped() {
    Submission service = serve(SERVICE, List.of());

    startNight();

    assertThat(get("job")).isEqualTo(100);
    assertThat(kinds(service)).doesNotContain("continued", "moved", "fault");
  }

  @Test
  void aServingJobOfAHigherPriorityHoldsOthersUpOnlyUntilItHasStarted() {
    Submission lower = submit(counting(1));
    awaitRound(lower, 3);
    cluster.offer("job", () -> SERVICE);

    Submission service = submit(spec(List.of()).withPriority(1));

    requireExact(lower);
    assertThat(service.state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void nobodyGivesWayToAJobThatCouldNotRun() {
    Submission lower = submit(counting(1));
    awaitRound(lower, 3);

    submit(endless("wide", 1, WORKERS + 1, 0).withPriority(1));
    submit(endless("large", 1, WORKERS, 2 * Cluster.MEMORY_BYTES).withPriority(1));

    requireExact(lower);
    assertThat(kinds(lower)).doesNotContain("continued", "moved");
  }

  @Test
  void norToOneThatWaitsForAServingJobsMemory() {
    cluster.offer("job", () -> SERVICE);
    submit(
        new JobSpec("job", 1, "job", new byte[0], List.of(), "/", 3, 1, "", 3, MOST_OF_THE_MEMORY));
    Submission lower = submit(counting(1));
    awaitRound(lower, 3);

    submit(endless("large", 1, WORKERS, MOST_OF_THE_MEMORY).withPriority(1));

    requireExact(lower);
    assertThat(kinds(lower)).doesNotContain("continued", "moved");
  }

  @Test
  void aNewLeaderKeepsTheJobWaitingAndCountsNoneOfThatAsLost() {
    Submission lower = submit(counting(1));
    awaitRound(lower, 3);
    Submission night = startNight();
    List<Integer> rounds = numbers(lower, "round", "round");

    cluster.controllers().forEach(Machine::kill);
    cluster.controllers().forEach(cluster::start);
    await(() -> kinds(night).contains("recovery"));
    world.eventQueue().runFor(100 * SECOND);

    assertThat(executorsOf("count")).isEmpty();
    assertThat(numbers(lower, "round", "round")).isEqualTo(rounds);
    night.cancel();
    await(() -> kinds(lower).contains("moved"));
    takeAway(cluster.workers().getFirst());
    requireExact(lower);
    List<Event> recoveries =
        lower.events().stream().filter(each -> each.kind().equals("recovery")).toList();
    assertThat(recoveries).hasSize(1);
    assertThat(Double.parseDouble(recoveries.getFirst().get("lost_seconds").orElseThrow()))
        .isLessThan(30);
  }

  @Test
  void aWaitingJobsCheckpointIsRepairedAndHoldsUpNoDrain() {
    Submission lower = submit(counting(1));
    awaitRound(lower, 3);
    Submission night = startNight();

    for (Machine worker : cluster.workers().subList(0, 2)) {
      assertThat(ask(new Request.Drain(cluster.nameOf(worker)))).isInstanceOf(Reply.Accepted.class);
      takeAway(worker);
    }
    for (Machine worker : cluster.workers().subList(2, WORKERS - 3)) {
      takeAway(worker);
      world.eventQueue().runFor(60 * SECOND);
    }

    assertThat(status().saved())
        .filteredOn(saved -> saved.owner().equals("count"))
        .singleElement()
        .satisfies(saved -> assertThat(saved.survivesLostDisks()).contains(2));
    night.cancel();
    requireExact(lower);
    assertThat(numbers(lower, "round", "round")).hasSize(ROUNDS);
  }

  private Submission startNight() {
    return start(endless("night", 1, WORKERS, 0).withPriority(1));
  }

  /** Requires that it runs within ten simulated seconds. */
  private Submission start(JobSpec spec) {
    Submission job = new Submission(cluster, spec);
    job.submit();
    assertThat(world.eventQueue().runUntil(() -> kinds(job).contains("round"), 10 * SECOND))
        .isTrue();
    return job;
  }

  private JobSpec endless(String name, int roundSeconds, int workers, long memoryBytes) {
    Job job =
        (tables, _) -> {
          var work = tables.kernel("work", _ -> world.compute(roundSeconds * SECOND));
          return controller -> {
            while (true) {
              controller.round(work);
            }
          };
        };
    cluster.offer(name, () -> job);
    return new JobSpec(name, 2, name, new byte[0], List.of(), "/", workers, 1, "", 3, memoryBytes);
  }

  private List<Long> executorsOf(String job) {
    return cluster.workers().stream()
        .flatMap(worker -> worker.process().stream())
        .flatMap(process -> process.children().stream())
        .filter(child -> child.job().equals(job))
        .map(child -> child.pid())
        .toList();
  }

  private Status.Job status(String job) {
    return status().job(job).orElseThrow();
  }

  private Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }
}
