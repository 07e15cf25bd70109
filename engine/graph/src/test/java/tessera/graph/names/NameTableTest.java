package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class NameTableTest {
  private final NameTable table = new NameTable(1 << 20);

  /** Among so many names, some pairs have one slot and tag. They differ in one word. */
  @ParameterizedTest
  @CsvSource({
    "0, 0", "9, 0", "0, 100", "20, 80", "36, 64", "52, 48", "68, 32", "84, 40", "100, 0", "0, 25",
    "25, 0", "30, 30", "45, 44", "60, 30"
  })
  void namesWithEqualHashesStayApart(int before, int after) {
    table.clear(7);
    for (int pass = 0; pass < 2; pass++) {
      int wrong = 0;
      for (int number = 0; number < 300_000; number++) {
        wrong +=
            add("x".repeat(before) + (1_000_000 + number) + "y".repeat(after)) == number ? 0 : 1;
      }
      assertThat(wrong).isZero();
    }
  }

  @Test
  void bytesAfterANameDoNotCount() {
    table.clear(7);
    byte[] text = Names.bytes("ab".repeat(100) + "ab".repeat(100).replace('a', 'c')).array();
    for (int length = 0; length <= 200; length++) {
      int[] number = {-1};
      table.addAll(text, new int[] {0}, new int[] {length}, 1, number);

      assertThat(number[0]).isEqualTo(length);
      assertThat(add("ab".repeat(100).substring(0, length))).isEqualTo(length);
    }
  }

  @Test
  void namesThatComeTogetherGetOneNumberEach() {
    table.clear(7);
    Random random = new Random(1);
    List<String> names = Names.awkward(20_000, random);
    Map<String, Integer> known = new HashMap<>();
    for (int reach = 50; reach <= names.size(); reach += 50) {
      List<String> batch = random.ints(300, 0, reach).mapToObj(names::get).toList();
      int[] starts = new int[batch.size()];
      int[] ends = new int[batch.size()];
      for (int i = 0; i < starts.length; i++) {
        starts[i] = i == 0 ? 0 : ends[i - 1];
        ends[i] = starts[i] + batch.get(i).length();
      }
      int[] numbers = new int[batch.size()];
      table.addAll(Names.bytes(String.join("", batch)).array(), starts, ends, ends.length, numbers);
      for (int i = 0; i < numbers.length; i++) {
        known.putIfAbsent(batch.get(i), numbers[i]);
        assertThat(numbers[i]).isEqualTo(known.get(batch.get(i)));
      }
    }
    assertThat(known.values()).hasSize(table.size()).doesNotHaveDuplicates();
  }

  private int add(String name) {
    int[] number = {-1};
    table.addAll(Names.bytes(name).array(), new int[] {0}, new int[] {name.length()}, 1, number);
    return number[0];
  }
}
