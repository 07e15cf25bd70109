package tessera.formats.vectors;

import java.util.List;
import java.util.Optional;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.records.Width;
import tessera.protocol.Since;

/**
 * One file of vectors, or one piece of it.
 *
 * @param count how many it holds; a truncated one counts, so that some partition reports it
 * @param headerBytes where the first vector starts, if they are packed
 * @param columns for {@link Encoding#PARQUET}, the position of the ids if there are any, and then
 *     that of the vectors. For {@link Encoding#RECORDS}, those of the dimensions, if they are not
 *     in the order of the first file
 * @param byColumn whether packed elements are in Fortran's order: the first of every vector, and so
 *     on
 * @param piece present if its vectors were counted by reading them. The count is then of the good
 *     ones
 * @param dialect as a manifest states it, or the driver has bound it
 * @param checksum as a manifest states it
 * @param layout as the driver has bound it, for {@link Encoding#RECORDS}
 */
public record PointFile(
    FileStore.Entry entry,
    Encoding encoding,
    long count,
    long headerBytes,
    List<Integer> columns,
    @Since(9) boolean byColumn,
    @Since(9) Optional<Piece> piece,
    @Since(11) Optional<Dialect> dialect,
    @Since(11) Optional<Integer> checksum,
    @Since(11) Optional<VectorLayout.Recorded> layout) {

  /**
   * A range of a file: of its vectors if they are packed, and otherwise of its bytes.
   *
   * @param firstNumber how many vectors the input has before it, bad ones included
   */
  public record Piece(long start, long end, long firstNumber) {}

  /** How the vectors are stored. Numbers are little-endian. */
  public enum Encoding {
    /** An int32 dimension before each vector of float32s. */
    FVECS(Integer.BYTES, Float.BYTES),
    NPY_FLOAT16(0, Short.BYTES),
    NPY_FLOAT32(0, Float.BYTES),
    NPY_FLOAT64(0, Double.BYTES),
    /** A column of lists. */
    PARQUET(0, 0),
    /** Any other {@link VectorColumns}, in any format of records. */
    @Since(9)
    RECORDS(0, 0),
    @Since(9)
    IVECS(Integer.BYTES, Integer.BYTES),
    @Since(9)
    BVECS(Integer.BYTES, 1),
    @Since(9)
    INT8(0, 1),
    @Since(9)
    UINT8(0, 1),
    @Since(9)
    INT16(0, Short.BYTES),
    @Since(9)
    UINT16(0, Short.BYTES),
    @Since(9)
    INT32(0, Integer.BYTES),
    @Since(9)
    INT64(0, Long.BYTES);

    final int prefixBytes;
    final int elementBytes;

    Encoding(int prefixBytes, int elementBytes) {
      this.prefixBytes = prefixBytes;
      this.elementBytes = elementBytes;
    }

    boolean isPacked() {
      return elementBytes > 0;
    }

    Width width() {
      return switch (this) {
        case NPY_FLOAT16 -> Width.FLOAT16;
        case INT8 -> Width.INT8;
        case UINT8, BVECS -> Width.UINT8;
        default -> Width.FLOAT32;
      };
    }

    int recordBytes(int dimensions) {
      return prefixBytes + dimensions * elementBytes;
    }
  }

  /** A whole file, in C's order. */
  public PointFile(
      FileStore.Entry entry,
      Encoding encoding,
      long count,
      long headerBytes,
      List<Integer> columns) {
    this(
        entry,
        encoding,
        count,
        headerBytes,
        columns,
        false,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  /** A file of which nothing is known but its last block. */
  static PointFile endingIn(Split block) {
    var entry = new FileStore.Entry(block.location(), false, block.end(), block.version());
    return new PointFile(entry, Encoding.RECORDS, 0, 0, List.of())
        .with(block.dialect(), block.checksum(), Optional.empty());
  }

  /** With what a manifest states of the other, which is the same file. */
  PointFile listedAs(PointFile other) {
    return with(other.dialect.or(() -> dialect), other.checksum, layout);
  }

  /** With the driver's reading of it, which every reader obeys. */
  PointFile bound(Optional<Dialect> ofText, VectorLayout ofRecords) {
    return with(ofText, checksum, Optional.of(ofRecords.recorded()));
  }

  private PointFile with(
      Optional<Dialect> ofText, Optional<Integer> sum, Optional<VectorLayout.Recorded> ofRecords) {
    return new PointFile(
        entry, encoding, count, headerBytes, columns, byColumn, piece, ofText, sum, ofRecords);
  }

  PointFile withPiece(Piece range, long good) {
    Optional<Piece> own = Optional.of(range);
    return new PointFile(
        entry, encoding, good, headerBytes, columns, byColumn, own, dialect, checksum, layout);
  }

  String location() {
    return entry.location();
  }

  public static Split wholeOf(FileStore.Entry file) {
    return new Split(file.location(), 0, file.bytes(), file.bytes(), file.version(), List.of());
  }

  /** The records of this file or piece, to be read with an input's settings. */
  Split splitIn(FileInput input) {
    return splitIn(
        input, piece.map(Piece::start).orElse(0L), piece.map(Piece::end).orElse(entry.bytes()));
  }

  /** Those of the whole file. */
  Split wholeIn(FileInput input) {
    return splitIn(input, 0, entry.bytes());
  }

  private Split splitIn(FileInput input, long start, long end) {
    FileInput settings = input.withLocations(List.of());
    Split split =
        new Split(location(), start, end, end - start, entry.version(), List.of(), settings)
            .withChecksum(checksum);
    return dialect.map(split::withDialect).orElse(split);
  }
}
