package tessera.graph.assign;

import java.util.List;

/**
 * Where a split of the input lies.
 *
 * @param index its position among all of the input's splits
 * @param cost what reading it takes, in bytes of text; at least 1
 * @param hosts the machines that hold it, if the store knows
 */
public record SplitLocation(int index, String file, long cost, List<String> hosts) {}
