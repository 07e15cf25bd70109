package tessera.core.checkpoint;

import java.util.List;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Payload;

/** A byte range of one holder's copy or stripe of a checkpoint file, read in equal chunks. */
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
