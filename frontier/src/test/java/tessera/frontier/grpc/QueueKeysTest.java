package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;
import static tessera.frontier.grpc.Stubs.known;

import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Pagination;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.Stats;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.formats.urls.HostNames;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

class QueueKeysTest {
  private static final long TOMORROW = Dates.today() + 86_400;

  private int tokens;
  private final FakeFrontier frontier = new FakeFrontier(7);
  private final Stubs stubs = new Stubs(frontier);

  QueueKeysTest() throws IOException {}

  @AfterEach
  void close() {
    stubs.close();
  }

  @Test
  void theSpellingsOfAHostShareAQueue() throws Exception {
    stubs.put(
        discovered("http://möbel.example/1"),
        discovered("http://XN--mbel-5qa.example./2"),
        discovered("http://m%C3%B6bel.example/3"),
        discovered("http://möbel.example\\@other.example/4"),
        withKey("http://www.möbel.example/5", "möbel.example"));
    assertThat(queues()).containsExactly("xn--mbel-5qa.example");
    assertThat(stats("möbel.example.").getSize()).isEqualTo(5);
    assertThat(stubs.api.deleteQueue(named("möbel.example")).getValue()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Shard.One", "1.5", "7", "café", "v1.", "a b.c."})
  void aKeyThatIsNoDomainIsTakenAsItIs(String key) throws Exception {
    stubs.put(withKey("http://a.example/", key));
    assertThat(queues()).containsExactly(key);
  }

  @Test
  void linkWithoutAHostBeforeItsBackslashMakesNoSecondQueue() throws Exception {
    stubs.put(known("http://möbel.example/1", 0));
    stubs.put(discovered("http://\\@möbel.example/"));
    stubs.put(discovered("http://möbel.example/1"));

    assertThat(queues()).containsExactly("xn--mbel-5qa.example");
    assertThat(stubs.get()).containsExactly("http://\\@möbel.example/");
  }

  static Stream<String> spellings() {
    return Stream.of(
        "möbel.example",
        "shop.test.",
        "wiki.",
        "möbel",
        "192.0.2.7.",
        "0300.0.2.7",
        "0xc0000207",
        "3221225991",
        "[2001:db8:0:0::1]",
        "wide\uff0etest",
        "a%2Etest",
        "a.ΟΔΟΣ");
  }

  @ParameterizedTest
  @MethodSource("spellings")
  void upgradeKeepsBlocksDelaysAndLimits(String host) throws Exception {
    String key = host.toLowerCase(Locale.ROOT);
    for (String crawl : List.of("blocked", "delayed", "limited")) {
      store(new QueueName(crawl, key), "http://" + host + "/old", Optional.of(Completion.NEVER));
    }
    change(new QueueName("blocked", key), queue -> new Change.Block(queue, TOMORROW));
    change(new QueueName("delayed", key), queue -> new Change.Delay(queue, 500));
    change(new QueueName("limited", key), queue -> new Change.Limit(queue, 1));
    frontier.upgrade();

    for (String crawl : List.of("blocked", "delayed", "limited")) {
      stubs.put(
          discovered(
              URLInfo.newBuilder()
                  .setCrawlID(crawl)
                  .setUrl("http://" + host + "/" + crawl)
                  .build()));
    }
    assertThat(stubs.get()).containsExactly("http://" + host + "/delayed");
    frontier.advance(Duration.ofSeconds(400));
    assertThat(stubs.get()).isEmpty();
    frontier.advance(Duration.ofSeconds(400));
    assertThat(stubs.get()).containsExactly("http://" + host + "/delayed");
  }

  @ParameterizedTest
  @MethodSource("spellings")
  void leaseFromBeforeAnUpgradeHoldsUntilItIsCompletedUnderItsFormerKey(String host)
      throws Exception {
    String key = host.toLowerCase(Locale.ROOT);
    String url = "http://" + host + "/1";
    store(key, url);
    assertThat(stubs.get()).containsExactly(url);
    frontier.upgrade();

    stubs.put(discovered(url), withKey(url, key));
    frontier.advance(Duration.ofSeconds(10));
    assertThat(stubs.get()).isEmpty();
    assertThat(stats("").getInProcess()).isEqualTo(1);

    URLItem.Builder completion = known(url, 0).toBuilder();
    completion.getKnownBuilder().getInfoBuilder().setKey(key);
    stubs.put(completion.build());
    frontier.advance(Duration.ofHours(1));
    assertThat(stubs.get()).isEmpty();
    assertThat(queues()).containsExactly(HostNames.inUrl(url).orElseThrow());
    assertThat(stats("").getCountsMap()).containsEntry("completed", 1L);
    URLStatusRequest status = URLStatusRequest.newBuilder().setUrl(url).setKey(key).build();
    assertThat(stubs.api.getURLStatus(status).getKnown().getInfo().getKey()).isIn(queues());
  }

  @Test
  void upgradeKeepsABlockThatPrecededItsFirstUrl() throws Exception {
    change(queue("wiki."), queue -> new Change.Block(queue, TOMORROW));
    frontier.upgrade();

    stubs.put(discovered("http://wiki./1"), withKey("http://a.example/", "wiki."));
    assertThat(stubs.get()).isEmpty();
  }

  @Test
  void upgradeLeavesACrawlersOwnWords() {
    List<String> words = List.of("Shard.One", "1.5", "7", "café", "v1.", "v1");
    words.forEach(word -> store(word, "http://a.example/"));
    frontier.upgrade();

    assertThat(queues()).containsExactlyInAnyOrderElementsOf(words);
  }

  @ParameterizedTest
  @CsvSource({"a.test., a.test", "a.test, a.test."})
  void urlThatTwoQueuesHeldKeepsItsStricterState(String strict, String lax) {
    store(strict, "http://a.test./leased");
    assertThat(stubs.get()).hasSize(1);
    store(queue(strict), "http://a.test./finished", Optional.of(Completion.NEVER));
    store(queue(strict), "http://a.test./tomorrow", Optional.of(TOMORROW));
    store(strict, "http://a.test./fresh");
    Stream.of("leased", "finished", "fresh").forEach(page -> store(lax, "http://a.test./" + page));
    store(queue(lax), "http://a.test./tomorrow", Optional.of(5L));
    frontier.upgrade();

    assertThat(queues()).containsExactly("a.test");
    assertThat(stats("a.test").getSize()).isEqualTo(3);
    frontier.advance(Duration.ofSeconds(10));
    assertThat(stubs.get()).containsExactly("http://a.test./fresh");
    frontier.advance(Duration.ofHours(1));
    assertThat(stubs.get())
        .containsExactlyInAnyOrder("http://a.test./fresh", "http://a.test./leased");
  }

  @Test
  void queueTooLargeForOnePassMovesWholeAndInOrderAndOnlyOnce() {
    List<String> urls =
        IntStream.range(0, 700).mapToObj(n -> "http://a.test./" + "x".repeat(8000) + n).toList();
    urls.forEach(url -> store("a.test.", url));

    assertThat(frontier.upgrade()).isGreaterThan(3);
    assertThat(frontier.upgrade()).isEqualTo(1);
    assertThat(frontier.entries("urls")).isEqualTo(urls.size());
    assertThat(frontier.entries("transfers")).isZero();
    assertThat(stubs.api.listURLs(ListUrlParams.newBuilder().setKey("a.test").setSize(999).build()))
        .toIterable()
        .extracting(item -> item.getKnown().getInfo().getUrl())
        .isEqualTo(urls);
  }

  @Test
  void deleteUnderAFormerKeyRemovesOnlyThatSpellingHoweverOftenItIsSent() throws Exception {
    store("shop.test.", "http://shop.test./leased");
    assertThat(stubs.get()).hasSize(1);
    frontier.upgrade();
    List<String> others = IntStream.range(0, 40).mapToObj(n -> "http://shop.test/" + n).toList();
    for (String url : others) {
      stubs.put(discovered(url), known(url.replace("test/", "test./"), 5));
    }

    assertThat(stubs.api.deleteQueue(named("shop.test.")).getValue()).isEqualTo(41);
    assertThat(stubs.api.deleteQueue(named("shop.test.")).getValue()).isZero();
    frontier.recover();
    assertThat(stats("shop.test").getInProcess()).isZero();
    frontier.advance(Duration.ofHours(1));
    assertThat(stubs.get()).isEqualTo(others);
    assertThat(stubs.api.deleteQueue(named("shop.test")).getValue()).isEqualTo(40);
  }

  @Test
  void urlInAnotherHostsQueueMovesWithoutThatHostsSettings() throws Exception {
    store(queue("b.example"), "http://a.example\\@b.example/1", Optional.of(Completion.NEVER));
    store("b.example", "http://b.example/");
    change(queue("b.example"), queue -> new Change.Block(queue, TOMORROW));
    frontier.upgrade();

    stubs.put(
        discovered("http://a.example\\@b.example/1"), discovered("http://a.example\\@b.example/2"));
    assertThat(stats("b.example").getSize()).isEqualTo(1);
    assertThat(stats("b.example").getCountsMap()).containsEntry("completed", 0L);
    assertThat(stats("a.example").getCountsMap()).containsEntry("completed", 1L);
    assertThat(stubs.get()).containsExactly("http://a.example\\@b.example/2");
  }

  private static QueueName queue(String key) {
    return new QueueName("DEFAULT", key);
  }

  private void store(String key, String text) {
    store(queue(key), text, Optional.empty());
  }

  /** As the gateways of earlier releases did. */
  private void store(QueueName queue, String text, Optional<Long> date) {
    Command.Item item =
        new Command.Item(
            new Url(queue, text, new byte[0]), date.map(each -> new Completion(each, 1, 1)));
    send(queue, new Command.Put(List.of(item), 0));
  }

  private void change(QueueName queue, Function<QueueName, Change> change) {
    send(queue, new Command.Once(++tokens, change.apply(queue)));
  }

  private void send(QueueName queue, Command command) {
    Partitions partitions = new Partitions(frontier);
    partitions.ask(partitions.of(queue), command, Answer.Done.class);
  }

  private static URLItem withKey(String url, String key) {
    URLItem.Builder item = discovered(url).toBuilder();
    item.getDiscoveredBuilder().getInfoBuilder().setKey(key);
    return item.build();
  }

  private List<String> queues() {
    return stubs
        .api
        .listQueues(Pagination.newBuilder().setIncludeInactive(true).build())
        .getValuesList();
  }

  private Stats stats(String key) {
    return stubs.api.getStats(named(key));
  }

  private static QueueWithinCrawlParams named(String key) {
    return QueueWithinCrawlParams.newBuilder().setKey(key).build();
  }
}
