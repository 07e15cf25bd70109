package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.spi.FileStore;
import tessera.formats.local.LocalFileStore;

class DistinctFilesTest {
  /** Spark writes such files into its partitions. Only another store makes them suspect. */
  @Test
  void filesOfOneStoreMayShareTheirNameLengthAndTime(@TempDir Path top) throws IOException {
    FileStore store = new LocalFileStore();
    DistinctFiles files = new DistinctFiles(store);
    for (String day : new String[] {"1", "2"}) {
      Path file = Files.writeString(Files.createDirectory(top.resolve(day)).resolve("part"), day);
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
      FileStore.Entry entry = store.describe(file.toString()).orElseThrow();

      assertThatCode(() -> files.add(entry, entry.location())).doesNotThrowAnyException();
      assertThatThrownBy(() -> files.add(entry, entry.location())).hasMessageContaining("twice");
    }
  }

  /** The last of the files has the given time, as if its driver may round that. */
  @ParameterizedTest
  @ValueSource(longs = {1234, 1000})
  void filesOnTwoDevicesAreOneOnlyIfTheirBytesAgreeToo(long millis, @TempDir Path top)
      throws IOException {
    FileStore local = new LocalFileStore();
    Iterator<Long> times = List.of(1234L, 1234L, millis).iterator();
    InvocationHandler deviceEach =
        (_, method, arguments) ->
            method.getName().equals("identityOf")
                ? new FileStore.Identity(
                    arguments[0].toString(), arguments[0].toString(), times.next())
                : method.invoke(local, arguments);
    Class<?>[] type = {FileStore.class};
    DistinctFiles files =
        new DistinctFiles(
            (FileStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, deviceEach));
    List<FileStore.Entry> parts = new ArrayList<>();
    for (String content : List.of("a", "b", "b")) {
      Path file = Files.createTempDirectory(top, "").resolve("part");
      parts.add(local.describe(Files.writeString(file, content).toString()).orElseThrow());
    }

    files.add(parts.get(0), parts.get(0).location());
    files.add(parts.get(1), parts.get(1).location());
    assertThatThrownBy(() -> files.add(parts.get(2), parts.get(2).location()))
        .hasMessageContainingAll(parts.get(1).location(), "twice");
  }
}
