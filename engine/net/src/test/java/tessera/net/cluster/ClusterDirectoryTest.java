package tessera.net.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;

class ClusterDirectoryTest {
  @TempDir Path directory;

  @Test
  void whatWasMadeIsReadBackAndOnlyItsOwnerCanReadIt() throws Exception {
    List<String> controllers = List.of("a:7000", "[::1]:7000", "10.0.0.3:7000");
    ClusterDirectory made =
        ClusterDirectory.create(directory, controllers, "", Authority.DEFAULT_VALIDITY);
    ClusterDirectory read = ClusterDirectory.open(directory);
    assertThat(read.id()).isEqualTo(made.id());
    assertThat(read.ports()).isEqualTo(made.ports());
    assertThat(read.controllers()).isEqualTo(controllers);
    KeyMaterial own = read.credentials().current();
    own.certificate().verify(own.authority().orElseThrow().getPublicKey());
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.skip(1).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "file:///mnt/store, /mnt/store",
    "file://localhost/mnt/store/, /mnt/store",
    "/mnt//store/, /mnt/store",
    "hdfs://nn/store, hdfs://nn/store"
  })
  void storeThatNeedsAMountIsReadAsAPlainPath(String written, String read) throws IOException {
    ClusterDirectory.createLocal(directory, 1, "").withStore(written);

    assertThat(ClusterDirectory.open(directory).store()).isEqualTo(read);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"h:7000,h:7001,h:7002", "h:7000,h:7611,h:7011", "h:16381,h:16382,h:16383"})
  void controllersOnOneHostGetDistinctLowPorts(String controllers) throws IOException {
    ClusterDirectory cluster =
        ClusterDirectory.create(directory, split(controllers), "", Authority.DEFAULT_VALIDITY);
    assertThat(
            cluster.ports().stream()
                .flatMap(controller -> controller.all().stream())
                .map(Address::port))
        .doesNotHaveDuplicates()
        .allMatch(port -> port > 1024 && port < 16_384);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "h | expected HOST:PORT",
        "h:70000 | expected HOST:PORT",
        "h:0 | needs a fixed port",
        "h:1,h:2 | 1, 3 or 5",
        "h:7000,h:7000,g:7000 | listed twice"
      })
  void badAddressesAreRefusedAndNothingIsWritten(String controllers, String message) {
    assertThatThrownBy(
            () ->
                ClusterDirectory.create(
                    directory, split(controllers), "", Authority.DEFAULT_VALIDITY))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "format=1, format=2, format 2 is not 1",
    "format=1, 'format=1\ncolour=red', unknown settings [colour]",
    "id=, name=, the setting id is missing"
  })
  void settingsThatAreNotUnderstoodAreRefused(String from, String to, String message)
      throws IOException {
    ClusterDirectory.createLocal(directory, 1, "");
    Path file = directory.resolve("cluster.properties");
    Files.writeString(file, Files.readString(file).replace(from, to));
    assertThatThrownBy(() -> ClusterDirectory.open(directory))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aDirectoryWithTheRetiredSettingLocalStillOpens() throws IOException {
    ClusterDirectory made = ClusterDirectory.createLocal(directory, 1, "");
    Path file = directory.resolve("cluster.properties");
    Files.writeString(file, Files.readString(file) + "local=true\n");

    assertThat(ClusterDirectory.open(directory).id()).isEqualTo(made.id());
  }

  @Test
  void aKeyThatIsNotEvenTextIsCalledDamaged() throws IOException {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory, 1, "");
    Files.write(directory.resolve("credentials/key.pem"), new byte[] {(byte) 0xff});

    assertThatThrownBy(cluster::credentials)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("damaged");
  }

  @Test
  void anExistingClustersKeyIsNeverOverwritten() throws IOException {
    Credentials first = ClusterDirectory.createLocal(directory, 1, "").credentials();
    assertThatThrownBy(() -> ClusterDirectory.createLocal(directory, 1, ""))
        .hasMessageContaining("already holds a cluster");
    assertThat(ClusterDirectory.open(directory).credentials().current()).isEqualTo(first.current());
  }

  @Test
  void keysAreNotOverwrittenWhenTheSettingsAreMissing() throws IOException {
    ClusterDirectory.createLocal(directory, 1, "");
    String key = Files.readString(directory.resolve("authority/key.pem"));
    Files.delete(directory.resolve("cluster.properties"));

    assertThatThrownBy(() -> ClusterDirectory.createLocal(directory, 1, ""))
        .hasMessageContaining("already holds credentials");
    assertThat(directory.resolve("authority/key.pem")).hasContent(key);
  }

  private static List<String> split(String controllers) {
    return List.of(controllers.split(","));
  }
}
