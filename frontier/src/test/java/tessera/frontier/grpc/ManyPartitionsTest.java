package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** So many partitions that each one's share of a round's answers is smaller than a URL may be. */
@Tag("slow")
class ManyPartitionsTest {
  private static final int PARTITIONS = 4000;

  private final FakeFrontier frontier = new FakeFrontier(PARTITIONS);
  private final Stubs stubs = new Stubs(this::callWithinLimits);

  ManyPartitionsTest() throws IOException {}

  @AfterEach
  void close() {
    stubs.close();
  }

  @Test
  void theLargestUrlsAreAllHandedOutAFewAtATime() throws Exception {
    List<String> urls = IntStream.range(0, 220).mapToObj(i -> "http://host" + i + "/").toList();
    stubs.put(urls.stream().map(url -> large(url)).toArray(URLItem[]::new));
    List<String> leased = new ArrayList<>();
    for (List<String> some = stubs.get(); !some.isEmpty(); some = stubs.get()) {
      leased.addAll(some);
    }
    assertThat(leased).containsExactlyInAnyOrderElementsOf(urls);
  }

  @Test
  void aLargeUrlIsGivenToWhoeverAsksForOneQueue() throws Exception {
    stubs.put(large("http://a/"), large("http://b/"));
    assertThat(stubs.get(GetParams.newBuilder().setKey("a"))).containsExactly("http://a/");
    assertThat(stubs.get(GetParams.newBuilder().setMaxQueues(1))).containsExactly("http://b/");
  }

  @Test
  void largeUrlReachesACrawlerThatIsAlwaysBehind() throws Exception {
    stubs.put(large("http://large/"));
    Leasing leasing = new Leasing(new Partitions(this::callWithinLimits), frontier::nanoTime);
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 10_000);
    List<String> leased = new ArrayList<>();
    for (String small : List.of("http://a/", "http://b/")) {
      stubs.put(discovered(small));
      int before = leased.size();
      leasing.lease(
          wanted, PARTITIONS, () -> leased.size() > before, (url, _) -> leased.add(url.text()));
    }
    assertThat(leased).containsExactlyInAnyOrder("http://a/", "http://b/", "http://large/");
  }

  @Test
  void theLongestQuestionReachesEveryPartition() throws Exception {
    String path = "x".repeat(16_000);
    stubs.put(discovered("http://a/" + path), discovered("http://b/"));
    CountUrlParams question = CountUrlParams.newBuilder().setFilter(path).build();
    assertThat(stubs.api.countURLs(question).getValue()).isEqualTo(1);
  }

  /** Fails a call that is too large, or whose answers are, as a cluster does. */
  private List<Answer> callWithinLimits(List<Envelope> envelopes) {
    List<byte[]> requests = envelopes.stream().map(Envelope.CODEC::encode).toList();
    if (new Request.Call("", "", requests).bytes() > Request.Call.MOST_BYTES) {
      throw Status.UNAVAILABLE.withDescription("the call is too large").asRuntimeException();
    }
    List<Answer> answers = frontier.call(envelopes);
    if (answers.stream().map(Answer.CODEC::encode).mapToLong(Reply.Served::bytesOf).sum()
        > Reply.Served.MOST_BYTES) {
      throw Status.UNAVAILABLE.withDescription("the answers are too large").asRuntimeException();
    }
    return answers;
  }

  private static URLItem large(String url) {
    StringList value = StringList.newBuilder().addValues("x".repeat(250_000)).build();
    return discovered(URLInfo.newBuilder().setUrl(url).putMetadata("page", value).build());
  }
}
