package tessera.core.kernel;

import java.util.Map;

/**
 * What an input table will hold, as a sample of its files shows it.
 *
 * @param counts its sizes, under the names that the {@code loaded} event uses
 * @param diskBytes the most that it takes in all workers' local files, which is while it loads
 * @param keys how many entries a table that is dense over its keys has
 * @param reservedBytes what the job has said that it needs on the heap, beyond such tables
 * @param undividedBytes what it also needs on one worker, which may be any
 */
public record InputEstimate(
    Map<String, Long> counts, long diskBytes, long keys, long reservedBytes, long undividedBytes) {
  public InputEstimate(Map<String, Long> counts, long diskBytes, long keys, long reservedBytes) {
    this(counts, diskBytes, keys, reservedBytes, 0);
  }
}
