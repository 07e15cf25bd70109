package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.ledger.Ledger;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** On a grid, a heavy load bypasses its relays where the network lets it. Rounds never do. */
class ShortcutsTest {
  private static final int WORKERS = 25;

  /** Every round is heavy. */
  private static final ShuffleSettings GRID =
      new ShuffleSettings(12, 8, 64, 48 << 20, new ShuffleSettings.Costs(1, 0));

  private final LedgerWorkload.Size size = new LedgerWorkload.Size(16, WORKERS, 2000, 50_000);

  /** The pairs of workers that a job connects in any case. */
  private final Set<Set<Machine>> needed = new HashSet<>();

  private final Set<Set<Machine>> exchanging = new HashSet<>();
  private boolean isSaturated = true;
  private long answersOnShortcuts;
  private long answersOnTheGrid;
  private Runnable onAnswerOnShortcut = () -> {};

  @Test
  void heavyRoundsSendOnlyAlongTheGrid() {
    assertThat(run(1, _ -> {})).isEmpty();
    // Of the 24 others, 8 are in a worker's own row or column.
    assertThat(exchanging).hasSize(WORKERS * 8 / 2).isSubsetOf(needed);
  }

  @Test
  void aNetworkThatOpensNoFurtherPathsCostsNoEpoch() {
    assertThat(run(1, stage -> stage.submission().onRound(1, () -> cutOthers(stage)))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void otherPathsThatAllGoSilentCostNoEpoch(int seed) {
    assertThat(run(seed, stage -> stage.submission().onRound(8, () -> cutOthers(stage)))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void onAnIdleNetworkLosingOtherPathsGetsNobodyLeftOutEither(int round) {
    isSaturated = false;
    assertThat(run(round, stage -> stage.submission().onRound(round, () -> cutOthers(stage))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void saturatedNetworkOfEqualLinksGetsNobodyNamedSlow(int seed) {
    List<Event> events = new ArrayList<>();
    run(seed, stage -> stage.submission().onEvent(events::add));

    assertThat(events).filteredOn(event -> event.kind().equals("slow_machine")).isEmpty();
  }

  @Test
  void narrowLinkOnASaturatedNetworkIsStillNamed() {
    List<Event> events = new ArrayList<>();
    run(
        1,
        stage -> {
          stage.submission().onEvent(events::add);
          stage
              .submission()
              .onRound(4, () -> stage.cluster().workers().get(7).setBandwidth(20_000));
        });

    assertThat(events)
        .filteredOn(event -> event.kind().equals("slow_machine"))
        .extracting(event -> event.get("worker").orElseThrow())
        .containsOnly("worker-7");
  }

  @Test
  void aDeathCostsOneEpoch() {
    assertThat(
            run(
                1,
                stage -> stage.submission().onRound(8, stage.cluster().workers().get(7)::cutPower)))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heavyLoadFetchesAlongShortcutsAndDoesNotNeedThem(boolean goSilent) {
    Random random = new Random(1);
    Map<String, byte[]> files = new TreeMap<>();
    // With so few holders, each partition fetches for itself, and shortcuts have time to open.
    for (int file = 0; file < 20; file++) {
      String lines =
          random
              .ints(400, 0, 5000)
              .mapToObj(page -> page + " " + page / 2 + "\n")
              .collect(Collectors.joining());
      files.put("/shared/links/" + file, lines.getBytes(StandardCharsets.UTF_8));
    }
    var narrow = new ShuffleSettings(12, 8, 64, 1 << 10, GRID.costs());
    SingleJobRun.Ending ending =
        new SingleJobRun(PageRank::new, List.of("--input=/shared/links", "--iterations=1"), files)
            .run(
                new ClusterShape(1, WORKERS, 1, 0, 2 * EventQueue.SECOND, narrow),
                16 * WORKERS,
                1,
                stage -> {
                  stage
                      .cluster()
                      .workers()
                      .forEach(each -> each.setLag(30 * EventQueue.MILLISECOND));
                  stage.cluster().world().addObserver(new Traffic());
                  onAnswerOnShortcut =
                      () -> {
                        if (goSilent && answersOnShortcuts == 1000) {
                          cutOthers(stage);
                        }
                      };
                })
            .requireDone();

    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
    assertThat(answersOnShortcuts).isGreaterThan(goSilent ? 1000 : answersOnTheGrid / 2);
  }

  private void cutOthers(SingleJobRun.Stage stage) {
    Cluster cluster = stage.cluster();
    Set<Set<Machine>> kept = Set.copyOf(needed);
    var _ =
        cluster
            .world()
            .cut(
                (a, b) ->
                    !a.equals(b)
                        && cluster.isWorker(a)
                        && cluster.isWorker(b)
                        && !kept.contains(Set.of(a, b)));
  }

  /** Checks the output, and returns the causes of the faults. */
  private List<String> run(long seed, Consumer<SingleJobRun.Stage> faults) {
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(
                new ClusterShape(1, WORKERS, 1, 0, 2 * EventQueue.SECOND, GRID),
                WORKERS,
                seed,
                stage -> {
                  stage.cluster().workers().forEach(this::slowDown);
                  stage.cluster().world().addObserver(new Traffic());
                  faults.accept(stage);
                })
            .requireDone();
    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    return ending.events().stream()
        .filter(event -> event.kind().equals("fault"))
        .map(event -> event.get("cause").orElseThrow().toString())
        .toList();
  }

  /** Makes rounds last long enough for connections to open. */
  private void slowDown(Machine worker) {
    if (isSaturated) {
      worker.setBandwidth(200_000);
    } else {
      worker.setLag(30 * EventQueue.MILLISECOND);
    }
  }

  private final class Traffic implements Observer {
    @Override
    public void sent(Machine from, Machine to, ByteBuffer bytes) {
      Frames.Frame frame = Frames.decode(bytes.duplicate());
      if (from.equals(to) || !(frame.message() instanceof Message.Envelope envelope)) {
        return;
      }
      switch (envelope.body().orElse(null)) {
        case EpochMessage.Batch _ -> exchanging.add(Set.of(from, to));
        case EpochMessage.RemoteReadReply _ when !needed.contains(Set.of(from, to)) -> {
          answersOnShortcuts++;
          onAnswerOnShortcut.run();
        }
        case EpochMessage.RemoteReadReply _ -> answersOnTheGrid++;
        case EpochMessage.Greeting _, EpochMessage.Command _ -> needed.add(Set.of(from, to));
        case null, default -> {}
      }
    }
  }
}
