package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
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
  private long reads;

  /** How the pages lie in the files, and how they are spelt. */
  enum Input {
    SORTED,
    UNSORTED,
    NAMED;

    int pageAt(int file, int line) {
      return this == SORTED
          ? LINES_EACH * file + line
          : (int)
              (((long) LINES_EACH * file + line) * 2_654_435_761L % ((long) LINES_EACH * FILES));
    }

    String spell(int page) {
      return this == NAMED ? "https://site%d.example/%d".formatted(page / 50, page) : "" + page;
    }
  }

  @ParameterizedTest
  @EnumSource
  void leaderRunsFewStepsAndItsTrafficGrowsOnlyWithTheTasks(Input input) {
    assumeThat(input.name()).matches(System.getProperty("inputs", ".*"));
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < FILES; file++) {
      StringBuilder lines = new StringBuilder();
      for (int line = 0; line < LINES_EACH; line++) {
        int page = input.pageAt(file, line);
        lines
            .append(input.spell(page))
            .append(' ')
            .append(input.spell((page + 7) % (LINES_EACH * FILES)))
            .append('\n');
      }
      files.put(
          "/shared/links/%06d".formatted(file), lines.toString().getBytes(StandardCharsets.UTF_8));
    }
    SingleJobRun.Ending ending =
        new SingleJobRun(
                PageRank::new,
                List.of(
                    "--input=/shared/links",
                    "--iterations=1",
                    input == Input.NAMED ? "--ids=text" : "--ids=numbers"),
                files)
            .run(WORKERS, 0, 1, stage -> watch(stage.cluster()))
            .requireDone();

    System.out.printf(
        "%s: %d steps; %d messages of %d bytes at the leader; %d reads%n",
        input, steps, messages, bytes, reads);
    assertThat(ending.events()).anyMatch(event -> event.kind().equals("fault"));
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("loaded"))
        .map(event -> event.get("links").orElseThrow())
        .containsExactly("" + LINES_EACH * FILES);
    assertThat(steps).isLessThan(40);
    if (input == Input.NAMED) {
      assertThat(reads)
          .as("each worker asks each other once in a stage, over two hops")
          .isLessThan(5L * WORKERS * WORKERS);
    }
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
                if (LoadSteps.begins(cluster, from, to, frame) && ++steps == 2) {
                  Machine victim = cluster.workers().get(WORKERS / 2);
                  cluster.world().eventQueue().after(10 * MILLISECOND, victim::cutPower);
                }
                if (Frames.decode(frame.duplicate()).message() instanceof Message.Envelope envelope
                    && envelope.body().orElse(null) instanceof EpochMessage.RemoteRead) {
                  reads++;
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
