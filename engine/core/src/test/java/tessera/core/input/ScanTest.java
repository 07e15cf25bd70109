package tessera.core.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Frames;
import tessera.protocol.Placement;

class ScanTest {
  private static final int SPLITS_A_FILE = 44;
  private static final int FILES = 600;

  private final List<String> notes = new ArrayList<>();
  private int checksum = 7;
  private boolean stealing = true;
  private double[] secondsPerSplit = {};
  private BadRecords badRecords = BadRecords.NONE;
  private byte[] report = {};
  private int longestMessage;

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
  void aDeadWorkersFileIsReadAgainByThoseWhoHoldItsCopies() throws IOException {
    IntFunction<List<String>> replicas =
        split -> split < SPLITS_A_FILE ? List.of("dead", "7", "9") : hosts(split / SPLITS_A_FILE);
    Scan scan = scanOf(splits(FILES * SPLITS_A_FILE, replicas));
    int[] lost = IntStream.range(0, SPLITS_A_FILE).toArray();

    assertThat(scan.read(new Workers(FILES), new byte[0], lost).splits())
        .hasSize(SPLITS_A_FILE)
        .allMatch(split -> split.worker() == 7 || split.worker() == 9);

    stealing = false;
    List<Scan.SplitResult> read = scan.read(new Workers(FILES), new byte[0], lost).splits();
    assertThat(read).filteredOn(split -> split.worker() == 7).hasSize(SPLITS_A_FILE / 2);
    assertThat(read).filteredOn(split -> split.worker() == 9).hasSize(SPLITS_A_FILE / 2);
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
  void aFastWorkerTakesItsNeighboursSplitsAndEachIsReadOnce() throws IOException {
    Scan.Result result = scanOf(splits(60, _ -> List.of())).read(new Workers(6), new byte[0]);

    assertThat(result.splits().stream().map(Scan.SplitResult::split))
        .hasSize(60)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(result.splits().subList(0, 30)).allMatch(split -> split.worker() == 0);
  }

  @Test
  void speedsAreRelativeToTheMedianAndShortReadsAreNotTimed() throws IOException {
    stealing = false;
    secondsPerSplit = new double[] {1, 2, 4, 0.1};

    Scan.Result result = scanOf(splits(40, _ -> List.of())).read(new Workers(4), new byte[0]);

    assertThat(result.speeds()).containsExactly(2, 1, 0.5, 1);
  }

  @Test
  void badRecordsAreCountedByTheFirstReadAlone() throws IOException {
    badRecords = new BadRecords(1, List.of(new BadRecords.Example("file", 0, "bad")));
    Scan scan = scanOf(splits(3, _ -> List.of()));

    scan.read(new Workers(2), new byte[0]);
    scan.read(new Workers(2), new byte[0], new int[] {1, 2});

    assertThat(scan.badRecords().count()).isEqualTo(3);
    assertThat(notes).filteredOn(note -> note.startsWith("Skipped")).hasSize(1);
    assertThatThrownBy(() -> scanOf(splits(4, _ -> List.of())).read(new Workers(2), new byte[0]))
        .hasMessageContaining("has 4 bad records");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longReportsComeInSeveralMessages(boolean byOneWorker) throws IOException {
    stealing = byOneWorker;
    report = new byte[1 << 20];

    Scan.Result result = scanOf(splits(60, _ -> List.of())).read(new Workers(4), new byte[0]);

    assertThat(result.splits()).hasSize(60).allMatch(each -> each.report().length == report.length);
    assertThat(longestMessage).isLessThan(Frames.MAX_VALUE_BYTES);
  }

  @Test
  void aLaterReadRefusesOtherFilesAndOtherBytesButNotOtherHosts() throws IOException {
    Scan first = scanOf(splits(3, _ -> hosts(0)));
    first.read(new Workers(2), new byte[0]);
    Scan again = Scan.listAgain(_ -> List.of(splits(3, _ -> hosts(1))), first.fingerprint(), "in");
    again.read(new Workers(3), new byte[0], new int[] {2});

    checksum++;
    assertThatThrownBy(() -> again.read(new Workers(3), new byte[0], new int[] {2}))
        .hasMessageStartingWith("part-0: the input changed");
    assertThatThrownBy(
            () -> Scan.listAgain(_ -> List.of(splits(4, _ -> hosts(0))), first.fingerprint(), "in"))
        .hasMessageStartingWith("in: the input changed");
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

  private static List<Split> splits(int count, IntFunction<List<String>> hosts) {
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

  private static List<String> hosts(int... hosts) {
    return Arrays.stream(hosts).distinct().mapToObj(host -> "" + host % FILES).toList();
  }

  private static Placement placement(int workers) {
    return new Placement(
        IntStream.range(0, workers).toArray(),
        IntStream.range(0, workers).mapToObj(i -> new Placement.Machine("" + i, 1, 1)).toList());
  }

  /** Each worker does all that it can before the next starts, as if it were infinitely faster. */
  private final class Workers implements Steps, TaskThreads, TaskThread {
    private final Placement placement;
    private final List<ScanStep> steps = new ArrayList<>();
    private long nowNanos;

    Workers(int count) {
      placement = ScanTest.placement(count);
    }

    @Override
    public byte[] run(byte[] common, Map<Integer, byte[]> own) {
      for (int worker = 0; worker < placement.workers(); worker++) {
        double seconds = worker < secondsPerSplit.length ? secondsPerSplit[worker] : 0;
        steps.add(
            new ScanStep(worker, own.getOrDefault(worker, new byte[0])) {
              @Override
              protected Outcome read(Task task, TaskThread thread) {
                nowNanos += (long) (seconds * 1e9);
                return new Outcome(checksum, badRecords, report);
              }
            });
      }
      return runAll(steps);
    }

    @Override
    public byte[] continueReport(byte[] position) {
      return runAll(steps.stream().map(step -> step.continueReport(position)).toList());
    }

    private byte[] runAll(List<? extends Step> all) {
      byte[] combined = all.getFirst().combine(all.stream().map(this::run).toList());
      longestMessage = Math.max(longestMessage, combined.length);
      return combined;
    }

    private byte[] run(Step step) {
      try {
        step.run(this);
        return step.finish(this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public Placement placement() {
      return placement;
    }

    @Override
    public void note(String message) {
      notes.add(message);
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public void forEach(int items, Work work) throws IOException {
      work.run(this, 0);
    }

    @Override
    public int index() {
      return 0;
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send() {}

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] request) {
      return CompletableFuture.completedFuture(
          stealing ? steps.get(worker).answer(request) : new byte[0]);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      return answer.join();
    }

    @Override
    public long nowNanos() {
      return nowNanos;
    }

    @Override
    public void checkAborted() {}
  }
}
