package tessera.simulation.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.simulation.invariant.MergedExactlyOnce;
import tessera.simulation.invariant.ReadsSeeTheLastBarrier;
import tessera.simulation.invariant.VisitsSeeEachEntryOnce;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Small and large rounds of updates, puts and removals, sent alike to a table of numbers and to one
 * of objects. In every round each kernel compares all that it can see with a sequential model.
 */
public final class SpillingWorkload extends Batch {
  private final Model model;

  private enum Operation {
    UPDATE,
    PUT,
    REMOVE
  }

  private record Write(Operation operation, long key, long value) {}

  /** By round: its writes, and the entries that it reads. The first round is 1. */
  private static final class Model {
    final int partitions;
    final int keys;
    final List<List<Write>> writes = new ArrayList<>(List.of(List.of()));
    final List<Map<Long, Long>> entries = new ArrayList<>(List.of(Map.of(), Map.of()));

    Model(SeededRandom random, int partitions) {
      this.partitions = partitions;
      keys = partitions * (int) random.span(10, 150);
      for (int rounds = random.between(6, 40); rounds > 0; rounds--) {
        int removals = random.oneIn(6) ? 8 : 2;
        writes.add(
            IntStream.range(0, random.below(random.oneIn(3) ? keys : 4 * partitions))
                .mapToObj(_ -> anyWrite(random, removals))
                .toList());
        entries.add(after(entries.getLast(), writes.getLast()));
      }
    }

    private Write anyWrite(SeededRandom random, int removalsInTen) {
      Operation other = random.oneIn(4) ? Operation.PUT : Operation.UPDATE;
      return new Write(
          random.below(10) < removalsInTen ? Operation.REMOVE : other,
          random.below(random.oneIn(4) ? 8 : keys),
          random.below(100));
    }

    private static Map<Long, Long> after(Map<Long, Long> before, List<Write> writes) {
      Map<Long, Long> entries = new TreeMap<>(before);
      Map<Long, Long> puts = new HashMap<>();
      for (Write write : writes) {
        if (write.operation == Operation.REMOVE) {
          entries.remove(write.key);
        } else if (write.operation == Operation.PUT) {
          puts.merge(write.key, write.value, Math::max);
        }
      }
      entries.putAll(puts);
      writes.stream()
          .filter(write -> write.operation == Operation.UPDATE)
          .forEach(write -> entries.merge(write.key, write.value, Long::sum));
      return entries;
    }
  }

  public static SpillingWorkload random(Cluster cluster, String name) {
    SeededRandom random = cluster.world().random();
    return new SpillingWorkload(
        cluster, name, new Model(random, random.between(1, 2 * cluster.shape().workers())));
  }

  private SpillingWorkload(Cluster cluster, String name, Model model) {
    super(cluster, name, () -> jobOf(cluster.world(), model), List.of(), model.partitions);
    this.model = model;
  }

  private static Job jobOf(World world, Model model) {
    return (Tables tables, Options _) -> new Rounds(tables, world, model);
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    List<String> due =
        model.entries.getLast().entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue() + " " + entry.getValue())
            .sorted()
            .toList();
    new MergedExactlyOnce(world).checkOutput(name, Lines.ofParts(files), due);
  }

  private static final class Rounds implements Program {
    private final Model model;
    private final ReadsSeeTheLastBarrier reads;
    private final VisitsSeeEachEntryOnce visits;
    private final LongTable numbers;
    private final ObjectTable<String, Long> objects;
    private final Kernel<Codec.Nothing> step;
    private final Kernel<Codec.Nothing> write;

    Rounds(Tables tables, World world, Model model) {
      this.model = model;
      reads = new ReadsSeeTheLastBarrier(world);
      visits = new VisitsSeeEachEntryOnce(world);
      numbers = tables.longs("numbers", Partitioner.hash(), Merge.sum());
      objects =
          tables.objects(
              "objects",
              Codec.STRING,
              Codec.LONG,
              Rounds::numberOf,
              Partitioner.hash(),
              Long::sum,
              Lifetime.JOB);
      Output output = tables.output();
      step = tables.kernel("step", this::step);
      write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(objects)
                      .forEach(
                          (name, value) ->
                              partition
                                  .of(output)
                                  .add(numberOf(name))
                                  .add(value)
                                  .add(partition.of(numbers).get(numberOf(name)))
                                  .endLine()));
    }

    @Override
    public void run(Controller controller) {
      for (int round = 1; round < model.writes.size(); round++) {
        controller.round(step);
      }
      controller.pass(write);
    }

    private void step(Partition partition) {
      checkVisits(partition);
      List<Write> writes = model.writes.get((int) partition.round());
      for (int i = partition.index(); i < writes.size(); i += partition.count()) {
        send(partition, writes.get(i));
      }
      checkReads(partition);
    }

    private void send(Partition partition, Write write) {
      switch (write.operation) {
        case UPDATE -> {
          partition.of(numbers).update(write.key, write.value);
          partition.of(objects).update(nameOf(write.key), write.value);
        }
        case PUT -> {
          partition.of(numbers).put(write.key, write.value);
          partition.of(objects).put(nameOf(write.key), write.value);
        }
        case REMOVE -> {
          partition.of(numbers).remove(write.key);
          partition.of(objects).remove(nameOf(write.key));
        }
      }
    }

    private void checkVisits(Partition partition) {
      int round = (int) partition.round();
      Map<Long, Long> due = new TreeMap<>(model.entries.get(round));
      due.keySet()
          .removeIf(
              key -> Partitioner.hash().partitionOf(key, partition.count()) != partition.index());
      List<Map.Entry<Long, Long>> seen = new ArrayList<>();
      partition.of(numbers).forEach((key, value) -> seen.add(Map.entry(key, value)));
      visits.checkVisits("numbers", round, seen, due);
      visits.checkSize("numbers", round, partition.of(numbers).size(), due.size());
      seen.clear();
      partition.of(objects).forEach((name, value) -> seen.add(Map.entry(numberOf(name), value)));
      visits.checkVisits("objects", round, seen, due);
      visits.checkSize("objects", round, partition.of(objects).size(), due.size());
      seen.clear();
      due.entrySet().removeAll(model.entries.get(round - 1).entrySet());
      partition.of(numbers).forEachChanged((key, value) -> seen.add(Map.entry(key, value)));
      visits.checkVisits("the changed numbers", round, seen, due);
    }

    private void checkReads(Partition partition) {
      int round = (int) partition.round();
      Map<Long, Long> due = model.entries.get(round);
      SeededRandom random = new SeededRandom(1000L * round + partition.index());
      long[] keys = IntStream.range(0, 6).mapToLong(_ -> random.below(model.keys)).toArray();
      long[] values = partition.of(numbers).fetch(keys).await();
      List<Optional<Long>> found =
          partition
              .of(objects)
              .fetch(IntStream.range(0, keys.length).mapToObj(i -> nameOf(keys[i])).toList())
              .await();
      for (int i = 0; i < keys.length; i++) {
        reads.checkRead("numbers", keys[i], round, values[i], due.getOrDefault(keys[i], 0L));
        reads.checkRead("objects", keys[i], round, found.get(i).orElse(null), due.get(keys[i]));
      }
    }

    private static String nameOf(long key) {
      return "http://host-" + key % 5 + "/" + key;
    }

    private static long numberOf(String name) {
      return Long.parseLong(name.substring(name.lastIndexOf('/') + 1));
    }
  }
}
