package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tessera.core.input.LocalFile;
import tessera.internal.Varints;

/**
 * Numbers in a local file, each as a varint difference from the one before. One thread writes it.
 */
final class DeltaList {
  private static final int FIRST_BUFFER_BYTES = 64;
  private static final int BLOCK_BYTES = 8 << 10;

  private final LocalFile file;
  private final List<LocalFile.Block<byte[]>> blocks = new ArrayList<>();
  private ByteBuffer pending = ByteBuffer.allocate(0);
  private long last;

  DeltaList(LocalFile file) {
    this.file = file;
  }

  void add(long value) {
    if (pending.remaining() < Varints.MAX_BYTES) {
      // A merge has one list for each of thousands of runs, and most of them stay short.
      if (pending.capacity() < BLOCK_BYTES) {
        int capacity = Math.max(FIRST_BUFFER_BYTES, 2 * pending.capacity());
        pending = ByteBuffer.allocate(capacity).put(pending.flip());
      } else {
        flush();
      }
    }
    Varints.write(Varints.zigzag(value - last), pending);
    last = value;
  }

  void finish() {
    flush();
    pending = ByteBuffer.allocate(0);
  }

  /** All of a finished list, for {@link #decode}. */
  byte[] encoded() {
    byte[] bytes = new byte[blocks.stream().mapToInt(LocalFile.Block::length).sum()];
    int at = 0;
    for (LocalFile.Block<byte[]> block : blocks) {
      block.copyTo(bytes, at);
      at += block.length();
    }
    return bytes;
  }

  /** Writes each number plus {@code base} into the array from an index on, and returns the end. */
  static int decode(byte[] encoded, long base, long[] into, int from) {
    ByteBuffer in = ByteBuffer.wrap(encoded);
    int at = from;
    for (long value = base; in.hasRemaining(); ) {
      value += Varints.unzigzag(Varints.read(in));
      into[at++] = value;
    }
    return at;
  }

  private void flush() {
    if (pending.position() > 0) {
      blocks.add(file.append(pending.array(), 0, pending.position()));
      pending.clear();
    }
  }
}
