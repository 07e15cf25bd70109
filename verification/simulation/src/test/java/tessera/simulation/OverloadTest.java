package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.jobs.counters.Counters;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedLauncher.SimulatedChild;
import tessera.testkit.world.World;

/** Several jobs on workers of one core, where recovering is itself a load. */
class OverloadTest {
  private static final int WORKERS = 20;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));
  private final SimulatedClient operator = new SimulatedClient(cluster, "operator", 2 * SECOND);

  @Test
  void workerWhoseExecutorsCompeteIsNotNamedSlow() {
    Submission job = running("first", 1);
    running("second", 2);
    Machine crowded = cluster.workers().get(5);

    children(crowded).forEach(SimulatedChild::compileForEver);
    world.eventQueue().runFor(SECOND);
    crowded.setLag(200 * MILLISECOND);
    world.eventQueue().runFor(10 * SECOND);

    assertThat(events(job, "slow_machine")).isEmpty();
  }

  @Test
  void recoveryDoesWithoutARestartedWorkerWhoseExecutorsCompete() {
    Submission job = running("first", 1);
    running("second", 2);
    Machine restarted = cluster.workers().get(5);
    restarted.kill();
    await(() -> events(job, "recovery").size() == 1);
    cluster.start(restarted);
    await(() -> children(restarted).size() == 2);
    children(restarted).forEach(SimulatedChild::compileForEver);
    world.eventQueue().runFor(SECOND);

    cluster.workers().get(7).kill();
    await(() -> events(job, "recovery").size() == 2);

    assertThat(workersAfter(job, "recovery")).containsExactly(WORKERS - 1, WORKERS - 2);
  }

  @Test
  void jobThatKeepsLeavingOutWorkersBacksOff() {
    assertBacksOff(Machine::setLag);
  }

  @Test
  void jobBacksOffUnderASteadyDelayToo() {
    assertBacksOff(this::delayPaths);
  }

  private void assertBacksOff(ObjLongConsumer<Machine> delay) {
    Submission job = running("first", 1);

    // A lagging worker may be taken for dead, which says nothing of the back-off.
    List<Long> waits = new ArrayList<>();
    for (int worker = 1; waits.size() < 3; worker++) {
      timeToLeaveOut(job, worker, delay).ifPresent(waits::add);
    }

    assertThat(waits.subList(0, 2)).allMatch(wait -> wait < SECOND);
    assertThat(waits.get(2)).isGreaterThanOrEqualTo(4 * SECOND);
  }

  @Test
  void servingJobRecoversBeforeBatchJobsBegin() {
    Submission batch = running("first", 1);
    cluster.offer("counters", Counters::new);
    Submission serving =
        new Submission(
            cluster,
            new JobSpec(
                "counters",
                2,
                "counters",
                new byte[0],
                List.of(),
                "/",
                WORKERS,
                5,
                "",
                WORKERS,
                0));
    serving.submit();
    await(() -> serving.state() == JobState.RUNNING);
    world.eventQueue().runFor(2 * SECOND);
    cluster.controllers().getFirst().process().orElseThrow().children().stream()
        .filter(driver -> driver.job().equals("counters"))
        .forEach(driver -> driver.process().pauseAlone());

    cluster.workers().get(5).kill();

    await(() -> !events(batch, "recovery").isEmpty());
    assertThat(events(serving, "recovery")).hasSize(1);
  }

  /**
   * From the verdict to the decision to do without the worker; empty if the epoch ended for its
   * silence. The epoch may outlive the decision, but only by the open round and its checkpoint.
   */
  private OptionalLong timeToLeaveOut(Submission job, int worker, ObjLongConsumer<Machine> delay) {
    Machine machine = cluster.workers().get(worker);
    String name = cluster.nameOf(machine);
    delay.accept(machine, 200 * MILLISECOND);
    await(() -> events(job, "slow_machine").size() == worker);
    Event verdict = events(job, "slow_machine").getLast();
    long start = world.eventQueue().now();
    BooleanSupplier ended = () -> causesAfter(job, verdict).anyMatch(cause -> cause.contains(name));
    while (!ended.getAsBoolean() && !isMovingFrom(name)) {
      assertThat(world.eventQueue().now() - start).isLessThan(60 * SECOND);
      world.eventQueue().runFor(10 * MILLISECOND);
    }
    long wait = world.eventQueue().now() - start;
    long openRound = status().round() + 1;
    await(ended);
    assertThat(world.eventQueue().now() - start - wait).isLessThan(4 * SECOND);
    assertThat(status().round()).isLessThanOrEqualTo(openRound);
    delay.accept(machine, 0);
    return causesAfter(job, verdict).anyMatch((name + " stopped answering")::equals)
        ? OptionalLong.empty()
        : OptionalLong.of(wait);
  }

  private boolean isMovingFrom(String worker) {
    return status().detail().equals("moving partitions: " + worker + " is slow");
  }

  private Status.Job status() {
    List<Reply> replies = new ArrayList<>();
    operator.ask(new Request.Describe(), replies::add);
    await(() -> !replies.isEmpty());
    return ((Reply.Described) replies.getFirst()).status().jobs().getFirst();
  }

  private static Stream<String> causesAfter(Submission job, Event first) {
    return job.events().stream()
        .dropWhile(event -> !event.equals(first))
        .flatMap(event -> event.get("cause").stream());
  }

  /** Unlike a lag, this is steady, and never silences the worker for so long that it seems dead. */
  private void delayPaths(Machine machine, long nanos) {
    cluster.workers().stream()
        .filter(other -> !other.equals(machine))
        .forEach(other -> machine.setDelayTo(other, nanos));
  }

  private Submission running(String name, int number) {
    cluster.offer(name, () -> this::count);
    Submission job =
        new Submission(
            cluster,
            new JobSpec(
                name, number, name, new byte[0], List.of(), "/", WORKERS, 5, "", WORKERS, 0));
    job.submit();
    await(() -> !events(job, "checkpoint").isEmpty());
    return job;
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 60 * SECOND)).isTrue();
  }

  private static List<SimulatedChild> children(Machine worker) {
    return worker.process().orElseThrow().children();
  }

  private static List<Event> events(Submission job, String kind) {
    return job.events().stream().filter(event -> event.kind().equals(kind)).toList();
  }

  private static List<Integer> workersAfter(Submission job, String kind) {
    return events(job, kind).stream()
        .map(event -> Integer.parseInt(event.get("workers").orElseThrow()))
        .toList();
  }

  /** Runs rounds of a quarter of a second for ever. */
  private Program count(Tables tables, Options options) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    var add =
        tables.kernel(
            "add",
            partition -> {
              IntStream.range(0, 50).forEach(_ -> world.compute());
              partition.of(counts).update(partition.index(), 1);
            });
    return controller ->
        controller.loop(
            Codec.LONG,
            0L,
            _ -> true,
            round -> {
              controller.round(add);
              return round + 1;
            });
  }
}
