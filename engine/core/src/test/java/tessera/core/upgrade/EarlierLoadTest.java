package tessera.core.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.core.input.Scan;
import tessera.core.input.Split;

class EarlierLoadTest {
  @Test
  void hashOfFormat5CoveredOnlyTheFirstVersionInAFile() {
    long recorded = Scan.hashOfFiles(frames("1", "1"));

    assertThat(EarlierLoad.haveHash(frames("1", "2"), recorded)).isTrue();
    assertThat(EarlierLoad.haveHash(frames("2", "1"), recorded)).isFalse();
  }

  @Test
  void hashOfFormat8CoversEveryVersion() {
    long recorded = Scan.hashOfFiles(frames("1", "2"));

    assertThat(EarlierLoad.haveHash(frames("1", "2"), recorded)).isTrue();
    assertThat(EarlierLoad.haveHash(frames("1", "3"), recorded)).isFalse();
  }

  private static List<Split> frames(String first, String second) {
    return List.of(
        new Split("rows", 0, 10, 10, first, List.of()),
        new Split("rows", 10, 20, 10, second, List.of()));
  }
}
