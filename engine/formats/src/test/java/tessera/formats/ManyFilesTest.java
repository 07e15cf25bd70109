package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.FileInput;
import tessera.core.input.Scan;
import tessera.core.spi.ReadOnlyFileStore;
import tessera.formats.records.RecordFiles;

/** A tenth of the files that an input may have, in an eighth of a driver's heap. */
class ManyFilesTest {
  private static final int FILES = 200_000;

  @Test
  void driverHasRoomToSplitThePromisedNumberOfFiles() throws Exception {
    Process driver =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                Crawl.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(driver.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(driver.waitFor()).as(output).isZero();
    assertThat(output).contains(FILES + " splits");
  }

  /** A listing of one directory, with names as Spark gives them. */
  static final class Crawl extends ReadOnlyFileStore {
    private final List<Entry> files =
        IntStream.range(0, FILES)
            .mapToObj(
                part ->
                    new Entry(
                        "/data/crawl/segment-0001/part-"
                            + part
                            + "-0b6f2a3c-59d1-4e0e-9d5e-7a1c2b3d4e5f-c000.txt",
                        false,
                        100,
                        "100-1799150400000" + part))
            .toList();

    public static void main(String[] arguments) throws IOException {
      RecordFiles records = new RecordFiles(new Crawl());
      Scan scan =
          Scan.list(bytes -> List.of(records.split(FileInput.of("/data"), bytes)), 4, 1 << 20);
      System.out.println(scan.splits().size() + " splits");
    }

    @Override
    public Optional<Entry> describe(String location) {
      return Optional.of(new Entry(location, true, 0, "")).filter(_ -> location.equals("/data"));
    }

    @Override
    public List<Entry> list(String directory) {
      return files;
    }

    @Override
    public Identity identityOf(Entry file) {
      return new Identity("(dev=803,ino=1234567)/" + file.name() + "/" + file.version(), "file", 1);
    }

    @Override
    public Reader open(String location) {
      throw new UnsupportedOperationException();
    }
  }
}
