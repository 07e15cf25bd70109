package tessera.graph.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.ScanStep;
import tessera.core.input.Split;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.formats.Storage;
import tessera.formats.edges.TextEdges;
import tessera.graph.dictionary.DictionaryLoader.Recorded;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.StoredBlock;
import tessera.graph.rows.WrittenRows;
import tessera.graph.view.FakeSteps;

/** The dictionary's protocol, on workers that take turns on one thread. */
class DictionaryLoaderTest {
  private record Edge(String source, String target) {}

  @TempDir Path directory;
  private LocalFiles files;
  private final Random random = new Random(1);
  private final List<Edge> edges = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final Map<Long, String> savedNames = new TreeMap<>();
  private List<SavedNames.Block> saved = List.of();
  private List<String> expectedNames = List.of();
  private long heapBytes = 1L << 32;
  private long itemsLeft = Long.MAX_VALUE;
  private int splits = 30;
  private long bytesPerEdge = 62;
  private boolean stealing;
  private long edgesRead;

  @BeforeEach
  void openFiles() {
    files = new LocalFiles(Storage.localDisk(directory));
  }

  @AfterEach
  void closeFiles() {
    files.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void idsAreTheOrderOfTheKeysOnAnyCluster(int count) throws IOException {
    List<String> names = Names.awkward(3000, random);
    for (int edge = 0; edge < 9000; edge++) {
      edges.add(new Edge(names.get(random.nextInt(3000)), names.get(random.nextInt(3000))));
    }
    heapBytes = count == 2 ? 1 << 20 : heapBytes;
    addWorkers(count);
    epoch(Optional.empty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesThatExceedTheHeapGoThroughTheDiskAndSpreadEvenly(boolean shuffled) throws IOException {
    addCrawl(150_000);
    if (shuffled) {
      Collections.shuffle(edges, random);
    }
    heapBytes = 1 << 20;
    addWorkers(3);
    epoch(Optional.empty());
    ShardLayout layout = workers.getFirst().dictionary.layout();
    long[] held = new long[3];
    LongStream.range(0, expectedNames.size())
        .forEach(id -> held[layout.workers()[layout.shardOf(id)]]++);
    assertThat(LongStream.of(held).max().orElseThrow()).isLessThan(expectedNames.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeInputIsReadInWavesThatGiveTheSameIds(boolean withSavedNames) throws IOException {
    addCrawl(120_000);
    Collections.shuffle(edges, random);
    if (withSavedNames) {
      save(14_000);
    }
    splits = 300;
    // By this estimate, the input exceeds any disk.
    bytesPerEdge = 1L << 40;
    heapBytes = 1 << 18;
    addWorkers(3);
    Recorded recorded = epoch(Optional.empty());
    assertThat(workers.getFirst().writers).hasSizeGreaterThan(4);

    // Its splits are looked up in waves too.
    workers.removeFirst();
    epoch(Optional.of(recorded));
  }

  @Test
  void stolenSplitsAreHeldByTheirThiefAndReadAgainIfItDies() throws IOException {
    addCrawl(90_000);
    heapBytes = 5 << 17;
    stealing = true;
    addWorkers(3);
    Recorded recorded = epoch(Optional.empty());
    assertThat(workers.getFirst().splitsRead).hasSizeGreaterThan(splits / 2);

    workers.removeFirst();
    epoch(Optional.of(recorded));
  }

  @Test
  void afterEachDeathOnlyTheDeadWorkersSplitsAreReadAgain() throws IOException {
    addCrawl(30_000);
    heapBytes = 1 << 19;
    addWorkers(6);
    Recorded recorded = epoch(Optional.empty());
    while (workers.size() > 1) {
      long lostSplits = workers.remove(random.nextInt(workers.size())).splitsRead.size();
      edgesRead = 0;
      epoch(Optional.of(recorded));
      assertThat(edgesRead).isEqualTo(lostSplits * edges.size() / splits);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyLossesReturnsAndAbortedEpochsLeaveTheSameIds(boolean withSavedNames) throws IOException {
    addCrawl(1500);
    if (withSavedNames) {
      save(1500);
    }
    addWorkers(5);
    Recorded recorded = epoch(Optional.empty());
    List<Worker> away = new ArrayList<>();
    int wholeLoads = 0;
    for (int epoch = 0; epoch < (withSavedNames ? 100 : 300); epoch++) {
      away.addAll(workers);
      away.add(new Worker());
      Collections.shuffle(away, random);
      away.subList(Math.min(7, away.size()), away.size()).clear();
      workers.clear();
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        workers.add(away.removeLast());
      }
      itemsLeft = random.nextBoolean() ? random.nextInt(70) : Long.MAX_VALUE;
      edgesRead = 0;
      try {
        epoch(Optional.of(recorded));
        wholeLoads += edgesRead == edges.size() ? 1 : 0;
      } catch (Aborted _) {
        // The next epoch starts from whatever this one left.
      }
    }
    assertThat(wholeLoads).isPositive();
  }

  @Test
  void aNameThatChangedAfterTheLoadIsRefused() throws IOException {
    addCrawl(600);
    addWorkers(3);
    Recorded recorded = epoch(Optional.empty());
    workers.removeIf(worker -> worker.splitsRead.contains(0));
    edges.set(0, new Edge("another", edges.getFirst().target));
    assertThatThrownBy(() -> epoch(Optional.of(recorded)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changed after the job started");
  }

  @Test
  void damagedSavedNamesAreRefused() throws IOException {
    addCrawl(600);
    save(100);
    byte[] bytes = Files.readAllBytes(directory.resolve("names-0"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve("names-0"), bytes);
    addWorkers(2);
    assertThatThrownBy(() -> epoch(Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("names-0 does not match its checksum");
  }

  /** Sorted by source, with ten edges a page and ten pages a site. */
  private void addCrawl(int count) {
    for (int edge = 0; edge < count; edge++) {
      int target =
          edge % 10 == 0 ? random.nextInt(count / 10) : edge / 100 * 10 + random.nextInt(10);
      edges.add(new Edge(url(edge / 10), url(target)));
    }
  }

  private static String url(int page) {
    return "https://www.site" + page / 10 + ".com/" + page;
  }

  /** Saves the names of most of so many pages, with gaps in their numbers, in several files. */
  private void save(int pages) throws IOException {
    List<String> names =
        inOrder(
            IntStream.range(0, pages)
                .filter(_ -> random.nextInt(5) > 0)
                .mapToObj(page -> url(page)));
    saved = new ArrayList<>();
    long number = 0;
    for (int from = 0; from < names.size(); from += 200) {
      try (OutputStream out = Files.newOutputStream(directory.resolve("names-" + from))) {
        SavedNames.Writer writer = new SavedNames.Writer("names-" + from, out);
        for (String name : names.subList(from, Math.min(names.size(), from + 200))) {
          number += random.nextInt(20) == 0 ? 1 + random.nextInt(600) : 1;
          savedNames.put(number, name);
          writer.add(number, Names.bytes(Names.keyOf(name)));
        }
        saved.addAll(writer.finish());
      }
    }
  }

  private static List<String> inOrder(Stream<String> names) {
    Map<String, String> keys = new HashMap<>();
    names.forEach(name -> keys.computeIfAbsent(name, Names::keyOf));
    return keys.keySet().stream().sorted(Comparator.comparing(keys::get)).toList();
  }

  private void addWorkers(int count) {
    Stream.generate(Worker::new).limit(count).forEach(workers::add);
  }

  private FakeSteps steps(List<FakeSteps.Participant> participants) {
    FakeSteps steps =
        FakeSteps.among(participants, IntStream.range(0, workers.size()).toArray(), random);
    steps.heapBytes = heapBytes;
    steps.stealing = stealing;
    return steps;
  }

  /** Loads the dictionary, and checks every edge, name and saved number. */
  private Recorded epoch(Optional<Recorded> earlier) throws IOException {
    FakeSteps steps =
        steps(workers.stream().<FakeSteps.Participant>map(each -> each.dictionary::step).toList());
    steps.itemsLeft = itemsLeft;
    DictionaryLoader loader =
        new DictionaryLoader(steps, directory.toString(), false, new SavedNames(false, saved));
    Recorded recorded =
        earlier.isEmpty() ? loader.load(this::split) : loader.reload(this::split, earlier.get());

    if (earlier.isEmpty()) {
      Stream<String> read = edges.stream().flatMap(edge -> Stream.of(edge.source, edge.target));
      expectedNames = inOrder(Stream.concat(read, savedNames.values().stream()));
    }
    assertThat(count(translatedEdges())).isEqualTo(count(edges));
    savedNames.forEach(
        (number, name) -> {
          RowBatch row = new RowBatch(false);
          row.addVertex(number);
          workers.getLast().dictionary.function().addTo(row);
          assertThat(expectedNames.get((int) row.sources[0])).isEqualTo(name);
        });
    loader.finish(false);
    return recorded;
  }

  private List<Edge> translatedEdges() {
    List<Edge> found = new ArrayList<>();
    for (var each : workers) {
      List<StoredBlock> blocks =
          new WrittenRows(files)
              .of(
                  task -> {
                    RowWriter writer =
                        new RowOutput(new RowLimits(1 << 16, 1), false, false, 1).writer(task);
                    each.dictionary.translate(0, 1, writer, false);
                    writer.finish();
                  });
      RowBatch batch = new RowBatch(false);
      for (StoredBlock block : blocks) {
        block.read(new RowBlocks(), batch);
        for (int row = 0; row < batch.rows; row++) {
          for (int edge = batch.starts[row]; edge < batch.starts[row + 1]; edge++) {
            found.add(
                new Edge(
                    expectedNames.get((int) batch.sources[row]),
                    expectedNames.get((int) batch.targets[edge])));
          }
        }
      }
    }
    return found;
  }

  private static Map<Edge, Integer> count(List<Edge> all) {
    Map<Edge, Integer> counts = new HashMap<>();
    all.forEach(edge -> counts.merge(edge, 1, Integer::sum));
    return counts;
  }

  private List<List<Split>> split(long splitBytes) {
    long each = edges.size() / splits;
    return List.of(
        IntStream.range(0, splits)
            .mapToObj(
                i ->
                    new Split(
                        "edges", i * each, (i + 1) * each, bytesPerEdge * each, "1", List.of()))
            .toList());
  }

  private final class Worker implements DictionaryWorker.Graph {
    private static final int BATCH = 100;

    final DictionaryWorker dictionary = new DictionaryWorker(this, Storage.files(), files);
    final List<Integer> splitsRead = new ArrayList<>();
    final Set<ChunkWriter> writers = new HashSet<>();

    @Override
    public boolean weighted() {
      return false;
    }

    @Override
    public ScanStep.Outcome read(
        ScanStep.Task task, boolean numbered, ChunkWriter writer, TaskThread thread) {
      splitsRead.add(task.index());
      writers.add(writer);
      List<Edge> own = edges.subList((int) task.split().start(), (int) task.split().end());
      TextEdges batch = new TextEdges();
      for (int first = 0; first < own.size(); first += BATCH) {
        int count = Math.min(BATCH, own.size() - first);
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < count; i++) {
          batch.sourceStarts[i] = text.length();
          batch.sourceEnds[i] = text.append(own.get(first + i).source).length();
          batch.targetStarts[i] = text.length();
          batch.targetEnds[i] = text.append(own.get(first + i).target).length();
        }
        edgesRead += count;
        byte[] bytes = text.append("./".repeat(32)).toString().getBytes(ISO_8859_1);
        batch.handTo(read -> writer.add(read, 0), bytes, count);
      }
      return new ScanStep.Outcome(own.hashCode(), BadRecords.NONE, new byte[0]);
    }

    /** The first worker looks up every id and every name. */
    @Override
    public void label(Dictionary names, int[] checkedPartitions, String location) {
      if (this != workers.getFirst()) {
        return;
      }
      long[] ids = LongStream.range(0, expectedNames.size()).toArray();
      assertThat(LongStream.of(ids).mapToObj(id -> Names.text(names.nextName(id))).toList())
          .isEqualTo(expectedNames);
      for (int id : random.ints(50, 0, ids.length).toArray()) {
        assertThat(Names.text(names.nextName(id))).isEqualTo(expectedNames.get(id));
      }
      assertThat(names.namesOf(ids).stream().map(Names::text).toList()).isEqualTo(expectedNames);
      List<byte[]> keys =
          expectedNames.stream().map(name -> Names.keyOf(name).getBytes(ISO_8859_1)).toList();
      assertThat(names.idsOf(keys)).isEqualTo(ids);
    }
  }
}
