package tessera.formats.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.formats.generate.GraphShape.Site;

class FetchLogTest {
  private static final int LINKS = 3_000_000;
  private static final long TRILLION = 1_000_000_000_000L;

  private record Links(long[] sources, long[] targets) {
    static Links of(FetchLog log, long first, int count) {
      Links links = new Links(new long[count], new long[count]);
      log.fill(first, count, links.sources, links.targets);
      return links;
    }

    double namesALink() {
      LongStream all = LongStream.concat(Arrays.stream(sources), Arrays.stream(targets));
      return (double) all.distinct().count() / sources.length;
    }
  }

  private static FetchLog log(long links, int visitPages) {
    return new FetchLog(links, visitPages, new CounterRandom(11));
  }

  @Test
  void aWholeGraphHasTheStatisticsOfARealCrawl() {
    FetchLog log = log(LINKS, 10);
    Links links = Links.of(log, 0, LINKS);
    LongFunction<Site> sites = log.sites();
    Set<Long> fetched = new HashSet<>();
    Map<Site, long[]> lastRows = new HashMap<>();
    long leaving = 0;
    long shared = 0;
    for (int start = 0, end = 0; start < LINKS; start = end) {
      while (end < LINKS && links.sources[end] == links.sources[start]) {
        end++;
      }
      assertThat(fetched.add(links.sources[start])).as("each page has one row").isTrue();
      Site site = sites.apply(links.sources[start]);
      long[] row = Arrays.copyOfRange(links.targets, start, end);
      leaving += Arrays.stream(row).filter(target -> !site.holds(target)).count();
      shared += Math.max(0, Arrays.mismatch(row, lastRows.getOrDefault(site, row)));
      lastRows.put(site, row);
    }

    assertThat((double) LINKS / fetched.size()).isBetween(54.9, 55.1);
    assertThat((double) leaving / LINKS).isBetween(0.09, 0.115);
    assertThat((double) shared / LINKS).isBetween(0.5, 0.65);
    assertThat(fetched.size() / (links.namesALink() * LINKS)).isBetween(0.18, 0.22);
  }

  @Test
  void aSliceOfALargeGraphHasMoreNamesALinkAndShuffledRowsStillMore() {
    assertThat(Links.of(log(TRILLION, 10), TRILLION / 3, LINKS / 4).namesALink())
        .isBetween(0.25, 0.38);
    assertThat(Links.of(log(TRILLION, 1), TRILLION / 3, LINKS / 4).namesALink())
        .isBetween(0.78, 0.95);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 54, 56, 3521, 56_321, 1_000_003, TRILLION})
  void aLinkDoesNotDependOnThoseMadeBefore(long size) {
    int count = (int) Math.min(size, 20_000);
    Links inOrder = Links.of(log(size, 10), size - count, count);
    FetchLog other = log(size, 10);
    for (int i = count - 1; i >= 0; i -= 7) {
      Links one = Links.of(other, size - count + i, 1);
      assertThat(one.sources[0]).isEqualTo(inOrder.sources[i]);
      assertThat(one.targets[0]).isEqualTo(inOrder.targets[i]);
    }
  }

  @Test
  void urlsHaveAboutEightyBytesWithALongTail() {
    GeneratedGraph graph = new GeneratedGraph(GraphRecipe.of("sites", 140_000_000_000L, 3));
    Urls urls = graph.urls();
    byte[] text = new byte[Urls.MAX_BYTES];
    int[] lengths = new int[20_000];
    for (int i = 0; i < lengths.length; i++) {
      graph.fill(i * 1009L, i * 1009L + 1);
      lengths[i] = urls.append(graph.targets[0], text, 0);
    }
    Arrays.sort(lengths);

    assertThat(Arrays.stream(lengths).average().orElseThrow()).isBetween(74.0, 84.0);
    assertThat(lengths[lengths.length * 95 / 100]).isBetween(125, 170);
  }
}
