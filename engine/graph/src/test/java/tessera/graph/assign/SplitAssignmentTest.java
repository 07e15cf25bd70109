package tessera.graph.assign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.graph.ids.Bits;
import tessera.protocol.Placement;

/** Who reads what of 600 sorted files, each written on its own host, and who then owns it. */
class SplitAssignmentTest {
  private static final int FILES = 600;
  private static final int SPLITS_EACH = 44;
  private static final int SPLITS = FILES * SPLITS_EACH;
  private static final int SPLITS_A_BLOCK = 4;
  private static final int IDS_A_SPLIT = 10;

  private final Random random = new Random(1);
  private double[] shares = shares(FILES, 0);

  @ParameterizedTest
  @CsvSource({
    "anywhere, 600, 0, 0.01", "anywhere, 594, 0, 0.02", "anywhere, 594, 0.2, 0.08",
    "neighbours, 600, 0, 0.01", "neighbours, 594, 0, 0.02", "neighbours, 594, 0.2, 0.08",
    "neighbours, 570, 0.2, 0.08"
  })
  void splitsAreReadWhereTheyLieAndFewEdgesThenTravel(
      String copies, int workers, double spread, double mostMoved) {
    shares = shares(workers, spread);
    SplitAssignment readers =
        readers(SPLITS, copies.equals("anywhere") ? this::anywhere : this::neighbours);

    List<RangeAssignment.Read> read = new ArrayList<>();
    int[] readerOf = new int[SPLITS];
    for (int worker = 0; worker < workers; worker++) {
      assertThat(readers.of(worker).size() / shares[worker] / SPLITS).isLessThan(1.25);
      for (SplitLocation each : readers.of(worker)) {
        if (each.hosts().stream().anyMatch(host -> Integer.parseInt(host) < workers)) {
          assertThat(each.hosts()).contains(Integer.toString(worker));
        }
        long least = (long) each.index() * IDS_A_SPLIT;
        read.add(new RangeAssignment.Read(worker, least, least + IDS_A_SPLIT - 1));
        readerOf[each.index()] = worker;
      }
    }
    assertThat(read).hasSize(SPLITS);

    long[] ids = LongStream.range(0, SPLITS * IDS_A_SPLIT).toArray();
    int[] partitions = IntStream.range(0, workers).map(_ -> 4).toArray();
    double moved = 0;
    double[] owned = new double[workers];
    int next = 0;
    for (Interval each :
        RangeAssignment.of(
            new CostHistogram(new Sample(1, ids, 1, new long[0])),
            read,
            shares,
            partitions,
            false)) {
      assertThat(each.from()).isEqualTo(next);
      for (; next < each.to(); next++) {
        owned[each.worker()]++;
        moved += readerOf[next / IDS_A_SPLIT] == each.worker() ? 0 : 1;
      }
    }
    assertThat(next).isEqualTo(ids.length);
    double most =
        IntStream.range(0, workers)
            .mapToDouble(w -> owned[w] / ids.length / shares[w])
            .max()
            .orElseThrow();
    assertThat(most).isLessThan(1.1);
    assertThat(moved / ids.length).isLessThan(mostMoved);
  }

  @Test
  void aDeadWorkersFileIsReadAgainByThoseWhoHoldItsCopies() {
    SplitAssignment readers = readers(SPLITS_EACH, _ -> List.of("dead", "7", "9"));

    assertThat(readers.of(7)).hasSize(SPLITS_EACH / 2);
    assertThat(readers.of(9)).hasSize(SPLITS_EACH / 2);
  }

  @Test
  void whatLiesOnFewMachinesIsMostlyReadByTheOthers() {
    SplitAssignment readers = readers(SPLITS, _ -> List.of("0", "1", "2"));

    assertThat(IntStream.range(0, FILES).map(worker -> readers.of(worker).size()))
        .allMatch(splits -> splits <= 2 * SPLITS_EACH + 1);
  }

  private List<String> anywhere(int split) {
    Random block = new Random(Bits.fold(0, split / SPLITS_A_BLOCK));
    return hosts(writer(split), block.nextInt(FILES), block.nextInt(FILES));
  }

  private List<String> neighbours(int split) {
    return hosts(writer(split), (writer(split) + 41) % FILES, (writer(split) + 82) % FILES);
  }

  private static int writer(int split) {
    return split / SPLITS_EACH * 7 % FILES;
  }

  private static List<String> hosts(int... hosts) {
    return Arrays.stream(hosts).distinct().mapToObj(Integer::toString).toList();
  }

  private double[] shares(int workers, double spread) {
    double[] speeds = new double[workers];
    Arrays.setAll(speeds, _ -> Math.min(1.25, Math.exp(spread * random.nextGaussian())));
    double all = Arrays.stream(speeds).sum();
    return Arrays.stream(speeds).map(speed -> speed / all).toArray();
  }

  private SplitAssignment readers(int splits, IntFunction<List<String>> hosts) {
    List<SplitLocation> locations = new ArrayList<>();
    for (int i = 0; i < splits; i++) {
      locations.add(new SplitLocation(i, "part-" + i / SPLITS_EACH, 1000, hosts.apply(i)));
    }
    List<Placement.Machine> machines =
        IntStream.range(0, shares.length)
            .mapToObj(worker -> new Placement.Machine(Integer.toString(worker), 1, 1))
            .toList();
    double[] mostBytes = Arrays.stream(shares).map(_ -> 2000.0 * SPLITS_EACH).toArray();
    return new SplitAssignment(locations, new Placement(new int[0], machines), shares, mostBytes);
  }
}
