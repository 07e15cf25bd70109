package tessera.protocol;

import java.util.Collection;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** A JSON object being written. Values are text, numbers, booleans, objects or collections. */
public final class Json {
  private final StringJoiner members = new StringJoiner(",", "{", "}");

  public Json put(String name, Object value) {
    members.add(quote(name) + ":" + write(value));
    return this;
  }

  /** An event's kind, and then its fields. */
  public static Json of(Event event) {
    Json json = new Json().put("event", event.kind());
    for (Event.Field field : event.fields()) {
      json.members.add(
          quote(field.name()) + ":" + (field.text() ? quote(field.value()) : field.value()));
    }
    return json;
  }

  private static String write(Object value) {
    if (value instanceof Collection<?> values) {
      return values.stream().map(Json::write).collect(Collectors.joining(",", "[", "]"));
    }
    boolean bare = value instanceof Number || value instanceof Boolean || value instanceof Json;
    return bare ? value.toString() : quote(value.toString());
  }

  private static String quote(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\\') {
        quoted.append('\\').append(c);
      } else if (c < ' ' || c > '~') {
        quoted.append("\\u%04x".formatted((int) c));
      } else {
        quoted.append(c);
      }
    }
    return quoted.append('"').toString();
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
