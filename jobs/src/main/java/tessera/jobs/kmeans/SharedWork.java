package tessera.jobs.kmeans;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a worker's kernels build one thing together. Each runs the same code, and a piece of a step
 * is computed only by the first that comes to it. A piece must not wait, since it holds a lock.
 */
final class SharedWork {
  private final Map<String, Step<?>> steps = new ConcurrentHashMap<>();

  private record Step<T>(List<Piece<T>> pieces, AtomicInteger next) {}

  private static final class Piece<T> {
    private @Nullable T result;

    synchronized T get(IntFunction<T> compute, int index) {
      if (result == null) {
        result = compute.apply(index);
      }
      return result;
    }
  }

  /** The results of all the pieces of a step. */
  @SuppressWarnings("unchecked") // A name stands for one step of one program.
  <T> List<T> each(String name, int count, IntFunction<T> compute) {
    var step =
        (Step<T>)
            steps.computeIfAbsent(
                name,
                _ ->
                    new Step<>(
                        Stream.generate(Piece<T>::new).limit(count).toList(), new AtomicInteger()));
    for (int at; step.next.get() < count && (at = step.next.getAndIncrement()) < count; ) {
      step.pieces.get(at).get(compute, at);
    }
    return IntStream.range(0, count).mapToObj(at -> step.pieces.get(at).get(compute, at)).toList();
  }

  /** A step of one piece. */
  <T> T once(String name, Supplier<T> compute) {
    return each(name, 1, _ -> compute.get()).getFirst();
  }
}
