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

  /** Where the writes that are done by now lie. Empty unless that is on the controllers' disks. */
  Optional<Copies> copies();

  /** What follows the writes on their way into the cluster's {@code --store}. */
  default RecordGate gate() {
    return RecordGate.OPEN;
  }

  /**
   * How widely the store is replicated.
   *
   * @param disks how many controllers are known to have every write that is done
   * @param departures counts the times that a controller has ceased to be one of them
   */
  record Copies(int disks, int controllers, long departures) {
    /** So many survive the loss of any two disks. */
    public static final int ENOUGH = 3;

    /** Whether a controller that is needed for that is behind. */
    public boolean areTooFew() {
      return disks < Math.min(ENOUGH, controllers);
    }
  }
}
