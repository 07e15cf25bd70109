import com.google.gson.Gson;
import java.util.LinkedHashMap;
import java.util.Map;

/** Prints what clients sent and got back, one JSON object a line, timed by the monotonic clock. */
final class History {
  private static final Gson JSON = new Gson();

  private History() {}

  static double now() {
    return System.nanoTime() / 1e9;
  }

  /** Records something that began at {@code start} and ends now. Fields are names and values. */
  static void add(String kind, double start, Object... fields) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("kind", kind);
    entry.put("start", start);
    entry.put("end", now());
    for (int i = 0; i < fields.length; i += 2) {
      entry.put((String) fields[i], fields[i + 1]);
    }
    System.out.println(JSON.toJson(entry));
  }
}
