package tessera.protocol.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.api.Row;
import tessera.internal.ByteSink;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;

/** As many of a caller's keys as fit in one lookup, encoded for one version of a table. */
public final class KeyList {
  private final TableInfo table;
  private final ByteSink encoded = new ByteSink(64);

  /** Keys that the table cannot have, such as text where it has numbers, are not sent. */
  private final BitSet sent = new BitSet();

  private int count;

  private KeyList(TableInfo table) {
    this.table = table;
  }

  /** Returns at least one list. A key is a Long, a String, or the bytes of text. */
  public static List<KeyList> split(TableInfo table, List<?> keys) {
    List<KeyList> lists = new ArrayList<>();
    KeyList last = new KeyList(table);
    lists.add(last);
    for (Object key : keys) {
      if (last.isFull()) {
        last = new KeyList(table);
        lists.add(last);
      }
      last.sent.set(last.count++, last.add(key));
    }
    return lists;
  }

  /** The number that a key of an integer type is spelt as, if it is one that the type has. */
  public static OptionalLong parse(Row.Type type, String key) {
    try {
      return OptionalLong.of(
          type == Row.Type.UINT64 ? Long.parseUnsignedLong(key) : Long.parseLong(key));
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  /** The most that the values of so many keys take. */
  public static long replyBytes(TableInfo table, int keys) {
    return keys * (3L + table.maxValueBytes());
  }

  public byte[] keys() {
    return encoded.toArray();
  }

  public Request.Lookup request(boolean latestOnly) {
    return new Request.Lookup(
        table.version(), table.fingerprint(), latestOnly, replyBytes(table, count), keys());
  }

  /** Each key's row, from the reply to its lookup. */
  public List<Optional<Row>> rows(byte[] reply) {
    ByteInput keys = new ByteInput(encoded.array(), 0, encoded.length());
    ByteInput values = new ByteInput(reply);
    ByteSink row = new ByteSink(64);
    List<Optional<Row>> rows = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int keyStart = keys.position();
      int valueLength = -1;
      if (sent.get(i)) {
        keys.skip(keys.readLength());
        valueLength = values.readLength() - 1;
      }
      if (valueLength < 0) {
        rows.add(Optional.empty());
      } else {
        row.clear();
        row.write(keys.array(), keyStart, keys.position() - keyStart);
        row.writeWithLength(reply, values.skip(valueLength), valueLength);
        rows.add(Optional.of(new EncodedRow(table.columns(), new ByteInput(row.toArray()))));
      }
    }
    return rows;
  }

  private boolean isFull() {
    return count == Request.Lookup.MOST_KEYS
        || encoded.length() + replyBytes(table, count) > Request.Lookup.FULL_BYTES;
  }

  /** Returns whether the table can have the key. */
  private boolean add(Object key) {
    if (table.columns().isEmpty()) {
      return false;
    }
    if (table.hasTextKeys()) {
      byte[] text = key instanceof byte[] bytes ? bytes : key.toString().getBytes(UTF_8);
      // Half a surrogate pair is encoded as "?", and would find another key's row.
      boolean possible =
          text.length <= EncodedRow.MAX_KEY_BYTES
              && (key instanceof byte[] || new String(text, UTF_8).equals(key.toString()));
      if (possible) {
        encoded.writeWithLength(text, 0, text.length);
      }
      return possible;
    }
    OptionalLong number =
        key instanceof Long bits
            ? OptionalLong.of(bits)
            : parse(
                table.columns().get(0),
                key instanceof byte[] bytes ? new String(bytes, ISO_8859_1) : key.toString());
    if (number.isPresent()) {
      encoded.writeVarint(Long.BYTES);
      encoded.writeLittleEndianLong(number.getAsLong());
    }
    return number.isPresent();
  }
}
