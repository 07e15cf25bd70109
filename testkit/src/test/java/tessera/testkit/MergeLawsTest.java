package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Merge;

class MergeLawsTest {
  @Test
  void xorIsLawful() {
    MergeLaws.check(Merge.ofLongs(0, (a, b) -> a ^ b), 0, 1, -1, Long.MIN_VALUE, 12345);
  }

  @Test
  void aWrongIdentityIsShown() {
    assertThatThrownBy(() -> MergeLaws.check(Merge.ofLongs(0, Math::max), 3, -3))
        .hasMessage("the merge changes -3 to 0 given its identity, 0");
  }

  @Test
  void anAverageIsNotAssociative() {
    assertThatThrownBy(
            () -> MergeLaws.check(Codec.DOUBLE, (a, b) -> (a + b) / 2, List.of(0.0, 4.0)))
        .hasMessage(
            "the merge is not associative: 0.0, 0.0 and 4.0 give 2.0 from the left, but 1.0 from the right");
  }

  @Test
  void aMergeMayChangeItsFirstArgument() {
    MergeLaws.check(
        Codec.LONGS,
        (a, b) -> {
          a[0] += b[0];
          return a;
        },
        List.of(new long[] {1}, new long[] {2}));
  }
}
