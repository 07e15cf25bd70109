package tessera.core.spi;

import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The cluster's durable key-value store for metadata, as one leader uses it for one term. The store
 * fences writes: once a later term has read it, no write of this term takes effect.
 */
public interface MetadataStore {
  /** Greater than the term of every earlier leader; from 1. */
  long term();

  /** Everything that was recorded when this term began. */
  Map<String, byte[]> initial();

  /**
   * Applies the puts and deletes atomically, after all earlier writes of this term. Keys are made
   * of letters, digits and dashes; values may run to tens of megabytes.
   *
   * <p>Either {@code done} runs on the event loop once the write is durable, or the term ends with
   * this write's outcome unknown and no later write applied.
   */
  void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done);

  /** Runs the action on the event loop if the store still takes this term's writes. */
  default void checkFence(Runnable done) {
    write(Map.of(), Set.of(), done);
  }

  /**
   * Present if the store lies on three controllers' disks. A write is then done when only two have
   * it.
   */
  default Optional<Replicas> replicas() {
    return Optional.empty();
  }

  /** The controllers' copies of the store, each under its controller's address. */
  interface Replicas {
    int COUNT = 3;

    /**
     * Those that have caught up with the present leader of the ensemble. One may have died since.
     */
    Map<String, Replica> voting();

    /** Those whose disks are known to have every write that is done. */
    Set<String> upToDate();

    /** Whether a controller runs on the machine of that name, as far as is known yet. */
    default boolean isOn(String controller, String host) {
      return controller.startsWith(host + ":");
    }

    /**
     * Runs the action on the event loop once every disk has the writes that are done by now. That
     * may not be known until a later write.
     */
    void whenAllHaveCommitted(Runnable action);
  }

  /**
   * Names a controller's copy of the store.
   *
   * @param disk changes whenever the copy starts empty
   * @param start changes whenever it is read from the disk, which may have been rolled back
   */
  record Replica(long disk, long start) {}
}
