import static tessera.api.Partitioner.mix;

import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Codec;
import tessera.api.FloatRows;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.State;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * Uses what {@link Medley} leaves out: mailboxes, built graphs, rows, own values, state, repeated
 * rounds, and passes of output whose tasks may be skipped. All that it reads is hashed into what it
 * writes.
 *
 * <p>checker/references/sundries.py does the same with dictionaries. Change the two together.
 */
public final class Sundries implements Job {
  private static final int ACTORS = 1500;
  private static final int CELLS = 64;
  private static final int BUILDS = 4;
  private static final int SPINS = 25;
  private static final long NANOS_TO_WRITE = 60_000_000;

  @Override
  public Program declare(Tables tables, Options options) {
    var all = new Declared(tables);
    var start = tables.kernel("start", all::start);
    var link = tables.kernel("link", Codec.LONG, all::link);
    var seed = tables.kernel("seed", all::seed);
    var spin = tables.kernel("spin", all::spin);
    var gather = tables.kernel("gather", Codec.LONG, all::gather);
    var write = tables.kernel("write", Codec.LONG, all::write);

    return controller -> {
      controller.pass(start);
      long salt = 0;
      for (long build = 0; build < BUILDS; build++) {
        controller.round(link, salt);
        all.links.build(controller);
        controller.round(seed);
        salt = controller.repeat(spin, all.total, build == 1 ? SPINS / 2 : 1000);
        controller.round(gather, build);
        controller.pass(write, build);
        salt += controller.get(all.total);
      }
      controller.pass(write, BUILDS + (salt >>> 40));
    };
  }

  private static final class Declared {
    final BuiltGraph links;
    final LongTable states;
    final LongTable levels;
    final Mailbox post;
    final Mailbox log;
    final IntRows counts;
    final FloatRows peaks;
    final State<long[]> clock;
    final LongAggregate total;
    final Output output;

    Declared(Tables tables) {
      links = BuiltGraph.declare(tables, "links", BuiltGraph.Edges.of(GraphInput.Use.FOLLOW));
      states = tables.longs("states", Partitioner.hash(), Merge.sum());
      levels = tables.longs("levels", links.graph().vertices(), Merge.sum());
      post = tables.mailbox("post", links.graph().ranges(), 2);
      log = tables.mailbox("log", Partitioner.hash(), 1, Lifetime.JOB);
      counts = tables.intRows("counts", Partitioner.hash(), 3, Merge.sum(), Lifetime.JOB);
      peaks = tables.floatRows("peaks", Partitioner.hash(), 1, Merge.max(), Lifetime.ROUND);
      clock = tables.state("clock", Codec.LONGS, _ -> new long[1]);
      total = tables.longAggregate("total", Merge.sum());
      output = tables.output();
    }

    void start(Partition partition) {
      for (long actor = partition.index(); actor < ACTORS; actor += partition.count()) {
        partition.of(states).update(actor, actor + 1);
      }
    }

    void link(Partition partition, long salt) {
      long[] actors = partition.of(states).ownKeys();
      long[] values = partition.of(states).ownValues();
      for (int i = 0; i < actors.length; i++) {
        values[i] = mix(values[i] + salt);
        links.builder(partition).addEdge(actors[i], peer(values[i]));
        links.builder(partition).addEdge(actors[i], values[i] >>> 61);
      }
    }

    void seed(Partition partition) {
      long[] found = partition.of(states).fetch(partition.of(levels).ownKeys()).await();
      System.arraycopy(found, 0, partition.of(levels).ownValues(), 0, found.length);
    }

    void spin(Partition partition) {
      long time = ++partition.get(clock)[0];
      Graph.View graph = partition.of(links.graph());
      long[] actors = partition.of(levels).ownKeys();
      long[] values = partition.of(levels).ownValues();
      long[] peers = Arrays.stream(values).map(Declared::peer).toArray();
      long[] cells = Arrays.stream(peers).map(peer -> peer % CELLS).toArray();
      long[] theirs = partition.of(levels).fetch(peers).await();
      int[] ints = partition.of(counts).pull(cells, new int[3 * cells.length]).await();
      float[] floats = partition.of(peaks).pull(cells, new float[cells.length]).await();
      Mailbox.Reader mail = partition.of(post).read();
      for (int i = 0; i < actors.length; i++) {
        long hash = mix(values[i] + time) + theirs[i] + ints[3 * i] + 3L * ints[3 * i + 2];
        hash = mix(hash + (long) Math.max(-1, floats[i]));
        if (mail.seek(actors[i])) {
          while (mail.nextMessage()) {
            hash = mix(hash + mail.get(0)) + mail.get(1);
          }
        }
        long value = hash;
        values[i] = value;
        graph.forEachEdge(
            actors[i], (target, _) -> partition.of(post).send(target, value << 62, value));
        partition.of(levels).update(peers[i], time);
        if (value >>> 60 == 0) {
          partition.of(log).send(peers[i], value << 4);
        }
        ints[3 * i] = (int) value;
        ints[3 * i + 2] = 1;
        floats[i] = value >>> 44;
      }
      partition.of(counts).push(cells, ints);
      partition.of(peaks).push(cells, floats);
      partition.update(total, time % SPINS);
    }

    void gather(Partition partition, long build) {
      partition.of(levels).forEach(partition.of(states)::update);
      Mailbox.Reader entries = partition.of(log).read();
      while (entries.nextKey()) {
        long hash = 0;
        while (entries.nextMessage()) {
          hash = mix(hash + entries.get(0));
        }
        partition.of(states).update(entries.key(), hash);
      }
      if (build == 1) {
        partition.clear(log);
      }
    }

    void write(Partition partition, long number) {
      Output.Lines lines = partition.of(output);
      partition
          .of(states)
          .forEach(
              (actor, state) -> {
                lines.add(number * ACTORS + actor).add(state).endLine();
                partition.update(total, mix(state));
              });
      LockSupport.parkNanos(NANOS_TO_WRITE);
    }

    static long peer(long value) {
      return Long.remainderUnsigned(value, ACTORS);
    }
  }
}
