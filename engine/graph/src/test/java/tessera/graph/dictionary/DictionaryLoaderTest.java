package tessera.graph.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.step.Aborted;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;
import tessera.graph.GraphInput;
import tessera.graph.view.FakeSteps;
import tessera.protocol.Wire;

/** The dictionary's protocol, on workers that take turns on one thread. */
class DictionaryLoaderTest {
  private static final int SPLITS = 30;
  private static final GraphInput GRAPH =
      new GraphInput("edges", Optional.empty(), false, false, GraphInput.Use.SEND_ALONG);

  private record Edge(String source, String target) {}

  private final Random random = new Random(1);
  private final List<Edge> edges = new ArrayList<>();
  private final EdgeReader source = new ListedText();
  private final List<DictionaryWorker> workers = new ArrayList<>();
  private long heapBytes = 1L << 32;
  private long itemsLeft = Long.MAX_VALUE;
  private boolean stealing;
  private long edgesRead;
  private int[] splitHolders = new int[0];

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void idsAreTheOrderOfTheKeysOnAnyCluster(int count) throws IOException {
    List<String> names = Names.awkward(3000, random);
    for (int edge = 0; edge < 9000; edge++) {
      edges.add(new Edge(names.get(random.nextInt(3000)), names.get(random.nextInt(3000))));
    }
    addWorkers(count);
    epoch(Optional.empty());
    assertEdgesAndNamesAreRight();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesThatExceedTheBudgetAreStreamedAndStillSpreadEvenly(boolean shuffled)
      throws IOException {
    addCrawl(90_000);
    if (shuffled) {
      Collections.shuffle(edges, random);
    }
    heapBytes = shuffled ? 3 << 19 : 5 << 17;
    addWorkers(3);
    epoch(Optional.empty());
    assertThat(edgesRead).as("some splits were begun twice").isGreaterThan(edges.size());
    assertEdgesAndNamesAreRight();
    ShardLayout layout = workers.getFirst().dictionary().layout();
    assertThat(IntStream.range(0, 3).mapToLong(layout::size).max().orElseThrow())
        .isLessThan(layout.vertices() / 2);
  }

  @Test
  void stolenSplitsAreHeldByTheirThiefAndReadAgainIfItDies() throws IOException {
    addCrawl(90_000);
    heapBytes = 5 << 17;
    stealing = true;
    addWorkers(3);
    DictionaryLoader.Recorded recorded = epoch(Optional.empty());
    assertThat(IntStream.of(splitHolders).filter(holder -> holder == 0).count())
        .isGreaterThan(SPLITS / 2);
    assertEdgesAndNamesAreRight();

    workers.removeFirst();
    epoch(Optional.of(recorded));
    assertEdgesAndNamesAreRight();
  }

  @Test
  void afterEachDeathOnlyTheDeadWorkersSplitsAreReadAgain() throws IOException {
    addCrawl(6000);
    addWorkers(6);
    DictionaryLoader.Recorded recorded = epoch(Optional.empty());
    while (workers.size() > 1) {
      int victim = random.nextInt(workers.size());
      long lostSplits = IntStream.of(splitHolders).filter(holder -> holder == victim).count();
      workers.remove(victim);
      edgesRead = 0;
      epoch(Optional.of(recorded));
      assertThat(edgesRead).isEqualTo(lostSplits * edges.size() / SPLITS);
      assertEdgesAndNamesAreRight();
    }
  }

  @Test
  void anyLossesReturnsAndAbortedEpochsLeaveTheSameIds() throws IOException {
    addCrawl(1500);
    addWorkers(5);
    DictionaryLoader.Recorded recorded = epoch(Optional.empty());
    List<DictionaryWorker> away = new ArrayList<>();
    int wholeLoads = 0;
    for (int epoch = 0; epoch < 300; epoch++) {
      away.addAll(workers);
      away.add(new DictionaryWorker(new TextInput(GRAPH, source)));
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
        assertEdgesAndNamesAreRight();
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
    DictionaryLoader.Recorded recorded = epoch(Optional.empty());
    workers.remove(splitHolders[0]);
    edges.set(0, new Edge("another", edges.getFirst().target));
    assertThatThrownBy(() -> epoch(Optional.of(recorded)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changed since the job loaded it");
  }

  @Test
  void namesThatCannotFitAreRefusedBeforeTheHeapIsFull() {
    IntStream.range(0, 30_000).forEach(i -> edges.add(new Edge("a".repeat(99) + i, "b")));
    heapBytes = 1 << 20;
    addWorkers(2);
    assertThatThrownBy(() -> epoch(Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("add workers");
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
    return "https://www.site%05d.com/%d".formatted(page / 10, page);
  }

  private void addWorkers(int count) {
    Stream.generate(() -> new DictionaryWorker(new TextInput(GRAPH, source)))
        .limit(count)
        .forEach(workers::add);
  }

  private FakeSteps steps() {
    FakeSteps steps =
        FakeSteps.among(
            workers.stream().<FakeSteps.Participant>map(worker -> worker::step).toList(),
            IntStream.range(0, workers.size()).toArray(),
            random);
    steps.heapBytes = heapBytes;
    steps.itemsLeft = itemsLeft;
    steps.stealing = stealing;
    return steps;
  }

  /** Each worker owns an equal range of the ids. */
  private DictionaryLoader.Recorded epoch(Optional<DictionaryLoader.Recorded> earlier)
      throws IOException {
    DictionaryLoader loader = new DictionaryLoader(new TextInput(GRAPH, source), steps());
    DictionaryLoader.Recorded recorded =
        earlier.isEmpty() ? loader.load() : loader.reload(earlier.get());
    long each = Math.ceilDiv(recorded.vertices(), workers.size());
    loader.replicate(
        IntStream.rangeClosed(1, workers.size()).mapToLong(n -> n * each - 1).toArray(),
        id -> (int) (id / each));
    splitHolders = loader.splitHolders();
    return recorded;
  }

  private void assertEdgesAndNamesAreRight() {
    Map<String, String> keys = new HashMap<>();
    edges.stream()
        .flatMap(edge -> Stream.of(edge.source, edge.target))
        .forEach(name -> keys.computeIfAbsent(name, Names::keyOf));
    List<String> names = keys.keySet().stream().sorted(Comparator.comparing(keys::get)).toList();

    List<Edge> numbered = new ArrayList<>();
    for (int split = 0; split < SPLITS; split++) {
      workers
          .get(splitHolders[split])
          .split(split)
          .forEachBatch(
              (sources, targets, _, count) -> {
                for (int i = 0; i < count; i++) {
                  numbered.add(new Edge(names.get((int) sources[i]), names.get((int) targets[i])));
                }
              });
    }
    assertThat(numbered).isEqualTo(edges);

    int each = Math.ceilDiv(names.size(), workers.size());
    for (int id = 0; id < names.size(); id++) {
      byte[] answer =
          workers.get(id / each).dictionary().answer(new Dictionary.Query.NamesOf(new long[] {id}));
      assertThat(Wire.decode(Dictionary.Names.class, answer).names().getFirst())
          .isEqualTo(names.get(id).getBytes(ISO_8859_1));
    }
  }

  private final class ListedText implements EdgeReader {
    private static final int BATCH = 100;

    @Override
    public List<Split> split(FileInput input, long targetBytes) {
      long each = edges.size() / SPLITS;
      return IntStream.range(0, SPLITS)
          .mapToObj(i -> new Split("edges", i * each, (i + 1) * each, 62 * each, "1", List.of()))
          .toList();
    }

    @Override
    public ReadSummary readText(Split split, Columns columns, TextSink sink) {
      TextEdges batch = new TextEdges();
      for (int first = (int) split.start(); first < split.end(); first += BATCH) {
        int count = (int) Math.min(BATCH, split.end() - first);
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < count; i++) {
          batch.sourceStarts()[i] = text.length();
          batch.sourceEnds()[i] = text.append(edges.get(first + i).source).length();
          batch.targetStarts()[i] = text.length();
          batch.targetEnds()[i] = text.append(edges.get(first + i).target).length();
        }
        edgesRead += count;
        batch.handTo(sink, text.append("./".repeat(32)).toString().getBytes(ISO_8859_1), count);
      }
      return ReadSummary.EMPTY;
    }

    @Override
    public ReadSummary read(Split split, Columns columns, Sink sink) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long estimateLinks(List<Split> splits) {
      return edges.size();
    }
  }
}
