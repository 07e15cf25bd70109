package tessera.core.spi;

import tessera.protocol.Message.MetadataVersion;

/**
 * Delays what must not happen before the cluster's {@code --store} has the controllers' records, or
 * once another cluster has been started from them. Runs on the event loop.
 */
public interface RecordGate {
  /** For a cluster without a store. */
  RecordGate OPEN = (_, action) -> action.run();

  /**
   * What an action waits for. All wait until the store has been seen to belong to this cluster,
   * except that the last three go on without a store that fails or is silent.
   */
  enum Need {
    /** To confirm something: the store has every write that is done by now. */
    STORED,

    /**
     * To delete what was cancelled, dropped or finished: the same, unless the store answers and
     * takes no more. Otherwise it could stay full for good.
     */
    REMOVABLE,

    /** For what must go on during an outage, and loses nothing if it has to be done again. */
    STORED_UNLESS_AWAY,

    /** To answer a read: the store has the exposed writes. */
    CURRENT,

    /**
     * To show a client what a successor may have changed: nothing more, but without the store it
     * goes on only while the cluster's lease lasts.
     */
    OWNED
  }

  /** Runs the action once the need is met, perhaps at once, and never after the term. */
  void await(Need need, Runnable action);

  /** The cluster's store, or empty. */
  default String store() {
    return "";
  }

  /**
   * The last version, up to the present one, of which anything may have been confirmed. With a
   * store, that is the last that this leader has put there.
   */
  default MetadataVersion confirmedOf(MetadataVersion present) {
    return present;
  }

  /** The writes that are done by now change which table or graph a name stands for. */
  default void expose() {}

  /** Whether the store has all that this term inherited. Until then, its files must stay as is. */
  default boolean hasInherited() {
    return true;
  }

  /** Whether the store has been away for so long that {@link Need#OWNED} waits for it. */
  default boolean mayHaveBeenReplaced() {
    return false;
  }

  /**
   * Takes an operator's word that it has not been, until the store is back or the term ends. A
   * cluster that has been given another store, or none, then leaves the silent one.
   */
  default void waiveLease() {}

  /** Why the records are not getting into the store, or empty. */
  default String problem() {
    return "";
  }
}
