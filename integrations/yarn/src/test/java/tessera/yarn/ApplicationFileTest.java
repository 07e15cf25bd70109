package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
  void withoutLinksOnlyOneOfTwoCommandsAtOncePasses(@TempDir Path parent) throws Exception {
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 2000; round++) {
        Path directory = Files.createDirectory(parent.resolve("" + round));
        CyclicBarrier both = new CyclicBarrier(2);
        Callable<Path> command =
            () -> {
              Path draft = Files.createTempFile(directory, "draft", "");
              both.await();
              new ApplicationFile(directory).publishWithoutLink(draft);
              return draft;
            };

        assertThat(threads.invokeAll(List.of(command, command)))
            .extracting(Future::state)
            .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
      }
    }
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
