package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;
import static tessera.frontier.grpc.Stubs.known;

import crawlercommons.urlfrontier.Urlfrontier.Pagination;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.Stats;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

class QueueKeysTest {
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
  void aQueueThatWasStoredUnderAnotherSpellingKeepsItsUrls() throws Exception {
    store("möbel.example", "http://möbel.example/1");
    frontier.recover();
    assertThat(stubs.get()).containsExactly("http://möbel.example/1");

    stubs.put(known("http://möbel.example/1", 0), discovered("http://möbel.example/2"));
    assertThat(queues()).containsExactly("möbel.example");
    assertThat(stats("möbel.example").getInProcess()).isZero();
    assertThat(stats("möbel.example").getCountsMap()).containsEntry("completed", 1L);
    URLStatusRequest status =
        URLStatusRequest.newBuilder().setUrl("http://möbel.example/2").build();
    assertThat(stubs.api.getURLStatus(status).getKnown().getInfo().getKey())
        .isEqualTo("möbel.example");

    assertThat(stubs.api.deleteQueue(named("möbel.example")).getValue()).isEqualTo(1);
    stubs.put(discovered("http://möbel.example/3"));
    assertThat(queues()).containsExactly("xn--mbel-5qa.example");
  }

  @Test
  void anotherHostsQueueKeepsOnlyTheUrlsThatItHas() throws Exception {
    store("b.example", "http://a.example\\@b.example/1");
    stubs.put(
        known("http://a.example\\@b.example/1", 0), discovered("http://a.example\\@b.example/2"));
    assertThat(stats("b.example").getSize()).isZero();
    assertThat(stats("a.example").getSize()).isEqualTo(1);
    assertThat(stats("a.example").getCountsMap()).containsEntry("completed", 0L);
  }

  /** As the gateways of earlier releases did. */
  private void store(String key, String text) {
    Url url = new Url(new QueueName("DEFAULT", key), text, new byte[0]);
    Partitions partitions = new Partitions(frontier);
    Command put = new Command.Put(List.of(new Command.Item(url, Optional.empty())), 0);
    partitions.ask(partitions.of(url.queue()), put, Answer.Done.class);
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
