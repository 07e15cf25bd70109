package tessera.simulation.workload;

import static tessera.api.Partitioner.mix;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.testkit.world.SeededRandom;

/**
 * What {@link InstrumentedJob} does in each round, and what every barrier must leave, in plain
 * Java.
 */
final class ReferenceModel {
  /** The job's tables: kept longs, longs of one round, vectors and objects. */
  static final List<String> TABLES = List.of("kept", "fresh", "vectors", "objects");

  private static final int FRESH = 1;

  final int rounds;
  final int partitions;
  final int keys;
  final int vectorLength;
  private final int changes;
  private final long seed;

  /** By barrier, from 0, and then by table. */
  private final List<List<Map<Long, Long>>> states = new ArrayList<>();

  /** An update, or with a value of 0 a removal. */
  record Change(int table, long key, long value) {}

  ReferenceModel(SeededRandom random, int partitions) {
    this.partitions = partitions;
    // Long vectors fill batches and windows, and make files of many appends. They are costly.
    boolean bulky = random.oneIn(25);
    rounds = random.between(5, bulky ? 6 : 14);
    keys = bulky ? 24 : (int) random.span(2, 300);
    changes = bulky ? 400 / partitions : (int) random.span(1, 100);
    vectorLength = bulky ? random.between(4000, 7000) : 3;
    seed = random.bits();
    states.add(TABLES.stream().map(_ -> Map.<Long, Long>of()).toList());
    for (int round = 1; round <= rounds; round++) {
      states.add(next(round));
    }
  }

  private List<Map<Long, Long>> next(int round) {
    List<Map<Long, Long>> state = new ArrayList<>();
    states.getLast().forEach(table -> state.add(new HashMap<>(table)));
    state.get(FRESH).clear();
    List<Change> all = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      all.addAll(changes(round, partition, salt(round)));
    }
    all.stream()
        .filter(each -> each.value == 0)
        .forEach(each -> state.get(each.table).remove(each.key));
    all.stream()
        .filter(each -> each.value != 0)
        .forEach(each -> state.get(each.table).merge(each.key, each.value, Long::sum));
    return state;
  }

  /** In some rounds a partition sends little or nothing, so that checkpoints become deltas. */
  List<Change> changes(int round, int partition, long salt) {
    SeededRandom random = new SeededRandom(mix(seed + salt) + 1000L * round + partition);
    List<Change> list = new ArrayList<>();
    for (int left = mix(seed + round) % 3 == 0 ? changes : random.below(3); left > 0; left--) {
      long value = random.oneIn(6) ? 0 : random.between(1, 1 << 20);
      list.add(new Change(random.below(TABLES.size()), random.below(keys), value));
    }
    return list;
  }

  /** Whether the program sets the shared value before this round. It outlasts checkpoints. */
  static boolean resalts(int round) {
    return round % 4 == 1;
  }

  /** The shared value in a round: the aggregate that the program last took it from. */
  long salt(int round) {
    int set = round;
    while (!resalts(set)) {
      set--;
    }
    return total(set - 1);
  }

  /** A round's aggregate: the sum of everything that its kernels found in their partitions. */
  long total(int round) {
    return round == 0
        ? 0
        : states.get(round - 1).stream()
            .flatMap(table -> table.values().stream())
            .mapToLong(Long::longValue)
            .sum();
  }

  Map<Long, Long> state(int barrier, int table) {
    return states.get(barrier).get(table);
  }

  /** The output, sorted. */
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (int table = 0; table < TABLES.size(); table++) {
      String name = TABLES.get(table);
      state(rounds, table).forEach((key, value) -> lines.add(name + " " + key + " " + value));
    }
    return lines.stream().sorted().toList();
  }
}
