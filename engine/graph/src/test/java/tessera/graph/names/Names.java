package tessera.graph.names;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Names for tests, as strings with a char for each byte. */
final class Names {
  private static final String[] PIECES = {
    "http://",
    "https://",
    "a",
    "b",
    ".",
    "/",
    ":",
    "?",
    "#",
    "\0",
    "\1",
    "\2",
    "\u00ff",
    "\u00af",
    "com",
    "12345678"
  };

  private Names() {}

  /**
   * Distinct names that are nearly equal, are prefixes of each other, or are as long as allowed.
   */
  static List<String> awkward(int count, Random random) {
    Set<String> names = new LinkedHashSet<>(List.of(""));
    while (names.size() < count) {
      StringBuilder name = new StringBuilder(random.nextBoolean() ? PIECES[random.nextInt(2)] : "");
      if (random.nextInt(100) == 0) {
        name.append("x".repeat(random.nextBoolean() ? 16_384 : random.nextInt(300)));
      }
      for (int piece = random.nextInt(8); piece > 0; piece--) {
        name.insert(
            random.nextInt(4) == 0 ? random.nextInt(name.length() + 1) : name.length(),
            PIECES[random.nextInt(PIECES.length)]);
      }
      names.add(name.substring(Math.max(0, name.length() - 16_384)));
    }
    return new ArrayList<>(names);
  }

  static ByteString bytes(String name) {
    return ByteString.of(name.getBytes(ISO_8859_1));
  }

  static String text(ByteString bytes) {
    return new String(bytes.toArray(), ISO_8859_1);
  }

  static String keyOf(String name) {
    return text(new SortKeys().toKey(bytes(name)));
  }

  static int shared(String one, String other) {
    int mismatch = Arrays.mismatch(one.toCharArray(), other.toCharArray());
    return mismatch < 0 ? one.length() : mismatch;
  }
}
