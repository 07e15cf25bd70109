package tessera.core.published;

import java.util.List;
import java.util.Map;

/**
 * What the metadata store and a backup hold of one piece of a kept input.
 *
 * @param table that of its chains in the manifest, of which each partition has one unless it wrote
 *     nothing
 * @param summaries by partition
 */
public record StoredPiece(
    int table,
    String type,
    String job,
    long keptMillis,
    Map<String, Long> counts,
    List<byte[]> summaries) {
  public StoredPiece inTable(int other) {
    return new StoredPiece(other, type, job, keptMillis, counts, summaries);
  }
}
