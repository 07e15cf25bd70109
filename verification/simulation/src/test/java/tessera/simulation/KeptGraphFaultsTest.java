package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.core.store.StoreCopy;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.JobState;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Faults leave a kept graph's old version or its new one, whole. A cluster without faults is the
 * reference.
 */
class KeptGraphFaultsTest {
  /** More with -Dkept.seeds=N. */
  private static final int SEEDS = Integer.getInteger("kept.seeds", 24);

  private static final String DROP = "drop";
  private static final List<String> CHANGES =
      List.of(
          "import --input changes --ids text --keep web",
          "pagerank --graph web --iterations 3 --into pr",
          "import --graph web --changes changes --removed removed",
          DROP);

  /** What a change leaves without faults, and how long it takes. */
  private record Clean(List<Object> before, List<Object> after, long nanos) {}

  private static final List<Clean> CLEAN = new ArrayList<>();

  @BeforeAll
  static void runWithoutFaults() {
    CHANGES.forEach(change -> CLEAN.add(runClean(change)));
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void killsDuringAChangeLeaveTheOldOrTheNewVersion(int seed) {
    String change = CHANGES.get(seed % CHANGES.size());
    Clean clean = CLEAN.get(seed % CHANGES.size());
    SeededRandom random = new SeededRandom(seed);
    try (KeptGraphs graphs =
        withColumns(seed / CHANGES.size(), random.oneIn(3) ? World.SHARED + "/store" : "")) {
      Optional<Submission> job = begin(graphs, change);
      graphs.world.eventQueue().runFor(clean.nanos * random.below(1100) / 1000);
      boolean cancels = job.filter(Submission::accepted).isPresent() && random.oneIn(3);
      job.filter(_ -> cancels).ifPresent(Submission::cancel);
      strike(graphs, random);
      job.ifPresent(each -> graphs.await(() -> each.state().stopped()));
      graphs.runFor(60);
      // Whatever is there now must outlast two more disks.
      graphs.erase(twoOf(graphs.cluster.workers(), random));

      JobState end = job.map(Submission::state).orElse(JobState.DONE);
      assertThat(end)
          .as("%s", job.flatMap(Submission::failure))
          .isIn(JobState.DONE, cancels ? JobState.CANCELLED : JobState.DONE);
      assertThat(contentsOf(graphs)).isEqualTo(end == JobState.DONE ? clean.after : clean.before);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void changeForWhichDisksLackRoomSaysSoAndLeavesTheOldGraph(int full) {
    try (KeptGraphs graphs = withColumns(0, "")) {
      Submission job = graphs.start(CHANGES.get(2));
      graphs.cluster.controllers().forEach(each -> each.disk().health().setFreeBytes(0));
      List<Runnable> repairs = new ArrayList<>();
      graphs.world.addObserver(
          new Observer() {
            @Override
            public void created(Machine machine, Disk disk, String location) {
              if (repairs.isEmpty() && location.contains("/checkpoint-files/")) {
                graphs
                    .cluster
                    .workers()
                    .subList(0, full)
                    .forEach(each -> repairs.add(each.disk().health().fill()));
              }
            }
          });
      graphs.runFor(60);

      assertThat(graphs.failureOf(job)).contains("No space left");
      repairs.forEach(Runnable::run);
      assertThat(contentsOf(graphs)).isEqualTo(CLEAN.get(2).before);
    }
  }

  /** The first job takes the stored layout, the second only the names, and the third neither. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void columnsAreExactWhileWorkersComeAndGo(int seed) {
    String job =
        "pagerank --iterations 20"
            + List.of("", " --reverse", " --internal-weight 0").get(seed % 3);
    SeededRandom random = new SeededRandom(seed);
    try (KeptGraphs graphs =
        withColumns(seed / 3, random.oneIn(3) ? World.SHARED + "/store" : "")) {
      graphs.run(CHANGES.get(2));
      Map<String, String> expected =
          graphs.outputOf(job + " --input links --ids text --changes changes --removed removed");

      Submission running = graphs.start(job + " --graph web --into pr --output both");
      for (int fault = 0; fault < 4; fault++) {
        int seen = running.events().size() + random.below(8);
        graphs.await(() -> running.events().size() >= seen || running.state().stopped());
        List<Machine> alive =
            graphs.cluster.workers().stream().filter(each -> each.process().isPresent()).toList();
        Machine worker = alive.get(random.below(alive.size()));
        switch (random.below(3)) {
          case 0 -> restart(graphs.cluster, List.of(worker));
          case 1 -> graphs.cluster.addWorker();
          default -> {
            graphs.cluster.addWorker();
            graphs.cluster.giveNotice(worker, Duration.ofSeconds(25), _ -> {});
          }
        }
      }
      graphs.requireDone(running);

      assertThat(graphs.read("both")).isEqualTo(expected);
      assertThat(graphs.export("pr")).isEqualTo(expected);
    }
  }

  static IntStream fewerSeeds() {
    return IntStream.range(0, SEEDS / 4);
  }

  private static void strike(KeptGraphs graphs, SeededRandom random) {
    Cluster cluster = graphs.cluster;
    switch (random.below(4)) {
      case 0 -> graphs.erase(twoOf(cluster.workers(), random));
      case 1 -> restart(cluster, List.of(cluster.ensemble().leader()));
      case 2 -> restart(cluster, cluster.machines());
      default -> {
        graphs.erase(twoOf(cluster.workers(), random));
        restart(cluster, List.of(cluster.ensemble().leader()));
      }
    }
  }

  @Test
  void graphFollowsTheClusterToOtherWorkers() {
    try (KeptGraphs graphs = withColumns(1, "")) {
      List<Object> before = contentsOf(graphs);
      List<Machine> old = List.copyOf(graphs.cluster.workers());
      IntStream.range(0, 3).forEach(_ -> graphs.cluster.addWorker());
      graphs.runFor(5);
      assertThat(contentsOf(graphs)).isEqualTo(before);

      for (Machine worker : old) {
        assertThat(graphs.ask(new Request.Drain(graphs.cluster.nameOf(worker))))
            .isInstanceOf(Reply.Accepted.class);
        worker.kill();
      }

      assertThat(contentsOf(graphs)).isEqualTo(before);
    }
  }

  @Test
  void damagedCopiesArePassedOver() {
    try (KeptGraphs graphs = withColumns(1, "")) {
      List<Object> before = contentsOf(graphs);

      for (Machine worker : graphs.cluster.workers().subList(0, 2)) {
        worker
            .disk()
            .filesUnder(Cluster.STATE + "/checkpoint-files")
            .forEach(worker.disk()::corrupt);
      }

      assertThat(contentsOf(graphs)).isEqualTo(before);
    }
  }

  @Test
  void storeBringsItBackAfterEveryDiskIsLost() {
    try (KeptGraphs graphs = withColumns(1, World.SHARED + "/store")) {
      List<Object> before = contentsOf(graphs);
      graphs.runFor(30);
      assertThat(
              graphs
                  .web()
                  .orElseThrow()
                  .versionsOf(piece -> piece.inStore() != Status.InStore.CURRENT))
          .isEmpty();

      graphs.erase(graphs.cluster.workers());

      assertThat(contentsOf(graphs)).isEqualTo(before);
      graphs.ask(graphs.drop(KeptInfo.BASE));
      graphs.runFor(90);
      assertThat(graphs.world.shared().filesUnder(World.SHARED + "/store")).isEmpty();
    }
  }

  /** Only one of the jobs that save the column and then change the graph is given the store. */
  @ParameterizedTest
  @CsvSource({"1,1", "1,2", "2,2"})
  void storedColumnSurvivesThoughOtherJobsHadNoStore(int stored, int last) {
    try (KeptGraphs graphs = withColumns(1, "")) {
      for (int change = 1; change <= last; change++) {
        graphs.store = change == stored ? World.SHARED + "/store" : "";
        graphs.run(CHANGES.get(change));
      }
      graphs.store = "";

      graphs.erase(graphs.cluster.workers());

      Map<String, String> values = graphs.export("pr");
      Map<String, String> expected =
          graphs.outputOf("pagerank --input links --ids text --iterations 3");
      if (last == 2) {
        expected
            .keySet()
            .retainAll(
                graphs
                    .outputOf(
                        "pagerank --input links --ids text --iterations 1 --changes changes --removed removed")
                    .keySet());
      }
      assertThat(values).containsAllEntriesOf(expected);
    }
  }

  /** The graph and its column "label" are in the old store, and "pr" is saved in the new one. */
  @ParameterizedTest
  @CsvSource({"old,pr,false", "old,pr,true", "new,label,false", "new,label,true"})
  void columnIsReadFromItsOwnStoreAlone(String gone, String column, boolean newLeader) {
    try (KeptGraphs graphs = withColumns(1, World.SHARED + "/old")) {
      graphs.store = World.SHARED + "/new";
      graphs.run(CHANGES.get(1));
      graphs.store = "";
      Map<String, String> values = graphs.export(column);
      if (newLeader) {
        restart(graphs.cluster, graphs.cluster.controllers());
      }

      graphs.cluster.machines().forEach(each -> each.unmount(World.SHARED + "/" + gone));
      graphs.erase(graphs.cluster.workers());

      assertThat(graphs.export(column)).isEqualTo(values);
      graphs.cluster.machines().forEach(each -> each.setMounted(true));
      graphs.ask(graphs.drop(KeptInfo.BASE));
      graphs.runFor(90);
      assertThat(graphs.world.shared().filesUnder(World.SHARED + "/old")).isEmpty();
      assertThat(graphs.world.shared().filesUnder(World.SHARED + "/new")).isEmpty();
    }
  }

  @Test
  void columnTakesItsGraphToAStoreThatHasJustBeenEmptied() {
    try (KeptGraphs graphs = withColumns(1, World.SHARED + "/store")) {
      graphs.runFor(5);
      graphs.world.shared().filesUnder(graphs.store).forEach(graphs.world.shared()::lose);
      graphs.run(CHANGES.get(1));
      graphs.store = "";

      graphs.erase(graphs.cluster.workers());

      assertThat(graphs.export("pr"))
          .isEqualTo(graphs.outputOf("pagerank --input links --ids text --iterations 3"));
    }
  }

  @Test
  void lostAndDroppedGraphOnWhichAServingJobBeganHoldsUpNoDrain() {
    try (KeptGraphs graphs = withColumns(1, "")) {
      List<Long> counted = new ArrayList<>();
      graphs.cluster.offer(
          "serving",
          () ->
              (tables, options) -> {
                Graph graph =
                    Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.FOLLOW));
                ServedTable.declare(
                    tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
                return controller -> {
                  counted.add(graph.edgeCount(controller));
                  controller.serveForever();
                };
              });
      graphs.store = World.SHARED + "/store";
      Submission job = graphs.start("serving --graph web");
      graphs.runFor(30);
      graphs.erase(graphs.cluster.workers());
      graphs.ask(graphs.drop(KeptInfo.BASE));
      graphs.runFor(60);
      counted.clear();

      assertThat(
              graphs.ask(
                  new Request.Drain(graphs.cluster.nameOf(graphs.cluster.workers().getFirst()))))
          .isInstanceOf(Reply.Accepted.class);

      graphs.await(() -> !counted.isEmpty());
      assertThat(counted).containsOnly(602L);
      assertThat(job.failure()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyAnOperatorGoesBackToAnOlderCopyInTheStore(int change) {
    try (KeptGraphs graphs = withColumns(1, World.SHARED + "/store")) {
      List<Object> before = contentsOf(graphs);
      graphs.runFor(30);
      keepAheadOfTheStore(graphs, CHANGES.get(change));
      Request rollback =
          new Request.RollBackKept(
              "web",
              graphs
                  .web()
                  .orElseThrow()
                  .versionsOf(piece -> piece.inStore() == Status.InStore.NOT_YET));
      assertThat(graphs.ask(rollback).toString()).contains("can be read");

      graphs.erase(graphs.cluster.workers());
      graphs.cluster.workers().forEach(Machine::allowSharedWrites);
      Submission reader = graphs.start("export --graph web --columns pr --output stale");
      graphs.runFor(45);

      assertThat(reader.state().stopped()).isFalse();
      assertThat(reader.events().toString()).contains("no good copy");
      assertThat(graphs.web().orElseThrow().versionsOf(piece -> piece.copies() == 0))
          .containsKey("pr");
      assertThat(graphs.web().orElseThrow().older())
          .extracting(KeptInfo.Piece::name)
          .contains("pr");
      reader.cancel();
      assertThat(graphs.ask(rollback)).isInstanceOf(Reply.Accepted.class);
      assertThat(contentsOf(graphs)).isEqualTo(before);
    }
  }

  @Test
  void backupHoldsTheGraphWithAllItsColumns() {
    try (KeptGraphs graphs = withColumns(1, "")) {
      List<Object> before = contentsOf(graphs);
      String location = World.SHARED + "/backup";
      graphs.world.shared().makeDirectory(location);
      var backup =
          (Reply.BackedUp)
              transfer(graphs, new Request.BackUp(1, "web", Request.BackUp.Kind.ANY, location));
      graphs.erase(graphs.cluster.workers());

      assertThat(
              transfer(graphs, new Request.Restore(2, "web", location, backup.backup(), false))
                  .toString())
          .contains("kept graph named web already");
      assertThat(transfer(graphs, new Request.Restore(3, "web", location, backup.backup(), true)))
          .isInstanceOf(Reply.Accepted.class);

      assertThat(contentsOf(graphs)).isEqualTo(before);
    }
  }

  /** Leaves the records as format 9 could: the new pieces are live, and the store lacks them. */
  private static void keepAheadOfTheStore(KeptGraphs graphs, String change) {
    Map<String, byte[]> metadata = graphs.cluster.ensemble().metadata();
    Map<String, byte[]> before = Map.copyOf(metadata);
    Submission job = graphs.start(change);
    graphs.await(() -> !Arrays.equals(metadata.get("kept-inputs"), before.get("kept-inputs")));
    graphs.cluster.ensemble().depose(0);
    graphs.cluster.workers().forEach(Machine::refuseSharedWrites);
    metadata.replaceAll(
        (key, value) -> {
          if (!key.startsWith(StoreCopy.KEY) || before.containsKey(key)) {
            return value;
          }
          var made = Wire.decode(StoreCopy.Recorded.class, value);
          return Wire.encode(
              StoreCopy.Recorded.class,
              new StoreCopy.Recorded(
                  made.dataset(), made.directory(), Optional.empty(), 0, Volumes.NONE, false));
        });
    graphs.requireDone(job);
  }

  private static Reply transfer(KeptGraphs graphs, Request.OfBackups request) {
    Reply reply = graphs.ask(request);
    for (int polls = 0; reply instanceof Reply.Transferring && polls < 100; polls++) {
      graphs.runFor(1);
      reply = graphs.ask(new Request.PollTransfer(request.id()));
    }
    return reply;
  }

  private static Clean runClean(String change) {
    try (KeptGraphs graphs = withColumns(0, "")) {
      List<Object> before = contentsOf(graphs);
      long start = graphs.world.eventQueue().now();
      begin(graphs, change).ifPresentOrElse(graphs::requireDone, graphs::web);
      long nanos = graphs.world.eventQueue().now() - start;
      graphs.runFor(1);
      List<Object> after = contentsOf(graphs);
      assertThat(after).isNotEqualTo(before);
      return new Clean(before, after, nanos);
    }
  }

  private static KeptGraphs withColumns(long seed, String store) {
    KeptGraphs graphs = new KeptGraphs(seed);
    graphs.store = store;
    graphs.writeCrawl(true);
    graphs.run("import --input links --ids text --keep web");
    graphs.run("pagerank --graph web --iterations 2 --into pr");
    graphs.run("components --graph web --into label");
    return graphs;
  }

  private static Optional<Submission> begin(KeptGraphs graphs, String change) {
    if (change.equals(DROP)) {
      graphs.client.ask(graphs.drop(KeptInfo.BASE), _ -> {});
      return Optional.empty();
    }
    return Optional.of(graphs.start(change));
  }

  /** The columns with their values, and the edges as far as ranks show them. */
  private static List<Object> contentsOf(KeptGraphs graphs) {
    if (graphs.web().isEmpty()) {
      return List.of();
    }
    List<String> columns = graphs.columns();
    return List.of(
        columns,
        columns.isEmpty() ? Map.of() : graphs.export(String.join(",", columns)),
        graphs.outputOf("pagerank --graph web --iterations 2"),
        graphs.outputOf("pagerank --graph web --iterations 2 --reverse"));
  }

  private static List<Machine> twoOf(List<Machine> workers, SeededRandom random) {
    List<Machine> left = new ArrayList<>(workers);
    return List.of(left.remove(random.below(left.size())), left.remove(random.below(left.size())));
  }

  private static void restart(Cluster cluster, List<Machine> machines) {
    machines.forEach(Machine::cutPower);
    machines.forEach(cluster::start);
  }
}
