package tessera.core.health;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import tessera.protocol.Health;
import tessera.protocol.Member;

/**
 * Replays the samples of real runs, for a job that is always in a step and that could move at no
 * cost. To record one, start the controllers with {@code -Dtessera.samples=true}, and keep what
 * follows "samples: " in the leader's log.
 */
class RecordedSamplesTest {
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "recordings.csv", numLinesToSkip = 1)
  void onlyTheFaultyMachineIsNamed(String recording, String expected) throws IOException {
    assertThat(namedIn(recording))
        .isEqualTo(expected.equals("nobody") ? List.of() : List.of(expected));
  }

  /** As {@code steadily-slow-worker}, but on two cores, where the others get only twice as much. */
  @Test
  @Tag("known-bug")
  void stoppedWorkerIsNamedOnTwoCores() throws IOException {
    List<String> named = namedIn("lagging-worker");
    assertThrows(
        AssertionError.class, () -> assertThat(named).containsExactly("worker-3 processor"));
  }

  private static List<String> namedIn(String recording) throws IOException {
    List<String[]> lines = read(recording);
    List<Member> members =
        lines.stream().map(line -> line[1]).distinct().map(FakeCluster::worker).toList();
    FakeCluster cluster = new FakeCluster();
    JobHealth job = cluster.newJob(false);
    List<String> named = new ArrayList<>();

    for (String[] line : lines) {
      while (cluster.clock.now() < Long.parseLong(line[0]) - 1) {
        cluster.tick();
        job.charge(members, new JobHealth.Activity(recording.endsWith("load"), true, _ -> false));
        job.decide(members, new Judge.Costs(0, 0, false));
        job.takeFindings()
            .forEach(each -> named.add(each.worker().name() + " " + each.resource().label()));
      }
      cluster.report(
          FakeCluster.worker(line[1]), healthIn(line), Boolean.parseBoolean(line[11]), 0);
    }
    return named;
  }

  private static Health healthIn(String[] line) {
    long[] figures = Arrays.stream(line, 2, 11).mapToLong(Long::parseLong).toArray();
    return new Health(
        figures[0],
        figures[1],
        new Health.Usage(figures[2], figures[3]),
        new Health.Usage(figures[4], figures[5]),
        figures[6],
        figures[7],
        figures[8]);
  }

  private static List<String[]> read(String recording) throws IOException {
    InputStream resource = RecordedSamplesTest.class.getResourceAsStream(recording + ".samples.gz");
    try (InputStream in = new GZIPInputStream(Objects.requireNonNull(resource))) {
      return new String(in.readAllBytes(), US_ASCII).lines().map(line -> line.split(" ")).toList();
    }
  }
}
