package tessera.core.kernel;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collector;
import tessera.api.Broadcast;
import tessera.core.kernel.view.KernelRun;

/** One worker's copies of a job's {@link Broadcast} inputs, for one epoch. */
final class Broadcasts {
  private final List<KernelInput> inputs;
  private final WorkerCopies copies = new WorkerCopies();

  Broadcasts(List<KernelInput> inputs) {
    this.inputs = inputs;
  }

  @SuppressWarnings("unchecked") // It was built by this handle's collector.
  <T> T get(Broadcast<T> handle, KernelRun run) {
    KernelInput input = inputs.get(handle.input().index());
    return (T)
        copies.get(
            handle.index(),
            input.version(),
            run.thread(),
            () ->
                Objects.requireNonNull(
                    collect(handle.collector(), input, run),
                    () -> "the collector of \"" + handle.name() + "\" returned null"));
  }

  @SuppressWarnings("unchecked") // The declaration matched the collector to the input's rows.
  private static <R, A> Object collect(
      Collector<R, A, ?> collector, KernelInput input, KernelRun run) {
    A container = collector.supplier().get();
    BiConsumer<A, R> accumulator = collector.accumulator();
    input.scanAll(run, row -> accumulator.accept(container, (R) row));
    return collector.finisher().apply(container);
  }
}
