package tessera.formats.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.internal.volume.MountTable;

class PartFilesTest {
  @TempDir Path directory;

  @Test
  void aPartReplacesItselfAndNoOtherPart() throws IOException {
    write(0, 2);
    write(1, 1);
    write(0, 1);
    assertThat(directory.toFile().list())
        .containsOnly("part-00000-00000.txt", "part-00001-00000.txt");
  }

  @Test
  void nothingIsWrittenBelowAMountPointThatIsKnownToBeBare() throws IOException {
    var mounts =
        new MountTable("host", List.of(), List.of("nas:/x " + directory + " nfs defaults"));
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("mounts") ? mounts : method.invoke(Storage.files(), arguments);
    Class<?>[] types = {FileStore.class};
    var store =
        (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler);

    assertThatThrownBy(() -> overwrite(store, directory.resolve("links"), 1, '1'))
        .hasMessageContaining("has not mounted nas:/x");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aPartIsRefusedBesideSparksFiles() throws IOException {
    String name = "part-00000-3f2a6c1e-9b7d-4e0a-8c55-1d2e3f4a5b6c.c000.snappy.parquet";
    Files.createFile(directory.resolve(name));
    assertThatThrownBy(() -> write(0, 1)).hasMessageContaining("not empty");
    assertThat(directory.toFile().list()).containsOnly(name);
  }

  @Test
  void aSwapOutlastsAFailureOfTheStore() throws IOException {
    overwrite(Storage.files(), directory, 3, '1');
    AtomicBoolean failed = new AtomicBoolean();
    overwrite(
        afterEachMove(
            () -> {
              if (!failed.getAndSet(true)) {
                throw new UncheckedIOException(new IOException("the answer broke off"));
              }
            }),
        directory,
        2,
        '2');
    assertHoldsTheNewFiles();
  }

  @Test
  void aProcessThatEndsDuringASwapWaitsForIt() throws IOException, InterruptedException {
    overwrite(Storage.files(), directory, 3, '1');
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EndingProcess.class.getName(),
                directory.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isEqualTo(EndingProcess.STATUS);
    assertHoldsTheNewFiles();
  }

  /** Begins to shut down, as on a signal, before the new files have their marker. */
  static final class EndingProcess {
    static final int STATUS = 143;

    private EndingProcess() {}

    static void main(String[] arguments) throws IOException {
      overwrite(afterEachMove(EndingProcess::beginToExit), Path.of(arguments[0]), 2, '2');
    }

    private static void beginToExit() {
      new Thread(() -> System.exit(STATUS)).start();
      while (Thread.getAllStackTraces().keySet().stream()
          .noneMatch(thread -> thread.getName().equals(PartFiles.SHUTDOWN_HOOK))) {
        Thread.onSpinWait();
      }
    }
  }

  private void assertHoldsTheNewFiles() {
    assertThat(directory.toFile().list()).containsOnly("part-00000", "part-00001", "_SUCCESS");
    assertThat(directory.resolve("part-00000")).hasContent("2");
    assertThat(directory.resolve("part-00001")).hasContent("2");
  }

  private static void overwrite(FileStore store, Path output, int files, char content)
      throws IOException {
    new PartFiles(store, output.toString(), 0, 1)
        .write(files, "", true, (out, _) -> out.write(content));
  }

  private static FileStore afterEachMove(Runnable action) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(Storage.files(), arguments);
          if (method.getName().equals("move")) {
            action.run();
          }
          return result;
        };
    Class<?>[] types = {FileStore.class};
    return (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler);
  }

  private void write(int part, int files) throws IOException {
    new PartFiles(Storage.files(), directory.toString(), part, 2)
        .write(files, ".txt", false, (out, _) -> out.write('1'));
  }
}
