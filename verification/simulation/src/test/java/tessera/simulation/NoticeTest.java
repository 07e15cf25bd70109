package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.store.Manifest;
import tessera.core.worker.Departure;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Message;
import tessera.protocol.Message.HandOver;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** Workers that are told that they are about to be taken away. */
class NoticeTest extends CountingCluster {
  private static final Departure HANDED_OVER =
      new Departure("it has handed over its work and its copies", HandOver.RELEASED);

  private final List<Departure> exits = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 7})
  void batchJobRepeatsNoRoundHoweverManyLeave(int leavers) {
    Submission job = submit(counting(10));
    awaitRound(job, 4);

    leaveForGood(cluster.workers().subList(0, leavers));

    requireExact(job);
    assertThat(numbers(job, "round", "round")).hasSize(ROUNDS);
    assertThat(kinds(job)).contains("moved").doesNotContain("fault");
    assertThat(exits).hasSize(leavers).containsOnly(HANDED_OVER);
  }

  static IntStream tenthsOfASecond() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("tenthsOfASecond")
  void killDuringNoticeIsAnOrdinaryFault(int tenths) {
    Submission job = submit(counting(2));
    awaitRound(job, 4);
    leaveForGood(cluster.workers().subList(0, 4));

    world.eventQueue().runFor(tenths * SECOND / 10);
    cluster.workers().subList(0, 2).forEach(CountingCluster::takeAway);

    requireExact(job);
    assertThat(kinds(job)).doesNotContain("checkpoint_lost");
  }

  @Test
  void newLeaderGoesOnWithANotice() {
    serveOneKey();
    Machine controller = cluster.controllers().getFirst();
    leaveForGood(cluster.workers().subList(0, 5));
    world.eventQueue().runFor(SECOND / 4);
    controller.kill();
    cluster.start(controller);

    await(() -> exits.size() == 5);
    assertThat(exits).containsOnly(HANDED_OVER);
    assertThat(get("job")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1})
  void acknowledgedUpdateOutlivesAllItsHolders(int staying) {
    serveOneKey();
    List<Machine> holders = holders();
    List<Machine> leavers = new ArrayList<>(holders);
    cluster.workers().stream().filter(w -> !holders.contains(w)).forEach(leavers::add);

    leaveForGood(leavers.subList(0, WORKERS - staying));

    await(() -> exits.size() == WORKERS - staying || world.eventQueue().now() > 60 * SECOND);
    IntStream.range(0, 2).forEach(_ -> cluster.addWorker());
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void clusterThatIsStoppedAsAWholeKeepsEveryCopy() {
    serveOneKey();
    List<Machine> holders = holders();
    cluster.workers().forEach(each -> cluster.giveNotice(each, Duration.ofSeconds(25), exits::add));

    world.eventQueue().runFor(26 * SECOND);

    assertThat(exits)
        .hasSize(WORKERS)
        .contains(new Departure("its grace has ended", HandOver.PENDING));
    assertThat(holders()).hasSizeGreaterThanOrEqualTo(holders.size());
    cluster.workers().forEach(cluster::start);
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void schedulerIsToldWhenItMayStopTheWorkers() {
    serveOneKey();
    List<Machine> holders = holders();
    List<Reply> replies = new ArrayList<>();
    holders.forEach(each -> client.ask(new Request.GiveNotice(cluster.nameOf(each)), replies::add));

    await(() -> replies.size() == holders.size());
    holders.forEach(CountingCluster::takeAway);

    assertThat(replies).containsOnly(new Reply.Accepted());
    assertThat(get("job")).isEqualTo(100);
  }

  @Test
  void workerWithoutALeaderDoesNotSitOutItsGrace() {
    cluster.controllers().getFirst().kill();
    leaveForGood(cluster.workers());

    await(() -> exits.size() == WORKERS);
    assertThat(exits).containsOnly(new Departure("no leader answers", HandOver.PENDING));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 25})
  void workerThatIsCutOffDoesNotTrustAnOldWordThatOthersHaveCopies(int graceSeconds) {
    awaitRound(submit(counting(2)), 5);
    Machine leaver = holders().getFirst();
    List<HandOver> told = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (Frames.decode(frame.duplicate()).message() instanceof Message.Directive directive) {
              told.add(directive.handOver());
            }
          }
        });
    cluster.giveNotice(leaver, Duration.ofSeconds(graceSeconds), exits::add);
    await(() -> told.contains(HandOver.COPIED));
    world.eventQueue().runFor(SECOND / 20);

    var _ = world.cut((from, to) -> from.equals(leaver) != to.equals(leaver));
    cluster.workers().stream()
        .filter(each -> !each.equals(leaver))
        .forEach(CountingCluster::takeAway);

    await(() -> !exits.isEmpty());
    assertThat(exits).extracting(Departure::handOver).containsOnly(HandOver.PENDING);
  }

  @Test
  void workerThatWakesFromAPauseDoesNotTrustTheReleaseThatWaitedForIt() {
    publish();
    Machine leaver = holders().getFirst();
    List<Machine> paused = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (Frames.decode(frame.duplicate()).message() instanceof Message.Directive directive
                && directive.handOver() == HandOver.RELEASED
                && paused.isEmpty()) {
              paused.add(leaver);
              leaver.process().orElseThrow().pause();
            }
          }
        });
    cluster.giveNotice(leaver, Duration.ofSeconds(25), exits::add);
    await(() -> !paused.isEmpty());
    world.eventQueue().runFor(SECOND);
    cluster.machines().stream()
        .filter(each -> !each.equals(leaver))
        .forEach(CountingCluster::takeAway);
    world.eventQueue().runFor(4 * SECOND);

    leaver.process().orElseThrow().resume();

    await(() -> !exits.isEmpty());
    assertThat(exits).extracting(Departure::handOver).containsOnly(HandOver.PENDING);
  }

  @Test
  void updatesAfterNoticeToAllButOneReachTheWorkerThatStays() {
    serveOneKey();
    leaveForGood(cluster.workers().subList(1, WORKERS));
    int acknowledged = 0;
    List<Reply> replies = new ArrayList<>();
    while (exits.size() < WORKERS - 1) {
      String id = "update " + acknowledged++;
      var updates =
          IntStream.range(0, KEYS)
              .mapToObj(
                  key ->
                      TableRequest.CODEC.encode(
                          new TableRequest.Update(
                              key, 1, new TableRequest.NamedId(id + "-" + key))))
              .toList();
      replies.clear();
      client.ask(new Request.Call("job", ServedTable.serviceName("counts"), updates), replies::add);
      await(() -> !replies.isEmpty() || exits.size() == WORKERS - 1);
    }

    cluster.addWorker();
    cluster.addWorker();

    await(() -> !replies.isEmpty());
    assertThat(get("job")).isEqualTo(100 + acknowledged);
  }

  @Test
  void tableIsPublishedOnlyOnceAWorkerThatStaysHasIt() {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    awaitRound(job, ROUNDS - 1);
    List<Machine> leavers = cluster.workers();
    leavers.forEach(each -> each.disk().health().stall(5 * SECOND));
    world.eventQueue().runFor(3 * SECOND / 2);
    cluster.addWorker();
    leaveForGood(leavers);

    await(() -> kinds(job).contains("published"));
    leavers.forEach(CountingCluster::takeAway);

    cluster.addWorker();
    cluster.addWorker();
    world.eventQueue().runFor(30 * SECOND);
    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @ParameterizedTest
  @MethodSource("tenthsOfASecond")
  void tableIsNotPublishedOntoWorkersThatMayEraseTheirDisks(int tenths) {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    awaitRound(job, ROUNDS - 1);
    List<Machine> leavers = List.copyOf(cluster.workers());
    leavers.forEach(each -> each.disk().health().stall(5 * SECOND));
    world.eventQueue().runFor(3 * SECOND / 2);
    for (Machine leaver : leavers) {
      cluster.giveNotice(
          leaver,
          Duration.ofMillis(3000 + 50L * tenths),
          why -> {
            exits.add(why);
            leaver.kill();
            if (why.handOver() != HandOver.PENDING) {
              leaver.disk().erase();
            }
          });
    }
    await(() -> exits.size() == WORKERS);

    leavers.forEach(cluster::start);

    await(() -> job.state() == JobState.DONE);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @Test
  void workersWithTheOnlyCopiesWaitForTheirReplacements() {
    publish();
    leaveForGood(List.copyOf(cluster.workers()));
    world.eventQueue().runFor(5 * SECOND);
    assertThat(exits).isEmpty();

    IntStream.range(0, 3).forEach(_ -> cluster.addWorker());

    await(() -> exits.size() == WORKERS);
    assertThat(exits).containsOnly(HANDED_OVER);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @Test
  void workersDoNotLeaveWithTheOnlyCopiesWhileTheOthersArePaused() {
    publish();
    List<Machine> leavers = List.copyOf(cluster.workers());
    IntStream.range(0, 3).forEach(_ -> cluster.addWorker());
    List<Machine> others = cluster.workers().subList(WORKERS, WORKERS + 3);
    world.eventQueue().runFor(2 * SECOND);
    others.forEach(each -> each.process().orElseThrow().pause());
    leaveForGood(leavers);
    world.eventQueue().runFor(8 * SECOND);

    others.forEach(each -> each.process().orElseThrow().resume());

    world.eventQueue().runFor(50 * SECOND);
    assertThat(exits).hasSize(WORKERS).containsOnly(HANDED_OVER);
    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @Test
  void lastHolderWhoseFilesWereBrieflyAwayKeepsItsDisk() {
    Machine holder = leaveOneHolderWhoseFilesWereBrieflyAway();

    cluster.giveNotice(holder, Duration.ofSeconds(5), exits::add);

    await(() -> !exits.isEmpty());
    assertThat(exits).extracting(Departure::handOver).containsOnly(HandOver.PENDING);
  }

  @Test
  void onlyCopyThatWasBrieflyAwayCountsAgain() {
    leaveOneHolderWhoseFilesWereBrieflyAway();

    world.eventQueue().runFor(70 * SECOND);

    assertThat(copiesOfTable()).isEqualTo(1);
  }

  private Machine leaveOneHolderWhoseFilesWereBrieflyAway() {
    Machine holder = cluster.workers().getFirst();
    cluster.workers().stream().skip(3).forEach(CountingCluster::takeAway);
    world.eventQueue().runFor(10 * SECOND);
    List<String> options = List.of("--publish=table");
    Submission job =
        submit(new JobSpec("count", 1, "count", new byte[0], options, "/", 3, 0, "", 4, 0));
    await(() -> job.state() == JobState.DONE);
    cluster.workers().subList(1, 3).forEach(CountingCluster::takeAway);
    Runnable putBack = holder.disk().backUp();
    holder.disk().filesUnder(Cluster.STATE + "/checkpoint-files").forEach(holder.disk()::lose);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(copiesOfTable()).isZero();
    putBack.run();
    return holder;
  }

  @Test
  void workersThatHoldNothingLeaveAtOnce() {
    leaveForGood(cluster.workers());

    world.eventQueue().runFor(3 * SECOND);

    assertThat(exits).hasSize(WORKERS).containsOnly(HANDED_OVER);
  }

  @Test
  void drainMovesNoFileOntoReleasedWorkersAlone() {
    publish();
    List<String> drained = cluster.workers().stream().map(cluster::nameOf).toList();
    IntStream.range(0, WORKERS).forEach(_ -> cluster.addWorker());
    List<Machine> others = cluster.workers().subList(WORKERS, 2 * WORKERS);
    List<String> leavers = others.stream().skip(1).map(cluster::nameOf).toList();
    world.eventQueue().runFor(2 * SECOND);
    others.forEach(each -> each.disk().health().stall(5 * SECOND));
    drained.forEach(name -> client.ask(new Request.Drain(name), _ -> {}));
    world.eventQueue().runFor(2 * SECOND);

    leavers.forEach(name -> client.ask(new Request.GiveNotice(name), _ -> {}));

    await(
        () -> {
          assertThat(holdersOfEachFile()).isNotEmpty().noneMatch(leavers::containsAll);
          return holdersOfEachFile().stream().flatMap(List::stream).noneMatch(drained::contains);
        });
  }

  @Test
  void repairDoesNotTakeAFileFromTheOnlyWorkerThatStays() {
    publish();
    List<String> holders = holdersOfEachFile().getFirst();
    Map<String, Machine> others = new TreeMap<>();
    cluster.workers().forEach(each -> others.put(cluster.nameOf(each), each));
    var _ = others.remove(holders.getFirst()).disk().health().fill();
    takeAway(others.remove(holders.getLast()));

    others.keySet().forEach(name -> client.ask(new Request.GiveNotice(name), _ -> {}));

    world.eventQueue().runFor(60 * SECOND);
    assertThat(holdersOfEachFile().getFirst()).contains(holders.getFirst());
  }

  private List<List<String>> holdersOfEachFile() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("table-manifest-"))
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
        .map(Manifest.SavedFile::holders)
        .toList();
  }

  @Test
  void copiesOnWorkersThatAreBeingDrainedCount() {
    publish();
    cluster.workers().forEach(each -> client.ask(new Request.Drain(cluster.nameOf(each)), _ -> {}));

    world.eventQueue().runFor(5 * SECOND);

    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void hungDiskAmongTheWorkersThatStayStopsNoHandOver(int hung) {
    publish();
    List<Machine> leavers = List.copyOf(cluster.workers());
    IntStream.range(0, 4).forEach(_ -> cluster.addWorker());
    world.eventQueue().runFor(2 * SECOND);
    cluster.workers().get(WORKERS + hung).disk().health().stall(100 * SECOND);

    leaveForGood(leavers);

    await(() -> exits.size() == WORKERS);
    assertThat(exits).containsOnly(HANDED_OVER);
    assertThat(copiesOfTable()).isEqualTo(3);
  }

  @Test
  void slowLinkCarriesOneCopyOfEverythingFirst() {
    cluster.offer("count", () -> NoticeTest::writeManyRows);
    publish();
    long bytes =
        ((Reply.Tables) ask(new Request.ListVersions("table"))).tables().getFirst().bytes();
    List<Machine> leavers = List.copyOf(cluster.workers());
    IntStream.range(0, 3).forEach(_ -> cluster.addWorker());
    world.eventQueue().runFor(2 * SECOND);
    for (Machine leaver : leavers) {
      // One copy of the table takes 9 s of the 25.
      leaver.setBandwidth(bytes / WORKERS / 9);
      leaver.setLongestQueue(60 * SECOND);
    }

    leaveForGood(leavers);
    world.eventQueue().runFor(60 * SECOND);

    assertThat(copiesOfTable()).isEqualTo(3);
  }

  private static Program writeManyRows(Tables tables, Options options) {
    var output = tables.output();
    var write =
        tables.kernel(
            "write",
            partition -> {
              for (long key = partition.index(); key < 400_000; key += partition.count()) {
                partition.of(output).add(key).add(Partitioner.mix(key)).endLine();
              }
            });
    return controller -> controller.pass(write);
  }

  private void publish() {
    Submission job = submit(counting(0).withArguments(List.of("--publish=table")));
    await(() -> job.state().stopped());
  }

  private int copiesOfTable() {
    return ((Reply.Tables) ask(new Request.ListVersions("table"))).tables().getFirst().copies();
  }

  private void serveOneKey() {
    serve(
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
    world.eventQueue().runFor(10 * SECOND);
  }

  private List<Machine> holders() {
    return cluster.workers().stream()
        .filter(each -> !each.disk().filesUnder(Cluster.STATE + "/checkpoint-files").isEmpty())
        .toList();
  }

  private void leaveForGood(List<Machine> workers) {
    for (Machine worker : workers) {
      cluster.giveNotice(
          worker,
          Duration.ofSeconds(25),
          why -> {
            exits.add(why);
            takeAway(worker);
          });
    }
  }
}
