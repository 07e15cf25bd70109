package tessera.formats.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.Fault;

class PathErrorsTest {
  private final LocalFileStore files = new LocalFileStore();
  @TempDir private Path directory;

  @Test
  void nameThatIsTooLongIsNoOutage() {
    assertIsRefusedByEveryCall(directory + "/" + "x".repeat(300));
  }

  @Test
  void loopOfLinksIsNoOutage() throws IOException {
    Files.createSymbolicLink(directory.resolve("a"), Path.of("b"));
    Files.createSymbolicLink(directory.resolve("b"), Path.of("a"));

    assertIsRefusedByEveryCall(directory + "/a/file");
  }

  @Test
  void fileInPlaceOfADirectoryIsNoOutage() throws IOException {
    Files.createFile(directory.resolve("file"));

    assertIsRefusedByWrites(directory + "/file/below/it");
  }

  @Test
  void directoryInPlaceOfAFileIsNoOutage() {
    assertThat(faultOf(() -> files.create(directory.toString()))).isEqualTo(new Fault.Refused());
  }

  @Test
  void failureAtASoundPathIsAnOutageWhateverItSays() {
    PathErrors.Call<Object> failing =
        () -> {
          throw new FileSystemException("file", null, "Not a directory");
        };

    assertThat(faultOf(() -> PathErrors.creating(directory.resolve("a/b"), failing)))
        .isEqualTo(new Fault.Outage());
  }

  private void assertIsRefusedByEveryCall(String location) {
    assertThat(faultOf(() -> files.describe(location))).isEqualTo(new Fault.Refused());
    assertThat(faultOf(() -> files.list(location))).isEqualTo(new Fault.Refused());
    assertThat(faultOf(() -> files.open(location))).isEqualTo(new Fault.Refused());
    assertIsRefusedByWrites(location);
  }

  private void assertIsRefusedByWrites(String location) {
    assertThat(faultOf(() -> files.create(location))).isEqualTo(new Fault.Refused());
    assertThat(faultOf(() -> files.createUncached(location))).isEqualTo(new Fault.Refused());
    assertThat(Fault.of(catchThrowable(() -> files.makeDirectory(location))))
        .isEqualTo(new Fault.Refused());
  }

  private static Fault faultOf(PathErrors.Call<Object> call) {
    return Fault.of(catchThrowable(call::run));
  }
}
