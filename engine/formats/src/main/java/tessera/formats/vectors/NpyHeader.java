package tessera.formats.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.formats.vectors.PointFile.Encoding;

/** The header of a NumPy {@code .npy} file, of format 1 to 3, that holds a matrix. */
record NpyHeader(Encoding encoding, long rows, long columns, long bytes, boolean byColumn) {
  static final String MAGIC = "\u0093NUMPY";

  private static final int LONGEST_BYTES = 1 << 16;
  private static final Pattern TYPE =
      Pattern.compile("['\"]descr['\"]\\s*:\\s*['\"]([^'\"]*)['\"]");
  private static final Pattern BY_COLUMN = Pattern.compile("['\"]fortran_order['\"]\\s*:\\s*True");
  private static final Pattern MATRIX =
      Pattern.compile(
          "['\"]shape['\"]\\s*:\\s*\\(\\s*([0-9]{1,12})L?\\s*,\\s*([0-9]{1,12})L?\\s*,?\\s*\\)");

  static NpyHeader read(FileStore store, String location) throws IOException {
    byte[] found = store.read(location, 0, LONGEST_BYTES);
    ByteBuffer head = ByteBuffer.allocate(LONGEST_BYTES).order(ByteOrder.LITTLE_ENDIAN).put(found);
    int version = head.get(MAGIC.length());
    int lengthAt = MAGIC.length() + 2;
    int start = lengthAt + (version == 1 ? Short.BYTES : Integer.BYTES);
    int length = version == 1 ? head.getChar(lengthAt) : head.getInt(lengthAt);
    if (version < 1 || version > 3 || length < 0 || length > found.length - start) {
      throw new BadInputException(location + ": damaged .npy file: its header cannot be read");
    }
    String fields = new String(head.array(), start, length, StandardCharsets.ISO_8859_1);
    Matcher shape = MATRIX.matcher(fields);
    if (!shape.find()) {
      throw refusal(location, "two dimensions, with a vector in each row", "reshape(count, -1)");
    }

    Matcher type = TYPE.matcher(fields);
    Encoding encoding =
        switch (type.find() ? type.group(1) : "") {
          case "<f2" -> Encoding.NPY_FLOAT16;
          case "<f4" -> Encoding.NPY_FLOAT32;
          case "<f8" -> Encoding.NPY_FLOAT64;
          case "|i1" -> Encoding.INT8;
          case "|u1", "|b1" -> Encoding.UINT8;
          case "<i2" -> Encoding.INT16;
          case "<u2" -> Encoding.UINT16;
          case "<i4" -> Encoding.INT32;
          case "<i8" -> Encoding.INT64;
          default -> throw refusal(location, "little-endian floats or integers", "astype('<f4')");
        };
    return new NpyHeader(
        encoding,
        Long.parseLong(shape.group(1)),
        Long.parseLong(shape.group(2)),
        start + length,
        BY_COLUMN.matcher(fields).find());
  }

  private static BadInputException refusal(String location, String expected, String remedy) {
    return new BadInputException(
        "%s: expected an array of %s; save array.%s instead".formatted(location, expected, remedy));
  }
}
