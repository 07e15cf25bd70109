package tessera.core.table.log;

import java.util.Optional;
import java.util.function.BinaryOperator;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.protocol.encoding.Bytes;

/** Merges an encoded value into another where that lies, for codecs whose bytes are known. */
@FunctionalInterface
interface InPlaceMerge {
  /** The values begin at two places in one array. Returns false if it did nothing. */
  boolean merge(byte[] bytes, int into, int from);

  /** Empty if the table's values must be decoded. */
  @SuppressWarnings("unchecked") // The codec gives the type.
  static Optional<InPlaceMerge> of(ObjectTable<?, ?> table) {
    if (Codec.LONG.equals(table.valueCodec())) {
      var operator = (BinaryOperator<Long>) table.merge();
      return Optional.of(
          (bytes, into, from) ->
              set(
                  bytes,
                  into,
                  WriteCombiner.checked(
                      table, operator.apply(get(bytes, into), get(bytes, from)))));
    } else if (Codec.DOUBLE.equals(table.valueCodec())) {
      var operator = (BinaryOperator<Double>) table.merge();
      return Optional.of(
          (bytes, into, from) -> {
            Double merged =
                operator.apply(
                    Double.longBitsToDouble(get(bytes, into)),
                    Double.longBitsToDouble(get(bytes, from)));
            return set(bytes, into, Double.doubleToLongBits(WriteCombiner.checked(table, merged)));
          });
    }
    return LongCounts.areValuesOf(table) ? Optional.of(InPlaceMerge::addCount) : Optional.empty();
  }

  /** Adds a map of one count to a short map that has its key. Each begins with its size. */
  private static boolean addCount(byte[] bytes, int into, int from) {
    for (int entry = 0; bytes[from] == 1 && entry < Math.min(8, bytes[into]); entry++) {
      int count = into + 1 + (2 * entry + 1) * Long.BYTES;
      if (get(bytes, count - Long.BYTES) == get(bytes, from + 1)) {
        return set(bytes, count, get(bytes, count) + get(bytes, from + 1 + Long.BYTES));
      }
    }
    return false;
  }

  private static long get(byte[] bytes, int at) {
    return Long.reverseBytes(Bytes.getLong(bytes, at));
  }

  private static boolean set(byte[] bytes, int at, long value) {
    Bytes.putLong(bytes, at, Long.reverseBytes(value));
    return true;
  }
}
