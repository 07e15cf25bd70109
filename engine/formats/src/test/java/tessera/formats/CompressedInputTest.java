package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.generate.ReadOnlyFiles;

class CompressedInputTest {
  @ParameterizedTest
  @EnumSource
  void everyFrameIsReadAndTheEstimateIsClose(Compressors format) throws IOException {
    // That library's compressor takes seconds a megabyte.
    int count = format == Compressors.LZ4_LINKED_BLOCKS ? 4000 : 100_000;
    List<String> lines = Read.links("generated:rmat?ids=hashed&links=" + count, 1 << 30);
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    OneFile file =
        new OneFile(
            format.compress(
                Arrays.copyOf(text, text.length / 2),
                new byte[0],
                Arrays.copyOfRange(text, text.length / 2, text.length)));
    String name = "file" + format.extension;
    assertThat(Read.lines(file, name, 1000, Columns.LINKS).equals(lines)).isTrue();
    EdgeReader source = Storage.links(file);
    assertThat(source.estimateLinks(source.split(name, 1000)))
        .isCloseTo(count, withinPercentage(15));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void snappyLeavesNoLibraryInTheTemporaryDirectory() throws IOException {
    OneFile file = new OneFile(Compressors.HADOOP_SNAPPY.compress("1 2\n".getBytes(UTF_8)));
    assertThat(Read.lines(file, "a.snappy", 1000, Columns.LINKS)).containsExactly("1 2");
    // The compressor above has a copy of its own, in another class loader.
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(mapping -> mapping.contains("libsnappyjava"))
        .anyMatch(mapping -> mapping.endsWith("(deleted)"));
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD", "BZIP2", "LZ4"})
  void contentDecidesTheCompressionAndTheNameWhetherItIsCsv(Compressors format) throws IOException {
    OneFile text = new OneFile(format.compress("1 2\n".getBytes(UTF_8)));
    assertThat(Read.lines(text, "no-extension", 5, Columns.LINKS)).containsExactly("1 2");
    OneFile csv = new OneFile(format.compress("\ufeffto,from\n\"a\n\",b\n".getBytes(UTF_8)));
    assertThat(Read.texts(csv, Read.input("a.csv" + format.extension, "--header"), 5).lines())
        .containsExactly("b|a\n|1.0");
  }

  /** Damage is not a bad record: nobody knows how many records it hides. */
  @ParameterizedTest
  @EnumSource
  void aFileThatIsCutShortAnywhereInAFrameIsRefused(Compressors format) throws IOException {
    byte[] text = "1 2\n3 4\n".getBytes(UTF_8);
    int first = format.compress(text).length;
    byte[] two = format.compress(text, text);
    for (int length = 1; length < two.length; length++) {
      OneFile cut = new OneFile(Arrays.copyOf(two, length));
      var input = Read.input("file" + format.extension, "--max-bad-records", "9");
      if (length != first) {
        assertThatThrownBy(() -> Read.numbers(cut, input, 100, Columns.LINKS), "%d bytes", length)
            .isInstanceOf(BadInputException.class)
            .hasMessageMatching("/file.*: damaged [ -~]*");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFailureOfTheStoreIsNotMistakenForDamage(Compressors format) throws IOException {
    OneFile file = new OneFile(format.compress("1 2\n3 4\n5 6\n".getBytes(UTF_8)));
    FileStore failing =
        new ReadOnlyFiles() {
          @Override
          public Optional<Entry> describe(String location) {
            return file.describe(location);
          }

          @Override
          public Reader open(String location) {
            return new FailsAtTheEnd(file);
          }
        };
    assertThatThrownBy(() -> Read.lines(failing, "file" + format.extension, 100, Columns.LINKS))
        .isInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.gz", "a.GZ", "a.zst", "a.bz2", "a.lz4", "a.snappy", "a.parquet"})
  void fileOfZerosIsDamagedButPlainTextIsReadUnderAnyName(String name) throws IOException {
    for (int length : new int[] {12, 1 << 16}) {
      assertDamaged(name, new byte[length]);
    }
    OneFile unpacked = new OneFile("1 2\n3 4\n5 6\n".getBytes(UTF_8));
    assertThat(Read.lines(unpacked, name, 100, Columns.LINKS)).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource
  void damagedFirstByteOrZeroedEndIsNotABadRecord(Compressors format) throws IOException {
    byte[] file = format.compress("1 2\n3 4\n5 6\n".getBytes(UTF_8));
    if (format != Compressors.GZIP) {
      // Zeros may pad a gzip file.
      assertDamaged("a" + format.extension, Arrays.copyOf(file, file.length + 512));
    }
    file[0] = 'x';
    assertDamaged("a" + format.extension, file);
  }

  @ParameterizedTest
  @EnumSource
  void whatIsNotTextIsRefusedInsideCompressionToo(Compressors format) throws IOException {
    for (byte[] content :
        List.of(
            "\ufeffa b\n".getBytes(StandardCharsets.UTF_16LE),
            Compressors.GZIP.compress("a b\n".getBytes(UTF_8)),
            "PAR1\u0015 b\n".getBytes(UTF_8))) {
      OneFile file = new OneFile(format.compress(content));
      assertThatThrownBy(() -> Read.texts(file, Read.input("a" + format.extension), 1000))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining(" inside ");
    }
  }

  @Test
  void parquetThatIsCutToItsMagicNumberIsDamaged() throws IOException {
    for (String start : List.of("P", "PA", "PAR", "PAR1")) {
      assertDamaged("a.parquet", start.getBytes(UTF_8));
    }
    OneFile magic = new OneFile("PAR1".getBytes(UTF_8));
    assertDamaged("000000_0", magic.bytes());
    var text = Read.input("a.txt", "--max-bad-records", "1");
    assertThat(Read.numbers(magic, text, 100, Columns.LINKS).lines()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ufeff\u041f b\n", "\ufeff\r\na b\n"})
  void utf16IsRefusedWhateverItsFirstCharacter(String text) throws IOException {
    for (var encoding : List.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      byte[] plain = text.getBytes(encoding);
      for (byte[] file : List.of(plain, Compressors.GZIP.compress(plain))) {
        assertThatThrownBy(() -> Read.texts(new OneFile(file), Read.input("a"), 1000))
            .hasMessageContaining("UTF-16");
      }
    }
  }

  private static void assertDamaged(String name, byte[] content) {
    var input = Read.input(name, "--max-bad-records", "9");
    assertThatThrownBy(() -> Read.numbers(new OneFile(content), input, 1 << 20, Columns.LINKS))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("damaged");
  }

  private record FailsAtTheEnd(OneFile file) implements FileStore.Reader {
    @Override
    public int read(long position, byte[] into, int offset, int length) throws IOException {
      if (position + length >= file.bytes().length) {
        throw new NoSuchFileException("the store's own failure");
      }
      return file.read(position, into, offset, length);
    }

    @Override
    public void close() {}
  }
}
