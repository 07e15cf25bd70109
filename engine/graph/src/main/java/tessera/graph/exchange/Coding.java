package tessera.graph.exchange;

import java.util.List;
import tessera.internal.Varints;

/** How one message's values are written. */
enum Coding {
  /** In {@link BitPacking}. */
  PACKED,
  /** The same, after {@link #makeUnsigned}. */
  PACKED_SIGNED,
  /** In {@link ExpGolomb} code, which saves two bits a value and takes twice as long. */
  GOLOMB;

  /** By their numbers in messages. */
  static final List<Coding> ALL = List.of(values());

  static void makeUnsigned(long[] values, int from, int count) {
    for (int i = from; i < from + count; i++) {
      values[i] = Varints.zigzag(values[i]);
    }
  }

  /** For what was written at this position. */
  Decoder decoder(byte[] bytes, int start) {
    return switch (this) {
      case PACKED -> BitPacking.decoder(bytes, start);
      case PACKED_SIGNED -> signed(BitPacking.decoder(bytes, start));
      case GOLOMB -> ExpGolomb.decoder(bytes, start);
    };
  }

  private static Decoder signed(Decoder unsigned) {
    return (values, count) -> {
      unsigned.next(values, count);
      for (int i = 0; i < count; i++) {
        values[i] = Varints.unzigzag(values[i]);
      }
    };
  }
}
