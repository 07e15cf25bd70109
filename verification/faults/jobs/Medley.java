import static tessera.api.Partitioner.mix;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Shared;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.api.Violation;

/**
 * Uses the parts of the model that the ledger and PageRank leave out. In each round every actor
 * reads another's entries in every table, and hashes them into its state, which decides what it
 * sends. So one wrong read, of whatever was lost, doubled or stale, changes the whole output.
 *
 * <p>checker/references/medley.py does the same with dictionaries. Change the two together.
 */
public final class Medley implements Job {
  private static final int ACTORS = 60;
  private static final int CELLS = 16;

  /** Enough for a table that changes little, and whose checkpoint files are large. */
  private static final int BULK = 400_000;

  private static final int ROUNDS = 30;

  private record Progress(long round, long salt) {}

  @Override
  public Program declare(Tables tables, Options options) {
    var all = new Declared(tables);
    Output output = tables.output();
    var start = tables.kernel("start", all::start);
    var act = tables.kernel("act", Codec.LONG, all::act);
    var write = tables.kernel("write", partition -> all.write(partition, partition.of(output)));

    return controller -> {
      UnaryOperator<Progress> step =
          before -> {
            controller.set(all.salt, before.salt());
            controller.round(act, before.round());
            return new Progress(before.round() + 1, mix(before.salt() + all.summary(controller)));
          };
      controller.pass(start);
      // A recovery replays the first half from the history, and skips into the second.
      var progress = new Progress(1, 0);
      while (progress.round() <= ROUNDS / 2) {
        progress = step.apply(progress);
      }
      progress =
          controller.loop(
              Codec.ofRecord(Progress.class), progress, each -> each.round() <= ROUNDS, step);
      controller.pass(write);
      String last = "salt " + progress.salt() + "\nbulk " + controller.get(all.total) + "\n";
      controller.write(output, "summary", last.getBytes(StandardCharsets.UTF_8));
    };
  }

  private static List<Long> greatestThree(List<Long> one, List<Long> other) {
    return Stream.concat(one.stream(), other.stream())
        .sorted(Comparator.reverseOrder())
        .limit(3)
        .toList();
  }

  private static final class Declared {
    final LongTable states;
    final LongTable inbox;
    final LongTable records;
    final LongTable bulk;
    final ObjectTable<String, List<Long>> notes;
    final VectorTable vectors;
    final DoubleTable sums;
    final LongAggregate total;
    final Aggregate<List<Long>> greatest;
    final Shared<Long> salt;
    final Derived<AtomicLong> lastRound;

    Declared(Tables tables) {
      Codec<List<Long>> longs = Codec.listOf(Codec.LONG);
      Merge.OfLongs xor = Merge.ofLongs(0, (a, b) -> a ^ b);
      states = tables.longs("states", (Partitioner) (key, n) -> (int) (key * 7 % n), Merge.sum());
      inbox = tables.longs("inbox", Partitioner.range(0, ACTORS), xor, Lifetime.ROUND);
      records = tables.longs("records", Partitioner.hash(), Merge.max());
      bulk = tables.longs("bulk", Partitioner.hash(), Merge.sum());
      notes = tables.objects("notes", Codec.STRING, longs, Medley::greatestThree);
      vectors = tables.vectors("vectors", Partitioner.hash(), 2, Merge.exactSum(1e8), Lifetime.JOB);
      sums = tables.doubles("sums", Partitioner.hash(), Merge.sum());
      total = tables.longAggregate("total", Merge.sum());
      greatest = tables.aggregate("greatest", longs, Medley::greatestThree);
      salt = tables.shared("salt", Codec.LONG);
      lastRound = tables.derived("last-round", _ -> new AtomicLong());
    }

    void start(Partition partition) {
      for (long key = partition.index(); key < BULK; key += partition.count()) {
        partition.of(bulk).update(key, mix(key));
        if (key < ACTORS) {
          partition.of(states).update(key, key);
        }
      }
    }

    void act(Partition partition, long round) {
      long last = partition.get(lastRound).getAndSet(round);
      if (last != 0 && last != round - 1) {
        throw new Violation("round " + round + " met a derived value of round " + last);
      }
      partition.of(records).forEachChanged((key, value) -> partition.update(total, key ^ value));
      partition
          .of(states)
          .forEach(
              (actor, state) ->
                  send(partition, actor, read(partition, mix(state + partition.get(salt)))));
    }

    long read(Partition partition, long seed) {
      long peer = Long.remainderUnsigned(seed, ACTORS);
      long place = Long.remainderUnsigned(seed, 2 * ACTORS);
      double[] vector = new double[2];
      partition.of(vectors).get(peer % CELLS, vector);
      long[] seen = {
        partition.of(states).get(peer),
        partition.of(inbox).get(peer),
        partition.of(records).get(peer),
        partition.of(bulk).contains(place) ? partition.of(bulk).get(place) : -1,
        sum(partition.of(notes).get("note " + peer).orElse(List.of())),
        (long) vector[0],
        (long) vector[1],
        (long) partition.of(sums).get(peer % CELLS)
      };
      long hash = seed;
      for (long value : seen) {
        hash = mix(hash + value);
      }
      return hash;
    }

    /** Doubles are small whole numbers, so that their sums are exact in any order. */
    void send(Partition partition, long actor, long hash) {
      long peer = Long.remainderUnsigned(hash, ACTORS);
      long place = Long.remainderUnsigned(hash, 2 * ACTORS);
      partition.of(states).remove(actor);
      partition.of(states).update(actor, hash);
      partition.of(states).update(peer, actor);
      partition.of(inbox).update(peer, hash);
      partition.of(records).update(peer, hash);
      partition.of(vectors).update(peer % CELLS, new double[] {hash >>> 56, -actor});
      partition.of(sums).update(peer % CELLS, hash >>> 40);
      if (hash >>> 62 == 0) {
        partition.of(notes).remove("note " + peer);
        partition.of(bulk).remove(place);
      } else {
        partition.of(notes).update("note " + peer, List.of(hash));
        partition.of(bulk).update(place, hash);
      }
      partition.update(greatest, List.of(hash));
    }

    long summary(Controller controller) {
      return controller.get(total) + sum(controller.get(greatest).orElseThrow());
    }

    void write(Partition partition, Output.Lines lines) {
      partition.of(states).forEach((actor, state) -> lines.add(actor).add(state).endLine());
      partition.of(bulk).forEach((key, value) -> partition.update(total, mix(key + value)));
    }

    static long sum(List<Long> values) {
      return values.stream().mapToLong(Long::longValue).sum();
    }
  }
}
