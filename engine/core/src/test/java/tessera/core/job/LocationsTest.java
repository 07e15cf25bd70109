package tessera.core.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;

class LocationsTest {
  @ParameterizedTest
  @CsvSource({
    "links/, /home/links",
    "../a:b, /a:b",
    "file:///data/links, /data/links",
    "file://localhost/data/links, /data/links",
    "file:/data/links, /data/links",
    "hdfs://host:8020/links//, hdfs://host:8020/links",
    "hdfs:/links/, hdfs:/links",
    "hdfs:///, hdfs:///",
    "s3://bucket/, s3://bucket",
    "generated:web?links=1, generated:web?links=1"
  })
  void aUriIsNeverTakenForARelativePath(String given, String resolved) {
    assertThat(Arguments.resolve("/home", given)).isEqualTo(resolved);
  }

  @Test
  void dotDotAfterASymbolicLinkLeadsWhereTheSystemSays(@TempDir Path temporary) throws IOException {
    Path root = temporary.toRealPath();
    Path monday = Files.createDirectories(root.resolve("store/monday"));
    Files.createSymbolicLink(root.resolve("latest"), monday);
    Files.createSymbolicLink(root.resolve("broken"), root.resolve("gone/away"));
    String home = root.toString();

    assertThat(Arguments.resolve(home, "latest/../ranks")).isEqualTo(home + "/store/ranks");
    assertThat(Arguments.resolve(home, "latest/./../../ranks")).isEqualTo(home + "/ranks");
    assertThat(Arguments.resolve(home, "store/../latest")).isEqualTo(home + "/latest");
    assertThatThrownBy(() -> Arguments.resolve(home, "broken/../ranks"))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void aFileUriWithAnotherHostIsRefused() {
    assertThatThrownBy(() -> Arguments.resolve("/home", "file://data/links"))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void schemeInUpperCaseIsNotTakenForADirectory() {
    assertThatThrownBy(() -> Arguments.resolve("/home", "S3://bucket/ranks"))
        .hasMessageContaining("lower case");
  }
}
