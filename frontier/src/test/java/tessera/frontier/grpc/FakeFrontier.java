package tessera.frontier.grpc;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.Kernel;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PendingRead;
import tessera.api.Service;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Envelope;

/** The real job on tables in maps, with a clock that only tests move. Each call is one round. */
final class FakeFrontier implements FrontierJob {
  private final Service<Envelope, Answer> service;
  private final List<Kernel<?>> kernels;
  private final int partitions;
  private final Map<String, ObjectTable<?, ?>> declared = new HashMap<>();
  private final Map<String, FakeTable<?, ?>> tables = new HashMap<>();
  private final Map<Integer, Object> derived = new HashMap<>();
  private volatile long nanos;
  private long aggregate;

  /** How many single keys the job has read. */
  volatile long reads;

  volatile Optional<String> whyFull = Optional.empty();
  volatile long replyRoomBytes = Long.MAX_VALUE;
  volatile long stateRoomBytes = Long.MAX_VALUE;
  private long round;

  @SuppressWarnings("unchecked")
  FakeFrontier(int partitions) {
    this.partitions = partitions;
    Declarations job = Declarations.of(new Frontier(), new Arguments(List.of("--port=1"), "/"));
    job.allTables().forEach(table -> declared.put(table.name(), (ObjectTable<?, ?>) table));
    service = (Service<Envelope, Answer>) job.allServices().getFirst();
    kernels = job.allKernels();
  }

  long nanoTime() {
    return nanos;
  }

  synchronized void advance(Duration time) {
    nanos += time.toNanos();
  }

  /** Keeps the tables alone, as a recovery does. */
  synchronized void recover() {
    derived.clear();
  }

  /** Converts the stored queues, with a recovery before each pass, and returns how many ran. */
  synchronized int upgrade() {
    return upgrade(this::recover);
  }

  @SuppressWarnings("unchecked")
  synchronized int upgrade(Runnable beforeEachPass) {
    int passes = 0;
    aggregate = 0;
    do {
      beforeEachPass.run();
      var conversion = (Kernel<Codec.Nothing>) kernels.get(aggregate >= 1L << 32 ? 1 : 0);
      aggregate = 0;
      for (int index = 0; index < partitions; index++) {
        conversion.body().run(partition(index), Codec.Nothing.NOTHING);
      }
      tables.values().forEach(FakeTable::barrier);
      passes++;
    } while (aggregate > 0);
    return passes;
  }

  /** Stores an encoded row, as an earlier release did. */
  @SuppressWarnings("unchecked")
  synchronized void store(String table, long key, byte[] value) {
    var part = (FakeTable<Long, ?>) view(declared.get(table), (int) (key >>> 32) % partitions);
    part.frozen.put(key, value);
  }

  synchronized long entries(String table) {
    return tables.values().stream()
        .filter(part -> part.table.name().equals(table))
        .mapToLong(FakeTable::size)
        .sum();
  }

  @Override
  public synchronized List<Answer> call(List<Envelope> envelopes) {
    Map<Integer, List<Integer>> byPartition =
        IntStream.range(0, envelopes.size())
            .boxed()
            .collect(Collectors.groupingBy(at -> envelopes.get(at).partition()));
    round++;
    Answer[] answers = new Answer[envelopes.size()];
    for (Map.Entry<Integer, List<Integer>> own : byPartition.entrySet()) {
      List<Envelope> requests = own.getValue().stream().map(envelopes::get).toList();
      Iterator<Integer> places = own.getValue().iterator();
      for (Answer answer : service.handler().handle(partition(own.getKey()), requests)) {
        answers[places.next()] = service.replyCodec().decode(service.replyCodec().encode(answer));
      }
    }
    tables.values().forEach(FakeTable::barrier);
    return List.of(answers);
  }

  private Partition partition(int index) {
    return (Partition)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Partition.class},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "index" -> index;
                  case "count" -> partitions;
                  case "nanoTime" -> nanos;
                  case "round" -> round;
                  case "whyFull" -> whyFull;
                  case "replyRoomBytes" -> replyRoomBytes;
                  case "stateRoomBytes" -> stateRoomBytes;
                  case "update" -> aggregate += (long) arguments[1];
                  case "of" -> view((ObjectTable<?, ?>) arguments[0], index);
                  case "get" ->
                      derived.computeIfAbsent(
                          index, _ -> ((Derived<?>) arguments[0]).build().apply((Partition) self));
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  @SuppressWarnings("unchecked")
  private <K, V> FakeTable<K, V> view(ObjectTable<K, V> table, int index) {
    return (FakeTable<K, V>)
        tables.computeIfAbsent(table.name() + index, _ -> new FakeTable<>(table, index));
  }

  private final class FakeTable<K, V> implements ObjectTable.View<K, V> {
    private final ObjectTable<K, V> table;
    private final int index;
    private final Map<K, byte[]> frozen = new HashMap<>();
    private final List<K> removals = new ArrayList<>();
    private final List<Map.Entry<K, byte[]>> updates = new ArrayList<>();

    FakeTable(ObjectTable<K, V> table, int index) {
      this.table = table;
      this.index = index;
    }

    /** Only the conversion writes to other partitions. */
    private FakeTable<K, V> receiver(K key) {
      long placement = table.placement().applyAsLong(key);
      return List.of("transfers", "former keys").contains(table.name())
          ? view(table, ((Partitioner) table.keys()).partitionOf(placement, partitions))
          : this;
    }

    void barrier() {
      removals.forEach(frozen::remove);
      for (Map.Entry<K, byte[]> update : updates) {
        long placement = table.placement().applyAsLong(update.getKey());
        if (frozen.put(update.getKey(), update.getValue()) != null
            || ((Partitioner) table.keys()).partitionOf(placement, partitions) != index) {
          throw new AssertionError("the job added a key twice, or elsewhere, in " + table.name());
        }
      }
      removals.clear();
      updates.clear();
    }

    @Override
    public Optional<V> get(K key) {
      reads++;
      return Optional.ofNullable(frozen.get(key)).map(table.valueCodec()::decode);
    }

    @Override
    public void prefetch(Collection<K> keys) {}

    @Override
    public void update(K key, V value) {
      receiver(key).updates.add(Map.entry(key, table.valueCodec().encode(value)));
    }

    @Override
    public void put(K key, V value) {
      remove(key);
      update(key, value);
    }

    @Override
    public PendingRead<List<Optional<V>>> fetch(List<K> keys) {
      List<Optional<V>> values = keys.stream().map(this::get).toList();
      return () -> values;
    }

    @Override
    public void remove(K key) {
      receiver(key).removals.add(key);
    }

    @Override
    public void forEach(BiConsumer<K, V> visitor) {
      frozen.forEach((key, value) -> visitor.accept(key, table.valueCodec().decode(value)));
    }

    @Override
    public long size() {
      return frozen.size();
    }
  }
}
