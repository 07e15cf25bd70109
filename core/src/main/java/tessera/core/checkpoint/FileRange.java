package tessera.core.checkpoint;

import java.util.List;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Payload;

/** Part of the file that one holder has of a checkpoint file, to be read in chunks of one size. */
record FileRange(CheckpointFileName checkpointFile, long offset, long bytes, int chunkBytes) {
  /** A segment in a whole copy. */
  static FileRange of(Manifest.Segment segment) {
    return new FileRange(
        segment.checkpointFile(), segment.offset(), segment.bytes(), Payload.CAPACITY);
  }

  /** The length of the chunk that starts this far in. */
  int lengthAt(long at) {
    return (int) Math.min(chunkBytes, bytes - at);
  }

  boolean isAllOf(List<Payload> chunks) {
    return chunks.stream().mapToLong(Payload::length).sum() == bytes;
  }
}
