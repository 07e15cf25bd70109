package tessera.graph.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.engine.step.Aborted;
import tessera.engine.step.InputTable.Loaded;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.GraphInput.Use;
import tessera.graph.links.ListedLinks.Link;
import tessera.graph.links.bundle.Confluence;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.route.Fan;

class LinkTableTest {
  private static final long[] EDGE_IDS = {0, 1, -1, -2, Long.MIN_VALUE, Long.MAX_VALUE};

  private final ListedLinks source = new ListedLinks();
  private GraphInput input =
      new GraphInput("links", Optional.empty(), false, false, Use.SEND_ALONG);
  private Random random = new Random(1);
  private DoubleSupplier gauge = () -> 0;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** Workers die, join, miss epochs and trade partitions, and epochs end anywhere in a load. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyHistoryOfEpochsLeavesEveryLinkHeldOnce(int seed) throws IOException {
    random = new Random(Bits.fold(0, seed));
    drawGraph(seed);
    gauge = () -> seed % 2 * (1 + random.nextInt(5));
    Probe probe = new Probe(source, input);
    List<LinkTable> all = new ArrayList<>(workers(1 + random.nextInt(5)));
    LinkTable[] owners = new LinkTable[1 + random.nextInt(20)];
    Arrays.setAll(owners, partition -> all.get(partition * all.size() / owners.length));
    Optional<Loaded> recorded = Optional.empty();
    for (int epoch = 0; epoch < 14; epoch++) {
      FakeSteps steps = disturb(all, owners);
      steps.rowLength = 2 + seed % 3;
      steps.itemsLeft = epoch < 13 && random.nextBoolean() ? random.nextInt(120) : Long.MAX_VALUE;
      try {
        Loaded loaded = table().load(steps, recorded);
        steps.itemsLeft = Long.MAX_VALUE;
        assertThat(loaded.counts()).containsEntry("pages", probe.pages());
        probe.check(steps);
        recorded = recorded.isPresent() || random.nextInt(3) > 0 ? Optional.of(loaded) : recorded;
      } catch (Aborted _) {
        // The next epoch must cope with whatever this one left.
      }
    }
  }

  @Test
  void hubsAndFansSurviveADeath() throws IOException {
    for (int i = 0; i < Fan.DEGREE + 5; i++) {
      source.add(random.nextInt(30_000), 77);
      source.add(20_000, random.nextInt(30_000));
    }
    Probe probe = new Probe(source, input);
    List<LinkTable> workers = workers(3);
    FakeSteps steps = new FakeSteps(workers, evenly(12, 3), random);
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(workers.stream().flatMap(each -> each.heldLinks().bundles().stream()))
        .anyMatch(bundle -> bundle.fans().size() == 1);
    probe.check(steps);

    steps =
        new FakeSteps(
            workers.subList(1, 3), new int[] {0, 0, 1, 1, 0, 0, 0, 0, 1, 1, 1, 1}, random);
    table().load(steps, Optional.of(loaded));
    probe.check(steps);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Bits.GOLDEN})
  void relaysCombineAndGoOnCombiningAfterADeathWithoutLearningAgain(long stride)
      throws IOException {
    for (int i = 0; i < 600_000; i++) {
      source.add(
          stride * random.nextInt(90_000),
          stride * (i % 5 == 0 ? 77 : random.nextInt(1 + random.nextInt(90_000))));
    }
    Probe probe = new Probe(source, input);
    List<LinkTable> workers = new ArrayList<>(workers(16));
    int[] owners = evenly(16, 16);
    FakeSteps steps = new FakeSteps(workers, owners, random);
    steps.rowLength = 4;
    Loaded loaded = table().load(steps, Optional.empty());
    probe.check(steps);
    assertThat(steps.releasedBytes).isPositive().isLessThan(steps.heldBytes * 4 / 5);
    Confluence known = workers.getFirst().heldLinks().confluences().get(4);

    // The last worker takes the seat of the dead one, and its partition as well.
    workers.set(1, workers.removeLast());
    owners[15] = 1;
    steps = new FakeSteps(workers, owners, random);
    steps.rowLength = 4;
    table().load(steps, Optional.of(loaded));
    probe.check(steps);
    assertThat(steps.releasedBytes).isPositive().isLessThan(steps.heldBytes * 9 / 10);
    assertThat(workers.getFirst().heldLinks().confluences().get(4)).isNotNull().isSameAs(known);
  }

  @Test
  void relaysOnlyForwardValuesThatShareNoTargets() throws IOException {
    IntStream.range(0, 90_000).forEach(i -> source.add(i, i * 7919L % 90_000));
    FakeSteps steps = new FakeSteps(workers(9), evenly(9, 9), random);
    table().load(steps, Optional.empty());
    new Probe(source, input).check(steps);
    assertThat(steps.heldBytes).isZero();
  }

  @Test
  void relaysOnlyForwardWhatTheyHaveNoRoomToCombine() throws IOException {
    IntStream.range(0, 200_000)
        .forEach(_ -> source.add(random.nextInt(5000), random.nextInt(5000)));
    for (long heapBytes : new long[] {1 << 30, 400_000}) {
      FakeSteps steps = new FakeSteps(workers(9), evenly(9, 9), random);
      steps.heapBytes = heapBytes;
      table().load(steps, Optional.empty());
      new Probe(source, input).check(steps);
      assertThat(steps.heldBytes > 0).isEqualTo(heapBytes == 1 << 30);
    }
  }

  @Test
  void farValuesAreFerriedInSeveralLegs() throws IOException {
    for (int i = 0; i < 900_000; i++) {
      source.add(i % 4 == 0 ? random.nextInt(100) : random.nextInt(250_000), random.nextInt(5000));
    }
    FakeSteps steps = new FakeSteps(workers(1), evenly(3, 1), random);
    table().load(steps, Optional.empty());
    assertThat(steps.workers.getFirst().heldLinks().bundles().getFirst().route().legs())
        .hasSizeGreaterThan(1);
    new Probe(source, input).check(steps);
  }

  @Test
  void sortedInputIsHardlyShuffledAndADeathRereadsLittle() throws IOException {
    for (int i = 0; i < 200_000; i++) {
      source.add(i / 10, i / 1000 * 100 + random.nextInt(100));
    }
    List<LinkTable> workers = workers(4);
    FakeSteps steps = new FakeSteps(workers, evenly(12, 4), random);
    Loaded loaded = table().load(steps, Optional.empty());
    assertThat(steps.remoteBytes).isLessThan(10_000);
    assertThat(workers)
        .allSatisfy(
            each ->
                assertThat(each.heldLinks().bundles().getFirst().links())
                    .isBetween(48_000L, 52_000L));

    source.linksRead = 0;
    table().load(steps, Optional.of(loaded));
    assertThat(source.linksRead).isZero();

    steps =
        new FakeSteps(
            workers.subList(0, 3), new int[] {0, 0, 0, 1, 1, 1, 2, 2, 2, 0, 1, 2}, random);
    table().load(steps, Optional.of(loaded));
    assertThat(source.linksRead).isBetween(48_000L, 60_000L);
    new Probe(source, input).check(steps);
  }

  @Test
  void aSlowWorkerReadsAndOwnsLessUnlessTheOthersAreShortOfMemory() throws IOException {
    for (int i = 0; i < 200_000; i++) {
      source.add(i / 10, i / 1000 * 100 + random.nextInt(100));
    }
    List<LinkTable> workers = new ArrayList<>(workers(3));
    workers.add(new LinkTable(new Graph(0, "links", input), source, _ -> 1));
    gauge = () -> 4;
    FakeSteps steps = new FakeSteps(workers, evenly(16, 4), random);

    table().load(steps, Optional.empty());
    assertThat(workers.getLast().heldLinks().bundles().getFirst().links())
        .isBetween(14_000L, 17_500L);
    assertThat(steps.remoteBytes).isLessThan(50_000);
    new Probe(source, input).check(steps);

    steps.heapBytes = 1_300_000;
    table().load(steps, Optional.empty());
    assertThat(workers.getLast().heldLinks().bundles().getFirst().links())
        .isBetween(47_000L, 53_000L);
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
  void linksThatCannotFitAreRefusedBeforeAnyIsRead() {
    source.links.addAll(Collections.nCopies(1_000_000, new Link(1, 2, 1)));
    FakeSteps steps = new FakeSteps(workers(2), evenly(4, 2), random);
    steps.heapBytes = 2 << 20;
    assertThatThrownBy(() -> table().load(steps, Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("need at least 8 MiB of memory and the workers have 4 MiB");
    assertThat(source.linksRead).isZero();
  }

  @Test
  void anInputWithoutLinksIsRefused() {
    FakeSteps steps = new FakeSteps(workers(2), evenly(4, 2), random);
    assertThatThrownBy(() -> table().load(steps, Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessage("links: holds no links");
  }

  private void drawGraph(int seed) {
    int pages = 1 + random.nextInt(seed % 5 == 0 ? 6 : seed % 7 == 0 ? 20_000 : 1000);
    LongUnaryOperator idOf =
        switch (seed % 4) {
          case 0 -> page -> page;
          case 1 -> page -> page < EDGE_IDS.length ? EDGE_IDS[(int) page] : Bits.fold(seed, page);
          case 2 -> page -> Long.MIN_VALUE - pages / 2 + page;
          default -> page -> page == 3 ? -1 : page << 32;
        };
    for (int links = 1 + random.nextInt(5 * pages); links > 0; links--) {
      source.add(
          idOf.applyAsLong(random.nextInt(1 + random.nextInt(pages))),
          idOf.applyAsLong(random.nextInt(pages)));
    }
    boolean listed = random.nextBoolean();
    for (int i = 0; listed && i < 50; i++) {
      source.vertices.add(new Link(idOf.applyAsLong(random.nextInt(2 * pages)), 0, 0));
    }
    input =
        new GraphInput(
            "links",
            listed ? Optional.of(ListedLinks.VERTICES) : Optional.empty(),
            random.nextBoolean(),
            random.nextBoolean(),
            Use.values()[seed % 3]);
  }

  /** The next epoch: one worker may be new, one may be left out, and a partition may move. */
  private FakeSteps disturb(List<LinkTable> all, LinkTable[] owners) {
    if (random.nextInt(3) == 0) {
      all.add(table());
    }
    List<LinkTable> present = new ArrayList<>(all);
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

  private LinkTable table() {
    return new LinkTable(new Graph(0, "links", input), source, _ -> gauge.getAsDouble());
  }

  private List<LinkTable> workers(int count) {
    return IntStream.range(0, count).mapToObj(_ -> table()).toList();
  }

  private static int[] evenly(int partitions, int workers) {
    return IntStream.range(0, partitions).map(each -> each * workers / partitions).toArray();
  }
}
