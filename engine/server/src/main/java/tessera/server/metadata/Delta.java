package tessera.server.metadata;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import tessera.api.Partitioner;
import tessera.protocol.Wire;

/**
 * A value as its differences from an earlier one. They are found by the greedy method of Xdelta and
 * Git's pack files: the earlier value's blocks are indexed, and each match is extended both ways.
 *
 * @param crc the CRC-32C of the whole value
 */
record Delta(int bytes, int crc, List<Step> steps) {
  private static final int BLOCK_BYTES = 2 * Long.BYTES;

  /** Some new bytes, and then a range of the earlier value. */
  record Step(byte[] added, int copyFrom, int copyBytes) {}

  /** Encoded. */
  static byte[] between(byte[] earlier, byte[] value) {
    return Wire.encode(Delta.class, new Delta(value.length, crcOf(value), stepsOf(earlier, value)));
  }

  private static List<Step> stepsOf(byte[] earlier, byte[] value) {
    List<Step> steps = new ArrayList<>();
    int[] blocks = indexOf(earlier);
    ByteBuffer words = ByteBuffer.wrap(value);
    int written = 0;
    for (int at = 0; at + BLOCK_BYTES <= value.length; ) {
      int from = blocks[slotOf(words, at, blocks.length)];
      int length = Arrays.mismatch(earlier, from, earlier.length, value, at, value.length);
      length = length < 0 ? value.length - at : length;
      if (length < BLOCK_BYTES) {
        at++;
        continue;
      }
      for (; at > written && from > 0 && earlier[from - 1] == value[at - 1]; length++) {
        at--;
        from--;
      }
      steps.add(new Step(Arrays.copyOfRange(value, written, at), from, length));
      at += length;
      written = at;
    }
    steps.add(new Step(Arrays.copyOfRange(value, written, value.length), 0, 0));
    return steps;
  }

  /** The offset of some block with each hash. A collision costs only a few more new bytes. */
  private static int[] indexOf(byte[] earlier) {
    int[] blocks = new int[2 * Integer.highestOneBit(earlier.length / BLOCK_BYTES + 1)];
    ByteBuffer words = ByteBuffer.wrap(earlier);
    for (int at = 0; at + BLOCK_BYTES <= earlier.length; at += BLOCK_BYTES) {
      blocks[slotOf(words, at, blocks.length)] = at;
    }
    return blocks;
  }

  private static int slotOf(ByteBuffer words, int at, int slots) {
    long hash = Partitioner.mix(31 * words.getLong(at) + words.getLong(at + Long.BYTES));
    return (int) hash & (slots - 1);
  }

  /** The value of which {@link #between} made this delta. */
  static byte[] apply(byte[] earlier, byte[] encoded) {
    Delta delta = Wire.decode(Delta.class, encoded);
    ByteBuffer out = ByteBuffer.allocate(delta.bytes);
    delta.steps.forEach(step -> out.put(step.added).put(earlier, step.copyFrom, step.copyBytes));
    byte[] value = out.array();
    if (crcOf(value) != delta.crc) {
      throw new IllegalStateException("a value in the metadata store fails its checksum");
    }
    return value;
  }

  private static int crcOf(byte[] value) {
    CRC32C crc = new CRC32C();
    crc.update(value);
    return (int) crc.getValue();
  }
}
