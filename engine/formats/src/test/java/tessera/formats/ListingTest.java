package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.core.spi.FileStore;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;
import tessera.formats.local.LocalFileStore;

/** Which files an input has. */
class ListingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "_delta_log/00000000000000000000.json, a Delta Lake table",
    ".hoodie/hoodie.properties, a Hudi table",
    "metadata/00001-5c1b.metadata.json, an Iceberg table",
    "snapshot/snapshot-1, a Paimon table",
    "_spark_metadata/0, a Spark streaming query"
  })
  void aTableIsRefusedHoweverItsFilesAreNamed(String marker, String format) throws IOException {
    write("lake/table/data/day=1/part-0", "1 2\n");
    write("lake/table/part-1", "3 4\n");
    write("lake/table/part-2", "5 6\n");
    assertThat(Read.links(directory.resolve("lake"), 100)).hasSize(3);
    write("lake/table/" + marker, "{}");
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("lake/table/data"));
    Files.createDirectory(directory.resolve("links"));
    Files.createSymbolicLink(
        directory.resolve("links/one"), directory.resolve("lake/table/part-1"));
    for (String input :
        List.of(
            "links",
            "links/one",
            "lake",
            "lake/table",
            "lake/table/data/day=1",
            "lake/table/data/day=1/part-0",
            "lake/table/part-*",
            "lake/*/data/day=*",
            "link",
            "link/day=1/*")) {
      assertThatThrownBy(() -> Read.links(directory.resolve(input), 100), "%s", input)
          .isInstanceOf(BadInputException.class)
          .hasMessageContainingAll("lake/table is ", format);
    }
  }

  @Test
  void aTransactionalHiveTableIsRefused() throws IOException {
    write("table/base_0000005/000000_0", "1 2\n");
    write("table/delta_0000001_0000001_0000/000000_0", "1 2\n");
    assertThatThrownBy(() -> Read.links(directory.resolve("table"), 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("a transactional Hive table");
  }

  @Test
  void aFileThatIsReachedTwiceThroughALinkIsRefused() throws IOException {
    write("crawl/day1/a", "1 2\n");
    Files.createSymbolicLink(directory.resolve("crawl/latest"), Path.of("day1"));
    assertThatThrownBy(() -> Read.links(directory.resolve("crawl"), 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("day1/a", "latest/a", "twice");
    assertThat(Read.links(directory.resolve("crawl/latest"), 100)).containsExactly("1 2");
  }

  @Test
  void anOrdinaryDirectoryCalledMetadataIsNotATable() throws IOException {
    write("metadata/notes.json", "{}");
    assertThat(Read.links(write("edges/part-0", "1 2\n"), 100)).containsExactly("1 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "day=*/           | 1 2 3 4",
        "day=?            | 1 2 3",
        "*/a.tsv          | 1 3 4",
        "day={1,10}/a.*   | 1 4",
        "day=[2-9]        | 3",
        "day=[!2]/*       | 1 2",
        "_t*              | 5",
        "odd[1]           | 6"
      })
  void globsMatchWithinOnePartOfAPath(String glob, String sources) throws IOException {
    write("day=1/a.tsv", "1 0\n");
    write("day=1/b.tsv", "2 0\n");
    write("day=1/_SUCCESS", "junk");
    write("day=2/a.tsv", "3 0\n");
    write("day=10/a.tsv", "4 0\n");
    write("_temporary/a.tsv", "5 0\n");
    write("_SUCCESS", "");
    write("odd[1]", "6 0\n");
    assertThat(Read.links(directory + "/" + glob, 100).stream().map(line -> line.charAt(0) + ""))
        .containsExactlyInAnyOrder(sources.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"_staging-1f, out", "_temporary, out", "_temporary, out/part-*", "_temporary, ."})
  void outputThatIsNotCommittedIsRefused(String staging, String input) throws IOException {
    write("out/part-0", "1 2\n");
    write("out/part-1", "3 4\n");
    write("out/" + staging + "/part-2", "5 6\n");
    assertThatThrownBy(() -> Read.links(directory + "/" + input, 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no _SUCCESS");
    write("out/_SUCCESS", "");
    assertThat(Read.links(directory + "/" + input, 100)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"*", "*.txt", "links-*", "links-a.txt"})
  void globIsRefusedForAnotherJobsStagedOutputThoughItMatchesNothingThere(String glob)
      throws IOException {
    write("days/1/links-a.txt", "1 2\n");
    write("days/2/_staging-1f/part-0", "3 4\n");
    assertThatThrownBy(() -> Read.links(directory + "/days/*/" + glob, 100))
        .hasMessageContaining("no _SUCCESS");
  }

  @ParameterizedTest
  @CsvSource({
    "b.gz",
    "b.parquet",
    "b.zst",
    "b.bz2",
    "b.lz4",
    "b.snappy",
    "b.npy",
    "b.gzip",
    "b.bzip2"
  })
  void aCompressedOrParquetFileOfNoBytesIsDamaged(String name) throws IOException {
    write("a", "1 2\n");
    write(name, "");
    assertThatThrownBy(() -> Read.links(directory, 100)).hasMessageContaining(name + ": damaged");
  }

  @Test
  void globIsRefusedIfSparkMayYetCommitADirectoryThatItNames() throws IOException {
    write("days/1/lang=en/a.txt", "1 2\n");
    write("days/ranks/_staging-1f/part-0", "3 4\n");
    String glob = directory + "/days/*/lang=en/*.txt";
    assertThat(Read.links(glob, 100)).hasSize(1);

    write("days/2/_temporary/0/lang=en/a.txt", "3 4\n");
    assertThatThrownBy(() -> Read.links(glob, 100)).hasMessageContaining("no _SUCCESS");
  }

  @Test
  void fileThatHadoopIsStillCopyingIsRefused() throws IOException {
    write("part-0._COPYING_", "1 2\n3 4");

    assertThatThrownBy(() -> Read.links(directory, 100)).hasMessageContaining("has not finished");
  }

  @Test
  void directoryOfVerticesAndEdgesIsRefusedUntilItIsCommitted() throws IOException {
    write("vertices/part-0", "0\tcom.a\n1\tcom.b\n");
    write("edges/part-0", "0\t1\n");
    write("_temporary/edges/part-1", "1\t0\n");
    NamedVertexFiles graph = new NamedVertexFiles(Storage.files());
    assertThatThrownBy(() -> graph.detect(Read.input(directory), Optional.empty()))
        .hasMessageContaining("no _SUCCESS");

    write("_SUCCESS", "");
    assertThat(graph.detect(Read.input(directory), Optional.empty())).isPresent();
  }

  @Test
  void otherFilesAreNoPartOfAGraphWithNamedVertices() throws IOException {
    Path vertices = write("cc-vertices.txt", "0\tcom.a\n1\tcom.b\n");
    Path edges = write("cc-edges.txt", "0\t1\n");
    Read.addHadoopsChecksums(vertices, 512);
    write("._cc-edges.txt", "\0");
    write("cc-edges.txt.md5", "0a cc-edges.txt\n");
    write("cc-vertices.txt.sha256", "0a cc-vertices.txt\n");
    NamedVertexFiles graph = new NamedVertexFiles(Storage.files());
    var layout = graph.detect(Read.input(directory), Optional.empty()).orElseThrow();
    assertThat(layout.edges().locations()).containsExactly(edges.toString());
    assertThat(layout.vertices().locations()).containsExactly(vertices.toString());

    write("a-vertices.txt", "0\n1\n");
    assertThatThrownBy(() -> graph.detect(Read.input(directory), Optional.empty()))
        .hasMessageContaining("several graphs");
  }

  @Test
  void hadoopsSnappyIsComparedWithTheChecksumsBesideIt() throws IOException {
    // One block of one literal.
    byte[] snappy = "\0\0\0\10\0\0\0\12\10\0341 2\n2 3\n".getBytes(StandardCharsets.US_ASCII);
    ByteBuffer sums =
        ByteBuffer.allocate(16).put("crc\0".getBytes(StandardCharsets.US_ASCII)).putInt(16);
    for (int start = 0; start < snappy.length; start += 16) {
      CRC32 sum = new CRC32();
      sum.update(snappy, start, Math.min(16, snappy.length - start));
      sums.putInt((int) sum.getValue());
    }
    Files.write(directory.resolve(".a.snappy.crc"), sums.array());
    Path file = Files.write(directory.resolve("a.snappy"), snappy);
    assertThat(Read.links(directory, 100)).containsExactly("1 2", "2 3");

    snappy[snappy.length - 2] ^= 2;
    Files.write(file, snappy);
    assertThatThrownBy(() -> Read.links(directory, 100)).hasMessageContaining("does not match");
  }

  @Test
  void fileWhoseNameLeavesNoRoomForChecksumsIsRead() throws IOException {
    byte[] zstd = HexFormat.of().parseHex("28b52ffd0058410000" + "3120320a3220330a");
    Files.write(directory.resolve("a".repeat(250) + ".zst"), zstd);
    assertThat(Read.links(directory, 100)).containsExactly("1 2", "2 3");
  }

  /** S3 answers so to those who may not list the bucket. */
  @Test
  void fileIsReadThoughTheStoreDeniesAccessToItsMissingChecksums() throws IOException {
    byte[] zstd = HexFormat.of().parseHex("28b52ffd0058410000" + "3120320a3220330a");
    Path file = Files.write(directory.resolve("a.zst"), zstd);
    InvocationHandler denying =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0].toString().endsWith(".crc")) {
            throw new AccessDeniedException(arguments[0].toString());
          }
          return method.invoke(Storage.files(), arguments);
        };
    Class<?>[] type = {FileStore.class};
    var files = (FileStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, denying);

    assertThat(Read.lines(files, file.toString(), 100, Columns.LINKS))
        .containsExactly("1 2", "2 3");
  }

  @ParameterizedTest
  @CsvSource({
    "*.txt, a.txt, *.txt, [*].txt",
    "?/a, b/a, ?/a, [?]/a",
    "*/a, b/a, */a*, [*]/a*",
    "[0-9]*, 1, [0-9]*, [[]0-9][*]"
  })
  void globThatIsAlsoANameIsRefusedIfItMatchesOthers(
      String stray, String other, String glob, String escaped) throws IOException {
    write(stray, "1 2\n");
    assertThat(Read.links(directory + "/" + glob, 100)).containsExactly("1 2");

    write(other, "3 4\n");
    assertThatThrownBy(() -> Read.links(directory + "/" + glob, 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("that very name");
    assertThat(Read.links(directory + "/" + escaped, 100)).containsExactly("1 2");
  }

  @Test
  void zstdIsComparedWithTheChecksumsBesideIt() throws IOException {
    // A frame of one raw block, without a checksum of its own.
    byte[] zstd = HexFormat.of().parseHex("28b52ffd0058410000" + "3120320a3220330a");
    Path file = Files.write(directory.resolve("a.zst"), zstd);
    Read.addHadoopsChecksums(file, 16);
    assertThat(Read.links(directory, 100)).containsExactly("1 2", "2 3");

    zstd[zstd.length - 2] ^= 2;
    Files.write(file, zstd);
    assertThatThrownBy(() -> Read.links(directory, 100)).hasMessageContaining("does not match");
  }

  @ParameterizedTest
  @CsvSource({"b*, no file or directory matches", "a[, not a valid glob", "b, no such file"})
  void aLocationThatNamesNothingIsRefusedEvenBesideOthers(String name, String message)
      throws IOException {
    Path file = write("a", "1 2\n");
    assertThatThrownBy(() -> read(file, "--input", directory + "/" + name))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void severalInputsAreReadAsOneButNoFileTwice() throws IOException {
    Path one = write("one/a", "1 2\n");
    Path two = write("two", "3 4\n");
    assertThat(read(two, "--input=" + one, "--input", "generated:web?links=1"))
        .containsExactlyInAnyOrder("1 2", "3 4", "0 0");
    assertThatThrownBy(() -> read(one, "--input", directory + "/on*"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("twice");
  }

  @ParameterizedTest
  @CsvSource({"crawl/day=*/", "crawl/*/part-0", "cr*/day=1", "flat/part-*", "f*/part-*"})
  void globDoesNotReadOutputThatIsNotCommitted(String glob) throws IOException {
    write("crawl/day=1/part-0", "1 2\n");
    write("crawl/_temporary/0/day=2/part-1", "3 4\n");
    write("flat/part-0", "1 2\n");
    write("flat/_temporary/0/part-1", "3 4\n");
    assertThatThrownBy(() -> Read.links(directory + "/" + glob, 100))
        .hasMessageContaining("no _SUCCESS");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "run[1]/day-* | 1",
        "run[0-1]/day-* | 2",
        "links/{_old,new} | 3 4",
        "links/{_*,.*} | 3 5",
        "links/[_n]* | 3 4",
        "links/[!x]* | 4",
        "links/{*old,new} | 4",
        "links/??? | 4"
      })
  void globTakesWhatIsWrittenLiterally(String glob, String sources) throws IOException {
    write("run[1]/day-1", "1 0\n");
    write("run1/day-1", "2 0\n");
    write("links/_old", "3 0\n");
    write("links/new", "4 0\n");
    write("links/.to", "5 0\n");
    assertThat(Read.links(directory + "/" + glob, 100).stream().map(line -> line.charAt(0) + ""))
        .containsExactlyInAnyOrder(sources.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"in/pipe", "in", "in/*", "/dev/stdin", "/dev/zero"})
  void pipeOrDeviceIsNotTakenForAnEmptyFile(String name) throws Exception {
    Path file = write("a", "1 2\n");
    shell("mkdir in && mkfifo in/pipe");
    assertThatThrownBy(() -> read(file, "--input", directory.resolve(name).toString()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("a pipe");
    assertThat(read(file, "--input", "/dev/null")).hasSize(1);
  }

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @CsvSource({"files", "files/*", "directories", "directories/*/a"})
  void nameThatIsNotUtf8IsNotSkipped(String input) throws Exception {
    write("files/a", "1 2\n");
    write("directories/b/a", "1 2\n");
    shell("name=$(printf 'm\\374'); echo 3 4 >files/$name; cp -r directories/b directories/$name");
    try {
      assertThatThrownBy(() -> Read.links(directory + "/" + input, 100))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("rename it");
      assertThat(Read.links(directory + "/files/a*", 100)).hasSize(1);
    } finally {
      shell("rm -r files directories");
    }
  }

  @Test
  void globWithAFinalSlashMatchesOnlyDirectories() throws IOException {
    write("day=1/a", "1 2\n");
    write("day=1.merged", "1 2\n");
    write("odd[1]/a", "3 4\n");
    assertThat(
            read(
                write("b", "5 6\n"),
                "--input",
                directory + "/day=*/",
                "--input",
                directory + "/odd[1]/"))
        .containsExactly("5 6", "1 2", "3 4");
  }

  @Test
  void finalSlashAfterAPlainNameInAGlobReadsNoFile() throws IOException {
    write("one/logs/a", "1 2\n");
    Arguments arguments = new Arguments(List.of("--input", "*/logs/"), directory.toString());
    List<String> inputs = arguments.locations("--input");
    arguments.refuseIfSlashMatters(inputs, new LocalFileStore());

    write("two/logs", "3 4\n");
    assertThatThrownBy(() -> arguments.refuseIfSlashMatters(inputs, new LocalFileStore()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("two/logs is a file", "*/logs/*'");
    assertThat(Read.links(directory + "/*/logs/*", 100)).hasSize(1);
  }

  private void shell(String command) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private static List<String> read(Path first, String... options) throws IOException {
    return Read.numbers(Storage.files(), Read.input(first, options), 100, Columns.LINKS).lines();
  }

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }
}
