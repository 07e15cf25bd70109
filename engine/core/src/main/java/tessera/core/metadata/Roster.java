package tessera.core.metadata;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import tessera.core.spi.MetadataStore.Replica;
import tessera.protocol.Message.Heartbeat;

/**
 * Who may hold records that this copy of the metadata store lacks. It is kept in the store, so that
 * a controller that falls behind already knows whom to ask.
 *
 * @param controllers by address, each as it last was while it had caught up
 * @param witnesses the workers that may be given a copy, the longest serving first
 * @param required whether the cluster has ever had three workers, so that a write must wait for a
 *     third disk even while there is none
 * @param termOffset added to the ensemble's count of terms, which lost disks can set back
 * @param partial whether a copy is being written over the store, which is then of no use without it
 */
record Roster(
    Map<String, Replica> controllers,
    List<Witness> witnesses,
    boolean required,
    long termOffset,
    boolean partial) {
  static final String KEY = "roster";
  static final Roster NONE = new Roster(Map.of(), List.of(), false, 0, false);

  /**
   * A worker, and the place of its disk. Only its name identifies it, since addresses are reused.
   */
  record Witness(String name, String host, String stateDirectory) {
    static Witness of(Heartbeat heartbeat) {
      return new Witness(
          heartbeat.worker().name(), heartbeat.worker().host(), heartbeat.stateDirectory());
    }
  }

  /** Whether two of the voting controllers are as they were. Every write reached one of any two. */
  boolean hasTwoOf(Map<String, Replica> voting, BiPredicate<Replica, Replica> same) {
    return controllers.entrySet().stream()
            .filter(known -> voting.containsKey(known.getKey()))
            .filter(known -> same.test(known.getValue(), voting.get(known.getKey())))
            .count()
        >= 2;
  }
}
