package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.frontier.grpc.Stubs.discovered;
import static tessera.frontier.grpc.Stubs.known;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.Active;
import crawlercommons.urlfrontier.Urlfrontier.BlockQueueParams;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.Empty;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.LogLevelParams;
import crawlercommons.urlfrontier.Urlfrontier.Pagination;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.Stats;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FrontierServiceTest {
  private static final String PAGE = "http://a.example/1";
  private static final String OTHER = "http://a.example/2";

  private final FakeFrontier frontier = new FakeFrontier(7);
  private final Stubs stubs = new Stubs(frontier);

  FrontierServiceTest() throws IOException {}

  @AfterEach
  void close() {
    stubs.close();
  }

  @Test
  void aBadUrlFailsAlone() throws Exception {
    List<AckMessage> acks =
        stubs.put(
            discovered("not a url"),
            discovered("http:///nowhere"),
            discovered("http://a.example/\n"),
            discovered(PAGE + "x".repeat(20_000)),
            URLItem.getDefaultInstance(),
            discovered(PAGE).toBuilder().setID("good").build());
    assertThat(acks).hasSize(6);
    assertThat(acks.stream().filter(ack -> ack.getStatus() != AckMessage.Status.SKIPPED))
        .containsExactly(AckMessage.newBuilder().setID("good").build());
    assertThat(stubs.get()).containsExactly(PAGE);
  }

  @Test
  void aUrlTooLongToAcknowledgeInFullFailsAloneToo() throws Exception {
    assertThat(stubs.put(discovered(PAGE + "x".repeat(5 << 20)), discovered(PAGE)))
        .extracting(AckMessage::getStatus)
        .containsExactly(AckMessage.Status.SKIPPED, AckMessage.Status.OK);
  }

  @Test
  void aQuestionLongerThanAnyUrlIsRefusedBeforeItIsCopiedForEachPartition() {
    String text = "x".repeat(20_000);
    List<ThrowingCallable> questions =
        List.of(
            () -> stubs.get(GetParams.newBuilder().setCrawlID(text)),
            () -> stubs.api.listQueues(Pagination.newBuilder().setCrawlID(text).build()),
            () -> stubs.api.getStats(QueueWithinCrawlParams.newBuilder().setKey(text).build()),
            () -> stubs.api.countURLs(CountUrlParams.newBuilder().setFilter(text).build()));
    questions.forEach(
        question -> assertThatThrownBy(question).hasMessageStartingWith("INVALID_ARGUMENT"));
  }

  @Test
  void aUrlIsStoredOnceInEachCrawlWithItsFirstMetadata() throws Exception {
    URLInfo info =
        URLInfo.newBuilder()
            .setUrl("https://me@A.example:8080/?q")
            .setCrawlID("news")
            .putMetadata("depth", StringList.newBuilder().addValues("1").build())
            .build();
    stubs.put(
        discovered(info),
        discovered(info.toBuilder().clearMetadata().build()),
        discovered(info.getUrl()));
    assertThat(stubs.api.getURLs(GetParams.newBuilder().setCrawlID("news").build()))
        .toIterable()
        .containsExactly(info.toBuilder().setKey("a.example").build());
    assertThat(stubs.get()).containsExactly(info.getUrl());
  }

  @Test
  void limitsHoldAcrossPartitionsAndQueuesTakeTurns() throws Exception {
    putHosts(20, 3);
    GetParams.Builder wanted = GetParams.newBuilder().setMaxQueues(9).setMaxUrlsPerQueue(2);
    assertThat(stubs.get(wanted)).hasSize(18);
    assertThat(stubs.get(wanted)).hasSize(18);
    assertThat(stubs.get(wanted)).hasSize(4);
    frontier.advance(Duration.ofSeconds(2));
    assertThat(stubs.get(wanted)).as("every queue has its fill under lease").isEmpty();
    assertThat(stubs.get(GetParams.newBuilder().setKey("host3"))).containsExactly("http://host3/2");
  }

  @Test
  void aQueueRestsForItsDelayWhichStartsAgainAfterARecovery() throws Exception {
    stubs.api.setDelay(
        QueueDelayParams.newBuilder().setKey("a.example").setDelayRequestable(10).build());
    stubs.put(discovered(PAGE));
    assertThat(stubs.get()).containsExactly(PAGE);
    stubs.put(known(PAGE, 0), discovered(OTHER));
    for (int recoveries = 0; recoveries < 2; recoveries++) {
      frontier.advance(Duration.ofSeconds(9));
      assertThat(stubs.get()).isEmpty();
      frontier.recover();
      assertThat(stubs.get()).isEmpty();
    }
    frontier.advance(Duration.ofSeconds(10));
    assertThat(stubs.get()).containsExactly(OTHER);
  }

  @Test
  void blockingAndPausingStopLeasesButNotPuts() throws Exception {
    stubs.api.setActive(Active.newBuilder().setState(false).build());
    stubs.put(discovered(PAGE));
    frontier.recover();
    assertThat(stubs.api.getActive(Local.getDefaultInstance()).getState()).isFalse();
    assertThat(stubs.get()).isEmpty();
    stubs.api.setActive(Active.newBuilder().setState(true).build());
    BlockQueueParams.Builder block = BlockQueueParams.newBuilder().setKey("a.example");
    stubs.api.blockQueueUntil(block.setTime(Dates.today() + 3600).build());
    assertThat(stubs.get()).isEmpty();
    assertThat(stubs.api.listQueues(Pagination.getDefaultInstance()).getValuesList()).isEmpty();
    stubs.api.blockQueueUntil(block.setTime(0).build());
    assertThat(stubs.get()).containsExactly(PAGE);
  }

  @Test
  void aCrawlersRetryDoesNotUndoALaterCompletion() throws Exception {
    URLItem again = known(PAGE, 1).toBuilder().setID("first fetch").build();
    stubs.put(again);
    assertThat(stubs.get()).containsExactly(PAGE);
    stubs.put(known(PAGE, Dates.today() + 3600), again);
    frontier.advance(Duration.ofMinutes(5));
    assertThat(stubs.get()).isEmpty();
  }

  @Test
  void queuesAreListedCountedAndDeleted() throws Exception {
    putHosts(25, 2);
    stubs.put(known("http://host0/0", 0), known("http://host0/1", 0), known("http://host1/0", 0));
    stubs.get(GetParams.newBuilder().setKey("host2"));
    List<String> keys = new ArrayList<>();
    for (int start = 0; start < 30; start += 10) {
      Pagination page = Pagination.newBuilder().setStart(start).setSize(10).build();
      keys.addAll(stubs.api.listQueues(page).getValuesList());
    }
    assertThat(keys).hasSize(24).doesNotHaveDuplicates().doesNotContain("host0");
    assertThat(stubs.api.getStats(QueueWithinCrawlParams.getDefaultInstance()))
        .isEqualTo(
            Stats.newBuilder()
                .setSize(47)
                .setInProcess(2)
                .setNumberOfQueues(25)
                .putCounts("completed", 3)
                .putCounts("active_queues", 24)
                .setCrawlID("DEFAULT")
                .build());
    QueueWithinCrawlParams queue = QueueWithinCrawlParams.newBuilder().setKey("host2").build();
    assertThat(stubs.api.deleteQueue(queue).getValue()).isEqualTo(2);
    assertThat(stubs.api.countURLs(CountUrlParams.getDefaultInstance()).getValue()).isEqualTo(48);
  }

  @Test
  void aFilteredCountGoesOnOverSeveralRounds() throws Exception {
    putHosts(1, 45_000);
    CountUrlParams threes =
        CountUrlParams.newBuilder().setFilter("T0/3").setIgnoreCase(true).build();
    assertThat(stubs.api.countURLs(threes).getValue()).isEqualTo(11_111);
  }

  @Test
  void everyCallOfTheApiIsServed() {
    assertThat(FrontierService.class.getDeclaredMethods())
        .extracting(method -> method.getName().toLowerCase(Locale.ROOT))
        .containsAll(
            URLFrontierGrpc.getServiceDescriptor().getMethods().stream()
                .map(method -> method.getBareMethodName().toLowerCase(Locale.ROOT))
                .toList());
    assertThat(stubs.api.listNodes(Empty.getDefaultInstance()).getValuesList())
        .containsExactly(stubs.address);
    LogLevelParams.Builder level = LogLevelParams.newBuilder().setLevel(LogLevelParams.Level.INFO);
    stubs.api.setLogLevel(level.setPackage("crawlercommons.urlfrontier").build());
    assertThatThrownBy(() -> stubs.api.setLogLevel(level.setPackage("io.grpc").build()))
        .hasMessageStartingWith("INVALID_ARGUMENT");
  }

  @Test
  void listingCanBeLoadedIntoAnotherFrontier() throws Exception {
    putHosts(2, 5000);
    URLInfo labelled =
        URLInfo.newBuilder()
            .setUrl("http://a/")
            .setKey("own key")
            .putMetadata("depth", StringList.newBuilder().addValues("2").build())
            .build();
    stubs.put(
        known("http://host0/0", 0),
        known("http://host1/0", 4_000_000_000L),
        Stubs.discovered(labelled));
    ListUrlParams all = ListUrlParams.newBuilder().setSize(Integer.MAX_VALUE).build();
    List<URLItem> listed = list(stubs, all);

    assertThat(listed).hasSize(10_001);
    assertThat(list(stubs, all.toBuilder().setStart(9_000).setSize(0).build()))
        .isEqualTo(listed.subList(9_000, 9_100));
    assertThat(
            list(
                stubs, all.toBuilder().setFilter("T1/29").setIgnoreCase(true).setStart(11).build()))
        .hasSize(100);
    assertThat(list(stubs, all.toBuilder().setKey("own key").build()))
        .singleElement()
        .matches(
            item -> item.getKnown().getInfo().getMetadataMap().equals(labelled.getMetadataMap()));
    try (Stubs other = new Stubs(new FakeFrontier(3))) {
      for (int from = 0; from < listed.size(); from += 1000) {
        other.put(
            listed.subList(from, Math.min(from + 1000, listed.size())).toArray(URLItem[]::new));
      }
      assertThat(Set.copyOf(list(other, all))).isEqualTo(Set.copyOf(listed));
      assertThat(other.get()).hasSize(10_001 - 2);
    }
  }

  @Test
  void listingThatIsNotReadHoldsAboutOnePage() throws Exception {
    String padding = "x".repeat(10_000);
    // In small streams: put() reads acknowledgements last, and each one repeats its long URL.
    for (int from = 0; from < 3000; from += 20) {
      stubs.put(
          IntStream.range(from, from + 20)
              .mapToObj(i -> Stubs.discovered("http://a/" + i + padding))
              .toArray(URLItem[]::new));
    }
    Iterator<URLItem> listing =
        stubs.api.listURLs(ListUrlParams.newBuilder().setSize(Integer.MAX_VALUE).build());
    listing.next();

    // Other calls are served meanwhile, and give the listing time to run ahead if it were able to.
    for (int call = 0; call < 200; call++) {
      assertThat(stubs.api.countURLs(CountUrlParams.getDefaultInstance()).getValue())
          .isEqualTo(3000);
      assertThat(stubs.server.heldBytes()).isLessThan(8 << 20);
    }
    assertThat(listing).toIterable().hasSize(2999);
  }

  @Test
  void statusOfAUrlIsItsDateOrNotFound() throws Exception {
    stubs.put(
        Stubs.discovered("http://A/new"), known("http://a/done", 0), known("http://a/later", 77));
    assertThat(Stream.of("http://A/new", "http://a/done", "http://a/later"))
        .map(url -> status(url).getKnown().getRefetchableFromDate())
        .containsExactly(1L, 0L, 77L);
    assertThatThrownBy(() -> status("http://a/other")).hasMessageStartingWith("NOT_FOUND");
    assertThatThrownBy(() -> status("no URL")).hasMessageStartingWith("NOT_FOUND");
  }

  @Test
  void crawlsAreListedLimitedAndDeleted() throws Exception {
    putHosts(9, 4);
    stubs.put(
        Stubs.discovered(URLInfo.newBuilder().setUrl("http://host0/0").setCrawlID("news").build()));
    stubs.api.setCrawlLimit(CrawlLimitParams.newBuilder().setKey("host0").setLimit(3).build());
    assertThat(stubs.get(GetParams.newBuilder().setKey("host0"))).hasSize(3);
    assertThat(stubs.api.listCrawls(Local.getDefaultInstance()).getValuesList())
        .containsExactly("DEFAULT", "news");

    DeleteCrawlMessage delete = DeleteCrawlMessage.newBuilder().setValue("DEFAULT").build();
    assertThat(stubs.api.deleteCrawl(delete).getValue()).isEqualTo(36);
    assertThat(stubs.api.listCrawls(Local.getDefaultInstance()).getValuesList())
        .containsExactly("news");
    assertThat(stubs.get()).containsExactly("http://host0/0");
  }

  private URLItem status(String url) {
    return stubs.api.getURLStatus(URLStatusRequest.newBuilder().setUrl(url).build());
  }

  private static List<URLItem> list(Stubs frontier, ListUrlParams wanted) {
    List<URLItem> items = new ArrayList<>();
    frontier.api.listURLs(wanted).forEachRemaining(items::add);
    return items;
  }

  private void putHosts(int hosts, int each) throws Exception {
    stubs.put(
        IntStream.range(0, hosts * each)
            .mapToObj(i -> discovered("http://host" + i % hosts + "/" + i / hosts))
            .toArray(URLItem[]::new));
  }
}
