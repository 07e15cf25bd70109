package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Envelope;

/** A job whose memory has room for few answers in a round. */
class SmallMemoryTest {
  private static final int ROOM_BYTES = 256 << 10;

  private final FakeFrontier frontier = new FakeFrontier(32);
  private final LongAccumulator mostAnsweredBytes = new LongAccumulator(Math::max, 0);

  @ParameterizedTest
  @CsvSource({"2000, 1700, 1.1", "100, 100000, 3.5"})
  void everyUrlIsLeasedInRoundsThatFit(int count, int metadataBytes, double mostRooms)
      throws Exception {
    frontier.replyRoomBytes = ROOM_BYTES;
    List<String> urls = IntStream.range(0, count).mapToObj(i -> "http://host" + i + "/").toList();
    StringList text = StringList.newBuilder().addValues("x".repeat(metadataBytes)).build();
    List<String> leased = new ArrayList<>();

    try (Stubs stubs = new Stubs(this::measuredRound)) {
      stubs.put(
          urls.stream()
              .map(
                  url ->
                      discovered(URLInfo.newBuilder().setUrl(url).putMetadata("t", text).build()))
              .toArray(URLItem[]::new));
      for (List<String> some = stubs.get(); !some.isEmpty(); some = stubs.get()) {
        leased.addAll(some);
      }
    }

    assertThat(leased).containsExactlyInAnyOrderElementsOf(urls);
    assertThat(mostAnsweredBytes.get()).isLessThan((long) (mostRooms * ROOM_BYTES));
  }

  @Test
  void leasesStopAtTheirRoomAndGoOnAsTheyAreCompleted() throws Exception {
    frontier.stateRoomBytes = 16 << 10;
    List<String> urls = IntStream.range(0, 2000).mapToObj(i -> "http://host" + i + "/").toList();
    List<String> leased = new ArrayList<>();
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(urls.stream().map(Stubs::discovered).toArray(URLItem[]::new));
      List<String> some = stubs.get();
      assertThatThrownBy(stubs::get).hasMessageContainingAll("RESOURCE_EXHAUSTED", "leases fill");
      for (; !some.isEmpty(); some = stubs.get()) {
        assertThat(some).hasSizeLessThan(32 * 16);
        leased.addAll(some);
        stubs.put(some.stream().map(url -> Stubs.known(url, 0)).toArray(URLItem[]::new));
      }
    }

    assertThat(leased).containsExactlyInAnyOrderElementsOf(urls);
  }

  @Test
  void newCrawlsAreRefusedAtTheirRoomAndTheOthersGoOn() throws Exception {
    frontier.stateRoomBytes = 16 << 10;
    try (Stubs stubs = new Stubs(frontier)) {
      stubs.put(
          IntStream.range(0, 500)
              .mapToObj(i -> discovered("http://host" + i + "/"))
              .toArray(URLItem[]::new));
      URLInfo.Builder url = URLInfo.newBuilder().setUrl("http://a/");
      List<AckMessage> acks =
          stubs.put(
              IntStream.range(0, 1000)
                  .mapToObj(i -> discovered(url.setCrawlID("crawl" + i).build()))
                  .toArray(URLItem[]::new));

      long stored = acks.stream().filter(ack -> ack.getStatus() == AckMessage.Status.OK).count();
      assertThat(stored).isBetween(1L, 32L * 4);
      assertThat(frontier.entries("urls")).isEqualTo(500 + stored);
      assertThat(stubs.put(discovered("http://b/")).getFirst().getStatus())
          .isEqualTo(AckMessage.Status.OK);
      assertThat(stubs.get()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void noRoundPassesOverAllThatWasCompletedWithoutALease(String key) throws Exception {
    List<String> urls = IntStream.range(0, 60_000).mapToObj(i -> "http://a/" + i).toList();
    LongAccumulator mostReads = new LongAccumulator(Math::max, 0);
    FrontierJob counting =
        envelopes -> {
          long before = frontier.reads;
          List<Answer> answers = frontier.call(envelopes);
          mostReads.accumulate(frontier.reads - before);
          return answers;
        };
    try (Stubs stubs = new Stubs(counting)) {
      for (int from = 0; from < urls.size(); from += 2000) {
        List<String> some = urls.subList(from, from + 2000);
        stubs.put(some.stream().map(Stubs::discovered).toArray(URLItem[]::new));
        stubs.put(discovered("http://a/" + (from + 2000)));
        stubs.put(some.stream().map(url -> Stubs.known(url, 0)).toArray(URLItem[]::new));
      }
      mostReads.reset();

      assertThat(stubs.get(GetParams.newBuilder().setKey(key))).containsExactly("http://a/60000");
    }

    assertThat(mostReads.get()).isLessThan(urls.size() / 2);
  }

  private List<Answer> measuredRound(List<Envelope> envelopes) {
    List<Answer> answers = frontier.call(envelopes);
    mostAnsweredBytes.accumulate(
        answers.stream().mapToLong(answer -> Answer.CODEC.encode(answer).length).sum());
    return answers;
  }
}
