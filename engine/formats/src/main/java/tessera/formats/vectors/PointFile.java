package tessera.formats.vectors;

import java.util.List;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;

/**
 * One file of vectors.
 *
 * @param count how many it holds; a truncated one counts, so that some partition reports it
 * @param headerBytes where the first vector starts, except in Parquet
 * @param columns in Parquet, the position of the ids if there are any, and then that of the vectors
 */
public record PointFile(
    FileStore.Entry entry, Encoding encoding, long count, long headerBytes, List<Integer> columns) {
  /** How the vectors are stored. Numbers are little-endian. */
  public enum Encoding {
    /** An int32 dimension before each vector of float32s. */
    FVECS(Integer.BYTES, Float.BYTES),
    NPY_FLOAT16(0, Short.BYTES),
    NPY_FLOAT32(0, Float.BYTES),
    NPY_FLOAT64(0, Double.BYTES),
    PARQUET(0, 0);

    private final int prefixBytes;
    private final int elementBytes;

    Encoding(int prefixBytes, int elementBytes) {
      this.prefixBytes = prefixBytes;
      this.elementBytes = elementBytes;
    }

    int recordBytes(int dimensions) {
      return prefixBytes + dimensions * elementBytes;
    }
  }

  String location() {
    return entry.location();
  }

  public static Split wholeOf(FileStore.Entry file) {
    return new Split(file.location(), 0, file.bytes(), file.bytes(), file.version(), List.of());
  }
}
