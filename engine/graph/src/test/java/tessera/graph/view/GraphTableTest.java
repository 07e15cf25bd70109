package tessera.graph.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryCheck;
import tessera.core.spi.LocalDisk;
import tessera.core.step.Aborted;
import tessera.core.step.Handover;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.TaskThreads;
import tessera.formats.Storage;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.GraphInput.Use;
import tessera.graph.files.PartitionFiles;
import tessera.graph.ids.Bits;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.TargetBlock;
import tessera.graph.load.FileRows;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.GraphTable;
import tessera.graph.view.ListedEdges.Edge;
import tessera.protocol.Failure;

@Tag("slow")
class GraphTableTest {
  private static final long[] EDGE_IDS = {0, 1, -1, -2, Long.MIN_VALUE, Long.MAX_VALUE};

  private final LocalDisk disk = Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir")));

  @AutoClose private LocalFiles files = new LocalFiles(disk);

  private final ListedEdges source = new ListedEdges();
  private GraphInput input =
      new GraphInput("links", Optional.empty(), false, false, Use.SEND_ALONG);
  private Random random = new Random(1);
  private BlockSizes sizes = BlockSizes.DEFAULT;

  /** Large tables leave no room on the heap, so that all else is read from files. */
  private long tableBytesPerVertex;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** Workers die, join, miss epochs and trade partitions, and epochs end anywhere in a load. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyHistoryOfEpochsLeavesEveryEdgeHeldOnce(int seed) throws IOException {
    drawGraphAndSizes(seed);
    Probe probe = new Probe(source, input);
    List<GraphTable> all = new ArrayList<>(workers(1 + random.nextInt(5)));
    GraphTable[] owners = new GraphTable[1 + random.nextInt(20)];
    Arrays.setAll(owners, partition -> all.get(partition * all.size() / owners.length));
    Optional<Loaded> recorded = Optional.empty();
    Random ends = new Random(seed);
    for (int epoch = 0; epoch < 14; epoch++) {
      FakeSteps steps = disturb(all, owners);
      steps.stealing = seed % 2 == 1;
      steps.heapBytes = seed % 3 == 0 ? 1 << 20 : steps.heapBytes;
      steps.itemsLeft =
          epoch < 13 && random.nextBoolean()
              ? random.nextInt(1 + random.nextInt(400))
              : Long.MAX_VALUE;
      // Others end in the middle of an item.
      steps.checksLeft =
          epoch < 13 && ends.nextInt(3) == 0
              ? ends.nextInt(1 + ends.nextInt(3000))
              : Long.MAX_VALUE;
      try {
        Loaded loaded = table().load(steps, recorded);
        steps.itemsLeft = Long.MAX_VALUE;
        steps.checksLeft = Long.MAX_VALUE;
        assertThat(loaded.counts()).containsEntry("vertices", probe.vertices());
        probe.check(steps);
        recorded = recorded.isPresent() || random.nextInt(3) > 0 ? Optional.of(loaded) : recorded;
      } catch (Aborted _) {
        // The next epoch must cope with whatever this one left.
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void partitionsThatMoveAreNeverBuiltAgain(int seed) throws IOException {
    drawGraphAndSizes(seed);
    Probe probe = new Probe(source, input);
    List<GraphTable> workers = workers(1 + random.nextInt(6));
    int partitions = 1 + random.nextInt(20);
    Loaded loaded = table().load(anyhow(workers, partitions), Optional.empty());
    for (int epoch = 0; epoch < 5; epoch++) {
      FakeSteps steps = anyhow(workers, partitions);
      table().load(steps, Optional.of(loaded));
      assertThat(steps.activities).doesNotContain("reading input", "building partitions");
      probe.check(steps);
    }

    // Partitions that are built from rows learn their sinks from the keys of the adopted ones.
    FakeSteps steps = anyhow(List.of(workers.getFirst(), table()), partitions);
    table().load(steps, Optional.of(loaded));
    probe.check(steps);
  }

  /** The next epoch has the planned owners or others, and preparing may be cut short anywhere. */
  @ParameterizedTest
  @MethodSource("seeds")
  void preparingAMoveChangesNothingThatRoundsReadAndSuitsAnyNextEpoch(int seed) throws IOException {
    drawGraphAndSizes(seed);
    Probe probe = new Probe(source, input);
    List<GraphTable> workers = workers(2);
    int partitions = 1 + random.nextInt(20);
    FakeSteps steps = anyhow(workers, partitions);
    Loaded loaded = table().load(steps, Optional.empty());
    for (int epoch = 0; epoch < 6; epoch++) {
      probe.check(steps);
      List<Long> resident = workers.stream().map(each -> each.local().residentBytes()).toList();
      int[] planned = {};
      boolean whole = true;
      for (int plans = 1 + random.nextInt(2); plans > 0; plans--) {
        planned = random.ints(partitions, 0, 2).toArray();
        steps.itemsLeft = random.nextInt(3) == 0 ? random.nextInt(30) : Long.MAX_VALUE;
        whole = prepare(steps, planned);
      }
      steps.itemsLeft = Long.MAX_VALUE;
      assertThat(workers.stream().map(each -> each.local().residentBytes())).isEqualTo(resident);
      probe.check(steps);

      boolean asPlanned = random.nextBoolean();
      steps = asPlanned ? new FakeSteps(workers, planned, random) : anyhow(workers, partitions);
      table().load(steps, Optional.of(loaded));
      if (asPlanned && whole) {
        assertThat(steps.activities).isSubsetOf("laying out edges");
      }
    }
    probe.check(steps);
  }

  /** Between two workers. Returns whether both got to the end. */
  private static boolean prepare(FakeSteps steps, int[] planned) throws IOException {
    try {
      for (int own = 0; own < 2; own++) {
        var move =
            new Handover(steps.placement(), List.of("a", "b"), own, planned, new int[0], true);
        TaskThreads threads = steps.besideSteps(steps.workers.get(1 - own)::handOver);
        assertThat(steps.workers.get(own).prepare(move, threads)).isTrue();
      }
      return true;
    } catch (Aborted _) {
      return false;
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void laterJobAdoptsTheFilesOnAnyWorkers(int seed) throws IOException {
    drawGraphAndSizes(seed);
    Probe probe = new Probe(source, input);
    int[] owners = random.ints(1 + random.nextInt(20), 0, 3).toArray();
    List<GraphTable> builders = workers(3);
    Loaded built = table().load(new FakeSteps(builders, owners, random), Optional.empty());
    Map<String, byte[]> written = filesOf(builders, owners);
    source.edgesRead = 0;

    FakeSteps alike = new FakeSteps(adopters(3, written), owners, random);
    table().adopt(alike, GraphTable.stagesOf(alike), built);
    assertThat(alike.remoteBytes).isZero();
    assertThat(alike.workers.get(owners[0]).local().groupOf(0).identity())
        .isEqualTo(builders.get(owners[0]).local().groupOf(0).identity());
    probe.check(alike);

    FakeSteps otherwise = anyhow(adopters(1 + random.nextInt(6), written), owners.length);
    table().adopt(otherwise, GraphTable.stagesOf(otherwise), built);
    probe.check(otherwise);
    assertThat(source.edgesRead).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"fails its checksum", "cut short", "another partition", "not written together"})
  void filesThatAreNotAsWrittenAreRefused(String problem) throws IOException {
    IntStream.range(0, 200_000).forEach(i -> source.add(i / 10, random.nextInt(30_000)));
    List<GraphTable> builders = workers(2);
    Loaded built = table().load(new FakeSteps(builders, evenly(4, 2), random), Optional.empty());
    Map<String, byte[]> written = filesOf(builders, evenly(4, 2));
    int[] moved = {0, 1, 0, 1};
    table().load(new FakeSteps(builders, moved, random), Optional.of(built));
    byte[] file = Objects.requireNonNull(written.get("EXTERNAL1"));
    switch (problem) {
      case "fails its checksum" -> file[file.length / 2] ^= 4;
      case "cut short" -> written.put("EXTERNAL1", Arrays.copyOf(file, file.length - 1));
      case "another partition" -> written.put("EXTERNAL0", file);
      default -> written.put("EXTERNAL1", filesOf(builders, moved).get("EXTERNAL1"));
    }

    FakeSteps steps = new FakeSteps(adopters(2, written), evenly(4, 2), random);
    assertThatThrownBy(() -> table().adopt(steps, GraphTable.stagesOf(steps), built))
        .hasMessageContaining(problem);
  }

  /** No epoch is a twentieth as long as the load, so none of its stages could be done in one. */
  @ParameterizedTest
  @CsvSource({"true, SEND_ALONG", "false, SEND_ALONG", "false, BOTH"})
  void loadEndsAlthoughEveryEpochIsCutShort(boolean sorted, Use use) throws IOException {
    input = new GraphInput("links", Optional.empty(), false, use == Use.BOTH, use);
    sizes = new BlockSizes(4000, 30_000, 1, 1 << 18, 1);
    for (int i = 0; i < 400_000; i++) {
      source.add(sorted ? i / 40 : random.nextInt(10_000), random.nextInt(12_000));
    }
    FakeSteps whole = new FakeSteps(workers(3), evenly(24, 3), random);
    whole.heapBytes = 1 << 20;
    table().load(whole, Optional.empty());
    long checks = Long.MAX_VALUE - whole.checksLeft;

    List<GraphTable> workers = workers(3);
    for (int epoch = 0; ; epoch++) {
      assertThat(epoch).isLessThan(40);
      FakeSteps steps = new FakeSteps(workers, evenly(24, 3), random);
      steps.heapBytes = whole.heapBytes;
      steps.checksLeft = checks / 20;
      try {
        table().load(steps, Optional.empty());
      } catch (Aborted _) {
        continue;
      }
      steps.checksLeft = Long.MAX_VALUE;
      new Probe(source, input).check(steps);
      assertThat(workers).allMatch(each -> each.local().groups().size() == 1);
      return;
    }
  }

  @Test
  void partitionThatMovesIsAdoptedWithoutParsing() throws IOException {
    for (int i = 0; i < 60_000; i++) {
      source.add(random.nextInt(6_000), random.nextInt(6_000));
    }
    List<GraphTable> workers = workers(4);
    Loaded loaded =
        table().load(new FakeSteps(workers.subList(0, 2), evenly(8, 2), random), Optional.empty());

    source.edgesRead = 0;
    FakeSteps steps = new FakeSteps(workers, evenly(8, 4), random);
    table().load(steps, Optional.of(loaded));
    assertThat(source.edgesRead).isZero();
    new Probe(source, input).check(steps);
  }

  @ParameterizedTest
  @EnumSource
  void partitionsOfAnyUseCanMove(Use use) throws IOException {
    input = new GraphInput("links", Optional.empty(), false, false, use);
    IntStream.range(0, 1000).forEach(i -> source.add(i / 2, 999 - i));
    List<GraphTable> workers = workers(2);
    Loaded loaded = table().load(new FakeSteps(workers, evenly(4, 2), random), Optional.empty());
    table().load(new FakeSteps(workers, new int[] {1, 1, 1, 1}, random), Optional.of(loaded));

    assertThat(IntStream.range(0, 4).map(each -> workers.getLast().keysOf(each).count()).sum())
        .isEqualTo(1000);
  }

  @Test
  void deathRereadsOnlyTheDeadWorkersSplitsOfShuffledEdges() throws IOException {
    for (int i = 0; i < 60_000; i++) {
      source.add(random.nextInt(6_000), random.nextInt(6_000));
    }
    List<GraphTable> workers = workers(4);
    Loaded loaded = table().load(new FakeSteps(workers, evenly(12, 4), random), Optional.empty());

    source.edgesRead = 0;
    FakeSteps steps =
        new FakeSteps(
            workers.subList(0, 3), new int[] {0, 0, 0, 1, 1, 1, 2, 2, 2, 0, 1, 2}, random);
    table().load(steps, Optional.of(loaded));
    assertThat(source.edgesRead).isBetween(13_000L, 17_000L);
    new Probe(source, input).check(steps);
  }

  @Test
  void rowsThatTakeMoreThanIsFreeStayIfTheRoundsHaveRoom() throws IOException {
    files = filesWithFree((256 << 20) + 130_000);
    for (int i = 0; i < 200_000; i++) {
      source.add(random.nextInt(300), random.nextInt(300));
    }
    List<GraphTable> workers = workers(2);
    Loaded loaded = table().load(new FakeSteps(workers, evenly(4, 2), random), Optional.empty());
    assertThat(workers).allMatch(each -> each.runner().diskBytes() > 130_000);

    source.edgesRead = 0;
    table().load(new FakeSteps(workers.reversed(), evenly(4, 2), random), Optional.of(loaded));
    assertThat(source.edgesRead).isZero();
  }

  private LocalFiles filesWithFree(long bytes) {
    return new LocalFiles(
        new LocalDisk() {
          @Override
          public File create() throws IOException {
            return disk.create();
          }

          @Override
          public long freeBytes() {
            return bytes;
          }

          @Override
          public long maxHeapBytes() {
            return 0;
          }

          @Override
          public String location() {
            return disk.location();
          }
        });
  }

  @Test
  void rowsAreDeletedFromADiskThatIsShortAndAreReadAgainAfterADeath() throws IOException {
    files = filesWithFree(0);
    for (int i = 0; i < 60_000; i++) {
      source.add(random.nextInt(6_000), random.nextInt(6_000));
    }
    List<GraphTable> workers = workers(2);
    Loaded loaded = table().load(new FakeSteps(workers, evenly(4, 2), random), Optional.empty());
    assertThat(workers).allMatch(each -> each.runner().diskBytes() < 20_000);

    source.edgesRead = 0;
    FakeSteps steps = new FakeSteps(workers.subList(0, 1), evenly(4, 1), random);
    table().load(steps, Optional.of(loaded));
    assertThat(source.edgesRead).isEqualTo(60_000);
    new Probe(source, input).check(steps);
  }

  @Test
  void workersWithRoomKeepTheirRowsThoughAnotherIsShort() throws IOException {
    for (int i = 0; i < 60_000; i++) {
      source.add(random.nextInt(6_000), random.nextInt(6_000));
    }
    List<GraphTable> workers = new ArrayList<>(workers(3));
    try (LocalFiles _ = files) {
      files = filesWithFree(0);
      workers.addAll(workers(1));
      Loaded loaded = table().load(new FakeSteps(workers, evenly(12, 4), random), Optional.empty());
      assertThat(workers.getLast().runner().diskBytes()).isLessThan(20_000);

      source.edgesRead = 0;
      FakeSteps steps = new FakeSteps(workers.subList(0, 3), evenly(12, 3), random);
      table().load(steps, Optional.of(loaded));
      assertThat(source.edgesRead).isBetween(13_000L, 17_000L);
      new Probe(source, input).check(steps);
    }
  }

  @Test
  void rowsThatAreToBeSavedStayOnADiskThatIsShort() throws IOException {
    files = filesWithFree(0);
    input = new GraphInput("links", Optional.empty(), false, false, Use.SAVE);
    IntStream.range(0, 1000).forEach(i -> source.add(i, 999 - i));
    List<GraphTable> workers = workers(1);
    table().load(new FakeSteps(workers, evenly(1, 1), random), Optional.empty());

    long edges = 0;
    for (var rows = workers.getFirst().rowsOf(0).open(true, () -> {}); rows.next(); ) {
      edges += rows.batch().edges();
    }
    assertThat(edges).isEqualTo(1000);
  }

  @Test
  void partitionsAreTheSameWhoeverStoleTasks() throws IOException {
    for (int i = 0; i < 200_000; i++) {
      source.add(i / 10, random.nextInt(40_000));
    }
    FakeSteps stealing = new FakeSteps(workers(3), evenly(12, 3), random);
    stealing.stealing = true;

    assertThat(table().load(stealing, Optional.empty()).layout())
        .isEqualTo(
            table()
                .load(new FakeSteps(workers(3), evenly(12, 3), random), Optional.empty())
                .layout());
  }

  @Test
  void popularTargetsAndMirrorsSurviveADeath() throws IOException {
    for (int i = 0; i < sizes.mirrorDegree() + 5; i++) {
      source.add(random.nextInt(30_000), 77);
      source.add(20_000, random.nextInt(30_000));
    }
    Probe probe = new Probe(source, input);
    List<GraphTable> workers = workers(3);
    FakeSteps steps = new FakeSteps(workers, evenly(12, 3), random);
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(
            workers.stream()
                .flatMap(each -> each.local().partitions().stream())
                .flatMap(each -> each.blocks().stream()))
        .anyMatch(block -> block.sources().mirrors().size() == 1)
        .anyMatch(block -> !block.sources().popularRows().isEmpty());
    probe.check(steps);

    steps =
        new FakeSteps(
            workers.subList(1, 3), new int[] {0, 0, 1, 1, 0, 0, 0, 0, 1, 1, 1, 1}, random);
    table().load(steps, Optional.of(loaded));
    probe.check(steps);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGraphWithoutLocalityIsBinnedInPassesThatShareTheirMemory(boolean weighted)
      throws IOException {
    input = weighted ? input.withWeights() : input;
    sizes = new BlockSizes(4000, 30_000, 1, 1 << 18, 1);
    for (int i = 0; i < 600_000; i++) {
      source.add(i % 4 == 0 ? random.nextInt(100) : random.nextInt(20_000), random.nextInt(90_000));
    }
    FakeSteps steps = new FakeSteps(workers(1), evenly(8, 1), random);
    table().load(steps, Optional.empty());
    new Probe(source, input).check(steps);

    PartitionGroup group = steps.workers.getFirst().local().groups().getFirst();
    long entries =
        group.external().targetBlocks().stream().mapToLong(TargetBlock::binEntries).sum();
    assertThat(entries).isGreaterThan(300_000);
    assertThat(group.external().hubs()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void weightsTakeRoomOnlyIfOneOfThemIsNotOne(boolean oneDiffers) throws IOException {
    input = new GraphInput("links", Optional.empty(), false, true, Use.BOTH);
    for (int i = 0; i < 50_000; i++) {
      source.edges.add(new Edge(i / 50, random.nextInt(1000), oneDiffers && i == 7 ? 0.5 : 1));
    }
    List<GraphTable> workers = workers(2);
    Loaded loaded = table().load(new FakeSteps(workers, evenly(4, 2), random), Optional.empty());
    // The worker that is left has not seen the one weight that differs.
    FakeSteps steps = new FakeSteps(workers.subList(1, 2), evenly(4, 1), random);
    table().load(steps, Optional.of(loaded));

    new Probe(source, input).check(steps);
    assertThat(workers.getLast().bytes() > 16 * 50_000).isEqualTo(oneDiffers);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEND_ALONG", "FOLLOW", "BOTH"})
  void blocksLeaveTheHeapWhenASurvivorsTablesNeedIt(Use use) throws IOException {
    input = new GraphInput("links", Optional.empty(), false, true, use);
    sizes = new BlockSizes(500, 3000, 1, 1 << 18, 1);
    for (int i = 0; i < 120_000; i++) {
      source.add(i / 6, i % 10 == 0 ? 77 : random.nextInt(30_000));
    }
    tableBytesPerVertex = 2000;
    List<GraphTable> workers = workers(3);
    FakeSteps steps = new FakeSteps(workers, evenly(9, 3), random);
    steps.heapBytes = 64 << 20;
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(workers.getFirst().local().residentBytes()).isGreaterThan(400_000);
    new Probe(source, input).check(steps);

    steps = new FakeSteps(workers.subList(0, 1), evenly(9, 1), random);
    table().load(steps, Optional.of(loaded));
    assertThat(workers.getFirst().local().residentBytes()).isZero();
    new Probe(source, input).check(steps);
  }

  @Test
  void relativeWeightsOfAnyMagnitudeAreScaledNearOne() throws IOException {
    input = new GraphInput("links", Optional.empty(), false, true, Use.BOTH).withRelativeWeights();
    double[] units = {Double.MIN_VALUE, 0x1p-300, 0x1p1022};
    for (int id = 0; id < units.length; id++) {
      source.edges.add(new Edge(id, 0, units[id]));
      source.edges.add(new Edge(id, 1, 3 * units[id]));
    }
    List<GraphTable> workers = workers(1);
    table().load(new FakeSteps(workers, evenly(1, 1), random), Optional.empty());
    EdgePartition partition = workers.getFirst().local().partition(0);
    for (int vertex = 0; vertex < units.length; vertex++) {
      double sum = partition.vertices().outWeight(vertex);
      assertThat(sum).isBetween(0x1p-51, 2.0);
      partition.forEachEdge(
          vertex,
          (target, weight) -> assertThat(weight / sum).isEqualTo(target == 0 ? 0.25 : 0.75));
    }
  }

  @Test
  void sendingAmongSourcesSendsNoTotalsForSinks() throws IOException {
    for (int i = 0; i < 200_000; i++) {
      source.add(i / 10 * 10, random.nextInt(200_000));
    }
    FakeSteps steps = new FakeSteps(workers(3), evenly(9, 3), random);
    table().load(steps, Optional.empty());
    List<Long> bytes = new Probe(source, input).check(steps);
    // One vertex in ten is a source.
    assertThat(bytes.getLast()).isPositive().isLessThan(bytes.getFirst() / 8);
  }

  /** Each worker has totals for a few of a partition's vertices, in several messages. */
  @Test
  void sparseTotalsAreMergedBlockByBlock() throws IOException {
    sizes = new BlockSizes(500, 3000, 1, 1 << 18, 1);
    for (int i = 0; i < 120_000; i++) {
      source.add(i / 2, i % 4 == 0 ? random.nextInt(60_000) : i / 2);
    }
    FakeSteps steps = new FakeSteps(workers(9), evenly(9, 9), random);
    table().load(steps, Optional.empty());
    new Probe(source, input).check(steps);
  }

  /** One source's internal targets lie further apart than 16 bits can say. */
  @Test
  void internalEdgesMayBeFarApart() throws IOException {
    input =
        new GraphInput("links", Optional.of(ListedEdges.VERTICES), false, false, Use.SEND_ALONG);
    IntStream.range(0, 150_000).forEach(id -> source.vertices.add(new Edge(id, 0, 0)));
    IntStream.range(0, 1500).forEach(i -> source.add(i % 7, 100L * i));
    source.add(0, 1L << 40);
    FakeSteps steps = new FakeSteps(workers(1), evenly(1, 1), random);
    table().load(steps, Optional.empty());
    new Probe(source, input).check(steps);
  }

  @Test
  void shuffledEdgesLargerThanTheHeapAreReadOnceAndSurviveADeath() throws IOException {
    for (int i = 0; i < 400_000; i++) {
      source.add(Bits.fold(0, random.nextInt(5000)), Bits.fold(0, random.nextInt(5000)));
    }
    List<GraphTable> workers = workers(2);
    FakeSteps steps = new FakeSteps(workers, evenly(8, 2), random);
    steps.heapBytes = 1 << 20;
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(source.edgesRead).isEqualTo(400_000);
    new Probe(source, input).check(steps);

    steps = new FakeSteps(workers.subList(0, 1), evenly(8, 1), random);
    steps.heapBytes = 1 << 20;
    table().load(steps, Optional.of(loaded));
    new Probe(source, input).check(steps);
  }

  @Test
  void aCrawlTakesUnderFourBytesAnEdge() throws IOException {
    for (int i = 0; i < 650_000; i++) {
      long site = 3_000_000_000L + i / 13_000 * 1000L;
      source.add(
          3_000_000_000L + i / 13,
          i % 10 > 0 ? site + random.nextInt(1000) : 3_000_000_000L + random.nextInt(50_000));
    }
    FakeSteps steps = new FakeSteps(workers(2), evenly(8, 2), random);
    table().load(steps, Optional.empty());
    assertThat(steps.workers.stream().mapToLong(GraphTable::bytes).sum()).isLessThan(4 * 650_000);
    new Probe(source, input).check(steps);
  }

  @Test
  void sortedInputIsHardlyShuffledAndADeathRereadsLittle() throws IOException {
    for (int i = 0; i < 200_000; i++) {
      source.add(i / 10, i / 1000 * 100 + random.nextInt(100));
    }
    List<GraphTable> workers = workers(4);
    FakeSteps steps = new FakeSteps(workers, evenly(12, 4), random);
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(steps.remoteBytes).isLessThan(10_000);
    assertThat(workers)
        .allSatisfy(
            each ->
                assertThat(each.local().groups().getFirst().edges()).isBetween(48_000L, 52_000L));

    source.edgesRead = 0;
    table().load(steps, Optional.of(loaded));
    assertThat(source.edgesRead).isZero();

    steps =
        new FakeSteps(
            workers.subList(0, 3), new int[] {0, 0, 0, 1, 1, 1, 2, 2, 2, 0, 1, 2}, random);
    table().load(steps, Optional.of(loaded));
    assertThat(source.edgesRead).isBetween(48_000L, 60_000L);
    new Probe(source, input).check(steps);
  }

  @Test
  void workerThatRunsAheadStealsSplitsAndEachIsReadOnce() throws IOException {
    for (int i = 0; i < 60_000; i++) {
      source.add(i / 10, random.nextInt(6_000));
    }
    Probe probe = new Probe(source, input);
    FakeSteps steps = new FakeSteps(workers(3), evenly(12, 3), random);
    table().load(steps, Optional.empty());
    long withoutStealing = steps.remoteBytes;

    source.edgesRead = 0;
    steps = new FakeSteps(workers(3), evenly(12, 3), random);
    steps.stealing = true;
    table().load(steps, Optional.empty());
    assertThat(source.edgesRead).isEqualTo(60_000);
    // The first worker read all the edges, and sent two thirds of them to their owners.
    assertThat(steps.remoteBytes - withoutStealing).isGreaterThan(60_000);
    probe.check(steps);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorsOfAFirstScanKeepTheirSplitsUnlessTheInputChanged(boolean changed)
      throws IOException {
    for (int i = 0; i < 60_000; i++) {
      source.add(i / 10, random.nextInt(6_000));
    }
    List<GraphTable> workers = workers(4);
    FakeSteps interrupted = new FakeSteps(workers, evenly(12, 4), random);
    interrupted.itemsLeft = 3 * FakeSteps.THREADS;
    assertThatThrownBy(() -> table().load(interrupted, Optional.empty()))
        .isInstanceOf(Aborted.class);

    // The first worker dies. Two others have read their quarters, and the last has read nothing.
    source.edgesRead = 0;
    source.version = changed ? "2" : source.version;
    FakeSteps steps = new FakeSteps(workers.subList(1, 4), evenly(12, 3), random);
    table().load(steps, Optional.empty());
    assertThat(source.edgesRead)
        .isBetween(changed ? 60_000L : 27_000L, changed ? 60_000L : 33_000L);
    new Probe(source, input).check(steps);
  }

  @Test
  void aChangedInputIsNotMixedWithTheOld() throws IOException {
    IntStream.range(0, 100).forEach(i -> source.add(i, i + 1));
    Loaded loaded = table().load(new FakeSteps(workers(2), evenly(4, 2), random), Optional.empty());
    source.version = "2";
    FakeSteps fresh = new FakeSteps(workers(2), evenly(4, 2), random);
    assertThatThrownBy(() -> table().load(fresh, Optional.of(loaded)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changed");
  }

  @Test
  void tablesThatCannotFitAreRefusedBeforeAnythingIsBuilt() {
    IntStream.range(0, 100_000).forEach(i -> source.add(i, i + 1));
    FakeSteps steps = new FakeSteps(workers(2), evenly(4, 2), random);
    steps.heapBytes = 1 << 20;
    assertThatThrownBy(() -> table(42).load(steps, Optional.empty()))
        .isInstanceOf(Failure.TooLarge.class)
        .hasMessageContaining("It has 2 workers and needs about 13");
    assertThat(steps.remoteBytes).isZero();
  }

  /** With one partition each, workers also have more ids than they can sort at once. */
  @Test
  void theAdvisedNumberOfWorkersSuffices() throws IOException {
    input = new GraphInput("links", Optional.empty(), false, true, Use.BOTH);
    IntStream.range(0, 60_000).forEach(i -> source.add(Bits.fold(0, i / 2), Bits.fold(1, i)));
    FakeSteps few = new FakeSteps(workers(2), evenly(2, 2), random);
    few.heapBytes = 2 << 20;
    String advice = catchThrowable(() -> table(21).load(few, Optional.empty())).getMessage();
    int count = Integer.parseInt(advice.replaceAll(".*needs about (\\d+).*", "$1"));

    List<GraphTable> workers = workers(count);
    FakeSteps steps = new FakeSteps(workers, evenly(count, count), random);
    steps.heapBytes = few.heapBytes;
    table(21).load(steps, Optional.empty());
    new Probe(source, input).check(steps);
    for (int own = 0; own < count; own++) {
      GraphTable worker = workers.get(own);
      assertThat(21L * worker.keysOf(own).count() + worker.requiredBytes(own))
          .isLessThan((long) MemoryCheck.room(steps.heapBytes, count));
    }
  }

  @Test
  void verticesWithoutEdgesAreSharedOutIfOneWorkerHasNoRoomForThem() throws IOException {
    int sources = 2000;
    for (int id = 0; id < sources; id++) {
      for (int edge = 0; edge < 300; edge++) {
        source.add(id, (id + 7 * edge) % sources);
      }
      for (int edge = 0; edge < 27; edge++) {
        source.add(id, sources + 27 * id + edge);
      }
    }
    Collections.shuffle(source.edges, random);

    assertTablesFit(8, 28 * sources, 0.27);
  }

  @Test
  void anEvenGraphFitsManyWorkersThatHaveLittleRoomToSpare() throws IOException {
    IntStream.range(0, 600_000).forEach(i -> source.add(i, (i + 1) % 600_000));

    assertTablesFit(200, 600_000, 0.9);
  }

  /** Loads a graph whose tables take this part of all the workers' room. */
  private void assertTablesFit(int count, int vertices, double part) throws IOException {
    FakeSteps steps = new FakeSteps(workers(count), evenly(4 * count, count), random);
    double room = MemoryCheck.room(steps.heapBytes, count);
    long bytesPerVertex = (long) (part * room * count / vertices);

    table(bytesPerVertex).load(steps, Optional.empty());

    for (GraphTable worker : steps.workers) {
      long own =
          worker.local().partitions().stream().mapToLong(each -> each.vertices().count()).sum();
      assertThat(own * bytesPerVertex).isLessThan((long) room);
    }
  }

  @Test
  void workersWithoutPartitionsDoNotMakeAGraphNeedMore() throws IOException {
    IntStream.range(0, 10_000).forEach(i -> source.add(i, i + 1));
    FakeSteps steps = new FakeSteps(workers(8), evenly(1, 8), random);
    steps.heapBytes = 1 << 20;

    assertThat(table(21).load(steps, Optional.empty()).counts()).containsEntry("vertices", 10_001L);
  }

  @Test
  void anInputWithoutEdgesIsRefused() {
    FakeSteps steps = new FakeSteps(workers(2), evenly(4, 2), random);
    assertThatThrownBy(() -> table().load(steps, Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessage("links: holds no links");
  }

  private void drawGraphAndSizes(int seed) {
    random = new Random(Bits.fold(0, seed));
    drawGraph(seed);
    if (random.nextInt(4) > 0) {
      sizes =
          new BlockSizes(
              3 + random.nextInt(300),
              20 + random.nextInt(3000),
              random.nextInt(3),
              4 + random.nextInt(20),
              1);
    }
    tableBytesPerVertex = seed % 4 < 2 ? 0 : 1L << seed / 2;
  }

  private void drawGraph(int seed) {
    int vertices = 1 + random.nextInt(seed % 5 == 0 ? 6 : seed % 7 == 0 ? 20_000 : 1000);
    LongUnaryOperator idOf =
        switch (seed % 4) {
          case 0 -> vertex -> vertex;
          case 1 ->
              vertex -> vertex < EDGE_IDS.length ? EDGE_IDS[(int) vertex] : Bits.fold(seed, vertex);
          case 2 -> vertex -> Long.MIN_VALUE - vertices / 2 + vertex;
          default -> vertex -> vertex == 3 ? -1 : vertex << 32;
        };
    for (int edges = 1 + random.nextInt(5 * vertices); edges > 0; edges--) {
      source.add(
          idOf.applyAsLong(random.nextInt(1 + random.nextInt(vertices))),
          idOf.applyAsLong(random.nextInt(vertices)));
    }
    boolean listed = random.nextBoolean();
    for (int i = 0; listed && i < 50; i++) {
      source.vertices.add(new Edge(idOf.applyAsLong(random.nextInt(2 * vertices)), 0, 0));
    }
    input =
        new GraphInput(
            "links",
            listed ? Optional.of(ListedEdges.VERTICES) : Optional.empty(),
            random.nextBoolean(),
            random.nextBoolean(),
            Use.values()[seed % 3]);
  }

  /** The next epoch: one worker may be new, one may be left out, and a partition may move. */
  private FakeSteps disturb(List<GraphTable> all, GraphTable[] owners) {
    if (random.nextInt(3) == 0) {
      all.add(table(tableBytesPerVertex));
    }
    List<GraphTable> present = new ArrayList<>(all);
    Collections.shuffle(present, random);
    if (present.size() > 1 && random.nextBoolean()) {
      present.removeLast();
    }
    int moved = random.nextInt(2 * owners.length);
    for (int partition = 0; partition < owners.length; partition++) {
      if (partition == moved || !present.contains(owners[partition])) {
        owners[partition] = present.get(random.nextInt(present.size()));
      }
    }
    return new FakeSteps(
        present, Arrays.stream(owners).mapToInt(present::indexOf).toArray(), random);
  }

  private FakeSteps anyhow(List<GraphTable> workers, int partitions) {
    return new FakeSteps(workers, random.ints(partitions, 0, workers.size()).toArray(), random);
  }

  private static Map<String, byte[]> filesOf(List<GraphTable> workers, int[] owners)
      throws IOException {
    Map<String, byte[]> written = new HashMap<>();
    for (int partition = 0; partition < owners.length; partition++) {
      for (PartitionFiles.Part part : PartitionFiles.Part.values()) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        workers.get(owners[partition]).write(partition, part, file);
        written.put(part.name() + partition, file.toByteArray());
      }
    }
    return written;
  }

  private List<GraphTable> adopters(int count, Map<String, byte[]> written) {
    List<GraphTable> adopters = workers(count);
    adopters.forEach(
        each ->
            each.adoptFrom(
                (partition, part, _) ->
                    new ByteArrayInputStream(written.get(part.name() + partition))));
    return adopters;
  }

  /** The driver's. It refuses nothing, so that workers can be given far too little memory. */
  private GraphTable table() {
    return table(0);
  }

  private GraphTable table(long tableBytesPerVertex) {
    return new GraphTable(
        new Graph(0, "links", input, Graph.Reservation.NONE),
        input,
        new FileRows(input, GraphFiles.of(input, source, Storage.files())),
        sizes,
        files,
        tableBytesPerVertex);
  }

  private List<GraphTable> workers(int count) {
    return IntStream.range(0, count).mapToObj(_ -> table(tableBytesPerVertex)).toList();
  }

  private static int[] evenly(int partitions, int workers) {
    return IntStream.range(0, partitions).map(each -> each * workers / partitions).toArray();
  }
}
