package tessera.graph.names;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Hosts;
import tessera.api.Row;
import tessera.core.input.LocalFiles;
import tessera.core.step.Aborted;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeOptions;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.input.NameForm;
import tessera.graph.layout.BlockSizes;
import tessera.graph.load.GraphTable;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.saved.PageWriter;
import tessera.graph.saved.SavedGraphs;
import tessera.graph.view.FakeSteps;
import tessera.protocol.rows.TextPage;
import tessera.protocol.rows.TypedLines;

/** Whole loads of text ids from files. After each, every row, name and id is checked. */
@Tag("slow")
class NumberingTest {
  private static final int PARTITIONS = 12;
  private static final byte[] LOOK = {Byte.MAX_VALUE};

  private record Edge(String source, String target) {}

  @TempDir private Path directory;

  @AutoClose
  private final LocalFiles files =
      new LocalFiles(Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir"))));

  private final Random random = new Random(1);
  private final List<Edge> edges = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final Worker driver = new Worker();
  private long heapBytes = 1L << 32;
  private long itemsLeft = Long.MAX_VALUE;
  private long edgesLeft = Long.MAX_VALUE;
  private boolean stealing;
  private boolean byHost;
  private boolean ownHosts;
  private EdgeOptions options = EdgeOptions.NONE;

  /** Where the input is, and its changes. */
  private List<String> paths = List.of("edges");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void idsAreTheOrderOfTheKeysOnAnyCluster(int count) throws IOException {
    List<String> names = Names.awkward(3000, random);
    for (int edge = 0; edge < 9000; edge++) {
      edges.add(new Edge(names.get(random.nextInt(3000)), names.get(random.nextInt(3000))));
    }
    heapBytes = count == 2 ? 4 << 20 : heapBytes;
    write("edges", edges, 30);
    addWorkers(count);
    epoch(Optional.empty());
  }

  @ParameterizedTest
  @CsvSource({
    "sorted, false",
    "shuffled, false",
    "one site, false",
    "one file, false",
    "hub, false",
    "sorted, true",
    "shuffled, true",
    "one site, true",
    "one file, true",
    "hub, true"
  })
  void namesThatExceedTheHeapGoThroughTheDiskAndSpreadEvenly(String shape, boolean forwarded)
      throws IOException {
    ownHosts = forwarded;
    addCrawl(150_000);
    switch (shape) {
      case "shuffled" -> Collections.shuffle(edges, random);
      case "one site" ->
          edges.replaceAll(
              edge -> new Edge("https://a.com/" + edge.source, "https://a.com/" + edge.target));
      case "hub" -> edges.replaceAll(edge -> new Edge(url(0), edge.target));
      default -> edges.sort(Comparator.comparing(Edge::source));
    }
    heapBytes = 4 << 20;
    write("edges", edges, shape.equals("one file") ? 1 : 30);
    addWorkers(3);
    epoch(Optional.empty());

    long[] firstIds = workers.getFirst().layout.orElseThrow().firstIds();
    int names = inOrder(edges).size();
    assertThat(firstIds).hasSizeGreaterThan(30);
    for (int bucket = 0; bucket < firstIds.length; bucket++) {
      assertThat((bucket + 1 < firstIds.length ? firstIds[bucket + 1] : names) - firstIds[bucket])
          .isLessThan(names / 12);
    }
  }

  /** A chunk has some thirty names, so the buckets of the sources have over a thousand runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void veryManyRunsAreMergedInTwoLevels(boolean withSavedNames) throws IOException {
    addCrawl(600);
    if (withSavedNames) {
      saveAndChange();
    }
    List<Edge> many = new ArrayList<>();
    String padding = "/".repeat(2000);
    for (int edge = 0; edge < 25_000; edge++) {
      many.add(new Edge(url(1000 + random.nextInt(300)), url(random.nextInt(900)) + padding));
    }
    edges.addAll(many);
    write(withSavedNames ? "more" : "edges", withSavedNames ? many : edges, 30);
    paths = withSavedNames ? Stream.concat(paths.stream(), Stream.of("more")).toList() : paths;
    heapBytes = 1 << 19;
    addWorkers(2);

    epoch(Optional.empty());
  }

  @Test
  void keysAtTheBoundsOfCellsAreNumberedOnce() throws IOException {
    List<String> names = Names.awkward(3000, random);
    for (int edge = 0; edge < 30_000; edge++) {
      edges.add(new Edge(names.get(random.nextInt(3000)), names.get(random.nextInt(3000))));
    }
    write("edges", edges, 40);
    ownHosts = true;
    heapBytes = 1 << 20;
    addWorkers(3);
    epoch(Optional.empty());

    assertThat(edgesRead()).as("with the pilot's").isGreaterThan(edges.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, 1 << 30})
  void menusAreNumberedAlikeWhereverAChunkEnds(int heap) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < 2000; row++) {
      // Three sites in turn, and each page in two lines.
      int site = row / 60 * 3 + row / 2 % 3;
      String source = url(10 * site + row / 6 % 10);
      text.append(source);
      for (int link = 0, menu = 20 + random.nextInt(12); link < (row % 50 == 0 ? 0 : 40); link++) {
        edges.add(new Edge(source, url(link < menu ? 31 * site + link : random.nextInt(50_000))));
        text.append(' ').append(edges.getLast().target);
      }
      text.append('\n');
    }
    Files.writeString(directory.resolve("edges"), text);
    options = EdgeOptions.NONE.withRows(true);
    heapBytes = heap;
    addWorkers(2);

    epoch(Optional.empty());
  }

  @Test
  void stolenSplitsAreHeldByTheirThiefAndReadAgainIfItDies() throws IOException {
    addCrawl(90_000);
    write("edges", edges, 30);
    stealing = true;
    addWorkers(3);
    Loaded loaded = epoch(Optional.empty());
    long stolen = workers.removeFirst().edgesRead;
    assertThat(stolen).isGreaterThan(edges.size() / 2);

    assertThat(edgesReadIn(Optional.of(loaded))).isEqualTo(stolen);
  }

  @Test
  void everyDeathCostsOnlyTheDeadWorkersSplits() throws IOException {
    addCrawl(30_000);
    write("edges", edges, 30);
    heapBytes = 2 << 20;
    addWorkers(6);
    Loaded loaded = epoch(Optional.empty());
    for (int death = 1; workers.size() > 1; death++) {
      long lost = workers.remove(random.nextInt(workers.size())).edgesRead;
      assertThat(lost).isPositive();
      assertThat(edgesReadIn(Optional.of(loaded))).as("death %d", death).isEqualTo(lost);
    }
  }

  @Test
  void firstLoadThatIsInterruptedAfterEveryFewTasksEndsAndReadsEachSplitOnce() throws IOException {
    addCrawl(6000);
    write("edges", edges, 30);
    addWorkers(2);
    itemsLeft = 40;
    int epochs = 1;
    while (!tryEpoch(Optional.empty())) {
      assertThat(++epochs).isLessThan(200);
    }
    assertThat(epochs).isGreaterThan(1);
    assertThat(edgesRead()).isEqualTo(edges.size());
  }

  @Test
  void epochThatLosesNothingNeedsNoFile() throws IOException {
    addCrawl(600);
    write("edges", edges, 1);
    addWorkers(3);
    Loaded loaded = epoch(Optional.empty());
    Files.delete(directory.resolve("edges/0.csv"));

    assertThat(edgesReadIn(Optional.of(loaded))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"files", "saved", "saved by host"})
  void anyLossesReturnsAndAbortedEpochsLeaveTheSameIds(String input) throws IOException {
    addCrawl(1500);
    write("edges", edges, 30);
    if (!input.equals("files")) {
      saveAndChange();
    }
    byHost = input.endsWith("host");
    Optional<Loaded> loaded = Optional.empty();
    List<Worker> away = new ArrayList<>();
    int ended = 0;
    for (int epoch = 0; epoch < 200; epoch++) {
      away.addAll(workers);
      away.add(new Worker());
      Collections.shuffle(away, random);
      away.subList(Math.min(7, away.size()), away.size()).clear();
      workers.clear();
      for (int count = 1 + random.nextInt(6); count > 0 && !away.isEmpty(); count--) {
        workers.add(away.removeLast());
      }
      // Now and then no worker is left that knows the plan.
      if (epoch % 20 == 19) {
        workers.replaceAll(_ -> new Worker());
      }
      heapBytes = (2L << 20) << random.nextInt(10);
      itemsLeft = epoch < 10 || random.nextBoolean() ? random.nextInt(100) : Long.MAX_VALUE;
      try {
        loaded = Optional.of(epoch(loaded));
        ended++;
      } catch (Aborted _) {
        // The next epoch starts from whatever this one left.
      }
    }
    assertThat(ended).isBetween(80, 190);
  }

  @Test
  void rowsOfTwoPlansThatBatchTheirRunsDifferentlyDoNotMix() throws IOException {
    // Files of one size are read in order.
    IntStream.range(1000, 4000).forEach(page -> edges.add(new Edge(url(page), url(page + 1))));
    write("edges", edges, 100);
    List<List<Worker>> clusters = new ArrayList<>();
    for (int plan = 0; plan < 6; plan++) {
      workers.clear();
      addWorkers(1);
      // The second worker joins after some files, so each plan has other holders.
      edgesLeft = 300 + 70L * plan;
      tryEpoch(Optional.empty());
      workers.addFirst(new Worker());
      epoch(Optional.empty());
      clusters.add(List.copyOf(workers));
    }

    for (int plan = 0; plan < clusters.size(); plan++) {
      workers.clear();
      workers.add(clusters.get(plan).getFirst());
      workers.addFirst(clusters.get((plan + 1) % clusters.size()).getFirst());
      epoch(Optional.empty());
    }
  }

  @Test
  void nameThatChangedAfterTheLoadIsRefused() throws IOException {
    addCrawl(600);
    write("edges", edges, 1);
    addWorkers(3);
    Loaded loaded = epoch(Optional.empty());
    workers.removeIf(worker -> worker.edgesRead > 0);
    Path file = directory.resolve("edges/0.csv");
    FileTime time = Files.getLastModifiedTime(file);
    Files.writeString(file, Files.readString(file).replaceFirst("site0", "sitf0"));
    Files.setLastModifiedTime(file, time);

    assertThatThrownBy(() -> epoch(Optional.of(loaded)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changed after the job started");
  }

  @Test
  void damagedSavedNamesAreRefused() throws IOException {
    addCrawl(600);
    saveAndChange();
    byte[] bytes = Files.readAllBytes(directory.resolve("saved/names-0"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve("saved/names-0"), bytes);
    addWorkers(2);

    assertThatThrownBy(() -> epoch(Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("names-0 does not match its checksum");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random", "with a hub"})
  void namesInAnyOrderCostAboutOneReadOfTheDictionary(String order) throws IOException {
    int count = 100_000;
    IntStream.range(0, count).forEach(page -> edges.add(new Edge(url(page), url(page))));
    write("edges", edges, 4);
    // Most blocks of the dictionary are then compressed, but for descending ids none.
    heapBytes = order.equals("descending") ? heapBytes : 2 << 20;
    addWorkers(4);
    epoch(Optional.empty());
    List<String> names = inOrder(edges);
    int[] ids =
        switch (order) {
          case "ascending" -> IntStream.range(0, count).toArray();
          case "descending" -> IntStream.range(0, count).map(id -> count - 1 - id).toArray();
          case "random" -> random.ints(3L * count, 0, count).toArray();
          default ->
              IntStream.range(0, count).flatMap(id -> IntStream.of(id, 7, count - 7)).toArray();
        };
    workers.forEach(worker -> worker.bytesAnswered = 0);

    look(
        (worker, speller) -> {
          for (int i = 0; worker == 0 && i < ids.length; i++) {
            assertThat(Names.text(speller.nameOf(ids[i]))).isEqualTo(names.get(ids[i]));
          }
        });

    // The three other workers hold about 0.7 MB before compression.
    assertThat(workers.stream().mapToLong(worker -> worker.bytesAnswered).sum())
        .isBetween(50_000L, 1_500_000L);
  }

  /** With ten edges a page and ten pages a site. */
  private void addCrawl(int count) {
    for (int edge = 0; edge < count; edge++) {
      int target =
          edge % 10 == 0 ? random.nextInt(count / 5) : edge / 100 * 10 + random.nextInt(10);
      edges.add(new Edge(url(edge / 10), url(target)));
    }
  }

  private static String url(int page) {
    return "https://www.site" + page / 10 + ".com/" + page;
  }

  private void write(String name, List<Edge> all, int parts) throws IOException {
    Files.createDirectories(directory.resolve(name));
    for (int part = 0; part < parts; part++) {
      String lines =
          all.subList(part * all.size() / parts, (part + 1) * all.size() / parts).stream()
              .map(edge -> "\"%s\",\"%s\"\n".formatted(edge.source, edge.target))
              .collect(Collectors.joining());
      Files.writeString(directory.resolve(name + "/" + part + ".csv"), lines, ISO_8859_1);
    }
  }

  /** Saves the edges with gaps in their numbers, in several parts. Changes then add a few pages. */
  private void saveAndChange() throws IOException {
    List<String> names = inOrder(edges);
    Map<String, Long> numbers = new HashMap<>();
    long number = 0;
    for (String name : names) {
      number += random.nextInt(20) == 0 ? 1 + random.nextInt(600) : 1;
      numbers.put(name, number);
    }
    SavedGraphs graph = new SavedGraphs(directory.resolve("saved"));
    for (int from = 0; from < names.size(); from += 50) {
      RowBatch rows = new RowBatch(true);
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      SavedNames.Writer writer = new SavedNames.Writer("names-" + from, new PageWriter(file));
      for (String name : names.subList(from, Math.min(names.size(), from + 50))) {
        long[] source = {Objects.requireNonNull(numbers.get(name))};
        writer.add(source[0], Names.bytes(Names.keyOf(name)));
        edges.stream()
            .filter(edge -> edge.source.equals(name))
            .forEach(
                edge ->
                    rows.addEdges(
                        source,
                        new long[] {Objects.requireNonNull(numbers.get(edge.target))},
                        new double[] {1},
                        0,
                        1));
      }
      graph.addPart(rows, new SavedNames(false, writer.finish(), NameForm.AS_WRITTEN).encode());
      Files.write(directory.resolve("saved/names-" + from), file.toByteArray());
    }
    graph.finish();
    // A changed page keeps its old links, so that every name stays a vertex.
    List<Edge> changes = new ArrayList<>();
    for (int page = 0; page < 200; page += 7) {
      String source = url(page);
      edges.add(new Edge(source, url(random.nextInt(400)) + "/new"));
      edges.stream().filter(edge -> edge.source.equals(source)).forEach(changes::add);
    }
    write("changes", changes, 3);
    paths = List.of("saved", "changes");
  }

  private static List<String> inOrder(List<Edge> all) {
    Map<String, String> byKey = new TreeMap<>();
    all.stream()
        .flatMap(edge -> Stream.of(edge.source, edge.target))
        .forEach(name -> byKey.put(Names.keyOf(name), name));
    return List.copyOf(byKey.values());
  }

  private void addWorkers(int count) {
    Stream.generate(Worker::new).limit(count).forEach(workers::add);
  }

  private long edgesRead() {
    return workers.stream().mapToLong(worker -> worker.edgesRead).sum();
  }

  private long edgesReadIn(Optional<Loaded> before) throws IOException {
    long earlier = edgesRead();
    epoch(before);
    return edgesRead() - earlier;
  }

  private boolean tryEpoch(Optional<Loaded> before) throws IOException {
    try {
      epoch(before);
      return true;
    } catch (Aborted _) {
      return false;
    }
  }

  private FakeSteps steps(List<FakeSteps.Participant> participants) {
    int[] owners = IntStream.range(0, PARTITIONS).map(each -> each % workers.size()).toArray();
    FakeSteps steps = FakeSteps.among(participants, owners, random);
    steps.heapBytes = heapBytes;
    steps.stealing = stealing;
    steps.ownHosts = ownHosts;
    return steps;
  }

  private Loaded epoch(Optional<Loaded> before) throws IOException {
    FakeSteps steps =
        steps(workers.stream().<FakeSteps.Participant>map(worker -> worker.table()::step).toList());
    steps.itemsLeft = itemsLeft;
    Loaded loaded = driver.table().load(steps, before);
    check();
    return loaded;
  }

  private void check() {
    UnaryOperator<String> vertexOf = name -> byHost ? name.split("/", -1)[2] : name;
    List<Edge> grouped =
        edges.stream()
            .map(edge -> new Edge(vertexOf.apply(edge.source), vertexOf.apply(edge.target)))
            .toList();
    List<String> names = inOrder(grouped);
    List<Edge> found = new ArrayList<>();
    look(
        (worker, speller) -> {
          for (int partition = worker; partition < PARTITIONS; partition += workers.size()) {
            found.addAll(workers.get(worker).edgesOf(partition, speller));
          }
          workers.get(worker).layout = Optional.of(speller.dictionary.layout);
          if (worker == workers.size() - 1) {
            checkLookups(names, speller);
            checkPages(names, speller.dictionary);
          }
        });
    Comparator<Edge> order = Comparator.comparing(Edge::source).thenComparing(Edge::target);
    assertThat(found.stream().sorted(order).toList())
        .isEqualTo(
            grouped.stream()
                .filter(edge -> !byHost || !edge.source.equals(edge.target))
                .sorted(order)
                .toList());
  }

  private static void checkLookups(List<String> names, Speller speller) {
    long[] ids = LongStream.range(0, names.size()).toArray();
    List<byte[]> keys =
        names.stream().map(name -> Names.bytes(Names.keyOf(name)).toArray()).toList();
    List<byte[]> absent =
        names.stream().map(name -> Names.bytes(Names.keyOf(name + "~")).toArray()).toList();
    assertThat(speller.dictionary.idsOf(keys)).isEqualTo(ids);
    assertThat(Arrays.stream(speller.dictionary.idsOf(absent)).distinct())
        .containsExactly(DictionaryServer.ABSENT);
    assertThat(speller.dictionary.namesOf(ids).stream().map(Names::text).toList()).isEqualTo(names);
    assertThatThrownBy(() -> speller.nameOf(names.size())).isInstanceOf(Dictionary.NoSuchId.class);
  }

  /** A page that may be copied has its true bounds, and only UTF-8. */
  private void checkPages(List<String> names, Dictionary dictionary) {
    Map<TextPage, List<String>> pages = new LinkedHashMap<>();
    List<String> spelt = new ArrayList<>();
    TypedLines lines =
        new TypedLines() {
          @Override
          public boolean takesPages() {
            return true;
          }

          @Override
          public void addText(TextPage page, int index) {
            super.addText(page, index);
            pages.computeIfAbsent(page, _ -> new ArrayList<>()).add(spelt.getLast());
          }

          @Override
          public void addText(byte[] text, int offset, int length) {
            spelt.add(new String(text, offset, length, ISO_8859_1));
          }

          @Override
          public void addNumber(Row.Type type, long bits) {}

          @Override
          public void endLine() {}
        };
    Speller fresh = new Speller(dictionary, new Speller.Copies(files, 0));
    LongStream.range(0, names.size()).forEach(id -> fresh.write(id, lines));
    assertThat(spelt).isEqualTo(names);
    pages.forEach(
        (page, texts) -> {
          TextPage.Encoded encoded = page.encoded();
          String least = Collections.min(texts);
          String greatest = Collections.max(texts);
          assertThat(encoded != null)
              .isEqualTo(
                  Math.max(least.length(), greatest.length()) <= TextPage.MAX_BOUND_BYTES
                      && texts.stream()
                          .map(text -> new String(text.getBytes(ISO_8859_1), UTF_8))
                          .noneMatch(text -> text.contains("\ufffd")));
          if (encoded != null) {
            assertThat(encoded.count()).isEqualTo(texts.size());
            assertThat(encoded.least()).asString(ISO_8859_1).isEqualTo(least);
            assertThat(encoded.greatest()).asString(ISO_8859_1).isEqualTo(greatest);
          }
        });
  }

  /** Runs a step in which each worker reads the dictionary, as a kernel would. */
  private void look(BiConsumer<Integer, Speller> reader) {
    FakeSteps.Participant each =
        (_, index, _, _) ->
            new Step() {
              private final Worker worker = workers.get(index);

              @Override
              public void run(TaskThreads threads) throws IOException {
                threads.forEach(
                    1,
                    (thread, _) ->
                        reader.accept(
                            index, worker.table().names.speller(thread, request -> request)));
              }

              @Override
              public byte[] answer(byte[] request) {
                byte[] answer = worker.table().answer(ByteBuffer.wrap(request));
                worker.bytesAnswered += answer.length;
                return answer;
              }

              @Override
              public byte[] finish(TaskThreads threads) {
                return new byte[0];
              }

              @Override
              public byte[] combine(byte[] report, byte[] other) {
                return report;
              }
            };
    steps(Collections.nCopies(workers.size(), each)).run(LOOK, Map.of());
  }

  private final class Worker {
    long edgesRead;
    long bytesAnswered;
    Optional<Dictionary.Layout> layout = Optional.empty();

    private final List<GraphTable> numbered = new ArrayList<>();
    private @Nullable AnyIdGraphTable table;

    AnyIdGraphTable table() {
      if (table == null) {
        List<String> locations =
            paths.stream().map(path -> directory.resolve(path).toString()).toList();
        GraphInput pages =
            new GraphInput(
                FileInput.of(locations.getFirst()),
                Optional.empty(),
                Optional.empty(),
                false,
                false,
                GraphInput.Use.SAVE,
                GraphInput.Ids.TEXT,
                options,
                new GraphInput.Changes(locations.subList(1, locations.size()), Optional.empty()));
        GraphInput counted = options.rows() ? pages : pages.filter(List.of("0"), _ -> countEdge());
        GraphInput input = byHost ? counted.groupBy(Hosts::of) : counted;
        Graph graph = new Graph(0, "links", input, Graph.Reservation.NONE);
        table =
            new AnyIdGraphTable(
                graph,
                input,
                Storage.files(),
                files,
                rows -> {
                  numbered.add(new GraphTable(graph, input, rows, BlockSizes.DEFAULT, files, 0));
                  return numbered.getFirst();
                });
      }
      return table;
    }

    private boolean countEdge() {
      if (edgesLeft-- == 0) {
        throw new Aborted();
      }
      edgesRead++;
      return true;
    }

    List<Edge> edgesOf(int partition, Speller speller) {
      List<Edge> found = new ArrayList<>();
      try {
        for (RowCursor rows = numbered.getFirst().rowsOf(partition).open(speller.dictionary.thread);
            rows.next(); ) {
          RowBatch batch = rows.batch();
          for (int row = 0; row < batch.rows; row++) {
            String source = Names.text(speller.nameOf(batch.sources[row]));
            for (int edge = batch.starts[row]; edge < batch.starts[row + 1]; edge++) {
              found.add(new Edge(source, Names.text(speller.nameOf(batch.targets[edge]))));
            }
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return found;
    }
  }
}
