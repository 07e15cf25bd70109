package tessera.graph.dictionary;

import java.util.Arrays;
import tessera.internal.ByteSink;

/**
 * Builds a block of front-coded keys. Each entry is the length of the prefix that its key shares
 * with the one before, the length of the rest, and the rest. A length takes one byte below 128, and
 * otherwise two. {@link ByteString#readNext} reads them.
 */
final class FrontCoder {

  final ByteSink bytes = new ByteSink(0);
  private final ByteString previous = new ByteString();

  private int count;

  void add(byte[] key, int start, int end) {
    int mismatch = Arrays.mismatch(previous.array(), 0, previous.length(), key, start, end);
    int shared = mismatch < 0 ? previous.length() : mismatch;
    int rest = end - start - shared;

    writeLength(shared);
    writeLength(rest);
    bytes.write(key, start + shared, rest);
    System.arraycopy(key, start + shared, previous.resize(end - start), shared, rest);

    count++;
  }

  int count() {
    return count;
  }

  void clear() {
    previous.resize(0);
    bytes.clear();
    count = 0;
  }

  private void writeLength(int value) {
    if (value > Byte.MAX_VALUE) {
      bytes.write(value >>> 8 | 0x80);
    }
    bytes.write(value);
  }
}
