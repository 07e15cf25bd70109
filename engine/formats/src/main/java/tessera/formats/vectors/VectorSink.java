package tessera.formats.vectors;

import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.formats.records.RecordBatch;

/** Takes the good vectors of a file, in order. */
interface VectorSink {
  /**
   * The arrays are valid only during the call.
   *
   * @param number how many vectors come before it in its file or piece, bad ones included
   * @param ids holds its id in the first column of the record, if the file has ids
   */
  void add(float[] vector, long number, @Nullable RecordBatch ids, int record);

  /** Whether a vector of zeros is a bad one. */
  default boolean needsDirection() {
    return false;
  }

  /** The same sink, for which it is. */
  default VectorSink withoutZeros() {
    VectorSink sink = this;
    return new VectorSink() {
      @Override
      public void add(float[] vector, long number, @Nullable RecordBatch ids, int record) {
        sink.add(vector, number, ids, record);
      }

      @Override
      public boolean needsDirection() {
        return true;
      }
    };
  }

  /** Throws {@link BadRecordException} if an element is not finite, or perhaps if all are zero. */
  static void requireValid(float[] vector, boolean nonZero) {
    // Magnitudes have the order of their bits, and a maximum of those takes no branch.
    int largest = 0;
    for (float element : vector) {
      largest = Math.max(largest, Float.floatToRawIntBits(element) & Integer.MAX_VALUE);
    }
    if (largest == 0 && nonZero) {
      throw new BadRecordException("a vector with a direction, found only zeros");
    }
    for (int i = 0; !Float.isFinite(Float.intBitsToFloat(largest)); i++) {
      if (!Float.isFinite(vector[i])) {
        throw new BadRecordException(
            "a finite number in element %d, found %s".formatted(i, vector[i]));
      }
    }
  }
}
