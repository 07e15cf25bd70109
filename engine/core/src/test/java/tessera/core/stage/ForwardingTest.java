package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFiles;
import tessera.core.step.Aborted;
import tessera.protocol.Wire;

/** Each reader must get every block of its cell once, from the result that counts, and in order. */
class ForwardingTest {
  private static final int MAPS = 40;
  private static final int CELLS = 150;
  private static final int BLOCKS = 2;
  private static final Stage MAP = Stage.of("map", new byte[0], MAPS);

  private final StagesTest.MemoryDisk disk = new StagesTest.MemoryDisk();
  private final List<String> ran = new ArrayList<>();
  private long version;
  private long tasksLeft = Long.MAX_VALUE;

  @Test
  void readersFetchOnlyWhatWasMadeAfterTheirLastSweep() {
    ThreadedWorkers steps = inTurn(workers(2));
    Stages stages = new Stages(steps);
    stages.require(MAP.forwarding(CELLS));
    long forwarded = steps.answeredBytes.getAndSet(0);
    check(stages);

    // The first worker had ended before the second began.
    assertThat(forwarded).isPositive();
    assertThat(steps.answeredBytes.get()).isBetween(forwarded * 9 / 10, forwarded * 11 / 10);
  }

  @Test
  void inboxesAreDeletedOnceTheyHaveBeenRead() {
    Stages stages = new Stages(inTurn(workers(2)));
    stages.require(MAP.forwarding(CELLS));
    assertThat(disk.open).hasValueGreaterThan(60);
    check(stages);

    assertThat(disk.open).as("a file for each worker and stage").hasValue(4);
  }

  @Test
  void survivorsKeepTheirCellsAndANewcomerGetsThoseOfTheDead() {
    List<StageRunner> workers = workers(3);
    new Stages(inTurn(workers)).require(MAP.forwarding(CELLS));
    Stages stages = new Stages(inTurn(List.of(workers.get(2), worker(), workers.get(0))));
    stages.require(MAP.forwarding(CELLS));
    check(stages);

    assertThat(stages.holders(gather()))
        .isEqualTo(IntStream.range(0, CELLS).map(cell -> 2 - cell / 50).toArray());
  }

  @Test
  void cellsAreReadFromAnInboxWhileLostResultsAreMadeAgain() {
    List<StageRunner> workers = workers(3);
    new Stages(inTurn(workers)).require(MAP.forwarding(CELLS));
    ran.clear();
    ThreadedWorkers steps = inTurn(List.of(workers.get(2), workers.get(1)));

    check(new Stages(steps));

    assertThat(ran.subList(0, ran.lastIndexOf("map"))).filteredOn("gather"::equals).hasSize(50);
    assertThat(steps.steps).as("a survey and the tasks").isEqualTo(2);
  }

  @Test
  void copiesOfAResultThatNoLongerCountsAreNotRead() {
    List<StageRunner> workers = workers(2);
    new Stages(inTurn(workers)).require(MAP.forwarding(CELLS));
    version++;

    check(new Stages(inTurn(List.of(workers.getLast(), worker()))));
  }

  @Test
  void anyLossesReturnsAndInterruptionsLeaveTheSameCells() {
    Random random = new Random(1);
    int ended = 0;
    for (int history = 0; history < 30; history++) {
      List<StageRunner> all = new ArrayList<>();
      version = 0;
      for (int epoch = 0; epoch < 8; epoch++) {
        all.add(worker());
        Collections.shuffle(all, random);
        tasksLeft = random.nextInt(2 * CELLS);
        Stages stages = new Stages(inTurn(all.subList(0, 1 + random.nextInt(all.size()))));
        try {
          stages.require(map().forwarding(CELLS));
          check(stages);
          ended++;
        } catch (CompletionException e) {
          assertThat(e).hasCauseInstanceOf(Aborted.class);
          // The next epoch starts from whatever this one left.
        }
        version += random.nextInt(6) == 0 ? 1 : 0;
      }
    }
    assertThat(ended).isBetween(60, 220);
  }

  private Stage map() {
    long expected = version;
    return MAP.expecting(_ -> expected);
  }

  private Stage gather() {
    return Stage.of("gather", new byte[0], CELLS)
        .reading(map())
        .withArguments(cell -> Wire.encode(Integer.class, cell))
        .preferringCells(cell -> cell);
  }

  private void check(Stages stages) {
    stages.forEachSummary(
        gather(),
        (tags, cell) ->
            assertThat(Wire.decode(long[].class, tags))
                .isEqualTo(
                    LongStream.range(0, MAPS * 2 * BLOCKS).map(at -> tag(cell, at)).toArray()));
  }

  private long tag(int cell, long place) {
    return (version * CELLS + cell) * 1000 + place;
  }

  private static ThreadedWorkers inTurn(List<StageRunner> workers) {
    ThreadedWorkers steps = new ThreadedWorkers(List.copyOf(workers));
    steps.inTurn = true;
    steps.sharing = false;
    return steps;
  }

  private List<StageRunner> workers(int count) {
    return Stream.generate(this::worker).limit(count).toList();
  }

  private StageRunner worker() {
    StageRunner runner = new StageRunner(new LocalFiles(disk));
    runner.define("map", (_, _) -> this::write);
    runner.define(
        "gather",
        (_, _) ->
            new Work() {
              @Override
              public byte[] run(Task task) {
                return read(task);
              }

              @Override
              public Optional<Integer> cellOf(byte[] argument) {
                return Optional.of(Wire.decode(Integer.class, argument));
              }
            });
    return runner;
  }

  private byte[] read(Task task) {
    List<Block> blocks = task.readCell(0, task.index());
    mayAbort();
    ran.add("gather");
    return Wire.encode(
        long[].class,
        blocks.stream()
            .mapToLong(block -> Wire.decode(Long.class, block.bytes().read(new byte[0])))
            .toArray());
  }

  /** Two sections, and one that is not forwarded. */
  private byte[] write(Task task) {
    mayAbort();
    ran.add("map");
    task.output().digest(version);
    task.output().add(0, new byte[1], 0, 1);
    for (int at = 0; at < 2 * CELLS * BLOCKS; at++) {
      int section = at / (CELLS * BLOCKS);
      int cell = at / BLOCKS % CELLS;
      long key = Block.keyIn(cell, at);
      byte[] bytes =
          Wire.encode(Long.class, tag(cell, (2L * task.index() + section) * BLOCKS + at % BLOCKS));
      task.output().add(1 + 2 * section, key, key, 0, bytes, 0, bytes.length);
    }
    return new byte[0];
  }

  private void mayAbort() {
    if (tasksLeft-- <= 0) {
      throw new Aborted();
    }
  }
}
