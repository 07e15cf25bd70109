package tessera.formats.edges;

import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.api.ByteSlice;
import tessera.api.Partitioner;

/**
 * What the reader of one split is told about the whole input, after a first pass over it. A number
 * that is an id is given as its eight bytes, the highest first.
 *
 * @param superseded ascending ranges of the {@linkplain
 *     tessera.formats.records.RecordBatch#position positions} of records that are not the latest:
 *     the first and the last of each
 * @param versions present in the first pass, which hands over no edges
 */
public record FirstPassResults(
    long[] superseded, Optional<Redirects> redirects, Optional<Versions> versions) {
  public static final FirstPassResults NONE =
      new FirstPassResults(new long[0], Optional.empty(), Optional.empty());

  /** Takes each record's value in the column of {@code --latest-by}. */
  public interface Versions {
    void add(ByteSlice source, @Nullable Object value, long position);
  }

  /** The same on every machine. */
  public static long hash(ByteSlice id) {
    CRC32C sum = new CRC32C();
    sum.update(id.array(), id.offset(), id.length());
    return Partitioner.mix(sum.getValue());
  }
}
