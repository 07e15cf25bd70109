package tessera.formats.compression;

/**
 * Compresses small blocks at zstd's fastest usual level, without a checksum. It is for one thread,
 * and must be closed, to free native memory.
 */
public interface BlockCodec extends AutoCloseable {
  /** The room that {@link #compress} needs for so many bytes. */
  int bound(int length);

  /** Compresses the start of an array, and returns the result's length. */
  int compress(byte[] bytes, int length, byte[] target, int offset);

  /** Writes from the start of the target, which must be long enough. */
  void decompress(byte[] block, int offset, int length, byte[] target);

  @Override
  void close();
}
