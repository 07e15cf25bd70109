package tessera.core.published;

import tessera.core.checkpoint.Manifest;
import tessera.protocol.CheckpointFileName;

/**
 * What a worker is to read from its copy of a shard. It needs to know nothing else of the table.
 */
sealed interface ReplicaRead {
  long dataset();

  CheckpointFileName checkpointFile();

  /**
   * Answered with each key's value, in order: its length plus one and its bytes, or 0 if it is
   * absent.
   *
   * @param probes for each key, its segment's offset, its block, and the key with its length
   */
  record Keys(long dataset, CheckpointFileName checkpointFile, byte[] probes)
      implements ReplicaRead {}

  /** Answered with the segment's first rows. */
  record Rows(long dataset, Manifest.Segment segment, int maxRows) implements ReplicaRead {
    @Override
    public CheckpointFileName checkpointFile() {
      return segment.checkpointFile();
    }
  }
}
