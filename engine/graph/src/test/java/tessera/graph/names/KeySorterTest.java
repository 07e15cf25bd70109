package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeySorterTest {
  @Test
  void keysComeInOrderWithWhatTheyShare() {
    KeySorter sorter = new KeySorter();
    for (int count : new int[] {100_000, 1, 2, 3, 8, 9, 1024, 1025, 5000}) {
      List<String> keys = Names.awkward(count, new Random(count));
      String text = String.join("", keys);
      sorter.begin(Names.bytes(text).array(), count);
      for (int key = 0, start = 0; key < count; start += keys.get(key++).length()) {
        sorter.add(start, start + keys.get(key).length());
      }
      List<String> sorted = new ArrayList<>();
      sorter.sort(
          1,
          (start, end, shared) -> {
            String key = text.substring(start, end);
            assertThat(shared)
                .isEqualTo(sorted.isEmpty() ? 0 : Names.shared(sorted.getLast(), key));
            sorted.add(key);
          });
      assertThat(sorted).isEqualTo(keys.stream().sorted().toList());
    }
  }
}
