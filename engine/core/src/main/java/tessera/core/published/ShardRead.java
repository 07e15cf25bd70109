package tessera.core.published;

import java.util.List;
import java.util.Optional;
import tessera.core.store.Manifest;
import tessera.protocol.SavedFileName;

/**
 * What a worker is to read from its copy of a shard. It needs to know nothing else of the table.
 */
sealed interface ShardRead {
  long dataset();

  SavedFileName file();

  /**
   * Answered with each key's value, in order: its length plus one and its bytes, or 0 if it is
   * absent.
   *
   * @param probes for each key, its segment's offset, its block, and the key with its length
   */
  record Keys(long dataset, SavedFileName file, byte[] probes) implements ShardRead {}

  /** Answered with the segment's first rows. */
  record Rows(long dataset, Manifest.Segment segment, int maxRows) implements ShardRead {
    @Override
    public SavedFileName file() {
      return segment.file();
    }
  }

  /** Answered with the segment's bytes, whatever they hold. */
  record Whole(long dataset, Manifest.Segment segment) implements ShardRead {
    @Override
    public SavedFileName file() {
      return segment.file();
    }
  }

  /**
   * Answered with so many bytes of some segments of one file, from an offset in the first on.
   *
   * @param checksum the CRC-32C that they are expected to have
   */
  record Range(
      long dataset,
      List<Manifest.Segment> segments,
      long offset,
      int length,
      Optional<Integer> checksum)
      implements ShardRead {
    @Override
    public SavedFileName file() {
      return segments.getFirst().file();
    }
  }
}
