package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** Eight workers, and a batch job in which every partition adds to every key once a second. */
abstract class CountingCluster extends ServingCluster {
  static final int WORKERS = 8;
  static final int ROUNDS = 20;
  private static final int PARTITIONS = 16;
  static final int KEYS = 64;
  private static final String OUTPUT = World.SHARED + "/out";

  CountingCluster() {
    super(WORKERS, _ -> {});
    cluster.offer("count", () -> this::count);
    world.eventQueue().runFor(SECOND);
  }

  static JobSpec counting(int checkpointEvery) {
    return counting(checkpointEvery, "");
  }

  static JobSpec counting(int checkpointEvery, String checkpoints) {
    List<String> options = List.of("--output", OUTPUT);
    return new JobSpec(
        "count",
        1,
        "count",
        new byte[0],
        options,
        "/",
        WORKERS,
        checkpointEvery,
        checkpoints,
        PARTITIONS,
        0);
  }

  private Program count(Tables tables, Options options) {
    var counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    var output = tables.output();
    var add =
        tables.kernel(
            "add",
            partition -> {
              long until = world.eventQueue().now() + (partition.index() == 0 ? SECOND : 0);
              while (world.eventQueue().now() < until) {
                world.compute();
              }
              IntStream.range(0, KEYS).forEach(key -> partition.of(counts).update(key, key + 1));
            });
    var write =
        tables.kernel(
            "write",
            partition ->
                partition
                    .of(counts)
                    .forEach((key, count) -> partition.of(output).add(key).add(count).endLine()));
    return controller -> {
      IntStream.range(0, ROUNDS).forEach(_ -> controller.round(add));
      controller.pass(write);
    };
  }

  void requireExact(Submission job) {
    await(() -> job.state().stopped());
    assertThat(job.state()).as("%s", job.failure()).isEqualTo(JobState.DONE);
    assertThat(
            world.shared().filesIn(OUTPUT).entrySet().stream()
                .filter(file -> file.getKey().startsWith("part-"))
                .flatMap(file -> new String(file.getValue(), UTF_8).lines())
                .map(line -> line.replace('\t', ' ')))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, KEYS).mapToObj(CountingCluster::lineOf).toList());
  }

  static String lineOf(int key) {
    return key + " " + (key + 1) * PARTITIONS * ROUNDS;
  }

  static List<Integer> numbers(Submission job, String kind, String field) {
    return job.events().stream()
        .filter(event -> event.kind().equals(kind))
        .map(event -> Integer.parseInt(event.get(field).orElseThrow()))
        .toList();
  }

  static List<String> kinds(Submission job) {
    return job.events().stream().map(event -> event.kind()).toList();
  }

  void awaitRound(Submission job, int round) {
    await(() -> numbers(job, "round", "round").contains(round));
  }

  static void takeAway(Machine worker) {
    if (worker.process().isPresent()) {
      worker.cutPower();
    }
    worker.disk().erase();
  }
}
