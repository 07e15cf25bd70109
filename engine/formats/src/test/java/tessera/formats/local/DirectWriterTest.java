package tessera.formats.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.spi.FileStore;

class DirectWriterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, 5_000_001})
  void fileOfAnyLengthReplacesALongerOne(int length, @TempDir Path directory) throws IOException {
    Random random = new Random(length);
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    Path file = Files.write(directory.resolve("piece"), new byte[6_000_000]);

    try (FileStore.Writer writer = new LocalFileStore().createUncached(file.toString())) {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, random.nextInt(1_500_000));
        writer.write(bytes, done, part);
        done += part;
      }
      writer.commit();
    }

    assertThat(Arrays.mismatch(Files.readAllBytes(file), bytes)).isEqualTo(-1);
  }

  @Test
  void fileSystemWithLargeBlocksIsWrittenThroughThePageCache(@TempDir Path directory)
      throws IOException {
    DirectWriter.FileSystem likeNfs =
        new DirectWriter.FileSystem() {
          @Override
          public long blockBytes(Path file) {
            return 1 << 20;
          }

          @Override
          public FileChannel openDirect(Path file) {
            throw new AssertionError("the JDK would refuse each write to this channel");
          }
        };
    Path file = directory.resolve("piece");
    try (var writer = new DirectWriter(file, FileChannel.open(file, CREATE, WRITE), likeNfs)) {
      writer.write(new byte[3 << 19]);
      writer.commit();
    }
    assertThat(file).hasSize(3 << 19);
  }
}
