package tessera.core.saved;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tessera.core.kernel.KernelInput;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Placement;

/**
 * An input table each of whose partitions is made from its own part alone. A load is one step, in
 * which every owner makes those that it lacks.
 *
 * @param <T> what a partition holds
 */
public abstract class PartTable<T> implements KernelInput {
  private final Map<Integer, T> partitions = new ConcurrentHashMap<>();

  /** Makes partitions, on several threads at once. */
  @FunctionalInterface
  protected interface Reader<T> {
    T read(int partition, TaskThread thread) throws IOException;
  }

  /** Called in the driver before each load. Throws if the job cannot use what was saved. */
  protected void check() {}

  /** Called on each worker, for each load. */
  protected abstract Reader<T> reader(Placement placement, int worker);

  protected final T partition(int partition) {
    return Objects.requireNonNull(partitions.get(partition));
  }

  protected final Stream<T> partitions() {
    return partitions.values().stream();
  }

  @Override
  public final Loaded load(Steps steps, Optional<Loaded> recorded) {
    check();
    steps.run(new byte[0], Map.of());
    return recorded.orElse(new Loaded(Map.of(), new byte[0]));
  }

  @Override
  public final Step step(Placement placement, int worker, byte[] common, byte[] own) {
    partitions.keySet().removeIf(partition -> placement.ownerOf(partition) != worker);
    Reader<T> reader = reader(placement, worker);
    int[] owned = placement.partitionsOf(worker);
    return new Step() {
      @Override
      public void run(TaskThreads threads) throws IOException {
        threads.forEach(
            owned.length,
            (thread, item) -> {
              if (!partitions.containsKey(owned[item])) {
                partitions.put(owned[item], reader.read(owned[item], thread));
              }
            });
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        return new byte[0];
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        return report;
      }
    };
  }
}
