package tessera.core.kernel;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;

/**
 * Values that all of a worker's kernels share, by index. The first kernel to ask for one builds it,
 * and others that ask meanwhile wait for it.
 */
final class WorkerCopies {
  /** The value completes when building has ended, and is null if that failed. */
  private record Copy(long version, CompletableFuture<@Nullable Object> value) {}

  private final Map<Integer, Copy> copies = new ConcurrentHashMap<>();

  /** A copy of another version is replaced. */
  Object get(int index, long version, TaskThread thread, Supplier<Object> build) {
    Copy copy = copies.get(index);
    Object value = copy != null && copy.version == version ? copy.value.getNow(null) : null;
    while (value == null) {
      value = buildOrAwait(index, new Copy(version, new CompletableFuture<>()), thread, build);
    }
    return value;
  }

  void clear() {
    copies.clear();
  }

  /** Returns null if another kernel was building the copy, and failed. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object buildOrAwait(
      int index, Copy fresh, TaskThread thread, Supplier<Object> build) {
    Copy copy = copies.merge(index, fresh, (old, _) -> old.version == fresh.version ? old : fresh);
    if (copy != fresh) {
      return thread.await(copy.value);
    }
    Object value = null;
    try {
      value = build.get();
      return value;
    } finally {
      if (value == null) {
        copies.remove(index);
      }
      fresh.value.complete(value);
    }
  }
}
