package tessera.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.PublishedInput;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.formats.Storage;
import tessera.jobs.pagerank.PageRank;

class ForecastTest {
  @TempDir Path work;

  @BeforeEach
  void writeInput() throws IOException {
    writeLinks("links", 0, 1000);
    writeLinks("changes", 10_000, 30_000);
    writeLinks("none", 0, 0);
    Files.write(
        work.resolve("vertices"), IntStream.range(0, 50_000).mapToObj(Integer::toString).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "--changes changes, 21000",
    "--changes changes --ids text, 21000",
    "--changes none, 1000",
    "--vertices vertices, 50000"
  })
  void pagesOfChangesAndOfAListAreCounted(String options, long pages) throws IOException {
    Forecast forecast = plan(new PageRank(), "--input links --output ranks " + options);

    assertThat(forecast.counts().get("pages")).isBetween(pages * 8 / 10, pages * 12 / 10);
  }

  @Test
  void everythingWhoseSizeOnlyTheJobKnowsIsNamed() throws IOException {
    Job job =
        (tables, options) -> {
          var words = tables.objects("words", Codec.BYTES, Codec.BYTES, (one, _) -> one);
          var table =
              PublishedInput.declare(
                  tables, "table", options.text("--table"), PublishedInput.Mode.OPTIONAL);
          var _ = tables.replicated("replica", words, Map::size);
          var _ = tables.broadcast("broadcast", table, Collectors.toList());
          var _ = tables.derived("derived", _ -> new byte[1]);
          return _ -> {};
        };

    assertThat(plan(job, "--table ranks").uncounted())
        .containsExactlyInAnyOrder("words", "replica", "broadcast", "derived");
  }

  /** It should ask for more: one worker holds all of a source's targets, at over 28 bytes each. */
  @Test
  @Tag("known-bug")
  void targetsThatDistinctHoldsAreCounted() throws IOException {
    writeStar(100_000);

    Forecast forecast = plan(new PageRank(), "--input star --output ranks --distinct");

    assertThat(forecast).isEqualTo(plan(new PageRank(), "--input star --output ranks"));
  }

  /** It should count 100,001. But of sorted edges it counts the sources, and guesses the rest. */
  @Test
  @Tag("known-bug")
  void targetsOfSortedEdgesAreCounted() throws IOException {
    writeStar(100_000);

    Forecast forecast = plan(new PageRank(), "--input star --output ranks");

    assertThat(forecast.counts().get("pages")).isLessThan(1000);
  }

  private void writeStar(int targets) throws IOException {
    Files.write(
        work.resolve("star"), IntStream.rangeClosed(1, targets).mapToObj(to -> "0 " + to).toList());
  }

  private void writeLinks(String file, int from, int to) throws IOException {
    Files.write(
        work.resolve(file),
        IntStream.range(from, to).mapToObj(page -> page + " " + (page ^ 1)).toList());
  }

  private Forecast plan(Job job, String options) throws IOException {
    Arguments arguments = new Arguments(List.of(options.split(" ")), work.toString());
    return Forecast.of(Declarations.of(job, arguments), Storage.files(), 0, 0);
  }
}
