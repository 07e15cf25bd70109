package tessera.formats.vectors;

import java.util.Arrays;
import tessera.api.Output;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;

/** The user's ids for one partition's points, in the type that they came in. */
final class PointIds {
  private final ValueType type;
  private final long[] numbers;
  private final byte[][] texts;

  PointIds(ValueType type, int size) {
    this.type = type;
    numbers = new long[type == ValueType.TEXT ? 0 : size];
    texts = new byte[type == ValueType.TEXT ? size : 0][];
  }

  /** Takes an id from the batch's first column. */
  void set(int place, RecordBatch batch, int record) {
    RecordBatch.Column ids = batch.column(0);
    if (type == ValueType.TEXT) {
      texts[place] = Arrays.copyOfRange(batch.bytes(), ids.starts[record], ids.ends[record]);
    } else {
      numbers[place] = ids.integers[record];
    }
  }

  Output.Lines write(Output.Lines lines, int place) {
    return switch (type) {
      case TEXT -> lines.add(texts[place], 0, texts[place].length);
      case INT32 -> lines.addInt32((int) numbers[place]);
      case UINT32 -> lines.addUnsignedInt32((int) numbers[place]);
      case UINT64 -> lines.addUnsigned(numbers[place]);
      default -> lines.add(numbers[place]);
    };
  }
}
