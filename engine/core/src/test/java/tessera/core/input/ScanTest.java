package tessera.core.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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
import tessera.api.FileInput;
import tessera.protocol.Placement;

public class ScanTest {
  public static final int SPLITS_A_FILE = 44;
  public static final int FILES = 600;

  @ParameterizedTest
  @CsvSource({"true, 600", "true, 594", "false, 600", "false, 570"})
  void splitsAreOfferedWhereTheyLieEvenlyAndInLongIntervals(boolean scattered, int workers) {
    List<Split> splits =
        splits(
            FILES * SPLITS_A_FILE,
            split -> {
              int writer = split / SPLITS_A_FILE * 7;
              Random block = new Random(split / 4 * 1_000_003L);
              return scattered
                  ? hosts(writer, block.nextInt(FILES), block.nextInt(FILES))
                  : hosts(writer, writer + 41, writer + 82);
            });

    int[] readers =
        new SplitAssignment(splits, placement(workers).machines(), 2000.0 * splits.size()).readerOf;

    int[] counts = new int[workers];
    int intervals = 1;
    for (int split = 0; split < readers.length; split++) {
      if (splits.get(split).hosts().stream().anyMatch(host -> Integer.parseInt(host) < workers)) {
        assertThat(splits.get(split).hosts()).contains("" + readers[split]);
      }
      counts[readers[split]]++;
      intervals += split > 0 && readers[split] != readers[split - 1] ? 1 : 0;
    }
    assertThat(Arrays.stream(counts).max().orElseThrow())
        .isLessThan(5 * splits.size() / workers / 4);
    assertThat(intervals).isLessThan(3 * workers);
  }

  @Test
  void aDeadWorkersFileIsOfferedToThoseWhoHoldItsReplicas() {
    List<Split> splits = splits(SPLITS_A_FILE, _ -> List.of("dead", "7", "9"));

    int[] readers = new SplitAssignment(splits, placement(FILES).machines(), 1e9).readerOf;

    assertThat(Arrays.stream(readers).filter(reader -> reader == 7)).hasSize(SPLITS_A_FILE / 2);
    assertThat(Arrays.stream(readers).filter(reader -> reader == 9)).hasSize(SPLITS_A_FILE / 2);
  }

  @Test
  void aHostThatStoresEverythingGetsLittleMoreThanItsShareOfPartitions() throws IOException {
    int[] partitions = scanOf(splits(32, _ -> hosts(0))).assignToPartitions(placement(4));

    assertThat(Arrays.stream(partitions).filter(partition -> partition == 0)).hasSizeBetween(8, 11);
  }

  @Test
  void matchingMovesEarlierSplitsSoThatAllAreLocal() throws IOException {
    Scan scan = scanOf(splits(4, List.of(hosts(0, 1), hosts(1, 2), hosts(0), hosts())::get));

    assertThat(scan.matchToPartitions(placement(4))).containsExactly(1, 2, 0, 3);
  }

  @Test
  void aLaterReadRefusesAFileWhoseLaterSplitHasAnotherVersion() throws IOException {
    Scan.Fingerprint first = scanOf(frames("1", "2")).fingerprint();
    Scan.listAgain(_ -> List.of(frames("1", "2")), first, "in");

    assertThatThrownBy(() -> Scan.listAgain(_ -> List.of(frames("1", "3")), first, "in"))
        .hasMessageStartingWith("in: the input changed");
  }

  @Test
  void aVeryLargeInputGetsLargerSplitsAndNotMore() throws IOException {
    long bytes = 8L << 40;
    Scan.Source source =
        size ->
            List.of(
                LongStream.iterate(0, start -> start < bytes, start -> start + size)
                    .mapToObj(start -> new Split("file", start, start + size, size, "1", List.of()))
                    .toList());

    assertThat(Scan.list(source, placement(2)).splits()).hasSize(1 << 17);
  }

  private static List<Split> frames(String first, String second) {
    return List.of(
        new Split("rows", 0, 10, 10, first, List.of()),
        new Split("rows", 10, 20, 10, second, List.of()));
  }

  private static Scan scanOf(List<Split> splits) throws IOException {
    return Scan.list(_ -> List.of(splits), placement(1));
  }

  public static List<Split> splits(int count, IntFunction<List<String>> hosts) {
    FileInput settings =
        new FileInput(List.of(), List.of(), FileInput.Header.values()[0], false, false, 3);
    List<Split> splits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long start = i % SPLITS_A_FILE * 1000L;
      splits.add(
          new Split(
              "part-" + i / SPLITS_A_FILE,
              start,
              start + 1000,
              1000,
              "1",
              hosts.apply(i),
              settings));
    }
    return splits;
  }

  public static List<String> hosts(int... hosts) {
    return Arrays.stream(hosts).distinct().mapToObj(host -> "" + host % FILES).toList();
  }

  private static Placement placement(int workers) {
    return new Placement(
        IntStream.range(0, workers).toArray(),
        IntStream.range(0, workers).mapToObj(i -> new Placement.Machine("" + i, 1, 1)).toList());
  }
}
