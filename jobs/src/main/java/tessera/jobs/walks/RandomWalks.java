package tessera.jobs.walks;

import java.util.List;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * Takes random walks from every vertex, as DeepWalk does. A walker is a message, and ends early at
 * a vertex without edges. Each of its choices is a hash of its start's id as it came in, so every
 * run on the same graph takes the same walks.
 */
public final class RandomWalks implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("start"), Column.id("steps").asList()));
    Graph links =
        Graph.declare(
            tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output));
    options.describe("--walks", "How many walks start at each vertex.");
    options.describe("--length", "How many steps a walk takes.");
    options.describe("--seed", "Chooses the walks.");
    long walks = options.integer("--walks", 1, 1_000_000, 1);
    long length = options.integer("--length", 1, 10_000, 10);
    long seed = Partitioner.mix(options.integer("--seed", 0, Long.MAX_VALUE, 0) + 1);

    // To the vertex that it has reached: a walker's start, its number there, and the start's hash.
    Mailbox walkers = tables.mailbox("walkers", links.ranges(), 3);
    // To a walk's start: its number, a step, and the vertex that this reached.
    Mailbox trails = tables.mailbox("trails", links.ranges(), 3, Lifetime.JOB);

    var start =
        tables.kernel(
            "start",
            partition -> {
              Graph.View own = partition.of(links);
              for (int index = 0; index < own.size(); index++) {
                long first = own.idAt(index);
                long hash = own.ids().hash(first);
                for (long walk = 0; walk < walks; walk++) {
                  partition.of(walkers).send(first, new long[] {first, walk, hash});
                }
              }
            });
    var advance =
        tables.kernel(
            "advance",
            Codec.LONG,
            (partition, step) -> {
              Graph.View own = partition.of(links);
              for (Mailbox.Reader here = partition.of(walkers).read(); here.nextKey(); ) {
                int index = own.indexOf(here.key());
                long degree = step < length ? own.outDegreeAt(index) : 0;
                while (here.nextMessage()) {
                  long first = here.get(0);
                  long walk = here.get(1);
                  long hash = here.get(2);
                  partition.of(trails).send(first, new long[] {walk, step, here.key()});
                  if (degree > 0) {
                    long random =
                        Partitioner.mix(Partitioner.mix(seed + hash) + (walk << 16) + step);
                    long next = own.targetAt(index, Math.unsignedMultiplyHigh(random, degree));
                    partition.of(walkers).send(next, new long[] {first, walk, hash});
                  }
                }
              }
            });
    var write =
        tables.kernel(
            "write",
            partition ->
                write(partition.of(trails), partition.of(links).ids(), partition.of(output)));

    return controller -> {
      controller.expectRounds(length + 1);
      controller.pass(start);
      for (long step = 0; step <= length; step++) {
        controller.round(advance, step);
      }
      controller.pass(write);
    };
  }

  /** Text ids may be on other workers, so one reader goes ahead and has them fetched in batches. */
  private static void write(Mailbox.View trails, VertexIds ids, Output.Lines lines) {
    Mailbox.Reader ahead = trails.read();
    Mailbox.Reader behind = trails.read();
    long[] batch = new long[1 << 14];
    boolean more = ahead.nextKey() && behind.nextKey() && next(behind);
    while (more) {
      int count = 0;
      for (; count < batch.length && next(ahead); count++) {
        batch[count] = ahead.get(2);
      }
      ids.prefetch(batch, count);
      for (int i = 0; i < count; i++) {
        ids.write(lines, behind.get(2));
        more = next(behind);
        if (!more || behind.get(1) == 0) {
          lines.endLine();
        }
      }
    }
  }

  private static boolean next(Mailbox.Reader reader) {
    return reader.nextMessage() || (reader.nextKey() && reader.nextMessage());
  }
}
