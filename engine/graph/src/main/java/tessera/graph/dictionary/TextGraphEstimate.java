package tessera.graph.dictionary;

import java.util.Map;
import tessera.core.kernel.InputEstimate;

/**
 * The memory that a graph with text ids will take.
 *
 * @param edgeBytes of all splits as numbers, which their readers keep
 * @param keysSent how many keys readers send to the shards
 * @param keyBytes a key's mean length
 * @param codedKeyBytes the same when front-coded
 */
record TextGraphEstimate(
    InputEstimate numbered,
    double edgeBytes,
    double keysSent,
    double keyBytes,
    double codedKeyBytes)
    implements InputEstimate {
  /** In a {@link NameInterner}: a header, about three slots, and their share of the addresses. */
  private static final int TABLE_BYTES_PER_KEY = 38;

  /** Its shard on the reader, and its index or rank on one side or, for a while, on both. */
  private static final int BYTES_PER_KEY_SENT = 8;

  @Override
  public Map<String, Long> counts() {
    return numbered.counts();
  }

  @Override
  public long keys() {
    return numbered.keys();
  }

  @Override
  public long heldBytes(int workers) {
    return numbered.heldBytes(workers) + dictionaryBytes(Math.min(2, workers));
  }

  @Override
  public long loadingBytes(int workers) {
    double tables = keys() * (keyBytes + TABLE_BYTES_PER_KEY);
    // Readers keep names for up to a third of the heap, and free them as the tables fill.
    double kept = Math.min(keysSent * keyBytes, tables / 2);
    long encoding = (long) (tables + kept + edgeBytes + keysSent * BYTES_PER_KEY_SENT);
    return Math.max(encoding, numbered.loadingBytes(workers) + dictionaryBytes(1));
  }

  private long dictionaryBytes(int copies) {
    return (long) (edgeBytes + copies * keys() * codedKeyBytes);
  }
}
