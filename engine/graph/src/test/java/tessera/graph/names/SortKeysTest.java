package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.graph.names.Names.bytes;
import static tessera.graph.names.Names.keyOf;
import static tessera.graph.names.Names.text;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SortKeysTest {
  /**
   * Sorted, so that one instance often meets the host of the name before, or one that it begins.
   */
  private final List<String> names =
      Names.awkward(50_000, new Random(1)).stream().sorted().toList();

  @Test
  void everyNameComesBackFromItsKey() {
    SortKeys keys = new SortKeys();
    for (String name : names) {
      assertThat(text(keys.toName(bytes(keyOf(name))))).isEqualTo(name);
    }
  }

  @Test
  void keyMadeInPlaceIsTheSameKey() {
    SortKeys keys = new SortKeys();
    for (String name : names) {
      byte[] text = bytes("  " + name + "/").array();
      int end = 2 + name.length();
      int start = keys.toKeyInPlace(text, 2, end);
      assertThat(new String(text, start, end + 1 - start, StandardCharsets.ISO_8859_1))
          .isEqualTo(keyOf(name) + "/");
    }
  }

  @Test
  void keysKeepADomainAndThenAHostTogether() {
    assertThat(
            List.of(
                "not a URL",
                "https://zoo.example.com/a",
                "http://example.com/z",
                "https://example.com/a",
                "https://aaa.other.com/",
                "https://aaa.example.org"))
        .isSortedAccordingTo(Comparator.comparing(Names::keyOf));
  }
}
