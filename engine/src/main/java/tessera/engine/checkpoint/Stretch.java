package tessera.engine.checkpoint;

import java.util.List;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;

/** Part of the file that one holder has of a piece, to be read in chunks of one size. */
record Stretch(PieceName piece, long offset, long bytes, int chunkBytes) {
  /** A segment in a whole copy. */
  static Stretch of(Manifest.Segment segment) {
    return new Stretch(segment.piece(), segment.offset(), segment.bytes(), Payload.CAPACITY);
  }

  /** The length of the chunk that starts this far in. */
  int lengthAt(long at) {
    return (int) Math.min(chunkBytes, bytes - at);
  }

  boolean isAllOf(List<Payload> chunks) {
    return chunks.stream().mapToLong(Payload::length).sum() == bytes;
  }
}
