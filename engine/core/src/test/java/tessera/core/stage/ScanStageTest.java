package tessera.core.stage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.core.input.ScanTest.FILES;
import static tessera.core.input.ScanTest.SPLITS_A_FILE;
import static tessera.core.input.ScanTest.hosts;
import static tessera.core.input.ScanTest.splits;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.input.TablePart;
import tessera.protocol.Frames;

/** Each worker does all that it can before the next starts, as if it were infinitely faster. */
class ScanStageTest {
  private static final String KIND = "scan";
  private static final byte[] COMMAND = {};

  private final List<Integer> read = new ArrayList<>();
  private int checksum = 7;
  private boolean stealing = true;
  private double[] secondsPerSplit = {};
  private BadRecords badRecords = BadRecords.NONE;
  private byte[] report = {};
  private ThreadedWorkers steps = new ThreadedWorkers(List.of());

  @Test
  void deadWorkersFileIsReadAgainByThoseWhoHoldItsCopies() throws IOException {
    List<Split> splits =
        splits(
            FILES * SPLITS_A_FILE,
            split ->
                split < SPLITS_A_FILE ? List.of("dead", "7", "9") : hosts(split / SPLITS_A_FILE));

    assertThat(readersOfFirstFile(splits)).hasSize(SPLITS_A_FILE).isSubsetOf(7, 9);

    stealing = false;
    List<Integer> readers = readersOfFirstFile(splits);
    assertThat(readers).filteredOn(worker -> worker == 7).hasSize(SPLITS_A_FILE / 2);
    assertThat(readers).filteredOn(worker -> worker == 9).hasSize(SPLITS_A_FILE / 2);
  }

  /** Each machine of the store has 64 adjacent files, which is one worker's share. */
  @Test
  void workersOfAScatteredScanEachReadFromManyMachinesAndDoNotBeginOnTheSame() throws IOException {
    stealing = false;
    Stages stages = epoch(16);
    Scan listed = Scan.list(_ -> List.of(splits(1024, split -> List.of("s" + split / 64))), 1L);
    ScanStage scan = ScanStage.again(stages, KIND, COMMAND, listed, listed.fingerprint());
    scan.scattered().read();

    assertThat(read).hasSize(1024).doesNotHaveDuplicates();
    int[] holders = stages.holders(scan.stage());
    Map<Integer, List<Integer>> machinesByWorker =
        read.stream()
            .collect(groupingBy(split -> holders[split], mapping(split -> split / 64, toList())));
    assertThat(machinesByWorker.values())
        .hasSize(16)
        .allMatch(machines -> machines.size() == 64 && Set.copyOf(machines).size() >= 12);
    assertThat(machinesByWorker.values().stream().map(List::getFirst).distinct())
        .hasSizeGreaterThan(7);
  }

  @Test
  void fastWorkerTakesItsNeighboursSplitsAndEachIsReadOnce() throws IOException {
    Stages stages = epoch(6);
    ScanStage scan = first(stages, splits(60, _ -> List.of()));
    scan.read();

    assertThat(read).hasSize(60).doesNotHaveDuplicates();
    assertThat(Arrays.copyOf(stages.holders(scan.stage()), 30)).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileWhoseChangeTimeMovesDuringTheFirstReadIsCompared(boolean edited) throws IOException {
    Scan.Source touched =
        new Scan.Source() {
          @Override
          public List<List<Split>> split(long splitBytes) {
            return List.of(splits(4, _ -> List.of()));
          }

          @Override
          public long changeTimes(List<Split> splits) {
            checksum += edited ? read.size() : 0;
            return read.isEmpty() ? 1 : 2;
          }
        };
    ScanStage scan = ScanStage.first(epoch(2), KIND, COMMAND, touched);

    if (edited) {
      assertThatThrownBy(scan::read).hasMessageContaining("the input changed");
    } else {
      assertThat(scan.read().reports()).hasSize(4);
    }
  }

  @Test
  void manySplitsAreReadByFewTasksOfAdjacentOnes() throws IOException {
    ScanStage scan = first(epoch(2), splits(6400, _ -> List.of()));

    assertThat(scan.read().reports()).hasSize(6400);
    assertThat(read).hasSize(6400).doesNotHaveDuplicates();
    assertThat(scan.stage().tasks()).isEqualTo(64);
    assertThat(scan.splitsOf(1)).isEqualTo(IntStream.range(100, 200).boxed().toList());
  }

  @Test
  void columnsOfATableAreSentOnceAndNotWithEachFile() throws IOException {
    List<TablePart.Column> wide =
        IntStream.range(0, 2000)
            .mapToObj(
                id ->
                    new TablePart.Column(
                        "signal" + id, false, "INT64", "", id, List.of(), Optional.empty()))
            .toList();
    var part = Optional.of(new TablePart("snapshot 1", wide, List.of()));
    List<Split> files =
        splits(200, _ -> List.of()).stream()
            .map(
                each ->
                    new Split(
                        each.location(),
                        each.start(),
                        each.end(),
                        each.bytes(),
                        "",
                        List.of(),
                        each.settings(),
                        part))
            .toList();

    ScanStage scan = first(epoch(2), files);
    Stage stage = scan.stage();

    assertThat(scan.read().reports()).hasSize(200);
    assertThat(
            IntStream.range(0, stage.tasks()).map(task -> stage.arguments.apply(task).length).sum())
        .isLessThan(100_000);
    assertThat(steps.longestMessage).isLessThan(100_000);
  }

  @Test
  void speedsAreRelativeToTheMedianAndShortReadsAreNotTimed() throws IOException {
    stealing = false;
    secondsPerSplit = new double[] {1, 2, 4, 0.1};
    Stages stages = epoch(4);
    ScanStage scan = first(stages, splits(40, _ -> List.of()));
    scan.read();

    assertThat(stages.speeds(scan.stage())).containsExactly(2, 1, 0.5, 1);
  }

  @Test
  void badRecordsAreCountedByTheFirstReadAlone() throws IOException {
    badRecords = new BadRecords(1, List.of(new BadRecords.Example("file", 0, "bad")));
    ScanStage scan = first(epoch(2), splits(3, _ -> List.of()));
    ScanStage.Found found = scan.read();
    assertThat(found.badRecords()).isEqualTo(3);
    assertThat(steps.notes).filteredOn(note -> note.startsWith("Skipped")).hasSize(1);

    epoch(2).require(scan.verifiedBy(found.fingerprint()).stage());
    assertThat(read).hasSize(6);
    assertThat(steps.notes).isEmpty();

    assertThatThrownBy(() -> first(epoch(2), splits(4, _ -> List.of())).read())
        .hasMessageContaining("has 4 bad records");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longReportsComeInSeveralMessages(boolean byOneWorker) throws IOException {
    stealing = byOneWorker;
    report = new byte[1 << 20];

    assertThat(first(epoch(4), splits(60, _ -> List.of())).read().reports())
        .hasSize(60)
        .allMatch(each -> each.length == report.length);
    assertThat(steps.longestMessage).isLessThan(Frames.MAX_VALUE_BYTES);
  }

  @Test
  void laterReadRefusesOtherFilesAndOtherBytesButNotOtherHosts() throws IOException {
    Scan.Fingerprint recorded = first(epoch(2), splits(3, _ -> hosts(0))).read().fingerprint();
    Stage again = again(splits(3, _ -> hosts(1)), recorded);

    epoch(3).require(again);
    checksum++;
    assertThatThrownBy(() -> epoch(3).require(again))
        .hasMessageStartingWith("part-0: the input changed");
    assertThatThrownBy(() -> again(splits(4, _ -> hosts(0)), recorded))
        .hasMessageStartingWith("in: the input changed");
  }

  /** Each split is a task, and another task needs those of the first file. */
  private List<Integer> readersOfFirstFile(List<Split> splits) throws IOException {
    Stages stages = epoch(FILES);
    Scan scan = Scan.list(_ -> List.of(splits), 1L);
    Stage all = ScanStage.again(stages, KIND, COMMAND, scan, scan.fingerprint()).stage();
    stages.require(
        Stage.of("use", COMMAND, 1).reading(all, _ -> IntStream.range(0, SPLITS_A_FILE).toArray()));
    return Arrays.stream(stages.holders(all))
        .filter(each -> each != Stages.NOBODY)
        .boxed()
        .toList();
  }

  private Stage again(List<Split> splits, Scan.Fingerprint recorded) throws IOException {
    return ScanStage.again(epoch(1), KIND, COMMAND, _ -> List.of(splits), recorded, "in").stage();
  }

  private static ScanStage first(Stages stages, List<Split> splits) throws IOException {
    return ScanStage.first(stages, KIND, COMMAND, _ -> List.of(splits));
  }

  /** On new workers. */
  private Stages epoch(int workers) {
    steps = new ThreadedWorkers(IntStream.range(0, workers).mapToObj(this::worker).toList());
    steps.inTurn = true;
    steps.sharing = stealing;
    return new Stages(steps);
  }

  private StageRunner worker(int worker) {
    double seconds = worker < secondsPerSplit.length ? secondsPerSplit[worker] : 0;
    ScanStage.Reader reader =
        split -> {
          read.add(split.index());
          steps.clock.addAndGet((long) (seconds * 1e9));
          return new SplitRead.Outcome(checksum, badRecords, report);
        };
    StageRunner runner = new StageRunner(new LocalFiles(new StagesTest.MemoryDisk()));
    runner.define(KIND, (_, _) -> ScanStage.work(_ -> reader));
    runner.define("use", (_, _) -> _ -> new byte[0]);
    return runner;
  }
}
