package tessera.core.table.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.internal.ByteSink;

/** Calls the codecs of a table of objects, and names the table if one of them throws. */
public final class TableCodecs {
  private TableCodecs() {}

  /** Returns how many bytes the key took. */
  public static <K> int writeKey(ObjectTable<K, ?> table, K key, ByteSink sink) {
    return write(table, "key", table.keyCodec(), key, sink);
  }

  /** Returns how many bytes the value took. */
  static <V> int writeValue(ObjectTable<?, V> table, @Nullable V value, ByteSink sink) {
    return write(table, "value", table.valueCodec(), value, sink);
  }

  public static <K> K readKey(ObjectTable<K, ?> table, byte[] bytes, int at, int length) {
    try {
      return table.keyCodec().decode(bytes, at, length);
    } catch (RuntimeException e) {
      throw failure(table, "key", "decode", e);
    }
  }

  public static <V> V readValue(ObjectTable<?, V> table, byte[] bytes, int at, int length) {
    try {
      return table.valueCodec().decode(bytes, at, length);
    } catch (RuntimeException e) {
      throw failure(table, "value", "decode", e);
    }
  }

  @SuppressWarnings("NullAway") // Whether a value may be null is for its codec to say.
  private static <T> int write(
      ObjectTable<?, ?> table, String part, Codec<T> codec, @Nullable T value, ByteSink sink) {
    int start = sink.length();
    try {
      codec.write(value, sink);
    } catch (IOException | RuntimeException e) {
      throw failure(table, part, "encode", e);
    }
    return sink.length() - start;
  }

  private static RuntimeException failure(
      ObjectTable<?, ?> table, String part, String action, Exception cause) {
    if (cause instanceof BadInputException badInput) {
      return badInput;
    }
    Throwable reason = cause instanceof UncheckedIOException wrapped ? wrapped.getCause() : cause;
    return new IllegalStateException(
        "the codec of table \"%s\" could not %s a %s: %s"
            .formatted(table.name(), action, part, reason),
        cause);
  }
}
