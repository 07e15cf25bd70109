package tessera.core.records;

import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tessera.api.Partitioner;
import tessera.core.records.RecordDirectory.Owner;

/**
 * How one controller finds its cluster's records in a store.
 *
 * @param cluster the cluster's id
 * @param name that of its records, which is its id unless it was started from another's
 * @param store gives the cluster's store, or nothing, without blocking
 * @param markedStore a store that is known to have been {@linkplain RecordDirectory#mark marked}
 * @param author a number that no other term has had
 * @param ageTicks gives for how long the controller has run
 */
public record RecordSettings(
    String cluster,
    String name,
    Supplier<String> store,
    String markedStore,
    String stateDirectory,
    long author,
    LongSupplier ageTicks,
    ReadLease lease) {
  /** The owner that a leader becomes. In one generation it outranks those that it has deposed. */
  Owner ownerAfter(Optional<Owner> last, long term) {
    long claim = term << Integer.SIZE | Partitioner.mix(author) >>> Integer.SIZE;
    return Owner.after(last, claim, cluster);
  }

  boolean inheritsRecords() {
    return !name.equals(cluster);
  }
}
