package tessera.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Optional;

/**
 * A JSON object in a request. An unknown member or a wrong type is a bad request. A number may be
 * given as text, for languages whose numbers do not hold 64 bits.
 */
final class JsonBody {
  private static final int MAX_DEPTH = 8;

  private final JsonObject members;

  private JsonBody(JsonElement element, List<String> allowed) {
    if (!element.isJsonObject()) {
      throw ApiException.badRequest("expected a JSON object with the members " + allowed);
    }
    members = element.getAsJsonObject();
    members.keySet().forEach(name -> requireAmong(allowed, name));
  }

  private static void requireAmong(List<String> allowed, String name) {
    if (!allowed.contains(name)) {
      throw ApiException.badRequest("unknown member \"" + name + "\"; expected " + allowed);
    }
  }

  /** Refuses a body as soon as it is known to be bad, since its tree is many times as large. */
  private static final class BoundedReader extends JsonReader {
    private final List<String> allowed;
    private int depth;
    private int steps;

    BoundedReader(byte[] body, List<String> allowed) {
      super(new InputStreamReader(new ByteArrayInputStream(body), UTF_8.newDecoder()));
      this.allowed = allowed;
      setStrictness(Strictness.STRICT);
      setNestingLimit(MAX_DEPTH);
    }

    @Override
    public void beginObject() throws IOException {
      super.beginObject();
      depth++;
    }

    @Override
    public void endObject() throws IOException {
      super.endObject();
      depth--;
    }

    @Override
    public String nextName() throws IOException {
      String name = super.nextName();
      if (depth == 1) {
        requireAmong(allowed, name);
      }
      return name;
    }

    /** Only a jar, which is one value, makes a body longer than the usual limit. */
    @Override
    public boolean hasNext() throws IOException {
      if (++steps > HttpApi.MAX_BODY_BYTES) {
        throw ApiException.badRequest("the body has too many values");
      }
      return super.hasNext();
    }
  }

  static JsonBody parse(byte[] body, String... allowed) {
    JsonReader reader = new BoundedReader(body, List.of(allowed));
    try {
      JsonElement element = JsonParser.parseReader(reader);
      if (reader.peek() != JsonToken.END_DOCUMENT) {
        throw new IOException();
      }
      return new JsonBody(element, List.of(allowed));
    } catch (IOException | JsonParseException _) {
      throw ApiException.badRequest("the body is not JSON in UTF-8, at " + reader.getPath());
    }
  }

  Optional<String> optionalText(String name) {
    return member(name).map(value -> textOf(name, value));
  }

  String text(String name) {
    return optionalText(name).orElseThrow(() -> missing(name));
  }

  Optional<Long> optionalNumber(String name) {
    return optionalText(name).map(text -> ApiRequest.parseLong(name, text));
  }

  long number(String name) {
    return optionalNumber(name).orElseThrow(() -> missing(name));
  }

  int count(String name, int least, int fallback) {
    Optional<Long> count = optionalNumber(name);
    if (count.filter(value -> value < least || value > Integer.MAX_VALUE).isPresent()) {
      throw ApiException.badRequest(name + " must be from " + least + " to " + Integer.MAX_VALUE);
    }
    return count.map(Long::intValue).orElse(fallback);
  }

  boolean flag(String name) {
    String text = optionalText(name).orElse("false");
    if (!text.matches("true|false")) {
      throw ApiException.badRequest(name + " must be true or false");
    }
    return text.equals("true");
  }

  List<String> texts(String name) {
    return array(name).stream().map(value -> textOf("each of " + name, value)).toList();
  }

  List<JsonBody> objects(String name, String... allowed) {
    return array(name).stream().map(value -> new JsonBody(value, List.of(allowed))).toList();
  }

  private List<JsonElement> array(String name) {
    Optional<JsonElement> value = member(name);
    if (value.isPresent() && !value.get().isJsonArray()) {
      throw ApiException.badRequest(name + " must be an array");
    }
    return value.map(array -> array.getAsJsonArray().asList()).orElse(List.of());
  }

  private Optional<JsonElement> member(String name) {
    return Optional.ofNullable(members.get(name)).filter(value -> !value.isJsonNull());
  }

  private static String textOf(String what, JsonElement value) {
    if (!value.isJsonPrimitive()) {
      throw ApiException.badRequest(what + " must be text or a number");
    }
    String text = value.getAsString();
    // UTF-8 would turn every unpaired surrogate into the same character.
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw ApiException.badRequest(what + " is not valid Unicode: it has an unpaired surrogate");
    }
    return text;
  }

  private static ApiException missing(String name) {
    return ApiException.badRequest("the member \"" + name + "\" is missing");
  }
}
