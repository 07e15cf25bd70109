package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;
import tessera.core.output.Claims;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;

/** What a job leaves alone in a real output directory, unless it may overwrite. */
class OutputDirectoryTest {
  @TempDir Path directory;

  @Test
  void aDirectoryWhoseNameIsOnlyLikeThatOfStagingCountsAsContent() throws IOException {
    Files.createDirectory(directory.resolve("_staging-notes"));
    assertThatThrownBy(this::claim)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("not empty");
  }

  @Test
  void outputThatAnotherProgramWroteMeanwhileKeepsItsSuccessFile() throws IOException {
    OutputDirectory output = claim();
    String staged = output.stage("part-00000", new byte[1], 1);
    Publication publication = output.prepare(Map.of("part-00000", staged), false, 1);
    Files.createFile(directory.resolve("theirs"));
    Files.createFile(directory.resolve("_SUCCESS"));
    assertThatThrownBy(() -> output.publish(publication)).isInstanceOf(BadInputException.class);
    assertThat(directory.toFile().list()).contains("theirs", "_SUCCESS");
  }

  private OutputDirectory claim() throws IOException {
    Claims claims = new Claims(Storage.files(), new Claims.Known(Map.of(), List.of()), _ -> {});
    long claim = claims.acquire(directory.toString(), false, "job", 7);
    return new OutputDirectory(Storage.files(), directory.toString(), claim);
  }
}
