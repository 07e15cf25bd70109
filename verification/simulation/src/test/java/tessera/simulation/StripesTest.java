package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.store.Manifest;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Every way of losing two disks, under a checkpoint all of whose checkpoint files are striped. */
@Execution(ExecutionMode.CONCURRENT)
class StripesTest {
  private static final String LINKS = "/shared/links";
  private static final int PARTITIONS = 36;
  private static final int ROUNDS = 12;

  /** A narrow window makes the cells small, so that each segment spans several rows. */
  private static final int IN_FLIGHT_BYTES = 300;

  private static final ClusterShape DIRECT = shape(6, 80);
  private static final ClusterShape GRID = shape(36, 1);

  private static final SingleJobRun JOB =
      new SingleJobRun(
          PageRank::new,
          List.of("--input", LINKS, "--iterations", "" + ROUNDS),
          Map.of(LINKS, randomLinks()));
  private static final List<String> CLEAN = ranks(JOB.run(1, PARTITIONS, 1, _ -> {}));

  /** What can happen to a worker's checkpoint files. */
  private enum Harm {
    GONE,
    EMPTY,
    CORRUPT;

    void strike(Cluster cluster, Machine worker) {
      worker.kill();
      Disk disk = worker.disk();
      if (this == CORRUPT) {
        disk.filesUnder(Cluster.STATE + "/checkpoint-files").forEach(disk::corrupt);
      } else {
        disk.erase();
      }
      if (this != GONE) {
        cluster.start(worker);
      }
    }
  }

  @Test
  void anyTwoDisksCanBeLostOrCorruptInTheMiddleOfTheNextCheckpoint() {
    List<Event> all = new ArrayList<>();
    for (int pair = 0; pair < 6 * 6; pair++) {
      for (int harms = 0; harms < 3 * 3 && pair / 6 < pair % 6; harms++) {
        Map<Integer, Harm> victims =
            Map.of(pair / 6, Harm.values()[harms / 3], pair % 6, Harm.values()[harms % 3]);
        all.addAll(
            survive(
                DIRECT,
                100 * pair + harms,
                (cluster, _) ->
                    victims.keySet().stream()
                        .sorted()
                        .forEach(
                            at -> victims.get(at).strike(cluster, cluster.workers().get(at)))));
      }
    }
    assertThat(all).anyMatch(event -> event.kind().equals("bad_copy"));
  }

  @Test
  void onAGridACheckpointFileIsRebuiltWithoutItsWriterAndAnyOtherHolder() {
    for (int other = 1; other < 6; other++) {
      List<Integer> victims = List.of(0, other);
      survive(GRID, other, (cluster, checkpointFile) -> lose(cluster, checkpointFile, victims));
    }
  }

  @Test
  void aThirdLostDiskCostsTheCheckpointButNotTheAnswer() {
    List<Event> events =
        run(
            DIRECT,
            1,
            (cluster, checkpointFile) -> lose(cluster, checkpointFile, List.of(0, 1, 2)));

    assertThat(events).anyMatch(event -> event.kind().equals("checkpoint_lost"));
  }

  /** Four and six workers have no spare holder, and write fewer stripes or none. */
  @ParameterizedTest
  @CsvSource({"4, hung", "4, full", "6, hung", "6, full", "9, hung", "9, full"})
  void checkpointsAvoidAnUnwritableDiskAndStillSurviveTwoLosses(int workers, String trouble) {
    List<Manifest> recorded = new ArrayList<>();
    SingleJobRun.Ending ending =
        JOB.run(
            shape(workers, 80),
            PARTITIONS,
            workers,
            stage -> {
              Cluster cluster = stage.cluster();
              Machine sick = cluster.workers().get(1);
              // Any sooner, and the worker could not read its disk to start.
              cluster.world().eventQueue().runFor(EventQueue.SECOND);
              if (trouble.equals("hung")) {
                sick.disk().health().stall(10_000 * EventQueue.SECOND);
              } else {
                // Any sooner, and the worker could not load its input, and would be left out.
                stage
                    .submission()
                    .onEvent(
                        event -> {
                          if (event.kind().equals("loaded")) {
                            var _ = sick.disk().health().fill();
                          }
                        });
              }
              cluster.world().addObserver(new LossOfTwoAfterFirstCheckpoint(cluster, recorded));
              // Rounds must outlast the wait for a slow holder.
              cluster.workers().forEach(worker -> worker.setSlowness(10));
            });
    assertThat(ranks(ending)).isEqualTo(CLEAN);
    assertThat(ending.events().stream().map(Event::kind))
        .contains("recovery")
        .doesNotContain("checkpoint_lost");
    assertThat(recorded.getFirst().files())
        .hasSize(workers)
        .noneMatch(checkpointFile -> checkpointFile.holders().contains("worker-1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void workerWhoseDiskIsTooFullToLoadIsLeftOut(int workers) {
    SingleJobRun.Ending ending = runWithFullDisks(workers, 1, 2).requireDone();

    assertThat(ranks(ending)).isEqualTo(CLEAN);
    assertThat(ending.events())
        .anyMatch(event -> event.get("message").orElse("").startsWith("worker-1 is left out"));
  }

  @Test
  void jobFailsAndSaysWhyIfEveryDiskIsTooFullToLoad() {
    assertThat(runWithFullDisks(4, 0, 4).failure().orElseThrow().message())
        .contains("No space left");
  }

  private static SingleJobRun.Ending runWithFullDisks(int workers, int from, int to) {
    return JOB.run(
        shape(workers, 80),
        Math.max(workers, PARTITIONS),
        workers,
        stage -> {
          stage.cluster().world().eventQueue().runFor(EventQueue.SECOND);
          for (Machine worker : stage.cluster().workers().subList(from, to)) {
            var _ = worker.disk().health().fill();
            // Or it would need no disk, and the job could finish on it.
            worker
                .process()
                .orElseThrow()
                .children()
                .forEach(child -> child.process().localDisk().keepNothingOnTheHeap());
          }
        });
  }

  /** Its segments are longer than a worker may hold at once, so they are copied in parts. */
  @ParameterizedTest
  @EnumSource(names = {"GONE", "EMPTY"})
  void stripesOfAFailedJobAreRepairedBeforeTwoMoreDisksAreLost(Harm harm) {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, DIRECT);
      AtomicBoolean broken = new AtomicBoolean();
      cluster.workers().forEach(worker -> worker.setSlowness(10));
      Submission job = failAfter(8, cluster, broken);
      assertThat(recordedFiles(cluster)).hasSize(6).allMatch(Manifest.SavedFile::isStriped);

      for (int first : new int[] {0, 2}) {
        cluster.workers().subList(first, first + 2).forEach(worker -> harm.strike(cluster, worker));
        world.eventQueue().runFor(30 * EventQueue.SECOND);
      }
      broken.set(false);
      job.resume();
      world.eventQueue().runUntil(() -> job.state().stopped(), 60 * EventQueue.SECOND);

      assertThat(job.events().stream().map(Event::kind)).doesNotContain("checkpoint_lost");
      SingleJobRun.Ending ending =
          new SingleJobRun.Ending(
              job.state(),
              job.failure(),
              job.events(),
              world.shared().filesIn(SingleJobRun.OUTPUT));
      assertThat(ranks(ending)).isEqualTo(CLEAN);
    }
  }

  @Test
  void corruptStripesOfTheRightLengthAreReplacedAndSoundOnesAreNot() {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, DIRECT);
      cluster.workers().forEach(worker -> worker.setSlowness(10));
      failAfter(8, cluster, new AtomicBoolean());
      List<Manifest.SavedFile> sound = recordedFiles(cluster);
      world.eventQueue().runFor(30 * EventQueue.SECOND);
      assertThat(recordedFiles(cluster)).isEqualTo(sound).allMatch(Manifest.SavedFile::isStriped);

      // Another stripe of each file, and of the last the parity.
      for (int holder = 1; holder < 6; holder++) {
        Manifest.SavedFile file = sound.get(holder);
        for (Machine worker : cluster.workers()) {
          if (cluster.nameOf(worker).equals(file.holders().get(holder))) {
            worker.disk().filesUnder(Cluster.STATE).stream()
                .filter(path -> path.endsWith(file.name().fileName()))
                .forEach(worker.disk()::corrupt);
          }
        }
      }
      cluster.workers().forEach(Machine::kill);
      cluster.workers().forEach(cluster::start);
      world.eventQueue().runFor(30 * EventQueue.SECOND);

      assertThat(recordedFiles(cluster))
          .contains(sound.getFirst())
          .doesNotContainAnyElementsOf(sound.subList(1, 6));
    }
  }

  private static List<Manifest.SavedFile> recordedFiles(Cluster cluster) {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("checkpoint-"))
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
        .toList();
  }

  private static Submission failAfter(int round, Cluster cluster, AtomicBoolean broken) {
    World world = cluster.world();
    JOB.inputs().forEach(world.shared()::put);

    cluster.offer("job", () -> failingWhile(broken));
    List<String> options = new ArrayList<>(JOB.options());
    options.addAll(List.of("--output", SingleJobRun.OUTPUT));
    Submission job =
        new Submission(
            cluster,
            new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 6, 1, "", 6, 0));
    job.onRound(round, () -> broken.set(job.events().stream().noneMatch(StripesTest::isFailure)));
    job.submit();
    world.eventQueue().runUntil(() -> job.state().stopped(), 60 * EventQueue.SECOND);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    return job;
  }

  private static boolean isFailure(Event event) {
    return event.kind().equals("failed");
  }

  private static Job failingWhile(AtomicBoolean broken) {
    return Interception.of(
        new PageRank(),
        (method, arguments) -> {
          if (method.equals("kernel")) {
            arguments[2] = failingWhile(broken, (Kernel.Body<?>) arguments[2]);
          }
        });
  }

  private static <A> Kernel.Body<A> failingWhile(AtomicBoolean broken, Kernel.Body<A> body) {
    return (partition, argument) -> {
      if (broken.get()) {
        throw new IllegalStateException("the kernel was told to fail");
      }
      body.run(partition, argument);
    };
  }

  private record LossOfTwoAfterFirstCheckpoint(Cluster cluster, List<Manifest> recorded)
      implements Observer {
    @Override
    public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
      puts.forEach(
          (key, value) -> {
            if (key.startsWith("checkpoint-") && recorded.isEmpty()) {
              recorded.add(Wire.decode(Manifest.class, value));
              Manifest.SavedFile checkpointFile = recorded.getFirst().files().getFirst();
              cluster
                  .world()
                  .eventQueue()
                  .after(0, () -> lose(cluster, checkpointFile, List.of(0, 1)));
            }
          });
    }
  }

  private static void lose(
      Cluster cluster, Manifest.SavedFile checkpointFile, List<Integer> holders) {
    List<String> names = holders.stream().map(checkpointFile.holders()::get).toList();
    cluster.workers().stream()
        .filter(worker -> names.contains(cluster.nameOf(worker)))
        .forEach(worker -> Harm.GONE.strike(cluster, worker));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneFullAndOneHungDiskAmongSevenStopNoCheckpoint(int hung) {
    List<String> rounds = List.of("--input", LINKS, "--iterations", "300");
    SingleJobRun.Ending ending =
        new SingleJobRun(PageRank::new, rounds, Map.of(LINKS, randomLinks()))
            .run(
                shape(7, 80),
                PARTITIONS,
                1,
                stage ->
                    stage
                        .cluster()
                        .world()
                        .addObserver(
                            new Ambush(
                                stage.cluster(),
                                (cluster, _) -> {
                                  var _ = cluster.workers().getFirst().disk().health().fill();
                                  cluster
                                      .workers()
                                      .get(hung)
                                      .disk()
                                      .health()
                                      .stall(1000 * EventQueue.SECOND);
                                })));

    assertThat(ending.events()).extracting(Event::kind).doesNotContain("fault");
    assertThat(ending.requireDone().events())
        .filteredOn(event -> event.kind().equals("checkpoint"))
        .hasSizeGreaterThan(10)
        .allSatisfy(event -> assertThat(event.get("survives_lost_disks")).contains("2"));
  }

  private static List<Event> survive(
      ClusterShape shape, long seed, BiConsumer<Cluster, Manifest.SavedFile> fault) {
    List<Event> events = run(shape, seed, fault);
    List<String> kinds = events.stream().map(Event::kind).toList();
    assertThat(kinds).contains("recovery").doesNotContain("checkpoint_lost");
    int recovery = kinds.indexOf("recovery");
    assertThat(events.get(recovery).get("from_round").orElseThrow()).isNotEqualTo("0");
    assertThat(events.subList(recovery, events.size()))
        .filteredOn(event -> event.kind().equals("checkpoint"))
        .isNotEmpty()
        .allSatisfy(event -> assertThat(event.get("survives_lost_disks")).contains("2"));
    return events;
  }

  /**
   * Strikes as the first file after a recorded checkpoint is made durable, and checks the ranks.
   */
  private static List<Event> run(
      ClusterShape shape, long seed, BiConsumer<Cluster, Manifest.SavedFile> fault) {
    SingleJobRun.Ending ending =
        JOB.run(
            shape,
            PARTITIONS,
            seed,
            stage -> stage.cluster().world().addObserver(new Ambush(stage.cluster(), fault)));
    assertThat(ranks(ending)).hasSizeGreaterThan(3900).isEqualTo(CLEAN);
    return ending.events();
  }

  /** In order, since where the parts are cut depends on the number of workers. */
  private static List<String> ranks(SingleJobRun.Ending ending) {
    return Lines.ofParts(ending.requireDone().files());
  }

  private static final class Ambush implements Observer {
    private final Cluster cluster;
    private final BiConsumer<Cluster, Manifest.SavedFile> fault;
    private boolean struck;

    Ambush(Cluster cluster, BiConsumer<Cluster, Manifest.SavedFile> fault) {
      this.cluster = cluster;
      this.fault = fault;
    }

    @Override
    public void committed(Machine machine, Disk disk, String location) {
      if (struck || !location.contains("/checkpoint-files/")) {
        return;
      }
      cluster.ensemble().metadata().entrySet().stream()
          .filter(entry -> entry.getKey().startsWith("checkpoint-"))
          .map(entry -> Wire.decode(Manifest.class, entry.getValue()).files())
          .forEach(this::strike);
    }

    private void strike(List<Manifest.SavedFile> checkpointFiles) {
      struck = true;
      assertThat(checkpointFiles).allMatch(Manifest.SavedFile::isStriped);
      cluster
          .world()
          .eventQueue()
          .after(0, () -> fault.accept(cluster, checkpointFiles.getFirst()));
    }
  }

  private static ClusterShape shape(int workers, int maxDirect) {
    return new ClusterShape(
        1,
        workers,
        1,
        0,
        2 * EventQueue.SECOND,
        new ShuffleSettings(3, maxDirect, 64, IN_FLIGHT_BYTES, ShuffleSettings.DEFAULT.costs()));
  }

  private static byte[] randomLinks() {
    Random random = new Random(1);
    return IntStream.range(0, 12_000)
        .mapToObj(_ -> random.nextInt(4000) + " " + random.nextInt(4000) + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
