package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;

/** Filters find the right URLs, and hold up no other crawler. */
@Timeout(120)
class SearchTest {
  private final FakeFrontier frontier = new FakeFrontier(1);

  @Test
  void stepOfASearchReadsFewUrlsIfTheyAreLong() throws Exception {
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(
          IntStream.range(0, 500)
              .mapToObj(i -> discovered("http://trap/" + i + "a".repeat(16_000)))
              .toArray(URLItem[]::new));
      Partitions partitions = new Partitions(frontier);
      var search = new Command.Search("DEFAULT", Optional.empty(), "b", false, 0);
      var listing = new Command.ListUrls(search, 0, 1);

      assertThat(partitions.ask(0, search, Answer.Matches.class).finished()).isFalse();
      assertThat(partitions.ask(0, listing, Answer.Page.class).finished()).isFalse();
      assertThat(stubs.api.countURLs(filter("a".repeat(8000)).build()).getValue()).isEqualTo(500);
    }
  }

  @Test
  void searchesLeaveRoomForOtherRequests() throws Exception {
    Semaphore searching = new Semaphore(0);
    CompletableFuture<Void> searchesEnd = new CompletableFuture<>();
    FrontierJob slowSearches =
        envelopes -> {
          if (envelopes.getFirst().open().orElseThrow() instanceof Command.Search) {
            searching.release();
            searchesEnd.join();
          }
          return frontier.call(envelopes);
        };
    try (Stubs stubs = new Stubs(slowSearches)) {
      stubs.put(discovered("http://a.example/"));
      var api = URLFrontierGrpc.newFutureStub(stubs.channel);
      var counts =
          Stream.generate(() -> api.countURLs(filter("b".repeat(8000)).build())).limit(40).toList();
      searching.acquire(FrontierService.MAX_LISTING_REQUESTS);

      try {
        for (int i = 0; i < 20; i++) {
          var stream =
              URLFrontierGrpc.newBlockingV2Stub(stubs.channel)
                  .withDeadlineAfter(30, TimeUnit.SECONDS)
                  .putURLs();
          stream.write(discovered("http://a.example/" + i));
          assertThat(stream.read()).isNotNull();
        }
        assertThat(searching.availablePermits()).isZero();
      } finally {
        searchesEnd.complete(null);
      }
      for (var count : counts) {
        assertThat(count.get().getValue()).isZero();
      }
    }
  }

  @Test
  void filterFindsWhatContainsDoes() throws Exception {
    Random random = new Random(1);
    List<String> urls =
        IntStream.range(0, 200).mapToObj(i -> "http://x/" + i + letters(random, 30)).toList();
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(urls.stream().map(Stubs::discovered).toArray(URLItem[]::new));
      for (int i = 0; i < 200; i++) {
        String text = letters(random, 1 + i % 10);
        assertThat(stubs.api.countURLs(filter(text).build()).getValue())
            .isEqualTo(urls.stream().filter(url -> url.contains(text)).count());
      }
    }
  }

  @Test
  void ignoringCaseCoversSigmaAndDottedI() throws Exception {
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(discovered("http://x/ΟΔΟΣ/İ"), discovered("http://x/οδος/i\u0307"));
      for (String text : List.of("ΟΔΟΣ", "οδος", "Σ/İ")) {
        assertThat(stubs.api.countURLs(filter(text).setIgnoreCase(true).build()).getValue())
            .isEqualTo(2);
      }
    }
  }

  private static String letters(Random random, int count) {
    return Stream.generate(() -> random.nextBoolean() ? "a" : "b")
        .limit(count)
        .collect(Collectors.joining());
  }

  private static CountUrlParams.Builder filter(String text) {
    return CountUrlParams.newBuilder().setFilter(text);
  }
}
