package tessera.core.coordinator;

import java.util.List;
import java.util.function.Supplier;

/**
 * A controller's identity and configuration.
 *
 * @param incarnation a random number for this process
 * @param dashboard its dashboard's URL, or empty
 * @param controllers every controller's address, its own included
 * @param defaultStore gives the {@code --store} of jobs that name none, or nothing, without
 *     blocking
 * @param markedStore a store that the command which set it could see and mark, or empty
 * @param cluster the cluster's id
 * @param inheritedRecords the name in that store of the records that it was started from, or empty
 */
public record ControllerSettings(
    String name,
    long incarnation,
    long pid,
    long heapBytes,
    String stateDirectory,
    String dashboard,
    List<String> controllers,
    Supplier<String> defaultStore,
    String markedStore,
    String cluster,
    String inheritedRecords) {
  /** That of the cluster's records in its store, unless it is a fork. */
  String recordsName() {
    return inheritedRecords.isEmpty() ? cluster : inheritedRecords;
  }
}
