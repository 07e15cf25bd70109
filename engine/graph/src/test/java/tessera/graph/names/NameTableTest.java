package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameTableTest {
  private final NameTable table = new NameTable(1 << 20);

  /** Among so many names, some pairs have equal hashes of 32 bits. They differ in one stride. */
  @ParameterizedTest
  @CsvSource({"0, 0", "9, 0", "0, 100", "20, 80", "36, 64", "52, 48", "68, 32", "84, 40", "100, 0"})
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

  private int add(String name) {
    int[] number = {-1};
    table.addAll(Names.bytes(name).array(), new int[] {0}, new int[] {name.length()}, 1, number);
    return number[0];
  }
}
