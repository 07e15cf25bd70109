package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.spi.FileStore;
import tessera.formats.generate.GeneratedVectors;

/** With --overwrite, an input that lies in the output would be deleted. */
class InputInOutputTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "/out/links, /out, true",
    "/out, /out, true",
    "/links, /, true",
    "hdfs:///links, hdfs:///, true",
    "hdfs:///out/links, hdfs:/out, true",
    "hdfs:/out/links, hdfs:///out, true",
    "s3a://bucket/out/links, s3://bucket/out, true",
    "/crawl, /crawl/day=2, true",
    "s3://bucket/crawl, s3://bucket/crawl/2027/day=2, true",
    "/crawl, /crawl/_ranks, false",
    "/.data/crawl, /.data/crawl/day=2, true",
    "/output/links, /out, false",
    "hdfs:///out/links, /out, false",
    "hdfs://one/out/links, hdfs://other/out, false"
  })
  void namesAloneShowItHoweverTheyAreWritten(String input, String output, boolean inside)
      throws IOException {
    FileStore knowsOnlyNames = new GeneratedVectors();
    assertThat(knowsOnlyNames.liesIn(input, output)).isEqualTo(inside);
  }

  @Test
  void aSymbolicLinkOnEitherSideOrWithinTheInputDoesNotHideIt() throws IOException {
    Path out = root.resolve("out");
    Path links = Files.createDirectories(out.resolve("links"));
    Path part = Files.writeString(links.resolve("part"), "1 2\n");
    Path farm = Files.createDirectories(root.resolve("farm/day"));
    Files.createSymbolicLink(farm.resolve("part"), part);

    assertThat(liesIn(Files.createSymbolicLink(root.resolve("in"), links), out)).isTrue();
    assertThat(liesIn(links, Files.createSymbolicLink(root.resolve("latest"), out))).isTrue();
    assertThat(liesIn(root.resolve("farm"), out)).isTrue();
  }

  @Test
  void linksThatLeadElsewhereOrNowhereOrRoundAreNoReasonToRefuse() throws IOException {
    Path out = Files.createDirectory(root.resolve("out"));
    Path in = Files.createDirectory(root.resolve("in"));
    Files.createSymbolicLink(in.resolve("part"), Files.writeString(root.resolve("part"), "1 2\n"));
    Files.createSymbolicLink(in.resolve("broken"), root.resolve("gone"));
    Files.createSymbolicLink(in.resolve("loop"), in);
    // Replacing the output removes this link, and not what it leads to.
    Files.createSymbolicLink(out.resolve("source"), in);

    assertThat(liesIn(in, out)).isFalse();
    assertThat(liesIn(in, root.resolve("new"))).isFalse();
    assertThat(Storage.files().liesIn("generated:web?links=1M", out.toString())).isFalse();
  }

  @Test
  void anOutputBelowTheInputIsFoundUnderAnyName() throws IOException {
    Path day = Files.createDirectories(root.resolve("crawl/day=2"));
    Path skipped = Files.createDirectories(root.resolve("crawl/_ranks"));
    Path crawl = Files.createSymbolicLink(root.resolve("latest"), root.resolve("crawl"));

    assertThat(liesIn(crawl, day)).isTrue();
    assertThat(liesIn(crawl, skipped)).isFalse();
  }

  @Test
  void theLastOfManyInputsCountsToo() throws IOException {
    Path out = Files.createDirectory(root.resolve("out"));
    String beside = Files.createFile(root.resolve("beside")).toString();
    Path link =
        Files.createSymbolicLink(root.resolve("link"), Files.createFile(out.resolve("part")));

    assertThat(Storage.files().anyLiesIn(List.of(beside, beside), out.toString())).isFalse();
    assertThat(Storage.files().anyLiesIn(List.of(beside, link.toString()), out.toString()))
        .isTrue();
  }

  @Test
  void aHardLinkOutlivesTheOutput() throws IOException {
    Path part = Files.createFile(Files.createDirectory(root.resolve("out")).resolve("part"));
    assertThat(liesIn(Files.createLink(root.resolve("kept"), part), root.resolve("out"))).isFalse();
  }

  private static boolean liesIn(Path input, Path output) throws IOException {
    return Storage.files().liesIn(input.toString(), output.toString());
  }
}
