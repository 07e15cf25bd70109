package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.Urlfrontier.AnyCrawlID;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.frontier.protocol.QueueName;

/** Calls that ask for fewer queues than there are partitions. */
class TurnsTest {
  private static final List<String> CRAWLS = List.of("one", "other");

  @ParameterizedTest
  @CsvSource({"64, 32, false", "90, 16, false", "20, 1, false", "16, 8, true", "20, 1, true"})
  void everyReadyHostOfCrawlsThatAlternateHasATurn(int partitions, int queues, boolean anyCrawl)
      throws Exception {
    FakeFrontier frontier = new FakeFrontier(partitions);
    Set<String> served = new HashSet<>();
    int calls = Math.ceilDiv(partitions, queues);
    try (Stubs stubs = new Stubs(frontier)) {
      for (String crawl : CRAWLS) {
        for (int partition = 0; partition < partitions; partition++) {
          String host = hostIn(crawl, partition, partitions);
          URLInfo.Builder url = URLInfo.newBuilder().setCrawlID(crawl);
          stubs.put(
              IntStream.range(0, calls)
                  .mapToObj(page -> discovered(url.setUrl("http://" + host + "/" + page).build()))
                  .toArray(URLItem[]::new));
        }
      }
      var wanted =
          GetParams.newBuilder().setMaxQueues(queues).setMaxUrlsPerQueue(1).setDelayRequestable(1);
      for (int call = 0; call < calls; call++) {
        for (String crawl : CRAWLS) {
          stubs
              .api
              .getURLs(
                  (anyCrawl
                          ? wanted.setAnyCrawlID(AnyCrawlID.getDefaultInstance())
                          : wanted.setCrawlID(crawl))
                      .build())
              .forEachRemaining(url -> served.add(url.getCrawlID() + url.getKey()));
        }
        frontier.advance(Duration.ofMinutes(1));
      }
    }

    assertThat(served).hasSize(CRAWLS.size() * partitions);
  }

  private static String hostIn(String crawl, int partition, int partitions) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "h" + number)
        .filter(host -> new QueueName(crawl, host).partition(partitions) == partition)
        .findFirst()
        .orElseThrow();
  }
}
