package tessera.formats.remote;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs a blocking call on another thread, so that its caller can give it up at once whatever the
 * library does with interrupts. A call that was given up may run on for a while.
 *
 * <p>Every call to a store's library goes through here, and fails by an {@link IOException} unless
 * its arguments are wrong. {@link tessera.protocol.Fault} says which of those pass.
 */
public final class InterruptibleCall {
  private static final long FIRST_CHECK_MILLIS = 400;
  private static final long CHECK_MILLIS = 100;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("storage-", 0).factory());

  private InterruptibleCall() {}

  /** Is told again and again that a call is slow, and gives it up by throwing. */
  public interface Watch {
    void stillWaiting() throws IOException;
  }

  /** Waits until the call ends or the caller is interrupted. */
  public static <T> T await(Callable<T> call) throws IOException {
    return await(call, () -> {});
  }

  /** Waits until the call ends, the caller is interrupted or the watch throws. */
  public static <T> T await(Callable<T> call, Watch watch) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException();
    }
    try {
      return await(start(call), watch);
    } catch (RuntimeException e) {
      if (e instanceof IllegalArgumentException || e.getClass().getName().startsWith("tessera.")) {
        throw e;
      }
      // Libraries report many an outage so. It must not pass for a bug of the job.
      throw new IOException(e.toString(), e);
    }
  }

  /** For a call whose library has no limit of its own, and which does too little to be slow. */
  public static <T> T awaitWithin(Duration limit, Callable<T> call) throws IOException {
    long startNanos = System.nanoTime();
    return await(
        call,
        () -> {
          if (System.nanoTime() - startNanos > limit.toNanos()) {
            throw new IOException("there was no answer in %d s".formatted(limit.toSeconds()));
          }
        });
  }

  /** Waits until a call that was {@linkplain #start started} ends, or the caller is interrupted. */
  public static <T> T await(Future<T> result) throws IOException {
    return await(result, () -> {});
  }

  /** The same, or until the watch throws. */
  public static <T> T await(Future<T> result, Watch watch) throws IOException {
    try {
      for (long millis = FIRST_CHECK_MILLIS; ; millis = CHECK_MILLIS) {
        try {
          return result.get(millis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          watch.stillWaiting();
        }
      }
    } catch (InterruptedException _) {
      throw interrupted();
    } catch (ExecutionException e) {
      throw failure(e);
    } finally {
      result.cancel(true);
    }
  }

  /** Starts work whose outcome does not matter, such as closing what was given up. */
  public static void detach(AutoCloseable work) {
    var _ =
        start(
            () -> {
              work.close();
              return true;
            });
  }

  /** What to throw in place of an {@link InterruptedException}. The thread stays interrupted. */
  static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }

  /** What a call threw, if that is an {@link IOException}. Anything unchecked is thrown here. */
  static IOException failure(ExecutionException wrapped) {
    return switch (wrapped.getCause()) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException(wrapped);
    };
  }

  /** Starts a call, which cancelling gives up. */
  public static <T> Future<T> start(Callable<T> call) {
    ClassLoader libraries = Thread.currentThread().getContextClassLoader();
    return THREADS.submit(
        () -> {
          Thread.currentThread().setContextClassLoader(libraries);
          return call.call();
        });
  }
}
