package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What a {@link ServedTable} answers. */
public sealed interface TableReply {
  Codec<TableReply> CODEC = Codec.of(TableReply::write, TableReply::read);

  /** The key's value. */
  record Value(long value) implements TableReply {}

  /** The key has no value. */
  record Absent() implements TableReply {}

  /** An update with this id, this one or an earlier one, is merged and saved. */
  record Saved() implements TableReply {}

  /** The id is too old to tell whether it was merged before. This copy of the update was not. */
  record Expired() implements TableReply {}

  private static void write(TableReply reply, DataOutput out) throws IOException {
    switch (reply) {
      case Value(long value) -> {
        out.writeByte(0);
        out.writeLong(value);
      }
      case Absent _ -> out.writeByte(1);
      case Saved _ -> out.writeByte(2);
      case Expired _ -> out.writeByte(3);
    }
  }

  private static TableReply read(DataInput in) throws IOException {
    return switch (in.readByte()) {
      case 0 -> new Value(in.readLong());
      case 1 -> new Absent();
      case 2 -> new Saved();
      case 3 -> new Expired();
      default -> throw new IOException("not a table reply");
    };
  }
}
