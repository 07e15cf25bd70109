package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Records;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A job's input is listed once, and only by a machine that has all its file systems. */
class RecordedInputTest {
  private static final String DAYS = World.SHARED + "/days";

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private final Set<String> read = new TreeSet<>();
  private boolean mayEnd;

  @ParameterizedTest
  @CsvSource({"'', 0", "/*/*.txt, 0", "'', 500", "/*, 500"})
  void leaderWaitsForAMountThatOnlyOneWorkerHas(String glob, int leftovers) {
    Submission job = jobOn(DAYS + glob);
    List.of(job.machine(), leader(), worker(0), worker(1)).forEach(this::unmountSecondDay);
    for (int leftover = 0; leftover < leftovers; leftover++) {
      leader().disk().put(DAYS + "/2/leftover-" + leftover, "stale\n".getBytes(UTF_8));
    }

    job.submit();
    world.eventQueue().runFor(60 * SECOND);
    assertThat(read).isEmpty();
    cluster.machines().forEach(machine -> machine.setMounted(true));

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @RepeatedTest(60)
  void leaderMayLoseItsMountAtAnyMomentOfAJobsStart(RepetitionInfo moment) {
    Submission job = jobOn(DAYS);
    world.eventQueue().runFor(5 * SECOND);
    world.shared().health().setSlowness(20);
    job.submit();
    world.eventQueue().runFor(moment.getCurrentRepetition() * SECOND / 50);
    leader().setMounted(false);
    world.eventQueue().runFor(10 * SECOND);
    leader().setMounted(true);

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @Test
  void clusterWaitsForAMountThatOnlyTheClientHas() {
    Submission job = jobOn(DAYS);
    cluster.machines().forEach(this::unmountSecondDay);

    job.submit();
    world.eventQueue().runFor(60 * SECOND);
    assertThat(read).isEmpty();
    cluster.machines().forEach(machine -> machine.setMounted(true));

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @Test
  void mountThatStaysAwayFailsTheJobAndIsNoBadInput() {
    Submission job = jobOn(DAYS);
    List.of(job.machine(), leader()).forEach(this::unmountSecondDay);

    job.submit();

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().kind()).isNotEqualTo(Failure.Kind.BAD_INPUT);
    assertThat(job.failure().orElseThrow().message()).contains(DAYS + "/2", "mount it there");
  }

  @Test
  void clientWithDirectoriesOfItsOwnAtTheSamePathsIsNoReasonToWait() {
    Submission job = jobOn(DAYS);
    job.machine().setMounted(false);
    job.machine().disk().put(DAYS + "/3/c.txt", "c\n".getBytes(UTF_8));

    job.submit();

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @Test
  void workerWithoutTheMountHoldsUpNoListing() {
    Submission job = jobOn(DAYS);
    unmountSecondDay(worker(0));
    worker(0).disk().put(DAYS + "/2/leftover", "stale\n".getBytes(UTF_8));

    job.submit();

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*/*.txt"})
  void filesThatComeLaterAreIgnoredByEveryLeader(String glob) {
    Submission job = jobOn(DAYS + glob);
    job.submit();
    await(() -> read.size() == 2);

    world.shared().put(DAYS + "/1/added.txt", "added\n".getBytes(UTF_8));
    world.shared().put(DAYS + "/3/added.txt", "added\n".getBytes(UTF_8));
    world.shared().makeDirectory(DAYS + "/2/_temporary");
    world.eventQueue().runFor(SECOND);
    cluster.machines().forEach(Machine::kill);
    read.clear();
    cluster.machines().forEach(cluster::start);

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @Test
  void recoveryNeedsNoListingSoTheLeaderMayLackTheInput() {
    Submission job = jobOn(DAYS + "/*/*.txt");
    job.submit();
    await(() -> read.size() == 2);
    world.eventQueue().runFor(SECOND);

    leader().setMounted(false);
    cluster.workers().forEach(Machine::kill);
    read.clear();
    cluster.workers().forEach(cluster::start);

    finishes(job);
    assertThat(read).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listedFileThatChangesOrGoesIsBadInput(boolean goes) {
    Submission job = jobOn(DAYS);
    job.submit();
    await(() -> read.size() == 2);

    if (goes) {
      world.shared().lose(DAYS + "/2/b.txt");
      world.shared().lose(DAYS + "/2");
    } else {
      world.shared().put(DAYS + "/2/b.txt", "c\n".getBytes(UTF_8));
    }
    cluster.workers().forEach(Machine::kill);
    cluster.workers().forEach(cluster::start);

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().kind()).isEqualTo(Failure.Kind.BAD_INPUT);
    assertThat(job.failure().orElseThrow().message()).contains("b.txt", "changed");
  }

  @Test
  void jobThatFailedBeforeItLoadedListsItsRepairedInputAnew() {
    Submission job = jobOn(DAYS);
    world.shared().put(DAYS + "/2/c.parquet", new byte[0]);
    job.submit();
    await(() -> job.state() == JobState.FAILED);

    world.shared().lose(DAYS + "/2/c.parquet");
    world.shared().put(DAYS + "/2/c.txt", "c\n".getBytes(UTF_8));
    job.resume();

    finishes(job);
    assertThat(read).containsExactly("a", "b", "c");
  }

  @Test
  void longListingIsRecordedInPagesThatGoWithTheJob() {
    for (int file = 0; file < 45_000; file++) {
      world.shared().put(DAYS + "/1/empty-" + file, new byte[0]);
    }
    Submission job = jobOn(DAYS);
    job.submit();
    await(() -> read.size() == 2);
    world.eventQueue().runFor(SECOND);
    assertThat(pages()).hasSize(3);

    finishes(job);
    assertThat(pages()).isEmpty();
  }

  private List<String> pages() {
    return cluster.ensemble().metadata().keySet().stream()
        .filter(key -> key.startsWith("listed-"))
        .toList();
  }

  private Submission jobOn(String input) {
    world.shared().put(DAYS + "/1/a.txt", "a\n".getBytes(UTF_8));
    world.shared().put(DAYS + "/2/b.txt", "b\n".getBytes(UTF_8));
    await(() -> cluster.ensemble().leader() != null);
    cluster.offer("job", this::readingLines);
    List<String> options = List.of("--input", input);
    return new Submission(
        cluster, new JobSpec("job", 1, "job", new byte[0], options, "/", 3, 5, "", 6, 0));
  }

  /** Reads all lines in each round, until it may end. */
  private Job readingLines() {
    return (tables, options) -> {
      var source = Records.lines(FileInput.from(options), line -> line.getString(0));
      Records<String> lines = Records.declare(tables, "lines", source.cached(Codec.STRING));
      var ended = tables.longAggregate("ended", Merge.sum());
      var work =
          tables.kernel(
              "work",
              partition -> {
                partition.of(lines).forEach(read::add);
                partition.update(ended, mayEnd ? 1 : 0);
              });
      return controller ->
          controller.loop(
              Codec.LONG,
              0L,
              seen -> seen == 0,
              _ -> {
                controller.round(work);
                return controller.get(ended);
              });
    };
  }

  private void unmountSecondDay(Machine machine) {
    machine.unmount(DAYS + "/2");
  }

  private Machine leader() {
    return Objects.requireNonNull(cluster.ensemble().leader());
  }

  private Machine worker(int number) {
    return cluster.workers().get(number);
  }

  private void finishes(Submission job) {
    mayEnd = true;
    await(() -> job.state().stopped());
    assertThat(job.failure()).isEmpty();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }
}
