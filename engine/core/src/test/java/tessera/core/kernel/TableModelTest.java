package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Codec;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.LongKeyed;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PendingRead;
import tessera.api.Table;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.core.step.Snapshot;
import tessera.core.table.SavedChain;

/** Every kind of table against a plain map of sums, through late checkpoints and recoveries. */
@Tag("slow")
class TableModelTest {
  private static final int PAGES = FakeWorkers.PARTITIONS * FakeWorkers.PAGES_EACH;

  enum Kind {
    HASHED,
    DENSE,
    HASHED_VECTORS,
    DENSE_VECTORS,
    OBJECTS
  }

  private record Model(Map<Long, Long> values, Map<Long, Long> changed) {}

  private final Map<Integer, SavedChain> chains = new HashMap<>();
  private final Map<Snapshot, byte[]> pinned = new LinkedHashMap<>();
  private Kind kind;
  private Table table;
  private Random random;
  private FakeWorkers workers;
  private Model model;
  private boolean newEpoch;

  /** Whether rounds also put, fetch, keep, and update single elements. */
  private boolean everyOperation;

  static Stream<Arguments> cases() {
    List<Arguments> cases = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (Lifetime lifetime : Lifetime.values()) {
        cases.add(Arguments.of(kind, lifetime, 1));
        cases.add(Arguments.of(kind, lifetime, 2));
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void kernelsSeeExactlyWhatThePreviousRoundLeft(Kind tested, Lifetime lifetime, int seed)
      throws IOException {
    kind = tested;
    random = new Random(seed);
    workers = new FakeWorkers(3, tables -> table = declare(tables, lifetime));
    model = new Model(emptyTable(), Map.of());
    Model saved = model;
    Model beingSaved = model;
    for (int round = 0; round < 250; round++) {
      round();
      if (!pinned.isEmpty() && random.nextInt(3) > 0) {
        savePinned();
        saved = beingSaved;
      }
      if (random.nextInt(15) == 0) {
        recover();
        model = saved;
      } else if (pinned.isEmpty() && random.nextInt(4) > 0) {
        pin();
        beingSaved = model;
      }
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theSameHoldsWithPutsFetchesSparseUpdatesAndKeptTables(
      Kind tested, Lifetime lifetime, int seed) throws IOException {
    everyOperation = true;
    kernelsSeeExactlyWhatThePreviousRoundLeft(tested, lifetime, seed);
  }

  private void pin() {
    List<Snapshot> snapshots = new ArrayList<>();
    chains.forEach(
        (partition, chain) -> {
          for (int at = 0; kind == Kind.OBJECTS && at < chain.segments.size(); at++) {
            if (random.nextInt(6) == 0) {
              var owner = workers.shares.get(workers.placement.ownerOf(partition));
              snapshots.add(owner.rewrite(table.index(), partition, at));
            }
          }
        });
    workers.shares.forEach(tableState -> snapshots.addAll(tableState.snapshot()));
    snapshots.forEach(each -> pinned.put(each, SavedChain.bytesOf(each)));
  }

  private void savePinned() {
    if (newEpoch && kind != Kind.OBJECTS) {
      chains.clear();
    }
    newEpoch = false;
    pinned.forEach(
        (snapshot, whenPinned) -> {
          assertThat(SavedChain.bytesOf(snapshot)).isEqualTo(whenPinned);
          chains.computeIfAbsent(snapshot.partition(), _ -> new SavedChain()).save(snapshot);
        });
    pinned.clear();
  }

  private void recover() throws IOException {
    pinned.clear();
    newEpoch = true;
    workers.startEpoch(1 + random.nextInt(7));
    for (int partition : chains.keySet()) {
      for (byte[] segment : chains.get(partition).segments) {
        workers
            .shares
            .get(workers.placement.ownerOf(partition))
            .restore(table.index(), partition, new ByteArrayInputStream(segment));
      }
    }
  }

  private void round() {
    int operations = new int[] {0, 1, 3, 10, 400}[random.nextInt(5)];
    Map<Long, Long> updates = new HashMap<>();
    Set<Long> removals = new HashSet<>();
    Map<Long, Long> seen = new HashMap<>();
    Map<Long, Long> seenChanged = new HashMap<>();
    Map<Long, Long> puts = new HashMap<>();
    boolean kept = everyOperation && random.nextInt(3) == 0;
    workers.round(
        partition -> {
          if (kept) {
            partition.keep(table);
          }
          long[] fetchedKeys =
              LongStream.generate(this::anyKey).limit(everyOperation ? 20 : 0).toArray();
          Supplier<List<Long>> fetched = fetch(partition, fetchedKeys);
          for (int i = 0; i < operations; i++) {
            long key = anyKey();
            if (everyOperation && random.nextInt(5) == 0) {
              long value = random.nextInt(2000) - 1000;
              put(partition, key, value);
              puts.merge(key, value, this::winner);
            } else if (random.nextInt(4) == 0) {
              remove(partition, key);
              removals.add(key);
            } else {
              long value = random.nextInt(5) == 0 ? 0 : random.nextInt() >> random.nextInt(32);
              update(partition, key, value);
              updates.merge(key, value, Long::sum);
            }
          }
          LongStream.generate(this::anyKey).limit(5).forEach(key -> checkRead(partition, key));
          checkRead(partition, 1);
          assertThat(fetched.get())
              .isEqualTo(
                  Arrays.stream(fetchedKeys)
                      .mapToObj(key -> model.values.getOrDefault(key, 0L))
                      .toList());
          scan(partition, (key, value) -> assertThat(seen.put(key, value)).isNull());
          if (table instanceof LongTable longs) {
            partition
                .of(longs)
                .forEachChanged((key, value) -> assertThat(seenChanged.put(key, value)).isNull());
          }
        });
    assertThat(seen).isEqualTo(model.values);
    assertThat(seenChanged).isEqualTo(table instanceof LongTable ? model.changed : Map.of());
    advanceModel(updates, removals, puts, kept);
  }

  private void advanceModel(
      Map<Long, Long> updates, Set<Long> removals, Map<Long, Long> puts, boolean kept) {
    Map<Long, Long> before = table.lifetime() == Lifetime.JOB || kept ? model.values : emptyTable();
    Map<Long, Long> after = new HashMap<>(before);
    removals.forEach(key -> after.compute(key, (_, _) -> dense() ? Long.valueOf(0) : null));
    after.putAll(puts);
    updates.forEach((key, value) -> after.merge(key, value, Long::sum));
    Map<Long, Long> changed = new HashMap<>(after);
    changed.entrySet().removeIf(entry -> entry.getValue().equals(before.get(entry.getKey())));
    model = new Model(after, changed);
  }

  private boolean dense() {
    return kind == Kind.DENSE || kind == Kind.DENSE_VECTORS;
  }

  private Map<Long, Long> emptyTable() {
    Map<Long, Long> values = new HashMap<>();
    LongStream.range(0, dense() ? PAGES : 0).forEach(page -> values.put(3 * page, 0L));
    return values;
  }

  private long anyKey() {
    long page = random.nextInt(random.nextBoolean() ? 4 : PAGES);
    return dense() ? 3 * page : page * 0x9e37_79b9_7f4a_7c15L;
  }

  private Table declare(Tables tables, Lifetime lifetime) {
    Keys keys = dense() ? FakeWorkers.denseKeys(tables) : Partitioner.hash();
    // Padding makes values change their length, and some too long for a record's short header.
    Codec<Long> padded =
        Codec.STRING.as(
            text -> Long.valueOf(text.strip()), n -> n + " ".repeat(n % 7 == 1 ? 300 : 0));
    return switch (kind) {
      case HASHED, DENSE -> tables.longs("tested", keys, Merge.sum(), lifetime);
      case HASHED_VECTORS, DENSE_VECTORS ->
          tables.vectors("tested", keys, 3, Merge.exactSum(0x1p50), lifetime);
      case OBJECTS ->
          tables.objects(
              "tested", padded, padded, key -> key, Partitioner.hash(), Long::sum, lifetime);
    };
  }

  @SuppressWarnings("unchecked")
  private ObjectTable.View<Long, Long> objects(Partition partition) {
    return partition.of((ObjectTable<Long, Long>) table);
  }

  private LongKeyed numbers(Partition partition) {
    return table instanceof LongTable longs
        ? partition.of(longs)
        : partition.of((VectorTable) table);
  }

  private void remove(Partition partition, long key) {
    if (kind == Kind.OBJECTS) {
      objects(partition).remove(key);
    } else {
      numbers(partition).remove(key);
    }
  }

  private void update(Partition partition, long key, long value) {
    switch (table) {
      case LongTable longs -> partition.of(longs).update(key, value);
      case VectorTable vectors when everyOperation && value % 2 == 0 -> {
        partition.of(vectors).update(key, 2, (double) -value);
        partition.of(vectors).update(key, 0, (double) value);
      }
      case VectorTable vectors ->
          partition.of(vectors).update(key, new double[] {value, 0, -value});
      default -> objects(partition).update(key, value);
    }
  }

  private void put(Partition partition, long key, long value) {
    switch (table) {
      case LongTable longs -> partition.of(longs).put(key, value);
      case VectorTable vectors -> partition.of(vectors).put(key, new double[] {value, 0, -value});
      default -> objects(partition).put(key, value);
    }
  }

  @SuppressWarnings("unchecked")
  private long winner(long one, long other) {
    if (kind != Kind.OBJECTS) {
      return Math.max(one, other);
    }
    Codec<Long> codec = ((ObjectTable<Long, Long>) table).valueCodec();
    return Arrays.compareUnsigned(codec.encode(one), codec.encode(other)) > 0 ? one : other;
  }

  /** An absent key gives 0. */
  private Supplier<List<Long>> fetch(Partition partition, long[] keys) {
    if (table instanceof LongTable longs) {
      PendingRead<long[]> read = partition.of(longs).fetch(keys);
      return () -> Arrays.stream(read.await()).boxed().toList();
    }
    if (table instanceof VectorTable vectors) {
      PendingRead<double[][]> read = partition.of(vectors).fetch(keys);
      return () -> Arrays.stream(read.await()).map(TableModelTest::valueOf).toList();
    }
    var read = objects(partition).fetch(Arrays.stream(keys).boxed().toList());
    return () -> read.await().stream().map(value -> value.orElse(0L)).toList();
  }

  private void checkRead(Partition partition, long key) {
    Long expected = model.values.get(key);
    if (kind == Kind.OBJECTS) {
      assertThat(objects(partition).get(key)).isEqualTo(Optional.ofNullable(expected));
      return;
    }
    assertThat(numbers(partition).contains(key)).isEqualTo(expected != null);
    double[] vector = {1, 1, 1};
    if (table instanceof VectorTable vectors) {
      partition.of(vectors).get(key, vector);
    }
    long found = table instanceof LongTable longs ? partition.of(longs).get(key) : valueOf(vector);
    assertThat(found).isEqualTo(expected == null ? 0 : expected);
  }

  private void scan(Partition partition, BiConsumer<Long, Long> visitor) {
    switch (table) {
      case LongTable longs -> partition.of(longs).forEach(visitor::accept);
      case VectorTable vectors ->
          partition.of(vectors).forEach((key, vector) -> visitor.accept(key, valueOf(vector)));
      default -> objects(partition).forEach(visitor);
    }
  }

  private static long valueOf(double[] vector) {
    assertThat(vector[1] == 0 && vector[2] == -vector[0]).isTrue();
    return (long) vector[0];
  }
}
