package tessera.graph.names;

import org.jspecify.annotations.Nullable;
import tessera.core.stage.Result;
import tessera.formats.compression.BlockCodec;
import tessera.formats.compression.Compression;
import tessera.internal.ByteSink;

/**
 * Compresses blocks of names with zstd. For one thread, and it must be closed.
 *
 * <p>Compressing halves the bytes, for about 170 ns a key in all. A disk or a network repays that,
 * and one machine's memory does not.
 */
final class Packer implements AutoCloseable {
  private @Nullable BlockCodec codec;
  private byte[] stored = {};

  /** Where blocks go, and whether all who read them are on this machine. */
  record Section(Result.Writer output, int number, boolean oneMachine) {
    boolean compresses() {
      return !oneMachine || !output.staysOnHeap();
    }
  }

  /**
   * Appends the block to a head, which stays plain, and writes both. The tag is the block's plain
   * length, and a shorter block is compressed.
   */
  void write(ByteSink head, ByteSink plain, long first, long last, Section section) {
    int length = plain.length();
    int packed =
        section.compresses()
            ? codec().compress(plain.array(), length, buffer(codec().bound(length)), 0)
            : length;
    head.write(packed < length ? stored : plain.array(), 0, Math.min(packed, length));
    section.output.add(section.number, first, last, length, head.array(), 0, head.length());
  }

  /** Appends a frame. */
  void compress(ByteSink plain, ByteSink to) {
    int at = to.reserve(codec().bound(plain.length()));
    to.truncate(at + codec().compress(plain.array(), plain.length(), to.array(), at));
  }

  void decompress(byte[] block, int from, int length, byte[] into) {
    codec().decompress(block, from, length, into);
  }

  @Override
  public void close() {
    if (codec != null) {
      codec.close();
    }
  }

  private BlockCodec codec() {
    codec = codec == null ? Compression.libraries().blocks() : codec;
    return codec;
  }

  private byte[] buffer(int length) {
    stored = stored.length < length ? new byte[2 * length] : stored;
    return stored;
  }
}
