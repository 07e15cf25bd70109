package tessera.graph.names;

import org.jspecify.annotations.Nullable;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.formats.compression.BlockCodec;
import tessera.formats.compression.Compression;
import tessera.internal.ByteSink;

/**
 * Writes blocks of keys into results, and reads them back. A block's tag is its plain length, and a
 * shorter block is compressed with zstd. For one thread, and it must be closed.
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
   * Appends the block to a head, which stays plain and is not counted in the tag, and writes both.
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

  void write(ByteSink plain, long first, long last, Section section) {
    int length = plain.length();
    int packed = length;
    if (section.compresses()) {
      packed = codec().compress(plain.array(), length, buffer(codec().bound(length)), 0);
    }
    byte[] bytes = packed < length ? stored : plain.array();
    section.output.add(section.number, first, last, length, bytes, 0, Math.min(packed, length));
  }

  /**
   * Returns a padded array that begins with the plain block: the buffer, if that is long enough.
   */
  byte[] read(Block block, byte[] buffer) {
    int plain = (int) block.tag();
    int length = block.bytes().length();
    byte[] into =
        buffer.length < plain + ByteString.PADDING
            ? new byte[plain + plain / 16 + ByteString.PADDING]
            : buffer;
    if (length == plain) {
      block.bytes().copyTo(into, 0);
    } else {
      decompress(block.bytes().read(buffer(length)), 0, length, into);
    }
    return into;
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
