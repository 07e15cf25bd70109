package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** All jobs' histories and listings share an eighth of the controllers' heap. */
class RecordBudgetTest extends ServingCluster {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final int AGGREGATE_BYTES = 200 << 10;

  private long mostRecordedBytes;
  private boolean waits;

  @BeforeEach
  void serveOnASmallHeap() {
    cluster.offer("descent", () -> this::descent);
    restartWithHeap(8L * BUDGET_BYTES);
    serve(new Counters(), List.of());
    world.addObserver(
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            long bytes =
                cluster.ensemble().metadata().values().stream().mapToLong(it -> it.length).sum();
            mostRecordedBytes = Math.max(mostRecordedBytes, bytes);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void jobsThatOutgrowTheBudgetFailAloneAndLeaveRoomForOthers(int count) {
    List<Submission> jobs = new ArrayList<>();
    IntStream.range(0, count).forEach(each -> jobs.add(descend("large-" + each, 40)));
    await(() -> jobs.stream().allMatch(job -> job.state().stopped()));

    assertThat(jobs)
        .allSatisfy(
            job ->
                assertThat(job.failure().orElseThrow().message())
                    .contains("the controllers have room for", "Controller.loop"));
    assertThat(mostRecordedBytes).isLessThan(BUDGET_BYTES);
    call("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("later")));
    assertThat(get("job")).isEqualTo(101);
    descend("small", 1);
    assertThat(awaitEnd("small").state()).isEqualTo(JobState.DONE);
  }

  @Test
  void jobThatFitsDoesNotFailForALaterOne() {
    waits = true;
    descend("first", 13);
    await(() -> mostRecordedBytes > 12 * AGGREGATE_BYTES);
    descend("second", 40);
    assertThat(awaitEnd("second").state()).isEqualTo(JobState.FAILED);

    waits = false;

    assertThat(awaitEnd("first").state()).isEqualTo(JobState.DONE);
  }

  @Test
  void jobThatFailedForItsHistoryIsResumedOnALargerHeap() {
    descend("large", 20);
    assertThat(awaitEnd("large").state()).isEqualTo(JobState.FAILED);

    restartWithHeap(32L * BUDGET_BYTES);
    ask(new Request.Resume("large"));

    assertThat(awaitEnd("large").state()).isEqualTo(JobState.DONE);
  }

  @Test
  void listingThatDoesNotFitIsNotRecorded() {
    restartWithHeap(8L << 18);
    for (int file = 0; file < 3000; file++) {
      String name =
          Arrays.toString(IntStream.range(0, 10).mapToLong(_ -> world.random().bits()).toArray());
      world
          .shared()
          .put(World.SHARED + "/input/part" + name.replaceAll("\\D", ""), LINKS.getBytes(UTF_8));
    }
    cluster.offer("graph", () -> ServingCluster::onGraph);

    submit(specOf("graph", "graph", "--input", "input"));

    assertThat(failureOf("graph")).contains("the list of its input files takes");
    assertThat(cluster.ensemble().metadata().keySet()).noneMatch(key -> key.startsWith("listed-"));
  }

  private void restartWithHeap(long bytes) {
    cluster.setControllerHeap(bytes);
    world.eventQueue().runFor(SECOND);
    restart();
  }

  private Submission descend(String name, int rounds) {
    return submit(specOf(name, "descent", "--rounds", String.valueOf(rounds)));
  }

  private static JobSpec specOf(String name, String code, String... options) {
    return new JobSpec(
        name, name.hashCode(), code, new byte[0], List.of(options), World.SHARED, 3, 1, "", 3, 0);
  }

  private Program descent(Tables tables, Options options) {
    long rounds = options.integer("--rounds", 1, 100);
    Aggregate<byte[]> large = tables.aggregate("large", Codec.BYTES, (first, _) -> first);
    var fill =
        tables.kernel("fill", partition -> partition.update(large, new byte[AGGREGATE_BYTES]));
    var idle = tables.kernel("idle", _ -> {});
    return controller -> {
      for (int round = 0; round < rounds; round++) {
        controller.round(fill);
        IntStream.range(0, 50).forEach(_ -> world.compute());
        var _ = controller.get(large);
      }
      while (waits) {
        world.compute();
      }
      controller.round(idle);
    };
  }
}
