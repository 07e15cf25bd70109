package tessera.core.listing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.internal.volume.MountTable;
import tessera.protocol.Volumes;

/** {@code /etc/fstab} names a disk at {@code days/2}, which is not mounted. */
class UnmountedDiskTest {
  private String days = "";

  @BeforeEach
  void makeDirectories(@TempDir Path scratch) throws IOException {
    days = scratch.toRealPath() + "/days";
    Files.createDirectories(Path.of(days, "2/noon"));
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "/*/*.txt, ''", "/2, /2"})
  void inputThatHoldsTheMountPointWaits(String input, String entrance) {
    assertThatThrownBy(() -> check(input, entrance))
        .isInstanceOf(Volumes.MissingException.class)
        .hasMessageContainingAll("/dev/b", days + "/2", "fstab");
  }

  @ParameterizedTest
  @CsvSource({"/1*, ''", "/2/noon, /2/noon"})
  void inputBesideOrBelowItIsRead(String input, String entrance) {
    assertThatCode(() -> check(input, entrance)).doesNotThrowAnyException();
  }

  private void check(String input, String entrance) throws IOException {
    InputVolumes.requireNoneUnmounted(
        List.of(days + input),
        List.of(days + entrance),
        new MountTable(
            "here",
            List.of("1 0 8:1 / / rw - ext4 /dev/a rw"),
            List.of("/dev/b " + days + "/2 ext4 nofail 0 2")));
  }
}
