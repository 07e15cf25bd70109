package tessera.core.table.log;

import java.util.HexFormat;
import java.util.function.Supplier;
import tessera.api.ObjectTable;

/** How large an encoded key or value of a table of objects may be. */
public final class EntryLimits {
  /** A key must fit in one frame, to be asked for. */
  private static final int MAX_KEY_BYTES = 32 << 20;

  /** A value is copied whole several times, and a {@link LogSegment} holds under 512 MiB. */
  static final int MAX_VALUE_BYTES = 256 << 20;

  private static final int MAX_LABEL_CHARS = 60;

  private EntryLimits() {}

  public static <K> void checkKey(ObjectTable<K, ?> table, K key, int bytes) {
    if (bytes > MAX_KEY_BYTES) {
      throw tooLarge(table, "the key " + label(key), bytes, MAX_KEY_BYTES);
    }
  }

  public static <K> void checkValue(ObjectTable<K, ?> table, Supplier<K> key, int bytes) {
    if (bytes > MAX_VALUE_BYTES) {
      throw tooLarge(table, "the value of the key " + label(key.get()), bytes, MAX_VALUE_BYTES);
    }
  }

  /** The start of a key, for people to read. */
  public static <K> String label(K key) {
    String text =
        key instanceof byte[] raw
            ? HexFormat.of().formatHex(raw, 0, Math.min(raw.length, MAX_LABEL_CHARS))
            : String.valueOf(key);
    return text.substring(0, Math.min(text.length(), MAX_LABEL_CHARS));
  }

  private static IllegalArgumentException tooLarge(
      ObjectTable<?, ?> table, String what, int bytes, int limit) {
    return new IllegalArgumentException(
        "in table \"%s\", %s takes %d bytes, and the limit is %d MiB; spread it over several keys"
            .formatted(table.name(), what, bytes, limit >> 20));
  }
}
