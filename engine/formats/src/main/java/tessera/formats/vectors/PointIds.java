package tessera.formats.vectors;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;
import tessera.internal.ByteSink;
import tessera.protocol.rows.TypedLines;

/** The user's ids for one partition's points, in the type that they came in. Filled in order. */
final class PointIds {
  private static final int IDS_A_BLOCK = 4096;

  private final Row.Type type;
  private final LocalFile file;

  /** The ids, or if those are text, where each ends in the matching block of text. */
  private final List<LocalFile.Block<long[]>> numbers = new ArrayList<>();

  private final List<LocalFile.Block<byte[]>> texts = new ArrayList<>();
  private final long[] openNumbers = new long[IDS_A_BLOCK];
  private final ByteSink openText = new ByteSink(0);
  private int openIds;

  PointIds(ValueType type, LocalFile file) {
    this.type = type.rowType();
    this.file = file;
  }

  /** Takes the next id from the batch's first column. */
  void add(RecordBatch batch, int record) {
    RecordBatch.Column ids = batch.column(0);
    if (type == Row.Type.TEXT) {
      openText.write(batch.bytes(), ids.starts[record], ids.ends[record] - ids.starts[record]);
      add(openText.length());
    } else {
      add(ids.type == ValueType.REAL ? ids.wholeNumber(record) : ids.integers[record]);
    }
  }

  /** Writes each id: a number's 64 bits, or a text after its length. */
  void writeTo(DataOutput out) throws IOException {
    for (int block = 0; block < numbers.size(); block++) {
      long[] ids = numbers.get(block).read(new long[0]);
      byte[] text = texts.get(block).read(new byte[0]);
      for (int at = 0; at < numbers.get(block).length(); at++) {
        if (type == Row.Type.TEXT) {
          int start = at == 0 ? 0 : (int) ids[at - 1];
          out.writeInt((int) ids[at] - start);
          out.write(text, start, (int) ids[at] - start);
        } else {
          out.writeLong(ids[at]);
        }
      }
    }
  }

  /** Takes the next id from what {@link #writeTo} wrote. */
  void readNext(DataInput in) throws IOException {
    if (type == Row.Type.TEXT) {
      int length = in.readInt();
      int start = openText.reserve(length);
      in.readFully(openText.array(), start, length);
    }
    add(type == Row.Type.TEXT ? openText.length() : in.readLong());
  }

  /** Takes an id that is a number. For text, it is where the id ends. */
  void add(long number) {
    openNumbers[openIds++] = number;
    if (openIds == IDS_A_BLOCK) {
      closeBlock();
    }
  }

  /** Also called after the last id. */
  void closeBlock() {
    numbers.add(file.append(openNumbers, 0, openIds));
    texts.add(file.append(openText.array(), 0, openText.length()));
    openText.truncate(0);
    openIds = 0;
  }

  /** One kernel's reader. It keeps the block that it read last. */
  final class Cursor {
    private int block = -1;
    private long[] ids = {};
    private byte[] text = {};

    Output.Lines write(Output.Lines lines, int place) {
      if (block != place / IDS_A_BLOCK) {
        ids = numbers.get(place / IDS_A_BLOCK).read(new long[0]);
        text = texts.get(place / IDS_A_BLOCK).read(new byte[0]);
        block = place / IDS_A_BLOCK;
      }
      int at = place % IDS_A_BLOCK;
      if (type != Row.Type.TEXT) {
        return TypedLines.addTo(lines, type, ids[at]);
      }
      int start = at == 0 ? 0 : (int) ids[at - 1];
      return lines.add(text, start, (int) ids[at] - start);
    }
  }
}
