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

  /**
   * The id is too old to tell whether it was merged before, or its stamp is not this table's. This
   * copy of the update was not merged.
   */
  record Expired() implements TableReply {}

  /** The table has a fixed set of keys, such as a graph's vertices, and this is not one. */
  record NoSuchKey() implements TableReply {}

  /** What to stamp new ids with. It counts the job's rounds, so it owes nothing to any clock. */
  record Stamp(long value) implements TableReply {
    private static final int ROUND_SHIFT = 20;

    /** Above the wall-clock stamps that a saved table may still hold, so those count as oldest. */
    private static final long FIRST = 1L << 60;

    static Stamp ofRound(long round) {
      return new Stamp(FIRST + (round << ROUND_SHIFT));
    }

    /** The stamp for an id made this much later, so that a burst is forgotten in its order. */
    public long after(long millis) {
      return value + Math.max(0, Math.min(millis, (1 << ROUND_SHIFT) - 1));
    }
  }

  private static void write(TableReply reply, DataOutput out) throws IOException {
    if (reply instanceof Value found) {
      out.writeByte(0);
      out.writeLong(found.value());
    } else if (reply instanceof Absent) {
      out.writeByte(1);
    } else if (reply instanceof Saved) {
      out.writeByte(2);
    } else if (reply instanceof Expired) {
      out.writeByte(3);
    } else if (reply instanceof NoSuchKey) {
      out.writeByte(5);
    } else {
      out.writeByte(4);
      out.writeLong(((Stamp) reply).value());
    }
  }

  private static TableReply read(DataInput in) throws IOException {
    return switch (in.readByte()) {
      case 0 -> new Value(in.readLong());
      case 1 -> new Absent();
      case 2 -> new Saved();
      case 3 -> new Expired();
      case 4 -> new Stamp(in.readLong());
      case 5 -> new NoSuchKey();
      default -> throw new IOException("not a table reply");
    };
  }
}
