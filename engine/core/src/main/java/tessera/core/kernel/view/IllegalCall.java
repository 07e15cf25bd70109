package tessera.core.kernel.view;

import org.jspecify.annotations.Nullable;

/**
 * The first call that a job's code made from the wrong thread or too late. Such a call has no
 * effect, and its exception may be caught or may end a thread that nobody watches. So it is kept
 * here, and fails the job wherever that is next checked. Safe to use from any thread.
 */
public final class IllegalCall {
  private volatile @Nullable IllegalStateException first;

  /** Remembers the error, and returns it for the caller to throw. */
  public IllegalStateException record(String message) {
    IllegalStateException error = new IllegalStateException(message);
    if (first == null) {
      first = error;
    }
    return error;
  }

  /** Throws what was recorded, with the stack of the call that was refused. */
  public void check() {
    IllegalStateException error = first;
    if (error != null) {
      throw error;
    }
  }
}
