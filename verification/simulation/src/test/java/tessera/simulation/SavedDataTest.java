package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.store.Manifest;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Wire;
import tessera.simulation.workload.BreakableService;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Acknowledged updates, while their job has stopped and while workers leave or fill their disks.
 */
class SavedDataTest {
  private static final int KEYS = 40;
  private static final long PATIENCE = 120 * SECOND;

  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final BreakableService counters = new BreakableService(Counters::new);
  private Cluster cluster;
  private SimulatedClient client;
  private Submission job;
  private int updatesOfEachKey;

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void failedJobKeepsItsUpdatesWhileEveryWorkerIsDrainedAndErased() {
    start(5);
    failJob();
    for (Machine worker : cluster.workers()) {
      assertThat(ask(drain(worker))).isInstanceOf(Reply.Accepted.class);
      worker.kill();
      worker.disk().erase();
      cluster.start(worker);
      world.eventQueue().runFor(SECOND);
    }
    resumeAndCheck();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced", "erased", "corrupt"})
  void failedJobKeepsItsUpdatesWhileEveryDiskIsLostInTurn(String fate) {
    start(5);
    failJob();
    for (Machine worker : cluster.workers()) {
      worker.kill();
      if (fate.equals("corrupt")) {
        worker
            .disk()
            .filesUnder(Cluster.STATE + "/checkpoint-files")
            .forEach(worker.disk()::corrupt);
      } else {
        worker.disk().erase();
      }
      if (fate.equals("replaced")) {
        cluster.rename(worker);
      }
      cluster.start(worker);
      world.eventQueue().runFor(30 * SECOND);
    }
    resumeAndCheck();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatVanishUnderRunningWorkersAreReplaced(boolean failed) {
    start(5);
    if (failed) {
      failJob();
    }
    for (Machine worker : cluster.workers()) {
      worker.disk().erase();
      world.eventQueue().runFor(25 * SECOND);
    }
    if (failed) {
      resumeAndCheck();
    } else {
      worker(0).kill();
      checkCounts();
    }
  }

  @Test
  void onlyCopyIsRepairedThoughOneOfThreeMembersCannotCopyIt() {
    start(3);
    worker(1).disk().erase();
    worker(2).disk().erase();
    Runnable freeSpace = worker(2).disk().health().fill();
    world.eventQueue().runFor(PATIENCE);

    worker(0).kill();
    freeSpace.run();
    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCheckpointBuildsOnARepairThatMadeOnlyTwoCopies(boolean beginsBeforeTheRepair) {
    start(3);
    leaveNoRoomOnTheControllers();
    worker(1).disk().erase();
    worker(2).disk().erase();
    Runnable freeSpace = worker(2).disk().health().fill();
    List<Reply> replies = new ArrayList<>();
    if (beginsBeforeTheRepair) {
      client.ask(updates(), replies::add);
    }
    await(() -> holderCounts().equals(Set.of(2)), PATIENCE);

    freeSpace.run();
    if (!beginsBeforeTheRepair) {
      client.ask(updates(), replies::add);
    }
    await(() -> !replies.isEmpty(), PATIENCE);

    assertThat(holderCounts()).containsOnly(3);
    worker(0).kill();
    worker(1).disk().erase();
    checkCounts();
  }

  @Test
  void drainedWorkersKeepTheirCopiesUntilTheJobHasMoved() {
    cluster = new Cluster(world, ClusterShape.plain(4));
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    cluster.offer("batch", () -> this::secondRoundNeverEnds);
    job =
        new Submission(
            cluster,
            new JobSpec("batch", 1, "batch", new byte[0], List.of(), World.SHARED, 4, 1, "", 4, 0));
    job.submit();
    await(() -> hasEvent("checkpoint"), PATIENCE);

    client.ask(drain(worker(0)), _ -> {});
    client.ask(drain(worker(1)), _ -> {});
    world.eventQueue().runFor(30 * SECOND);

    assertThat(hasEvent("moved")).isFalse();
    assertThat(holderCounts()).containsOnly(3);
  }

  @Test
  void batchJobBetweenCheckpointsHasItsVanishedFilesReplaced() {
    cluster = new Cluster(world, ClusterShape.plain(5));
    cluster.offer(
        "batch",
        () ->
            (tables, _) -> {
              LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
              var add =
                  tables.kernel(
                      "add", partition -> partition.of(counts).update(partition.index(), 1));

              return controller -> {
                controller.round(add);
                while (true) {
                  world.compute();
                }
              };
            });
    job =
        new Submission(
            cluster,
            new JobSpec("batch", 1, "batch", new byte[0], List.of(), World.SHARED, 5, 1, "", 5, 0));
    job.submit();
    await(() -> hasEvent("checkpoint"), PATIENCE);
    for (Machine worker : cluster.workers()) {
      worker.disk().erase();
      world.eventQueue().runFor(25 * SECOND);
    }

    worker(0).kill();

    await(() -> hasEvent("recovery"), PATIENCE);
    assertThat(hasEvent("checkpoint_lost")).isFalse();
  }

  @Test
  void jobThatWaitsForSomeHoldersHasItsOtherCheckpointFilesMoved() {
    start(6);
    // Copies stay within groups: the even workers, and the odd ones.
    List<Machine> even = List.of(worker(0), worker(2), worker(4));
    even.forEach(Machine::kill);
    await(() -> job.state() == JobState.WAITING, PATIENCE);
    for (int odd : new int[] {1, 3, 5}) {
      cluster.addWorker();
      assertThat(ask(drain(worker(odd)))).isInstanceOf(Reply.Accepted.class);
      worker(odd).kill();
    }
    even.forEach(cluster::start);
    checkCounts();
  }

  @Test
  void drainWaitsWhileOnlyOneOtherDiskCouldHoldTheUpdates() {
    start(3);
    failJob();
    assertThat(ask(drain(worker(0)))).isInstanceOf(Reply.Accepted.class);
    List<Reply> replies = new ArrayList<>();
    client.ask(drain(worker(1)), replies::add);
    world.eventQueue().runFor(PATIENCE);
    assertThat(replies).isEmpty();
    assertThat(statusOf(worker(1)).excluded()).contains("counters still needs it");

    cluster.addWorker();
    await(() -> !replies.isEmpty(), PATIENCE);
    worker(0).kill();
    worker(1).kill();
    resumeAndCheck();
  }

  @Test
  void drainOutlastsAChangeOfLeaderButNotARestartOfTheWorker() {
    start(4);
    assertThat(ask(drain(worker(3)))).isInstanceOf(Reply.Accepted.class);
    cluster.ensemble().leader().kill();
    updateEveryKey(PATIENCE);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(statusOf(worker(3)).partitions()).isZero();
    assertThat(statusOf(worker(3)).excluded()).contains("drained");

    worker(3).kill();
    cluster.start(worker(3));
    world.eventQueue().runFor(60 * SECOND);
    assertThat(statusOf(worker(3)).partitions()).isPositive();
  }

  @Test
  void oneFullDiskAmongSixNeitherStopsTheJobNorADrain() {
    start(6);
    var _ = worker(2).disk().health().fill();
    updateEveryKey(10 * SECOND);
    assertThat(job.events().getLast().get("survives_lost_disks")).contains("2");
    assertThat(statusOf(worker(2)).problem()).contains("No space left");
    assertThat(ask(drain(worker(2)))).isInstanceOf(Reply.Accepted.class);
    worker(2).kill();
    worker(0).kill();
    worker(4).kill();
    checkCounts();
  }

  @Test
  void fullDiskAmongThreeDelaysSavingUntilThatWorkerIsDrained() {
    start(3);
    leaveNoRoomOnTheControllers();
    var _ = worker(1).disk().health().fill();
    List<Reply> replies = new ArrayList<>();
    client.ask(updates(), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(status().jobs().getFirst().detail()).contains("worker-1", "No space left");

    assertThat(ask(drain(worker(1)))).isInstanceOf(Reply.Accepted.class);
    worker(1).kill();
    await(() -> !replies.isEmpty(), PATIENCE);
    checkCounts();
  }

  @Test
  void hungDiskHoldsUpNeitherUpdatesNorARestore() {
    start(5);
    worker(1).disk().health().stall(10 * PATIENCE);
    updateEveryKey(SECOND);
    assertThat(job.events()).noneMatch(event -> event.kind().equals("fault"));
    worker(0).kill();

    checkCounts();
  }

  @Test
  void hungDiskAmongThreeIsNamedAndDelaysSavingUntilAControllerHasRoom() {
    start(4);
    leaveNoRoomOnTheControllers();
    worker(1).disk().health().stall(10 * PATIENCE);
    updateEveryKey(SECOND);
    assertThat(job.events()).noneMatch(event -> event.kind().equals("fault"));
    worker(0).kill();
    List<Reply> replies = new ArrayList<>();
    client.ask(updates(), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(hasEvent("recovery")).as("the restore does not wait for the hung disk").isTrue();
    assertThat(replies).isEmpty();
    assertThat(status().jobs().getFirst().detail()).contains("worker-1", "slow");

    assertThat(ask(drain(worker(1)))).isInstanceOf(Reply.Accepted.class);
    worker(1).kill();
    cluster.controllers().forEach(each -> each.disk().health().setFreeBytes(Long.MAX_VALUE));
    await(() -> !replies.isEmpty(), PATIENCE);
    checkCounts();
  }

  @Test
  void resumeThatACancelOvertakesAttachesToTheCancelledJob() {
    start(3);
    failJob();
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Resume("counters"), replies::add);
    client.ask(new Request.Cancel("counters"), replies::add);
    await(() -> replies.size() == 2, PATIENCE);

    assertThat(replies).hasOnlyElementsOfType(Reply.Accepted.class);
    assertThat(status().jobs().getFirst().state()).isEqualTo(JobState.CANCELLED);
  }

  private void start(int workers) {
    cluster =
        new Cluster(world, new ClusterShape(3, workers, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    cluster.offer("counters", counters);
    job =
        new Submission(
            cluster,
            new JobSpec(
                "counters",
                1,
                "counters",
                new byte[0],
                List.of(),
                World.SHARED,
                workers,
                1,
                "",
                0,
                0));
    job.submit();
    await(job::accepted, PATIENCE);
    updateEveryKey(PATIENCE);
    updateEveryKey(PATIENCE);
  }

  private Program secondRoundNeverEnds(Tables tables, Options options) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    var add = tables.kernel("add", partition -> partition.of(counts).update(partition.index(), 1));
    var endless =
        tables.kernel(
            "endless",
            _ -> {
              while (true) {
                world.compute();
              }
            });
    return controller -> {
      controller.round(add);
      controller.round(endless);
    };
  }

  /** Of the files in the recorded checkpoint. */
  private Set<Integer> holderCounts() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("checkpoint-"))
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
        .map(file -> file.holders().size())
        .collect(Collectors.toSet());
  }

  private boolean hasEvent(String kind) {
    return job.events().stream().anyMatch(event -> event.kind().equals(kind));
  }

  private void failJob() {
    counters.setBroken(true);
    client.ask(call(List.of(new TableRequest.Get(0))), _ -> {});
    await(() -> job.state() == JobState.FAILED, PATIENCE);
  }

  private void resumeAndCheck() {
    counters.setBroken(false);
    job.resume();
    await(() -> job.state() == JobState.RUNNING || job.state() == JobState.FAILED, PATIENCE);
    checkCounts();
  }

  private void checkCounts() {
    List<TableRequest> reads = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      reads.add(new TableRequest.Get(key));
    }
    Reply reply = ask(call(reads));
    assertThat(reply).as("%s", job.failure()).isInstanceOf(Reply.Served.class);
    assertThat(((Reply.Served) reply).replies().stream().map(TableReply.CODEC::decode))
        .containsOnly(new TableReply.Value(updatesOfEachKey));
  }

  private void updateEveryKey(long withinNanos) {
    assertThat(ask(updates(), withinNanos)).isInstanceOf(Reply.Served.class);
    world.eventQueue().runFor(SECOND);
  }

  private Request updates() {
    updatesOfEachKey++;
    List<TableRequest> updates = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      updates.add(
          new TableRequest.Update(key, 1, new TableRequest.NamedId(key + "-" + updatesOfEachKey)));
    }
    return call(updates);
  }

  private static Request call(List<TableRequest> requests) {
    return new Request.Call(
        "counters",
        ServedTable.serviceName("counts"),
        requests.stream().map(TableRequest.CODEC::encode).toList());
  }

  private Machine worker(int number) {
    return cluster.workers().get(number);
  }

  private Request drain(Machine worker) {
    return new Request.Drain(cluster.nameOf(worker));
  }

  private Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }

  private Status.Worker statusOf(Machine worker) {
    return status().workers().stream()
        .filter(each -> each.member().name().equals(cluster.nameOf(worker)))
        .findFirst()
        .orElseThrow();
  }

  private Reply ask(Request request) {
    return ask(request, PATIENCE);
  }

  private Reply ask(Request request, long withinNanos) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty(), withinNanos);
    return replies.getFirst();
  }

  private void leaveNoRoomOnTheControllers() {
    cluster.controllers().forEach(each -> each.disk().health().setFreeBytes(0));
  }

  private void await(BooleanSupplier condition, long withinNanos) {
    world.eventQueue().runUntil(condition, withinNanos);
    assertThat(condition.getAsBoolean()).as("in time; the job is %s", job.state()).isTrue();
  }
}
