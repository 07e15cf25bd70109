package tessera.graph.names;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NameSorterTest {
  private final Random random = new Random(1);
  private final NameTable table = new NameTable(1 << 20);
  private final NameSorter sorter = new NameSorter(1 << 16);

  @Test
  void awkwardNamesComeAsTheirKeysInOrder() {
    for (int count : new int[] {30_000, 1, 2, 1024, 1025, 3000}) {
      check(Names.awkward(count, random));
    }
  }

  /** Hosts of every length, which differ in one place or extend each other, with both schemes. */
  @Test
  void streaksOfLikeSitesStayApart() {
    List<String> sites = Stream.generate(this::site).limit(400).toList();
    for (int attempt = 0; attempt < 5; attempt++) {
      List<String> names = new ArrayList<>();
      while (names.size() < 40_000) {
        int site = random.nextInt(sites.size());
        for (int left = random.nextInt(random.nextInt(40) == 0 ? 3000 : 8); left >= 0; left--) {
          String begin = sites.get(random.nextInt(5) == 0 ? random.nextInt(sites.size()) : site);
          names.add(begin + path());
        }
      }
      check(names.stream().distinct().toList());
    }
  }

  private String site() {
    StringBuilder host = new StringBuilder("a".repeat(random.nextInt(45)));
    for (int change = random.nextInt(3); change > 0 && !host.isEmpty(); change--) {
      host.setCharAt(random.nextInt(host.length()), random.nextBoolean() ? '.' : 'b');
    }
    return List.of("http://", "https://", "https://", "ftp://").get(random.nextInt(4)) + host;
  }

  private String path() {
    return switch (random.nextInt(10)) {
      case 0 -> "";
      case 1 -> "/";
      case 2 -> "a/";
      case 3 -> ".b/" + random.nextInt(10);
      default -> "/" + random.nextInt(100_000);
    };
  }

  private void check(List<String> names) {
    table.clear(7);
    for (String name : names) {
      table.addAll(
          Names.bytes(name).array(), new int[] {0}, new int[] {name.length()}, 1, new int[1]);
    }
    List<String> sorted = new ArrayList<>();
    sorter.sortNames(
        table,
        1,
        (start, end, shared) -> {
          String key = new String(table.text(), start, end - start, ISO_8859_1);
          assertThat(key).isEqualTo(Names.keyOf(names.get(NameTable.numberAt(table.text(), end))));
          assertThat(shared).isEqualTo(sorted.isEmpty() ? 0 : Names.shared(sorted.getLast(), key));
          sorted.add(key);
        });
    assertThat(sorted).isEqualTo(names.stream().map(Names::keyOf).sorted().toList());
  }
}
