package tessera.formats.vectors;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;

/** The {@link IdBlock}s of one partition's points, in a local file. Filled in order. */
final class PointIds {
  private static final int IDS_A_BLOCK = 4096;

  private final LocalFile file;
  private final List<LocalFile.Block<long[]>> numbers = new ArrayList<>();
  private final List<LocalFile.Block<byte[]>> texts = new ArrayList<>();
  private final IdBlock.Builder open;

  PointIds(ValueType type, LocalFile file) {
    this.file = file;
    open = new IdBlock.Builder(type, IDS_A_BLOCK);
  }

  /** See {@link IdBlock.Builder#add}. */
  void add(long number, @Nullable RecordBatch batch, int record) {
    open.add(number, batch, record);
    if (open.count == IDS_A_BLOCK) {
      closeBlock();
    }
  }

  /** Writes each id: a number's 64 bits, or a text after its length. */
  void writeTo(DataOutput out) throws IOException {
    for (int block = 0; block < numbers.size(); block++) {
      IdBlock ids = read(block);
      for (int at = 0; at < numbers.get(block).length(); at++) {
        if (open.type == Row.Type.TEXT) {
          int length = (int) ids.numbers()[at] - ids.startOf(at);
          out.writeInt(length);
          out.write(ids.text(), ids.startOf(at), length);
        } else {
          out.writeLong(ids.numbers()[at]);
        }
      }
    }
  }

  /** Takes the next id from what {@link #writeTo} wrote. */
  void readNext(DataInput in) throws IOException {
    if (open.type == Row.Type.TEXT) {
      int length = in.readInt();
      int start = open.text.reserve(length);
      in.readFully(open.text.array(), start, length);
    }
    add(open.type == Row.Type.TEXT ? open.text.length() : in.readLong(), null, 0);
  }

  /** Also called after the last id. */
  void closeBlock() {
    numbers.add(file.append(open.numbers, 0, open.count));
    texts.add(file.append(open.text.array(), 0, open.text.length()));
    open.clear();
  }

  private IdBlock read(int block) {
    return new IdBlock(
        open.type, numbers.get(block).read(new long[0]), texts.get(block).read(new byte[0]));
  }

  /** One kernel's reader. It keeps the block that it read last. */
  final class Cursor {
    private int block;
    private @Nullable IdBlock ids;

    Output.Lines write(Output.Lines lines, int place) {
      if (ids == null || block != place / IDS_A_BLOCK) {
        block = place / IDS_A_BLOCK;
        ids = read(block);
      }
      return ids.write(lines, place % IDS_A_BLOCK);
    }
  }
}
