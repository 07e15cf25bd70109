package tessera.cli.http;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.rows.ByteInput;

/**
 * One column of an {@link ArrowStream}, without nulls. It is given its fields twice: to count them,
 * and after {@link #placeIn} to write them.
 */
final class ArrowColumn {
  final Row.Type type;
  final boolean list;

  private final boolean text;
  private final int numberBytes;
  private int rows;
  private int fields;
  private int dataBytes;

  private byte @Nullable [] out;
  private int listOffsetsAt;
  private int textOffsetsAt;
  private int dataAt;

  ArrowColumn(Row.Type type, boolean list) {
    this.type = type;
    this.list = list;
    text = type == Row.Type.TEXT;
    numberBytes = bytesOf(type);
  }

  static int bytesOf(Row.Type number) {
    return number == Row.Type.INT32 || number == Row.Type.UINT32 ? Integer.BYTES : Long.BYTES;
  }

  void addKey(ByteInput in) {
    addField(in, in.readLength());
  }

  void addValue(ByteInput in, int rowEnd) {
    if (!list) {
      addField(in, text ? in.readLength() : Long.BYTES);
      return;
    }
    while (in.position() < rowEnd) {
      addField(in, text ? in.readLength() : Long.BYTES);
    }
    rows++;
    if (out != null) {
      putOffset(out, listOffsetsAt, rows, fields);
    }
  }

  /** Numbers are little-endian on both sides, so a narrow one is the start of its 8 bytes. */
  private void addField(ByteInput in, int encodedBytes) {
    int from = in.skip(encodedBytes);
    int bytes = text ? encodedBytes : numberBytes;
    fields++;
    if (out != null) {
      System.arraycopy(in.array(), from, out, dataAt + dataBytes, bytes);
      if (text) {
        putOffset(out, textOffsetsAt, fields, dataBytes + bytes);
      }
    }
    dataBytes += bytes;
  }

  private static void putOffset(byte[] into, int offsetsAt, int index, int offset) {
    Bytes.putInt(into, offsetsAt + index * Integer.BYTES, offset);
  }

  /** Of its arrays: a list has its own, and that of its elements. */
  List<Integer> lengths() {
    return list ? List.of(rows, fields) : List.of(fields);
  }

  /** Each array's buffers begin with its bitmap of nulls, which is empty. */
  List<Integer> bufferBytes() {
    List<Integer> sizes = new ArrayList<>(list ? List.of(0, offsetBytes(rows), 0) : List.of(0));
    sizes.addAll(text ? List.of(offsetBytes(fields), dataBytes) : List.of(dataBytes));
    return sizes;
  }

  /** Takes the stream's next bytes, which are zero, for its buffers. */
  void placeIn(ByteBuffer stream) {
    out = stream.array();
    listOffsetsAt = stream.position();
    textOffsetsAt = listOffsetsAt + (list ? ArrowStream.padded(offsetBytes(rows)) : 0);
    dataAt = textOffsetsAt + (text ? ArrowStream.padded(offsetBytes(fields)) : 0);
    stream.position(dataAt + ArrowStream.padded(dataBytes));
    rows = 0;
    fields = 0;
    dataBytes = 0;
  }

  private static int offsetBytes(int count) {
    return (count + 1) * Integer.BYTES;
  }
}
