package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.LocalDisk;
import tessera.core.step.Aborted;
import tessera.protocol.Frames;
import tessera.protocol.Wire;

class StagesTest {
  private static final int MAPS = 24;
  private static final int BUCKETS = 8;

  /** Task t gives bucket b the number 100 t + b. */
  private static final Stage MAP = Stage.of("map", new byte[0], MAPS);

  /** Each bucket adds up what it is given. */
  private static final Stage SUM = Stage.of("sum", new byte[0], BUCKETS).reading(MAP);

  private static final List<Long> SUMS =
      LongStream.range(0, BUCKETS)
          .map(b -> 100L * MAPS * (MAPS - 1) / 2 + MAPS * b)
          .boxed()
          .toList();

  private final MemoryDisk disk = new MemoryDisk();
  private final Queue<String> ran = new ConcurrentLinkedQueue<>();
  private BiConsumer<StageRunner, Task> beforeMap = (_, _) -> {};

  @Test
  void consumersGetTheirSectionsOfAllResults() {
    assertThat(sums(new Stages(new ThreadedWorkers(workers(4))))).isEqualTo(SUMS);
  }

  @Test
  void laterEpochRunsNothingThatWorkersHold() {
    List<StageRunner> workers = workers(4);
    sums(epoch(workers));

    assertThat(sums(epoch(workers.reversed()))).isEqualTo(SUMS);
    assertThat(ran).isEmpty();
  }

  @Test
  void deathCostsOnlyTheResultsThatTheWorkerHeld() {
    List<StageRunner> workers = workers(4);
    sums(epoch(workers));

    assertThat(sums(epoch(workers.subList(1, 4)))).isEqualTo(SUMS);
    assertThat(ran)
        .containsExactlyInAnyOrder(
            "map 0", "map 1", "map 2", "map 3", "map 4", "map 5", "sum 0", "sum 1");
  }

  @Test
  void lostResultThatNothingMissingReadsIsNotComputedAgain() {
    List<StageRunner> workers = workers(4);
    Stage onLast = SUM.preferring(_ -> 3);
    epoch(workers).require(onLast);

    assertThat(sums(epoch(workers.subList(1, 4)))).isEqualTo(SUMS);
    assertThat(ran).isEmpty();
  }

  @Test
  void taskThatListsItsInputsNeedsAndReadsOnlyThoseAndRunsWhereTheyAre() {
    Stage pairs =
        Stage.of("sum", new byte[0], 2).reading(MAP, task -> new int[] {20 * task, 20 * task + 1});
    ThreadedWorkers steps = inTurn(workers(2));
    Stages stages = new Stages(steps);

    assertThat(stages.summaries(pairs).stream().map(StagesTest::number))
        .containsExactly(100L, 4102L);
    assertThat(ran)
        .containsExactlyInAnyOrder("map 0", "map 1", "map 20", "map 21", "sum 0", "sum 1");
    assertThat(steps.answeredBytes).hasValue(0);
  }

  @Test
  void taskWaitsForItsOwnInputsAloneAndThenGoesFirst() {
    List<StageRunner> workers = workers(3);
    epoch(workers).require(MAP);
    Stage each = Stage.of("sum", new byte[0], BUCKETS).reading(MAP, task -> new int[] {3 * task});

    epoch(workers.subList(1, 3)).require(each.preferring(_ -> 0));

    // The second worker has map 6, and gets its turn only when the first must wait.
    List<String> order = List.copyOf(ran);
    assertThat(order).hasSize(3 + BUCKETS).endsWith("map 6", "sum 2");
    assertThat(order.indexOf("sum 0")).isLessThan(order.indexOf("sum 4"));
  }

  @Test
  void interruptedStepKeepsTheTasksThatHadEnded() {
    List<StageRunner> workers = workers(2);
    ThreadedWorkers steps = inTurn(workers);
    beforeMap = (_, _) -> steps.aborted = ran.size() == 15;
    assertThatThrownBy(() -> new Stages(steps).require(SUM)).hasCauseInstanceOf(Aborted.class);

    beforeMap = (_, _) -> {};
    assertThat(sums(epoch(workers))).isEqualTo(SUMS);
    assertThat(ran).filteredOn(task -> task.startsWith("map")).hasSize(MAPS - 14);
  }

  @Test
  void droppedSideResultsAreMadeAgainOnlyWhenTheyAreRead() {
    List<StageRunner> workers = workers(2);
    beforeMap = (_, task) -> task.sideOutput().add(0, bytes(task.index()), 0, Long.BYTES);
    Stage both =
        Stage.of("sum", new byte[0], 1).reading(MAP.side(), _ -> new int[] {3, 20}).reading(MAP);
    Stages first = epoch(workers);
    assertThat(number(first.summaries(both).getFirst())).isEqualTo(23);
    assertThat(ran).hasSize(MAPS + 1);
    int files = disk.open.get();
    first.drop(MAP.side());
    assertThat(disk.open).hasValueLessThan(files);

    assertThat(sums(epoch(workers))).isEqualTo(SUMS);
    assertThat(ran).hasSize(BUCKETS);
    assertThat(number(epoch(workers).summaries(both.identifiedBy(1)).getFirst())).isEqualTo(23);
    assertThat(ran).containsExactlyInAnyOrder("map 3", "map 20", "sum 0");
  }

  @Test
  void independentStagesRunInOneStep() {
    ThreadedWorkers steps = inTurn(workers(3));
    new Stages(steps).require(MAP, MAP.identifiedBy(1));

    assertThat(ran).hasSize(2 * MAPS);
    assertThat(steps.steps).as("a survey and a wave").isEqualTo(2);
  }

  @Test
  void fastWorkerStealsAndEachTaskRunsOnce() {
    ThreadedWorkers steps = inTurn(workers(3));
    steps.sharing = true;
    Stages stages = new Stages(steps);
    stages.require(MAP);

    assertThat(ran).hasSize(MAPS).doesNotHaveDuplicates();
    assertThat(stages.holders(MAP)).containsOnly(0);
    assertThat(stages.plannedWorkers(MAP)).isSorted().containsOnly(0, 1, 2);
  }

  @Test
  @org.junit.jupiter.api.Timeout(60)
  void stragglerIsRunTwiceAndTheLoserIsCancelled() {
    List<StageRunner> workers = workers(2);
    CompletableFuture<Integer> stuck = new CompletableFuture<>();
    beforeMap =
        (worker, task) -> {
          if (worker == workers.getLast()) {
            stuck.complete(task.index());
            while (true) {
              task.thread().checkAborted();
            }
          }
          stuck.join();
        };
    Stages stages = new Stages(new ThreadedWorkers(workers));

    assertThat(sums(stages)).isEqualTo(SUMS);
    assertThat(ran).filteredOn(task -> task.equals("map " + stuck.join())).hasSize(2);
    assertThat(stages.holders(MAP)).containsOnly(0);
  }

  @Test
  void resultThatTwoWorkersHoldIsReadOnce() {
    List<StageRunner> workers = workers(4);
    epoch(workers.subList(0, 2)).require(MAP);
    epoch(workers.subList(2, 4)).require(MAP);

    assertThat(sums(epoch(workers))).isEqualTo(SUMS);
  }

  @Test
  void placingCopiesWhatIsHeldAndComputesWhatIsNot() {
    List<StageRunner> workers = workers(3);
    epoch(workers).place(MAP, task -> task < 12 ? 0 : Stages.NOBODY);

    Stages stages = epoch(workers);
    stages.place(MAP, _ -> 2);
    assertThat(ran).hasSize(12).doesNotContain("map 11");
    assertThat(stages.holders(MAP)).containsOnly(2);

    assertThat(sums(epoch(workers.subList(2, 3)))).isEqualTo(SUMS);
    assertThat(ran).noneMatch(task -> task.startsWith("map"));
  }

  @Test
  void longSectionComesInManyAnswersAndInOrder() {
    List<StageRunner> workers = workers(2);
    for (StageRunner worker : workers) {
      worker.define(
          "count",
          (_, _) ->
              task -> {
                for (long key = 999; key >= 0; key--) {
                  task.output().add(0, 10 * key, 10 * key + 25, key, new byte[100], 0, 100);
                }
                return new byte[0];
              });
      worker.define(
          "list",
          (_, _) ->
              task -> {
                long[] tags = task.read(0, 0, 1000, 5000).stream().mapToLong(Block::tag).toArray();
                return Wire.encode(long[].class, tags);
              });
    }
    ThreadedWorkers steps = inTurn(workers);
    steps.heapBytes = 1 << 20;
    Stage list = Stage.of("list", new byte[0], 1).reading(Stage.of("count", new byte[0], 4));

    assertThat(Wire.decode(long[].class, new Stages(steps).summaries(list).getFirst()))
        .isEqualTo(LongStream.range(0, 4).flatMap(_ -> LongStream.rangeClosed(98, 500)).toArray());
  }

  @Test
  void decisionIsMadeOnceAndReachesNewcomers() throws IOException {
    List<StageRunner> workers = workers(3);
    decide(workers.subList(0, 1), 7, 1);

    assertThat(decide(workers.subList(0, 2), 7, 2)).isEqualTo(1);
    assertThat(decide(workers.subList(1, 2), 7, 3)).isEqualTo(1);
    assertThat(decide(workers.subList(1, 2), 8, 4)).isEqualTo(4);

    decide(workers.subList(2, 3), 7, 5);
    assertThat(decide(workers, 7, 6)).as("of most").isEqualTo(1);
  }

  @Test
  void droppingAStageClosesItsFilesUnlessAnotherResultSharesThem() {
    List<StageRunner> workers = workers(1);
    workers
        .getFirst()
        .define(
            "index",
            (_, _) ->
                task -> {
                  task.read(0, 3).forEach(block -> task.output().add(0, 0, 0, 0, block.bytes()));
                  return new byte[0];
                });
    Stage index = Stage.of("index", new byte[0], 1).reading(MAP);
    Stages stages = epoch(workers);
    stages.require(index);
    stages.drop(MAP);

    assertThat(stages.summaries(Stage.of("sum", new byte[0], 1).reading(index)).getFirst())
        .isEqualTo(bytes(SUMS.get(3)));

    epoch(workers).dropUnused();
    assertThat(disk.open).hasValue(0);
  }

  @Test
  void summariesComeInMessagesThatFit() {
    List<StageRunner> workers = workers(2);
    workers.forEach(each -> each.define("large", (_, _) -> _ -> new byte[1 << 20]));
    ThreadedWorkers steps = inTurn(workers);

    assertThat(new Stages(steps).summaries(Stage.of("large", new byte[0], 60))).hasSize(60);
    assertThat(steps.longestMessage).isLessThan(Frames.MAX_VALUE_BYTES / 2);
  }

  @Test
  void scanIgnoresWhatAnAbsentWorkerReadOfOtherBytesAndRefusesToReadThemAgain() throws IOException {
    long[] checksum = {1};
    List<StageRunner> workers = workers(3);
    for (StageRunner worker : workers) {
      worker.define(
          "scan",
          (_, _) ->
              ScanStage.work(
                  _ -> _ -> new SplitRead.Outcome(checksum[0], BadRecords.NONE, new byte[0])));
    }
    Scan.Source source = _ -> List.of(List.of(new Split("file", 0, 9, 9, "1", List.of())));
    ScanStage.first(epoch(workers.subList(0, 1)), "scan", new byte[0], source).read();
    checksum[0] = 2;
    Scan.Fingerprint settled =
        ScanStage.first(epoch(workers.subList(1, 2)), "scan", new byte[0], source)
            .read()
            .fingerprint();

    Stages all = epoch(workers);
    Stage again = ScanStage.again(all, "scan", new byte[0], source, settled, "in").stage();
    assertThat(all.holders(again)).containsExactly(1);

    checksum[0] = 3;
    assertThatThrownBy(() -> epoch(workers.subList(2, 3)).require(again))
        .hasMessageStartingWith("file: the input changed");
  }

  /** A trillion links: 32 tasks for each of 4,000 threads, and 4 partitions for each worker. */
  @Test
  void thousandWorkersWithAnEighthOfAMillionTasksNeedFewStepsAndSmallMessages() {
    List<StageRunner> workers = workers(1000);
    for (StageRunner worker : workers) {
      worker.define("empty", (_, _) -> task -> bytes(task.index()));
    }
    Stage scan = Stage.of("empty", new byte[0], 128_000);
    Stage build = Stage.of("empty", new byte[0], 4000).reading(scan);
    ThreadedWorkers first = inTurn(workers);
    new Stages(first).require(build);

    ThreadedWorkers second = inTurn(workers.subList(100, 1000));
    Stages recovered = new Stages(second);
    assertThat(recovered.holders(scan)).contains(Stages.NOBODY);
    recovered.require(build);

    assertThat(recovered.holders(build)).doesNotContain(Stages.NOBODY);
    assertThat(List.of(first.steps, second.steps)).containsOnly(2);
    assertThat(Math.max(first.longestMessage, second.longestMessage)).isLessThan(32 * 132_000);
  }

  @Test
  void taskGoesOnIntoTheNextEpochAndRunsOnce() {
    List<StageRunner> workers = workers(2);
    Semaphore gate = endEpochInFirstTask(workers.getFirst());
    ThreadedWorkers next = inTurn(workers.reversed());
    next.onSleep = _ -> gate.release();

    assertThat(sums(new Stages(next))).isEqualTo(SUMS);
    assertThat(ran).hasSize(MAPS + BUCKETS).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2"})
  void placedTaskGoesOnIntoTheNextEpochIfItReadsOnlyResults(boolean onlyResults, int runs) {
    Stage one = Stage.of("map", new byte[0], 1);
    Stage placed = onlyResults ? one.readingOnlyResults() : one;
    List<StageRunner> workers = workers(1);
    Semaphore gate = new Semaphore(onlyResults ? 0 : 1);
    ThreadedWorkers first = inTurn(workers);
    first.detaching = true;
    beforeMap =
        (_, _) -> {
          beforeMap = (_, _) -> {};
          first.aborted = true;
          gate.acquireUninterruptibly();
        };
    assertThatThrownBy(() -> new Stages(first).place(placed, _ -> 0))
        .hasCauseInstanceOf(Aborted.class);

    ThreadedWorkers next = inTurn(workers);
    next.onSleep = _ -> gate.release();
    new Stages(next).place(placed, _ -> 0);

    assertThat(ran).hasSize(runs);
  }

  @Test
  void taskThatWaitsForLostResultsHasFetchedTheOthersMeanwhile() {
    List<StageRunner> workers = workers(3);
    Stage map = MAP.preferring(task -> task == 0 ? 2 : 1);
    epoch(workers).require(map);
    Stage sum =
        Stage.of("sum of keys", new byte[0], BUCKETS)
            .reading(MAP.preferring(_ -> 1))
            .preferring(_ -> 0);
    ThreadedWorkers steps = inTurn(workers.subList(0, 2));
    AtomicLong early = new AtomicLong();
    beforeMap = (_, _) -> early.set(steps.answeredBytes.get());

    assertThat(new Stages(steps).summaries(sum).stream().map(StagesTest::number)).isEqualTo(SUMS);
    assertThat(early.get())
        .isGreaterThan(steps.answeredBytes.get() * 9 / 10)
        .isLessThan(steps.answeredBytes.get());
  }

  @Test
  @org.junit.jupiter.api.Timeout(60)
  void sequelFillsTheWaitForLostResultsAndYieldsToTheTasksThatReadThem() {
    List<StageRunner> workers = workers(2);
    Stage sum = Stage.of("sum", new byte[0], 1).reading(MAP.preferring(_ -> 1));
    ThreadedWorkers steps = new ThreadedWorkers(workers);
    steps.sharing = false;
    Stages stages = new Stages(steps);
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    beforeMap = (_, _) -> begun.join();
    StageRunner.Sequel.Body endless =
        threads ->
            threads.forEach(
                1,
                (thread, _) -> {
                  ran.add("sequel");
                  if (!begun.complete(true)) {
                    return;
                  }
                  while (true) {
                    thread.checkAborted();
                  }
                });
    workers
        .getFirst()
        .goOnWith(
            Optional.of(
                new StageRunner.Sequel(sum.identity(), "", () -> !begun.isDone(), endless)));

    stages.place(sum, _ -> 0);

    assertThat(ran)
        .filteredOn(task -> !task.startsWith("map"))
        .containsExactly("sequel", "sum 0", "sequel");
  }

  @Test
  void fewLostSplitsAreReadByWorkersThatHaveReadOthers() throws IOException {
    List<StageRunner> workers = workers(12);
    for (StageRunner worker : workers) {
      worker.define(
          "scan",
          (_, _) ->
              ScanStage.work(_ -> _ -> new SplitRead.Outcome(1, BadRecords.NONE, new byte[0])));
    }
    Scan.Source source =
        _ ->
            List.of(
                IntStream.range(0, 24)
                    .mapToObj(i -> new Split("file " + i, 0, 9, 9, "1", List.of()))
                    .toList());
    ScanStage.first(epoch(workers.subList(6, 12)), "scan", new byte[0], source).read();

    Stages next = epoch(workers.subList(0, 11));
    ScanStage scan = ScanStage.first(next, "scan", new byte[0], source);
    assertThat(next.holders(scan.stage())).contains(Stages.NOBODY);
    scan.read();

    assertThat(Arrays.stream(next.holders(scan.stage())).min()).hasValue(6);
  }

  @Test
  void taskThatHangsAfterItsEpochIsInterruptedAndRunAgain() {
    List<StageRunner> workers = workers(2);
    endEpochInFirstTask(workers.getFirst());

    assertThat(sums(new Stages(inTurn(workers)))).isEqualTo(SUMS);
    assertThat(ran).hasSize(MAPS + BUCKETS + 1).filteredOn("map 0"::equals).hasSize(2);
  }

  @Test
  void idleSurvivorBacksUpANewcomersFirstTaskAtOnce() {
    List<StageRunner> workers = workers(MAPS);
    epoch(workers).require(MAP);
    StageRunner newcomer = worker();
    List<StageRunner> next = Stream.concat(Stream.of(newcomer), workers.stream().skip(1)).toList();
    ThreadedWorkers steps = new ThreadedWorkers(next);
    steps.onSleep = _ -> Thread.onSpinWait();
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    steps.beforeAsking = begun::join;
    beforeMap =
        (runner, task) -> {
          begun.complete(true);
          while (runner.equals(newcomer)) {
            task.thread().checkAborted();
          }
        };
    Stages stages = new Stages(steps);

    stages.require(MAP.preferring(_ -> 0));

    assertThat(stages.holders(MAP)[0]).isPositive();
    assertThat(steps.clock).hasValue(0);
  }

  /** A decision reaches the workers with the next step. */
  private int decide(List<StageRunner> workers, long key, int proposed) throws IOException {
    Stages stages = epoch(workers);
    int decided = stages.decide("cut", key, Integer.class, () -> proposed);
    stages.dropOn(new int[] {0}, MAP);
    return decided;
  }

  /** The task waits until it is interrupted, or is given a permit. */
  private Semaphore endEpochInFirstTask(StageRunner worker) {
    Semaphore gate = new Semaphore(0);
    ThreadedWorkers first = inTurn(List.of(worker));
    first.detaching = true;
    beforeMap =
        (_, _) -> {
          beforeMap = (_, _) -> {};
          first.aborted = true;
          try {
            gate.acquire();
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        };
    assertThatThrownBy(() -> sums(new Stages(first))).hasCauseInstanceOf(Aborted.class);
    return gate;
  }

  private Stages epoch(List<StageRunner> workers) {
    ran.clear();
    return new Stages(inTurn(workers));
  }

  private static ThreadedWorkers inTurn(List<StageRunner> workers) {
    ThreadedWorkers steps = new ThreadedWorkers(workers);
    steps.inTurn = true;
    steps.sharing = false;
    return steps;
  }

  private static List<Long> sums(Stages stages) {
    return stages.summaries(SUM).stream().map(StagesTest::number).toList();
  }

  private List<StageRunner> workers(int count) {
    return Stream.generate(this::worker).limit(count).toList();
  }

  private StageRunner worker() {
    StageRunner runner = new StageRunner(new LocalFiles(disk));
    runner.define(
        "map",
        (_, _) ->
            task -> {
              ran.add("map " + task.index());
              beforeMap.accept(runner, task);
              task.thread().checkAborted();
              for (int bucket = BUCKETS - 1; bucket >= 0; bucket--) {
                task.output().add(bucket, bytes(100L * task.index() + bucket), 0, Long.BYTES);
              }
              return new byte[0];
            });
    Work sum =
        task -> {
          ran.add("sum " + task.index());
          return bytes(
              task.read(0, task.index()).stream()
                  .mapToLong(block -> number(block.bytes().read(new byte[0])))
                  .sum());
        };
    runner.define("sum", (_, _) -> sum);
    runner.define(
        "sum of keys",
        (_, _) ->
            new Work() {
              @Override
              public byte[] run(Task task) throws IOException {
                return sum.run(task);
              }

              @Override
              public Optional<Keys> keysOf(int task, byte[] argument) {
                return Optional.of(new Keys(0, task, 0, -1, 2 * task));
              }
            });
    return runner;
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  private static long number(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }

  /** Keeps no block on the heap, and counts its open files. */
  static final class MemoryDisk implements LocalDisk {
    final AtomicInteger open = new AtomicInteger();

    @Override
    public File create() {
      open.incrementAndGet();
      return new File() {
        private byte[] bytes = {};

        @Override
        public synchronized void write(long position, ByteBuffer from) {
          int end = (int) position + from.remaining();
          bytes = bytes.length < end ? Arrays.copyOf(bytes, 2 * end) : bytes;
          from.get(bytes, (int) position, from.remaining());
        }

        @Override
        public synchronized void read(long position, ByteBuffer into) {
          into.put(bytes, (int) position, into.remaining());
        }

        @Override
        public void close() {
          open.decrementAndGet();
        }
      };
    }

    @Override
    public long freeBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public long maxHeapBytes() {
      return 0;
    }

    @Override
    public String location() {
      return "memory";
    }
  }
}
