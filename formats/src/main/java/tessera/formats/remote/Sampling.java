package tessera.formats.remote;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Takes samples side by side, and does without those that come late. */
public final class Sampling {
  private Sampling() {}

  /**
   * The mean of the samples that came in time, if any did. One that fails in time fails them all.
   *
   * @param forFirst how long to wait while there is none
   * @param forNext how long to wait for each further one
   */
  public static OptionalDouble mean(
      List<Callable<Double>> samples, Duration forFirst, Duration forNext) throws IOException {
    CompletionService<Double> running = new ExecutorCompletionService<>(InterruptibleCall::execute);
    List<Future<Double>> all = samples.stream().map(running::submit).toList();
    List<Double> taken = new ArrayList<>();
    try {
      while (taken.size() < all.size()) {
        Duration patience = taken.isEmpty() ? forFirst : forNext;
        Future<Double> next = running.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        if (next == null) {
          break;
        }
        taken.add(next.get());
      }
      // Sorted, so that the order of arrival cannot change the sum's last bit.
      return taken.stream().mapToDouble(Double::doubleValue).sorted().average();
    } catch (InterruptedException _) {
      throw InterruptibleCall.interrupted();
    } catch (ExecutionException e) {
      throw InterruptibleCall.failure(e);
    } finally {
      all.forEach(sample -> sample.cancel(true));
    }
  }
}
