package tessera.jobs.dedup;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.api.Output;
import tessera.graph.GraphInput;

/** One record. A numeric id is held as bytes that are in the order of the numbers. */
final class Document {
  final byte[] id;

  /** Valid until the next record. */
  final ByteSlice text;

  /** A record of JSON may have its text under another name, so one without it matches no other. */
  final boolean hasText;

  /** A null text is an empty one. */
  Document(Fields fields, GraphInput.Ids ids, Output output) {
    id = ids == GraphInput.Ids.TEXT ? copyOf(fields.getId(0)) : numberOf(fields);
    if (ids == GraphInput.Ids.TEXT) {
      output.limitingFormat().requireId(id, 0, id.length);
    }
    hasText = fields.size() > 1;
    text = !hasText || fields.isNull(1) ? new ByteSlice() : fields.getBytes(1);
    if (id.length == 0) {
      throw new BadRecordException("a document's id is empty");
    }
  }

  static Output.Lines write(Output.Lines lines, byte[] id, GraphInput.Ids ids) {
    return ids == GraphInput.Ids.TEXT
        ? lines.add(id, 0, id.length)
        : lines.add(ByteBuffer.wrap(id).getLong() ^ Long.MIN_VALUE);
  }

  private static byte[] numberOf(Fields fields) {
    try {
      long number = wholeNumberOf(fields);
      // A uint64 is given as its bits.
      if (number < 0 && !fields.getString(0).contains("-")) {
        throw new BadRecordException("an id below 2^63");
      }
      return ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array();
    } catch (BadRecordException e) {
      throw fields.isNull(0)
          ? e
          : new BadRecordException(e.getMessage() + "; --ids text accepts any id");
    }
  }

  /** Warehouses export integers as decimals. */
  private static long wholeNumberOf(Fields fields) {
    try {
      return fields.getLong(0);
    } catch (BadRecordException e) {
      try {
        return Long.parseLong(fields.getId(0).toString());
      } catch (NumberFormatException | BadRecordException _) {
        throw e;
      }
    }
  }

  private static byte[] copyOf(ByteSlice slice) {
    return Arrays.copyOfRange(slice.array(), slice.offset(), slice.offset() + slice.length());
  }
}
