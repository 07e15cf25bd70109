package tessera.api;

/**
 * A batch of reads that is under way while the kernel goes on computing. Made by a view's {@code
 * fetch}. Like the view, it may be used only by its kernel.
 */
@FunctionalInterface
public interface PendingRead<T> {
  /** Waits for the values, and gives them in the order of the keys. */
  T await();
}
