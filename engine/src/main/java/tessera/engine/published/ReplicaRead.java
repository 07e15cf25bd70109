package tessera.engine.published;

import tessera.engine.checkpoint.Manifest;
import tessera.engine.wire.PieceName;

/**
 * What a worker is to read from its copy of a shard. It needs to know nothing else of the table.
 */
sealed interface ReplicaRead {
  long dataset();

  PieceName piece();

  /**
   * Answered with each key's value, in order: its length plus one and its bytes, or 0 if it is
   * absent.
   *
   * @param probes for each key, its segment's offset, its block, and the key with its length
   */
  record Keys(long dataset, PieceName piece, byte[] probes) implements ReplicaRead {}

  /** Answered with the segment's first rows. */
  record Rows(long dataset, Manifest.Segment segment, int maxRows) implements ReplicaRead {
    @Override
    public PieceName piece() {
      return segment.piece();
    }
  }
}
