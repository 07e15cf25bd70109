package tessera.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Event;

/**
 * The members of a JSON object, in order. A value is text, a number, a boolean, an enum constant,
 * another object, a collection or null. Gson's streaming writer formats it: its tree model and data
 * binding load some sixty more classes, which every command would wait for.
 */
public final class Json {
  private final Map<String, @Nullable Object> members = new LinkedHashMap<>();

  /** An event's kind, and then its fields. */
  public static Json of(Event event) {
    Json json = new Json().put("event", event.kind());
    // Tessera's own fields come first, and an aggregate of the same name must not replace one.
    event.fields().forEach(field -> json.members.putIfAbsent(field.name(), field));
    return json;
  }

  /** How an enum constant is written. */
  public static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public Json put(String name, @Nullable Object value) {
    members.put(name, value);
    return this;
  }

  /** One line in UTF-8, with its newline. */
  public byte[] toLine() {
    return (this + "\n").getBytes(UTF_8);
  }

  /** Prints it in UTF-8, whatever the locale. */
  public void print() {
    System.out.writeBytes(toLine());
    System.out.flush();
  }

  @Override
  public String toString() {
    StringWriter text = new StringWriter();
    try {
      write(this, new JsonWriter(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** JSON has no infinity or NaN, so those are written as text. */
  private static void write(@Nullable Object value, JsonWriter out) throws IOException {
    switch (value) {
      case null -> out.nullValue();
      case Boolean truth -> out.value(truth);
      case Number number when Double.isFinite(number.doubleValue()) -> out.value(number);
      case Enum<?> constant -> out.value(label(constant));
      case Event.Field field when field.text() -> out.value(field.value());
      case Event.Field number -> out.jsonValue(number.value());
      case Json object -> {
        out.beginObject();
        for (Map.Entry<String, @Nullable Object> member : object.members.entrySet()) {
          write(member.getValue(), out.name(member.getKey()));
        }
        out.endObject();
      }
      case Collection<?> elements -> {
        out.beginArray();
        for (Object element : elements) {
          write(element, out);
        }
        out.endArray();
      }
      default -> out.value(value.toString());
    }
  }
}
