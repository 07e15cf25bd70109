package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** What a load of unsorted links sends on a grid, where every worker has rows for every other. */
class WideLoadTest {
  private static final int WORKERS = 16;
  private static final int ROOMY = 48 << 20;

  /** Steals, backups and loans are answered in fewer bytes. */
  private static final int LEAST_FETCHED_BYTES = 1000;

  private static final SingleJobRun JOB =
      new SingleJobRun(
          PageRank::new,
          List.of("--input=generated:rmat?links=1M&seed=5", "--iterations=2"),
          Map.of());

  private static final List<String> EXPECTED =
      Lines.ofParts(JOB.run(1, 1, 1, _ -> {}).requireDone().files());

  private final Set<Set<Machine>> talking = new HashSet<>();
  private int fetches;
  private int batches;
  private Runnable onBatch = () -> {};

  @Test
  void smallPiecesAreNotFetchedAndOpenNoShortcut() {
    run(ROOMY, 1, _ -> {});

    assertThat(fetches).isZero();
    // A row and a column each, and the tree.
    assertThat(talking).hasSizeLessThanOrEqualTo(WORKERS * 6 / 2 + WORKERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 96 << 10, 128 << 10})
  void piecesThatWereNotPushedAreFetched(int inFlightBytes) {
    run(inFlightBytes, 1, _ -> {});

    assertThat(fetches).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 100})
  void deathAmongThePushesChangesNoRank(int batch) {
    run(
        ROOMY,
        batch,
        stage ->
            onBatch =
                () -> {
                  if (++batches == batch) {
                    Machine victim = stage.cluster().workers().get(5);
                    stage.cluster().world().eventQueue().after(0, victim::cutPower);
                  }
                });

    assertThat(batches).isGreaterThan(batch);
  }

  @Test
  void lightJobOnOver128WorkersHasOnePartitionForEach() {
    SingleJobRun.Ending ending = JOB.run(130, 0, 1, _ -> {}).requireDone();

    assertThat(ending.files().keySet()).filteredOn(name -> name.contains("part-")).hasSize(130);
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
    assertThat(Lines.ofParts(ending.files())).isEqualTo(EXPECTED);
  }

  private void run(int inFlightBytes, long seed, Consumer<SingleJobRun.Stage> faults) {
    var grid = new ShuffleSettings(12, 8, 64, inFlightBytes, ShuffleSettings.DEFAULT.costs());
    SingleJobRun.Ending ending =
        JOB.run(
                new ClusterShape(1, WORKERS, 1, 0, 2 * EventQueue.SECOND, grid),
                0,
                seed,
                stage -> {
                  stage.cluster().world().addObserver(new Traffic());
                  faults.accept(stage);
                })
            .requireDone();
    assertThat(Lines.ofParts(ending.files())).isEqualTo(EXPECTED);
  }

  private final class Traffic implements Observer {
    @Override
    public void sent(Machine from, Machine to, ByteBuffer bytes) {
      Frames.Frame frame = Frames.decode(bytes.duplicate());
      if (frame.message() instanceof Message.Envelope envelope) {
        talking.add(Set.copyOf(List.of(from, to)));
        switch (envelope.body().orElse(null)) {
          case EpochMessage.RemoteReadReply reply when reply.reply().length > LEAST_FETCHED_BYTES ->
              fetches++;
          case EpochMessage.Batch _ when frame.payload().length() > 0 -> onBatch.run();
          case null, default -> {}
        }
      }
    }
  }
}
