package tessera.core.records;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tessera.api.Partitioner;
import tessera.core.records.RecordDirectory.Owner;
import tessera.protocol.Message.Heartbeat;

/**
 * How one controller finds its cluster's records in a store.
 *
 * @param cluster the cluster's id
 * @param name that of its records, which is its id unless it was started from another's
 * @param store gives the cluster's store, or nothing, without blocking
 * @param markedStore a store that is known to have been {@linkplain RecordDirectory#mark marked}
 * @param author a number that no other term has had
 * @param ageTicks gives for how long the controller has run
 * @param workers gives the latest heartbeat of each worker that is heard
 */
public record RecordSettings(
    String cluster,
    String name,
    Supplier<String> store,
    String markedStore,
    String stateDirectory,
    long author,
    LongSupplier ageTicks,
    ReadLease lease,
    Supplier<List<Heartbeat>> workers) {
  /** In one generation, a leader's claim outranks those of the leaders that it has deposed. */
  long claimIn(long term) {
    return term << Integer.SIZE | Partitioner.mix(author) >>> Integer.SIZE;
  }

  boolean isOwn(Owner owner) {
    return owner.cluster().equals(cluster);
  }

  boolean wasMarked(String location) {
    return location.equals(markedStore);
  }

  boolean inheritsRecords() {
    return !name.equals(cluster);
  }
}
