package tessera.core.records;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * How one controller finds its cluster's records in a store.
 *
 * @param cluster the cluster's id
 * @param inherited the name of the records that it was started from, or empty
 * @param store gives the cluster's store, or nothing, without blocking
 * @param ageTicks gives for how long the controller has run
 */
public record RecordSettings(
    String cluster,
    String inherited,
    Supplier<String> store,
    String stateDirectory,
    LongSupplier ageTicks) {
  String name() {
    return inherited.isEmpty() ? cluster : inherited;
  }
}
