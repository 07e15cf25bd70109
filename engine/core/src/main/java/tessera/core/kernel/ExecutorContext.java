package tessera.core.kernel;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tessera.api.Derived;
import tessera.api.Partition;
import tessera.api.Shared;
import tessera.core.job.Declarations;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.core.table.access.ThreadContext;
import tessera.protocol.Placement;

/**
 * What a worker's kernels work with, kept from round to round: tables, inputs, and a context for
 * each thread.
 */
final class ExecutorContext {
  final Declarations job;
  final Placement placement;
  private final int worker;

  /** Those that this worker owns, ascending. */
  final int[] partitions;

  final OwnedTables tables;

  /** By index. */
  final List<KernelInput.Views> inputs;

  final List<PreparedExchange> exchanges;
  final Broadcasts broadcasts;
  private final Map<Integer, Object> shared = new ConcurrentHashMap<>();
  private final Map<DerivedAt, Object> derived = new ConcurrentHashMap<>();
  private final Map<Integer, ThreadContext> threadContexts = new ConcurrentHashMap<>();
  final IllegalCall illegalCall = new IllegalCall();

  private record DerivedAt(int index, int partition) {}

  ExecutorContext(Declarations job, Placement placement, int worker, List<KernelInput> loaded) {
    this.job = job;
    this.placement = placement;
    this.worker = worker;
    partitions = placement.partitionsOf(worker);
    tables =
        new OwnedTables(
            job.allTables(), placement, worker, input -> keysOf(loaded.get(input.index())));
    inputs = loaded.stream().map(input -> input.attach(tables, placement, worker)).toList();
    broadcasts = new Broadcasts(loaded);
    exchanges = inputs.stream().flatMap(input -> input.exchange().stream()).toList();
  }

  private static KeyRanges keysOf(KernelInput input) {
    return input
        .keys()
        .orElseThrow(
            () ->
                new IllegalArgumentException("no table can be keyed by \"" + input.name() + "\""));
  }

  ThreadContext threadContext(int thread) {
    return threadContexts.computeIfAbsent(
        thread, _ -> new ThreadContext(tables, placement, worker, thread));
  }

  long bytesInThreads(int table) {
    return threadContexts.values().stream()
        .mapToLong(threadContext -> threadContext.bytes(table))
        .sum();
  }

  void setShared(int index, byte[] encoded) {
    shared.put(index, job.allShared().get(index).codec().decode(encoded));
  }

  @SuppressWarnings("unchecked") // It was decoded by this handle's codec.
  <T> T get(Shared<T> handle) {
    T value = (T) shared.get(handle.index());
    if (value == null) {
      throw new IllegalStateException("the program has not set \"" + handle.name() + "\" yet");
    }
    return value;
  }

  /** Building may wait for other workers, so it runs outside the map's locks. */
  @SuppressWarnings("unchecked") // It was built by this handle.
  <T> T get(Derived<T> handle, Partition partition) {
    DerivedAt key = new DerivedAt(handle.index(), partition.index());
    T value = (T) derived.get(key);
    if (value == null) {
      value =
          Objects.requireNonNull(
              handle.build().apply(partition),
              () -> "building \"" + handle.name() + "\" returned null");
      derived.put(key, value);
    }
    return value;
  }
}
