package tessera.graph.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.graph.ids.Ranges;
import tessera.graph.ranges.RowSummary.Held;
import tessera.protocol.Placement;

/** The input is sorted, and every id costs the same. */
class RangePartitionerTest {
  private static final int SPLITS_EACH = 48;
  private static final int IDS_PER_SPLIT = 10;

  /**
   * The vertices that each worker owns, in even shares, and what part of all rows changes its
   * worker.
   */
  private record Outcome(double[] shares, double moved) {}

  private final Random random = new Random(1);
  private LongPredicate isVertex = _ -> true;
  private double[] speeds = {};

  @ParameterizedTest
  @CsvSource({"4, 8", "100, 16", "600, 4"})
  void workersKeepTheAdjacentSplitsThatTheyRead(int workers, int partitionsEach) {
    int[] readers = new int[workers * SPLITS_EACH];
    Arrays.setAll(readers, split -> split / SPLITS_EACH);
    for (int worker = 1; worker < workers; worker += 2) {
      readers[worker * SPLITS_EACH] -= random.nextInt(2);
    }
    Outcome outcome = cut(workers, partitionsEach, split -> readers[split], 1.2);
    assertThat(outcome.moved).isLessThan(0.02);
    assertThat(Arrays.stream(outcome.shares).max().orElseThrow()).isLessThan(1.03);
  }

  @ParameterizedTest
  @CsvSource({"8, 0.1", "4, 0.35", "1, 1"})
  void scatteredFilesEndBalanced(int splitsPerFile, double mostMoved) {
    List<Integer> files =
        Arrays.asList(
            IntStream.range(0, 100 * SPLITS_EACH / splitsPerFile).boxed().toArray(Integer[]::new));
    Collections.shuffle(files, random);
    Outcome outcome = cut(100, 16, split -> files.get(split / splitsPerFile) % 100, 1.2);
    assertThat(outcome.moved).isLessThan(mostMoved);
    assertThat(Arrays.stream(outcome.shares).max().orElseThrow()).isLessThan(1.05);
  }

  @Test
  void oneFileThatCannotBeSplitIsSharedEvenly() {
    Outcome outcome = cut(20, 8, _ -> 7, 1.2);
    assertThat(Arrays.stream(outcome.shares)).allMatch(share -> Math.abs(share - 1) < 0.02);
  }

  @Test
  void whenMemoryIsShortVerticesAreDividedEvenlyRatherThanWork() {
    // The first worker has read five times as many vertices as each of the others.
    isVertex = id -> id < SPLITS_EACH * IDS_PER_SPLIT || id % 5 == 0;
    assertThat(cut(4, 8, split -> split / SPLITS_EACH, 3).moved).isZero();
    assertThat(Arrays.stream(cut(4, 8, split -> split / SPLITS_EACH, 1.25).shares))
        .allMatch(share -> share <= 1.25);
  }

  @Test
  void slowWorkerGetsLessUnlessTheOthersHaveNoRoom() {
    speeds = new double[] {1, 1, 0.4, 1};
    assertThat(cut(4, 8, split -> split / SPLITS_EACH, 3).shares[2]).isBetween(0.42, 0.52);
    assertThat(cut(4, 8, split -> split / SPLITS_EACH, 1.05).shares[2]).isBetween(0.95, 1.05);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0.2", "0.35, 0.12", "0.7, 0.22"})
  void scatteredRowsFollowTheirNamesWhoseHoldersDiffer(double spread, double mostMoved) {
    int workers = 128;
    int idsEach = 16;
    int[] holders =
        IntStream.range(0, workers)
            .flatMap(
                worker ->
                    IntStream.generate(() -> worker)
                        .limit(Math.round(32 * (1 + spread * random.nextDouble(-1, 1)))))
            .toArray();
    long[] firstIds = LongStream.range(0, holders.length).map(each -> each * idsEach).toArray();
    long[] ids = LongStream.range(0, (long) holders.length * idsEach).toArray();
    var rows =
        new RowSummary(
            List.of(new Held(0, 20, ids, new long[0])), 0, ids.length - 1, 0, false, 0, ids);
    Placement placement =
        new Placement(
            IntStream.range(0, 16 * workers).map(p -> p / 16).toArray(),
            Collections.nCopies(workers, new Placement.Machine("host", 1, 1L << 30)));

    RangePartitioner.Cut cut =
        RangePartitioner.cut(
            rows.orElseNear(firstIds, holders), placement, speeds, 0, Optional.empty());

    Ranges ranges = cut.partitioning().ranges();
    long moved =
        Arrays.stream(ids)
            .filter(id -> placement.ownerOf(ranges.partitionOf(id)) != holders[(int) id / idsEach])
            .count();
    assertThat((double) moved / ids.length).isLessThan(mostMoved);
    var sizes = Arrays.stream(cut.sizes()).summaryStatistics();
    assertThat((double) sizes.getMax()).isLessThan(1.3 * sizes.getAverage());
  }

  private Outcome cut(
      int workers, int partitionsEach, IntUnaryOperator readerOfSplit, double maxShare) {
    int ids = workers * SPLITS_EACH * IDS_PER_SPLIT;
    List<LongStream.Builder> read =
        IntStream.range(0, workers).mapToObj(_ -> LongStream.builder()).toList();
    for (int id = 0; id < ids; id++) {
      read.get(readerOfSplit.applyAsInt(id / IDS_PER_SPLIT)).add(id);
    }
    Held[] held = new Held[workers];
    for (int worker = 0; worker < workers; worker++) {
      long[] own = read.get(worker).build().toArray();
      long[] firsts = Arrays.stream(own).filter(id -> id % IDS_PER_SPLIT == 0).toArray();
      held[worker] = new Held(worker, 20, own, firsts);
    }
    Placement placement =
        new Placement(
            IntStream.range(0, workers * partitionsEach).map(p -> p / partitionsEach).toArray(),
            Collections.nCopies(workers, new Placement.Machine("host", 1, 1L << 30)));
    long[] vertices = LongStream.range(0, ids).filter(isVertex).toArray();
    RowSummary summary = new RowSummary(List.of(held), 0, ids - 1, 0, false, 0, vertices);
    double[] room = new double[workers];
    Arrays.fill(room, maxShare * vertices.length / workers);
    Ranges ranges =
        RangePartitioner.cut(summary, placement, speeds, 0, Optional.of(room))
            .partitioning()
            .ranges();

    double[] shares = new double[workers];
    int moved = 0;
    for (int id = 0; id < ids; id++) {
      int owner = placement.ownerOf(ranges.partitionOf(id));
      shares[owner] += isVertex.test(id) ? (double) workers / vertices.length : 0;
      moved += owner == readerOfSplit.applyAsInt(id / IDS_PER_SPLIT) ? 0 : 1;
    }
    return new Outcome(shares, (double) moved / ids);
  }
}
