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

  /** Throws {@link BadRecordException} if an element is not finite. */
  static void requireFinite(float[] vector) {
    for (int i = 0; i < vector.length; i++) {
      if (!Float.isFinite(vector[i])) {
        throw new BadRecordException(
            "a finite number in element %d, found %s".formatted(i, vector[i]));
      }
    }
  }
}
