package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What an outside client asks of a {@link ServedTable}. Any request may be sent again. */
public sealed interface TableRequest {
  Codec<TableRequest> CODEC = Codec.of(TableRequest::write, TableRequest::read);

  /** Answered by {@link TableReply.Value} or {@link TableReply.Absent}. */
  record Get(long key) implements TableRequest {}

  /**
   * Merges a value, unless an update with this id has ever been merged into any key of the table.
   * Answered by {@link TableReply.Saved} or {@link TableReply.NoSuchKey}, or for a {@link
   * StampedId} by {@link TableReply.Expired}.
   */
  record Update(long key, long value, Id id) implements TableRequest {}

  /** Answered by {@link TableReply.Stamp}. */
  record GetStamp() implements TableRequest {}

  /** What makes an update count once. */
  sealed interface Id {}

  /** An id that a user chose. It is remembered for the life of the job. */
  record NamedId(String name) implements Id {}

  /**
   * An id that a client made for the retries of one update. Only the latest are remembered; one too
   * old to tell is refused, and so is one whose stamp the table cannot have given yet.
   *
   * @param stamp from a recent {@link TableReply.Stamp}
   * @param nonce a random number
   */
  record StampedId(long stamp, long nonce) implements Id {}

  private static void write(TableRequest request, DataOutput out) throws IOException {
    if (request instanceof Get get) {
      out.writeByte(0);
      out.writeLong(get.key());
    } else if (request instanceof Update update) {
      out.writeByte(update.id() instanceof NamedId ? 1 : 2);
      out.writeLong(update.key());
      out.writeLong(update.value());
      if (update.id() instanceof StampedId stamped) {
        out.writeLong(stamped.stamp());
        out.writeLong(stamped.nonce());
      } else {
        Codec.STRING.write(((NamedId) update.id()).name(), out);
      }
    } else {
      out.writeByte(3);
    }
  }

  private static TableRequest read(DataInput in) throws IOException {
    return switch (in.readByte()) {
      case 0 -> new Get(in.readLong());
      case 1 -> new Update(in.readLong(), in.readLong(), new NamedId(Codec.STRING.read(in)));
      case 2 ->
          new Update(in.readLong(), in.readLong(), new StampedId(in.readLong(), in.readLong()));
      case 3 -> new GetStamp();
      default -> throw new IOException("not a table request");
    };
  }
}
