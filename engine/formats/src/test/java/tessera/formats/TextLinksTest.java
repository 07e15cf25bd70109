package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.compression.Compression;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.generate.ReadOnlyFiles;

class TextLinksTest {
  @TempDir Path directory;
  private final EdgeReader source = Storage.links(Storage.files());

  @Test
  void everyLineIsReadOnceWhereverTheSplitsFall() throws IOException {
    Path file =
        write(
            "\ufeff0 0\n# 1 2\n\n 3\t\t4 \r\n\r\n18446744073709551615 0009 2.5 # note\n"
                + ("#" + "x".repeat(700) + "\n12345678 123456789\n5 6"));
    for (int splitBytes = 1; splitBytes < 800; splitBytes += 1 + splitBytes / 20) {
      assertThat(Read.links(file, splitBytes))
          .containsExactly("0 0", "3 4", "18446744073709551615 9", "12345678 123456789", "5 6");
    }
  }

  @Test
  void sourceThatResemblesThePreviousLinesIsReadExactly() throws IOException {
    List<String> links = new ArrayList<>();
    String digits = "12345678901234567890";
    for (int length = 1; length <= digits.length(); length++) {
      String id = digits.substring(0, length);
      List<String> similar = new ArrayList<>();
      for (int other = 1; other <= digits.length(); other++) {
        similar.add(digits.substring(0, other));
        if (other <= length) {
          similar.add(id.substring(0, other - 1) + "1" + id.substring(other));
        }
      }
      for (String next : similar) {
        links.addAll(List.of(id + " 7", id + " 78", next + " 7"));
      }
    }
    assertThat(Read.links(write(String.join("\n", links)), 500_000)).isEqualTo(links);
  }

  @ParameterizedTest
  @ValueSource(strings = {" |\n", "\t|\n", " |\r\n", "  | \n", " | 0.5\n"})
  void idsOfEveryLengthAreReadExactly(String layout) throws IOException {
    List<String> links = randomLinks(60_000);
    StringBuilder text = new StringBuilder();
    String[] gaps = layout.split("\\|", -1);
    links.forEach(link -> text.append(link.replace(" ", gaps[0])).append(gaps[1]));
    assertThat(Read.links(write(text.toString()), 500_000)).isEqualTo(links);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "17 abc",
        "17",
        "17 ",
        "--1 2",
        "1,2",
        "1 2x",
        "1 2 3 4",
        "1 2 1f",
        "1 2 NaN",
        "1.5 2",
        "9007199254740993.0 2",
        "18446744073709551616 1",
        "1 99999999999999999999",
        "1 184467440737095516150"
      })
  void aBadLineIsNamedByFileAndLineFromAnySplit(String line) throws IOException {
    String text = "10 20\n".repeat(30_000) + line + "\n" + "30 40\n".repeat(100);
    for (Path file : List.of(write(text), Files.write(directory.resolve("z.gz"), gzip(text)))) {
      assertThatThrownBy(() -> Read.links(file, 50_001))
          .isInstanceOf(BadInputException.class)
          .hasMessageStartingWith(file + ":30001: expected ")
          .hasMessageContaining(", found \"" + line + "\"; ");
    }
  }

  @Test
  void weightsIdsAndValuesAreReadExactly() throws IOException {
    assertThat(read("1 2\n3 4 0.1\n5 6 1e-3\n7 8 -0.0\n9 9\n", Columns.WEIGHTED_LINKS))
        .containsExactly("1 2 1.0", "3 4 0.1", "5 6 0.001", "7 8 0.0", "9 9 1.0");
    assertThat(read("7\n8\r\n9", Columns.IDS)).containsExactly("7", "8", "9");
    assertThat(read("1 Infinity\n2 1.2345678901234567E-9\n3 -4\n", Columns.VALUES))
        .containsExactly("1 Infinity", "2 1.2345678901234566E-9", "3 -4.0");
    assertThatThrownBy(() -> read("1 2 -1\n", Columns.WEIGHTED_LINKS))
        .hasMessageContaining("not negative");
  }

  @Test
  void hiddenFilesAreSkippedAndAnInputWithNothingElseIsRefused() throws IOException {
    Files.writeString(directory.resolve("_SUCCESS"), "junk");
    Files.writeString(directory.resolve(".crc"), "junk");
    Files.writeString(directory.resolve("empty"), "");
    assertThatThrownBy(() -> Read.links(directory, 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("empty");
    assertThatThrownBy(() -> Read.links(directory.resolve("absent"), 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no such file");
    write("1 2\n");
    assertThat(Read.links(directory, 100)).containsExactly("1 2");
  }

  @Test
  void aFileThatChangedIsRefused() throws IOException {
    Path file = write("1 2\n");
    FileTime time = Files.getLastModifiedTime(file);
    Split split = source.split(file.toString(), 100).getFirst();
    Files.setLastModifiedTime(write("1 3\n"), FileTime.from(time.toInstant().plusMillis(1)));
    assertThatThrownBy(() -> source.read(split, Columns.LINKS, (_, _, _, _) -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changed");
  }

  @Test
  void aChangeThatKeepsTheSizeAndTheTimeShowsInTheChecksum() throws IOException {
    Path file = write("1 2\n");
    FileTime time = Files.getLastModifiedTime(file);
    Split split = source.split(file.toString(), 100).getFirst();
    int first = source.read(split, Columns.LINKS, (_, _, _, _) -> {}).checksum();
    Files.createLink(directory.resolve("another name"), file);
    assertThat(source.read(split, Columns.LINKS, (_, _, _, _) -> {}).checksum()).isEqualTo(first);
    Files.setLastModifiedTime(write("1 3\n"), time);
    assertThat(source.read(split, Columns.LINKS, (_, _, _, _) -> {}).checksum())
        .isNotEqualTo(first);
  }

  @Test
  void gzipIsKnownByItsContentAndEveryMemberIsRead() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    members.write(gzip("1 2\n3 "));
    members.write(gzip("4\n"));
    Path file = Files.write(directory.resolve("no-suffix"), members.toByteArray());
    assertThat(Read.links(file, 7)).containsExactly("1 2", "3 4");
  }

  @Test
  void gzipThatIsCutShortAnywhereIsRefused() throws IOException {
    byte[] member = gzip("1 2\n3 4\n");
    byte[] two = Arrays.copyOf(member, 2 * member.length);
    System.arraycopy(member, 0, two, member.length, member.length);
    for (int length = member.length + 1; length < two.length; length++) {
      Path file = Files.write(directory.resolve("cut.gz"), Arrays.copyOf(two, length));
      assertThatThrownBy(() -> Read.links(file, 100))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("damaged gzip");
    }
  }

  @Test
  void anAnswerThatBreaksOffIsTheStoresFaultAndNotDamagedGzip() throws IOException {
    OneFile file = new OneFile(gzip("1 2\n"));
    FileStore breaking =
        new ReadOnlyFiles() {
          @Override
          public Optional<Entry> describe(String location) {
            return file.describe(location);
          }

          @Override
          public Reader open(String location) {
            return new BreaksOff(file);
          }
        };
    assertThatThrownBy(() -> Read.lines(breaking, "file", 100, Columns.LINKS))
        .isInstanceOf(EOFException.class);
  }

  /** Gives only the few bytes that tell a file's format. */
  private record BreaksOff(OneFile file) implements FileStore.Reader {
    @Override
    public int read(long position, byte[] into, int offset, int length) throws IOException {
      if (position + length > Compression.MAGIC_BYTES) {
        throw new EOFException("the answer broke off");
      }
      return file.read(position, into, offset, length);
    }

    @Override
    public void close() {}
  }

  @Test
  void theEstimateIsClose() throws IOException {
    String text = String.join("\n", randomLinks(100_000));
    write(text);
    Files.write(directory.resolve("more.gz"), gzip(text));
    assertThat(source.estimateLinks(source.split(directory.toString(), 100_000)))
        .isCloseTo(200_000, withinPercentage(10));
  }

  private static List<String> randomLinks(int count) {
    SplittableRandom random = new SplittableRandom(1);
    List<String> links = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long from = random.nextLong() >>> random.nextInt(64);
      links.add(Read.line(Columns.LINKS, from, random.nextLong() >>> random.nextInt(64), 1));
    }
    return links;
  }

  private List<String> read(String text, Columns columns) throws IOException {
    return Read.lines(Storage.files(), write(text).toString(), 1000, columns);
  }

  private Path write(String text) throws IOException {
    return Files.writeString(directory.resolve("links"), text);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
