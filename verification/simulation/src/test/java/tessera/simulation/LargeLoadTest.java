package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.simulation.fault.LoadSteps;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * A load on so many workers that messages take two hops, one of which dies while the others read.
 * The files are tiny, but as many as a large input has. {@code -Dworkers=1000 -Dfiles=128000} gives
 * the splits of a trillion links, and takes some minutes.
 */
class LargeLoadTest {
  private static final int WORKERS = Integer.getInteger("workers", 140);
  private static final int FILES = Integer.getInteger("files", 16 * WORKERS);
  private static final int LINES_EACH = 4;

  private int steps;
  private long messages;
  private long bytes;

  @Test
  void leaderRunsFewStepsAndItsTrafficGrowsOnlyWithTheTasks() {
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < FILES; file++) {
      StringBuilder lines = new StringBuilder();
      for (int page = LINES_EACH * file; page < LINES_EACH * (file + 1); page++) {
        lines.append(page).append(' ').append((page + 7) % (LINES_EACH * FILES)).append('\n');
      }
      files.put(
          "/shared/links/%06d".formatted(file), lines.toString().getBytes(StandardCharsets.UTF_8));
    }
    SingleJobRun.Ending ending =
        new SingleJobRun(PageRank::new, List.of("--input=/shared/links", "--iterations=1"), files)
            .run(WORKERS, 0, 1, stage -> watch(stage.cluster()))
            .requireDone();

    System.out.printf("%d steps; %d messages of %d bytes at the leader%n", steps, messages, bytes);
    assertThat(ending.events()).anyMatch(event -> event.kind().equals("fault"));
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("loaded"))
        .map(event -> event.get("links").orElseThrow())
        .containsExactly("" + LINES_EACH * FILES);
    assertThat(steps).isLessThan(40);
    assertThat(bytes).isLessThan(1000L * FILES + 10_000L * WORKERS);
  }

  private void watch(Cluster cluster) {
    cluster.world().eventQueue().runFor(30 * SECOND);
    cluster
        .world()
        .addObserver(
            new Observer() {
              @Override
              public void sent(Machine from, Machine to, ByteBuffer frame) {
                if (LoadSteps.begins(cluster, from, to, frame) && ++steps == 3) {
                  Machine victim = cluster.workers().get(WORKERS / 2);
                  cluster.world().eventQueue().after(10 * MILLISECOND, victim::cutPower);
                }
                if (cluster.isWorker(from) != cluster.isWorker(to)
                    && Frames.decode(frame.duplicate()).message() instanceof Message.Envelope) {
                  messages++;
                  bytes += frame.remaining();
                }
              }
            });
  }
}
