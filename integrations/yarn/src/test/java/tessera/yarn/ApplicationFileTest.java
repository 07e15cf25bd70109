package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;

class ApplicationFileTest {
  private static final ApplicationFile.Contents FIRST =
      new ApplicationFile.Contents("application_1_1", "hdfs://nn/application_1_1");
  private static final ApplicationFile.Contents SECOND =
      new ApplicationFile.Contents("application_1_2", "hdfs://nn/application_1_2");

  @Test
  void secondCommandCannotTakeOverTheDirectory(@TempDir Path directory) throws IOException {
    ApplicationFile file = new ApplicationFile(directory);
    file.create(FIRST);

    assertThatThrownBy(() -> file.create(SECOND)).isInstanceOf(BadInputException.class);
    assertThat(file.read()).isEqualTo(FIRST);
    file.clear(FIRST.id());
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void commandThatFailsLateLeavesTheKeysOfTheNextCluster(@TempDir Path directory)
      throws IOException {
    ApplicationFile file = new ApplicationFile(directory);
    file.create(SECOND);
    Path keys = Files.createDirectory(directory.resolve("authority"));

    file.clear(FIRST.id());

    assertThat(keys).exists();
    assertThat(file.read()).isEqualTo(SECOND);
  }
}
