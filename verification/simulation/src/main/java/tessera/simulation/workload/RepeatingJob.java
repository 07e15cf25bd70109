package tessera.simulation.workload;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.State;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Rounds that the workers repeat by themselves. Each vertex folds all that it reads into a hash,
 * from which follows all that it writes. So one stale read, or one update lost or doubled, changes
 * the output.
 */
final class RepeatingJob implements Program {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 8).mapToObj(RepeatingJob::numbered).toList();

  private static final int LENGTH = 17;
  private static final int KEYS = 12;

  private final Graph links;
  private final IntRows received;
  private final IntRows model;
  private final LongTable sums;
  private final State<long[]> hashes;
  private final LongAggregate active;
  private final Kernel<Long> step;
  private final Kernel<Long> write;
  private final long rounds;

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String input = World.SHARED + "/repeating-" + number;
    Job job = RepeatingJob::new;
    return new SingleJobRun(
        () -> job,
        List.of("--input", input, "--rounds=" + random.between(10, 60)),
        BundledJobs.links(input, random));
  }

  private RepeatingJob(Tables tables, Options options) {
    rounds = options.integer("--rounds", 10, 1000);
    links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    received = tables.intRows("received", links.vertices(), LENGTH, Merge.sum(), Lifetime.ROUND);
    model = tables.intRows("model", Partitioner.hash(), LENGTH, Merge.sum(), Lifetime.JOB);
    sums = tables.longs("sums", links.vertices(), Merge.sum());
    hashes = tables.state("hashes", Codec.LONGS, partition -> partition.of(sums).ownKeys());
    active = tables.longAggregate("active", Merge.sum());
    Output output = tables.output();
    step = tables.kernel("step", Codec.LONG, this::step);
    write =
        tables.kernel(
            "write",
            Codec.LONG,
            (partition, seen) ->
                partition
                    .of(sums)
                    .forEach(
                        (id, sum) -> partition.of(output).add(id).add(sum).add(seen).endLine()));
  }

  @Override
  public void run(Controller controller) {
    long seen = controller.repeat(step, rounds / 2, active, Long.MAX_VALUE);
    controller.round(step, rounds);
    seen = 1000 * seen + controller.repeat(step, 2 * rounds, active, rounds / 2);
    controller.pass(write, 1000 * seen + controller.get(active));
  }

  private void step(Partition partition, long lastRound) {
    long[] own = partition.get(hashes);
    long[] keys = Arrays.stream(own).map(hash -> Math.floorMod(hash, KEYS)).toArray();
    int[] rows = partition.of(model).pull(keys, new int[keys.length * LENGTH]).await();
    long[] ownSums = partition.of(sums).ownValues();
    partition
        .of(links)
        .sendAlong(
            received,
            (vertex, row) -> {
              int index = vertex.index();
              vertex.get(received, row);
              for (int i = 0; i < LENGTH; i++) {
                own[index] =
                    Partitioner.mix(own[index] + partition.round())
                        + row[i]
                        + 3L * rows[index * LENGTH + i];
                row[i] = (int) own[index];
                rows[index * LENGTH + i] = row[i];
              }
              ownSums[index] += own[index];
              partition.update(
                  active, partition.round() < lastRound && vertex.id() % 3 == 0 ? 1 : 0);
            });
    partition.of(model).push(keys, rows);
  }
}
