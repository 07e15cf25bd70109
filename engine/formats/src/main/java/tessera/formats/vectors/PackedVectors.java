package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.spi.FileStore;
import tessera.core.step.TaskThread;
import tessera.formats.compression.Compression;
import tessera.formats.records.Width;
import tessera.formats.vectors.PointFile.Encoding;

/** Recognises and reads files in which every vector takes the same number of bytes. */
record PackedVectors(FileStore store, PointFile file, int dimensions) {
  private static final int READ_BYTES = 256 << 10;

  /** In Fortran's order each dimension takes a read, so more vectors are read at a time. */
  private static final int BY_COLUMN_READ_BYTES = 16 << 20;

  /** TEXMEX's formats, in which each vector starts with its dimension. */
  private static final Map<String, Encoding> VECS =
      Map.of("fvecs", Encoding.FVECS, "ivecs", Encoding.IVECS, "bvecs", Encoding.BVECS);

  /** Big ANN's, which start with the number of vectors and their dimension. */
  private static final Map<String, Encoding> BINS =
      Map.of(
          "fbin",
          Encoding.NPY_FLOAT32,
          "f16bin",
          Encoding.NPY_FLOAT16,
          "u8bin",
          Encoding.UINT8,
          "i8bin",
          Encoding.INT8,
          "ibin",
          Encoding.INT32);

  /** A vector that cannot be skipped, with its place. */
  static final class Flaw extends RuntimeException {
    private static final long serialVersionUID = 1;

    Flaw(String message) {
      super(message, null, false, false);
    }
  }

  /**
   * The file, if it is of such a kind.
   *
   * @param dimensions those of the files before it, or 0 if there are none
   */
  static Optional<PointFiles> describe(FileStore store, FileStore.Entry file, int dimensions)
      throws IOException {
    String suffix =
        file.name().substring(file.name().lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
    Encoding named = VECS.get(suffix);
    if (dimensions > 0 && named != null) {
      return Optional.of(vecs(file, named, dimensions));
    }
    byte[] head = store.read(file.location(), 0, 4 * Integer.BYTES);
    ByteBuffer numbers =
        ByteBuffer.allocate(4 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).put(head);
    if (new String(head, ISO_8859_1).startsWith(NpyHeader.MAGIC)) {
      return Optional.of(matrix(file, NpyHeader.read(store, file.location()), ".npy"));
    } else if (BINS.containsKey(suffix)) {
      long rows = Integer.toUnsignedLong(numbers.getInt(0));
      return Optional.of(
          matrix(
              file,
              new NpyHeader(
                  BINS.get(suffix), rows, numbers.getInt(Integer.BYTES), 2 * Integer.BYTES, false),
              "." + suffix));
    } else if (file.name()
        .matches("(?is).*\\.([fib]vecs|npy|(f|f16|u8|i8|i)bin)\\.(gz|zst|bz2|lz4|xz)")) {
      throw new BadInputException(
          file.location() + ": binary vectors cannot be read compressed; unpack the file");
    }
    // A dimension ends in a zero byte, which neither text nor Parquet has there. Some codecs do.
    boolean hasDimension =
        head.length >= Integer.BYTES
            && head[3] == 0
            && Compression.detect(file.name(), head) == Compression.NONE;
    if (named == null && !hasDimension) {
      return Optional.empty();
    } else if (head.length < Integer.BYTES) {
      throw new BadInputException(file.location() + ": vector 0 at byte 0: the file is truncated");
    }
    int stated = numbers.getInt(0);
    if (dimensions == 0 && (stated < 1 || stated > PointFiles.MAX_DIMENSIONS)) {
      throw new BadInputException(
          "%s: vector 0 at byte 0: expected a dimension from 1 to %d, found %d; is it a .fvecs file?"
              .formatted(file.location(), PointFiles.MAX_DIMENSIONS, stated));
    } else if (named == null && startsWithIntegers(numbers, stated)) {
      throw new BadInputException(
          file.location()
              + ": its elements look like integers; name it *.ivecs, or *.fvecs if they are floats");
    }
    return Optional.of(
        vecs(file, named == null ? Encoding.FVECS : named, dimensions > 0 ? dimensions : stated));
  }

  /** The bits of a small integer are those of a subnormal float. */
  private static boolean startsWithIntegers(ByteBuffer head, int dimensions) {
    int bits =
        IntStream.rangeClosed(1, Math.clamp(dimensions, 1, 3))
            .map(at -> head.getInt(at * Integer.BYTES))
            .reduce(0, (a, b) -> a | b);
    return bits > 0 && bits < Float.floatToRawIntBits(Float.MIN_NORMAL);
  }

  private static PointFiles vecs(FileStore.Entry file, Encoding encoding, int dimensions) {
    long count = Math.ceilDiv(file.bytes(), encoding.recordBytes(dimensions));
    return PointFiles.of(
        new PointFile(file, encoding, count, 0, List.of()), dimensions, Optional.empty());
  }

  private static PointFiles matrix(FileStore.Entry file, NpyHeader header, String format) {
    var matrix =
        new PointFile(
            file,
            header.encoding(),
            header.rows(),
            header.bytes(),
            List.of(),
            header.byColumn(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
    PointFiles one = PointFiles.of(matrix, header.columns(), Optional.empty());
    long expected =
        header.bytes() + header.rows() * header.encoding().recordBytes(one.dimensions());
    if (file.bytes() != expected) {
      throw new BadInputException(
          "%s: damaged %s file: its header implies %d bytes, and it has %d"
              .formatted(file.location(), format, expected, file.bytes()));
    }
    return one;
  }

  /**
   * Hands over the vectors in a range of the file, and returns those that were skipped.
   *
   * @param first the input's first file, for a message
   * @throws Flaw at a vector that is not skipped
   */
  BadRecords read(
      long from,
      long to,
      boolean skips,
      String first,
      CRC32C checksum,
      TaskThread thread,
      VectorSink sink)
      throws IOException {
    int recordBytes = file.encoding().recordBytes(dimensions);
    int records =
        Math.clamp(
            (file.byColumn() ? BY_COLUMN_READ_BYTES : READ_BYTES) / recordBytes,
            1,
            (int) Math.clamp(to - from, 1, Integer.MAX_VALUE));
    ByteBuffer bytes = ByteBuffer.allocate(records * recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    FloatBuffer floats = bytes.asFloatBuffer();
    float[] vector = new float[dimensions];
    BadRecords bad = BadRecords.NONE;
    long at = from;
    try (FileStore.Reader reader = store.open(file.location())) {
      while (at < to) {
        thread.checkAborted();
        int wanted = (int) Math.min(records, to - at);
        int length = fill(reader, at, wanted, bytes.array());
        checksum.update(bytes.array(), 0, length);
        for (int index = 0; index < wanted; index++, at++) {
          checkLength(bytes, index * recordBytes, length - index * recordBytes, first);
          decode(bytes, floats, index, wanted, vector);
          try {
            VectorSink.requireValid(vector, sink.needsDirection());
            sink.add(vector, at - from, null, 0);
          } catch (BadRecordException e) {
            String problem = placeOf(at) + "expected " + e.getMessage();
            if (!skips) {
              throw new Flaw(problem + "; --max-bad-records N skips up to N bad vectors");
            }
            bad =
                bad.with(
                    new BadRecords(
                        1, List.of(new BadRecords.Example(file.location(), at, problem))));
          }
        }
      }
    } catch (BadRecordException e) {
      throw new Flaw(placeOf(at) + e.getMessage());
    } catch (NoSuchFileException _) {
      throw Scan.missing(file.location());
    } finally {
      // Checked last, so that a change during the read is seen too, and is not taken for a flaw.
      requireUnchanged();
    }
    return bad;
  }

  private void requireUnchanged() throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      return;
    }
    FileStore.Entry now =
        store.describe(file.location()).orElseThrow(() -> Scan.missing(file.location()));
    if (!now.equals(file.entry())) {
      throw Scan.changed(file.location());
    }
  }

  private String placeOf(long vector) {
    long offset =
        file.headerBytes()
            + vector
                * (file.byColumn()
                    ? file.encoding().elementBytes
                    : file.encoding().recordBytes(dimensions));
    return file.location() + ": vector " + vector + " at byte " + offset + ": ";
  }

  /** Reads some vectors, in the file's order of elements, and returns how many bytes it found. */
  private int fill(FileStore.Reader reader, long first, int vectors, byte[] into)
      throws IOException {
    int recordBytes = file.encoding().recordBytes(dimensions);
    if (!file.byColumn()) {
      return reader.read(file.headerBytes() + first * recordBytes, into, 0, vectors * recordBytes);
    }
    int width = file.encoding().elementBytes;
    long rows = (file.entry().bytes() - file.headerBytes()) / recordBytes;
    int length = 0;
    for (int dimension = 0; dimension < dimensions; dimension++) {
      length +=
          reader.read(
              file.headerBytes() + (dimension * rows + first) * width,
              into,
              dimension * vectors * width,
              vectors * width);
    }
    return length;
  }

  private void checkLength(ByteBuffer bytes, int start, int found, String first) {
    Encoding encoding = file.encoding();
    if (encoding.prefixBytes > 0 && found >= Integer.BYTES && bytes.getInt(start) != dimensions) {
      throw new BadRecordException(
          "expected %d dimensions, as the first vector of %s has, found %d"
              .formatted(dimensions, first, bytes.getInt(start)));
    }
    if (found < encoding.recordBytes(dimensions)) {
      throw new BadRecordException(
          "the file is truncated: expected %d bytes, found %d"
              .formatted(encoding.recordBytes(dimensions), found));
    }
  }

  /** Takes one of the vectors that were read together. The floats are a view of the bytes. */
  private void decode(ByteBuffer bytes, FloatBuffer floats, int index, int vectors, float[] into) {
    Encoding encoding = file.encoding();
    int stride = file.byColumn() ? vectors * encoding.elementBytes : encoding.elementBytes;
    int start =
        file.byColumn()
            ? index * encoding.elementBytes
            : index * encoding.recordBytes(dimensions) + encoding.prefixBytes;
    if ((encoding == Encoding.FVECS || encoding == Encoding.NPY_FLOAT32) && !file.byColumn()) {
      floats.get(start / Float.BYTES, into);
      return;
    } else if (encoding.width() != Width.FLOAT32 && !file.byColumn()) {
      encoding.width().unpack(bytes.array(), start, into, 0, into.length);
      return;
    }
    for (int i = 0, at = start; i < into.length; i++, at += stride) {
      into[i] =
          switch (encoding) {
            case FVECS, NPY_FLOAT32 -> bytes.getFloat(at);
            case NPY_FLOAT16 -> Float.float16ToFloat(bytes.getShort(at));
            case NPY_FLOAT64 -> (float) bytes.getDouble(at);
            case INT8 -> bytes.get(at);
            case UINT8, BVECS -> Byte.toUnsignedInt(bytes.get(at));
            case INT16 -> bytes.getShort(at);
            case UINT16 -> bytes.getChar(at);
            case INT32, IVECS -> (float) bytes.getInt(at);
            case INT64 -> (float) bytes.getLong(at);
            case PARQUET, RECORDS -> throw new IllegalStateException("records are not packed");
          };
    }
  }
}
