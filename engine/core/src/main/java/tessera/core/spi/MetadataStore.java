package tessera.core.spi;

import java.util.Map;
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
}
