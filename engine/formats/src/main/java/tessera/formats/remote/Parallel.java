package tessera.formats.remote;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A loop whose steps run on several threads. The first failure or an interrupt stops them all. */
public final class Parallel {
  private Parallel() {}

  /** One step of the loop. */
  public interface Action<T> {
    void run(T item) throws IOException;
  }

  /** Returns or throws only once no step is running. */
  public static <T> void forEach(Collection<T> items, int threads, Action<T> action)
      throws IOException {
    try (ExecutorService pool =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().daemon().name("files").factory())) {
      try {
        runAll(items, action, new ExecutorCompletionService<>(pool));
      } finally {
        pool.shutdownNow();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // They come back from take().
  private static <T> void runAll(Collection<T> items, Action<T> action, CompletionService<T> steps)
      throws IOException {
    for (T item : items) {
      steps.submit(
          () -> {
            action.run(item);
            return item;
          });
    }
    try {
      for (int i = 0; i < items.size(); i++) {
        steps.take().get();
      }
    } catch (InterruptedException _) {
      throw InterruptibleCall.interrupted();
    } catch (ExecutionException e) {
      throw InterruptibleCall.failure(e);
    }
  }
}
