package tessera.core.table.dense;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntToLongFunction;
import tessera.internal.ByteSink;

/** A range of an array of longs in a message, packed as in a checkpoint. */
public final class PackedValues {
  private PackedValues() {}

  public static byte[] pack(IntToLongFunction values, int from, int to) {
    ByteSink packed = new ByteSink(0);
    BitOutput out = new BitOutput(to - from);
    long[] block = new long[Long.SIZE];
    try {
      for (int first = from; first < to; first += block.length) {
        int count = Math.min(block.length, to - first);
        for (int i = 0; i < count; i++) {
          block[i] = values.applyAsLong(first + i);
        }
        PackedBlock.write(block, count, out);
        if (!out.hasRoom()) {
          out.drainTo(packed);
        }
      }
      out.finish();
      out.drainTo(packed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toArray();
  }

  public static void unpack(byte[] packed, long[] into, int from, int to) {
    BitInput in = new BitInput(new ByteArrayInputStream(packed));
    long[] block = new long[Long.SIZE];
    try {
      for (int first = from; first < to; first += block.length) {
        int count = Math.min(block.length, to - first);
        in.refill();
        PackedBlock.read(in, block, count);
        System.arraycopy(block, 0, into, first, count);
      }
      in.refill();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
