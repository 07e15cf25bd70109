package tessera.cli.http;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import tessera.api.Row;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.ByteInput;

/**
 * Encoded rows of a published table as an Arrow IPC stream with one record batch. Arrow's own
 * classes write the headers. Its vectors are not used: they need {@code Unsafe} and memory outside
 * the heap, which a controller does not account for.
 */
final class ArrowStream {
  static final String CONTENT_TYPE = "application/vnd.apache.arrow.stream";

  private static final int CONTINUATION = -1;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private ArrowStream() {}

  static byte[] of(TableInfo table, byte[] rows) {
    List<ArrowColumn> columns = new ArrayList<>();
    for (Row.Type type : table.columns()) {
      boolean last = columns.size() == table.columns().size() - 1;
      columns.add(new ArrowColumn(type, last && table.endsInList()));
    }
    // The first pass only measures, so that the second can write each field in its final place.
    addRows(rows, columns);
    ByteBuffer schema = schema(table.columnNames(), columns);
    ByteBuffer header = batchHeader(columns);
    int headBytes = 2 * PREFIX_BYTES + padded(schema.remaining()) + padded(header.remaining());
    ByteBuffer stream =
        ByteBuffer.allocate(headBytes + bodyBytes(columns) + PREFIX_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    put(stream, schema);
    put(stream, header);
    columns.forEach(column -> column.placeIn(stream));
    addRows(rows, columns);
    return stream.putInt(CONTINUATION).putInt(0).array();
  }

  static int padded(int bytes) {
    return (bytes + Long.BYTES - 1) & -Long.BYTES;
  }

  private static void addRows(byte[] rows, List<ArrowColumn> columns) {
    ArrowColumn[] all = columns.toArray(ArrowColumn[]::new);
    for (ByteInput in = new ByteInput(rows); in.hasRemaining(); ) {
      all[0].addKey(in);
      int valueBytes = in.readLength();
      int end = in.position() + valueBytes;
      for (int column = 1; column < all.length; column++) {
        all[column].addValue(in, end);
      }
    }
  }

  private static void put(ByteBuffer stream, ByteBuffer message) {
    int bytes = padded(message.remaining());
    int end = stream.position() + PREFIX_BYTES + bytes;
    stream.putInt(CONTINUATION).putInt(bytes).put(message).position(end);
  }

  private static ByteBuffer schema(List<String> names, List<ArrowColumn> columns) {
    FlatBufferBuilder out = new FlatBufferBuilder();
    int[] fields = new int[columns.size()];
    for (int at = 0; at < fields.length; at++) {
      ArrowColumn column = columns.get(at);
      fields[at] =
          column.list
              ? field(
                  out, names.get(at), Type.List, emptyTable(out), scalar(out, "item", column.type))
              : scalar(out, names.get(at), column.type);
    }
    int schema =
        Schema.createSchema(out, Endianness.Little, Schema.createFieldsVector(out, fields), 0, 0);
    return message(out, MessageHeader.Schema, schema, 0);
  }

  private static int scalar(FlatBufferBuilder out, String name, Row.Type type) {
    return switch (type) {
      // A job may write text that is not valid UTF-8, which Arrow's strings must be.
      case TEXT -> field(out, name, Type.Binary, emptyTable(out));
      case DOUBLE ->
          field(
              out,
              name,
              Type.FloatingPoint,
              FloatingPoint.createFloatingPoint(out, Precision.DOUBLE));
      case INT64, UINT64, INT32, UINT32 ->
          field(
              out,
              name,
              Type.Int,
              Int.createInt(out, ArrowColumn.bytesOf(type) * Byte.SIZE, !type.isUnsigned()));
    };
  }

  /** The parameters of a type that has none. */
  private static int emptyTable(FlatBufferBuilder out) {
    out.startTable(0);
    return out.endTable();
  }

  private static int field(
      FlatBufferBuilder out, String name, byte type, int parameters, int... children) {
    int nameAt = out.createString(name);
    int childrenAt = Field.createChildrenVector(out, children);
    return Field.createField(out, nameAt, /* nullable= */ true, type, parameters, 0, childrenAt, 0);
  }

  private static ByteBuffer batchHeader(List<ArrowColumn> columns) {
    // FlatBuffers are built from the end.
    FlatBufferBuilder out = new FlatBufferBuilder();
    List<Integer> lengths = columns.stream().flatMap(each -> each.lengths().stream()).toList();
    RecordBatch.startNodesVector(out, lengths.size());
    lengths.reversed().forEach(length -> FieldNode.createFieldNode(out, length, 0));
    int nodes = out.endVector();
    List<Integer> sizes = bufferBytes(columns);
    RecordBatch.startBuffersVector(out, sizes.size());
    int offset = bodyBytes(columns);
    for (int bytes : sizes.reversed()) {
      offset -= padded(bytes);
      Buffer.createBuffer(out, offset, bytes);
    }
    int buffers = out.endVector();
    int rows = lengths.isEmpty() ? 0 : lengths.getFirst();
    int batch = RecordBatch.createRecordBatch(out, rows, nodes, buffers, 0, 0);
    return message(out, MessageHeader.RecordBatch, batch, bodyBytes(columns));
  }

  private static List<Integer> bufferBytes(List<ArrowColumn> columns) {
    return columns.stream().flatMap(each -> each.bufferBytes().stream()).toList();
  }

  private static int bodyBytes(List<ArrowColumn> columns) {
    return bufferBytes(columns).stream().mapToInt(ArrowStream::padded).sum();
  }

  private static ByteBuffer message(FlatBufferBuilder out, byte kind, int header, int bodyBytes) {
    out.finish(Message.createMessage(out, MetadataVersion.V5, kind, header, bodyBytes, 0));
    return out.dataBuffer();
  }
}
