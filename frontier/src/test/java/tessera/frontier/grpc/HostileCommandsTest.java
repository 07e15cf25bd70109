package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/** What is asked of one partition, of as many as a job can have, never fails the job. */
class HostileCommandsTest {
  private static final int PARTITIONS = 1 << 16;
  private static final long[] EXTREMES = {
    0, 1, 2, -1, 1000, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };
  private static final Command.Wanted ALL =
      new Command.Wanted(Optional.empty(), Optional.empty(), 999, 10_000);

  private final FakeFrontier frontier = new FakeFrontier(PARTITIONS);
  private final Random random = new Random(1);
  private int tokens;

  @Test
  void aPartitionWithNoQueueNumbersLeftRefusesOnlyNewQueues() {
    int most = Integer.MAX_VALUE / PARTITIONS;
    assertThat(put(IntStream.range(0, most).mapToObj(i -> url("c", "host" + i, 0, 0)).toList()))
        .isEqualTo(new Answer.Done(most));
    Url another = url("c", "another", 0, 0);
    assertThat(put(List.of(another, url("c", "yet another", 0, 0)))).isEqualTo(new Answer.Full());
    assertThat(change(new Change.Block(another.queue(), 1))).isEqualTo(new Answer.Full());
    assertThat(put(List.of(url("c", "host0", 1, 0)))).isEqualTo(new Answer.Done(1));
    change(new Change.Delete(new QueueName("c", "host0")));
    assertThat(put(List.of(another))).isEqualTo(new Answer.Done(1));
  }

  @Test
  void aLargeUrlIsNotStarvedByAnotherCrawlsSmallOnes() {
    change(new Change.DefaultDelay(0));
    put(IntStream.range(0, 500).mapToObj(i -> url("small", "a", i, 0)).toList());
    put(List.of(url("large", "b", 0, 5000)));
    assertThat(lease(++tokens, 0).urls()).isNotEmpty();
    Answer.Leased stopped = lease(++tokens, 0);
    assertThat(stopped.urls()).isEmpty();
    assertThat(lease(++tokens, stopped.neededBytes()).urls())
        .extracting(Url::text)
        .containsExactly("http://b/0");
  }

  @Test
  void aRenewalKeepsToItsRoomThoughItsUrlsHaveGrown() {
    Url large = url("c", "a", 0, 5000);
    Completion first = new Completion(5, 1, 1);
    complete(large, first);
    complete(url("c", "a", 0, 0), new Completion(5, 2, 2));
    assertThat(lease(7, 0).urls()).hasSize(1);
    complete(large, first);
    assertThat(lease(7, 0).urls()).isEmpty();
  }

  @Test
  void noNumbersInACommandAreTooExtreme() {
    int leased = 0;
    for (int step = 0; step < 20_000; step++) {
      leased += run(anyCommand()) instanceof Answer.Leased answer ? answer.urls().size() : 0;
      frontier.advance(Duration.ofSeconds(random.nextInt(2)));
      if (random.nextInt(50) == 0) {
        frontier.recover();
      }
    }
    assertThat(leased).isGreaterThan(100);
  }

  private Command anyCommand() {
    Url url =
        url(
            "c" + random.nextInt(2),
            "h" + random.nextInt(3),
            random.nextInt(20),
            random.nextInt(300));
    QueueName queue = url.queue();
    Optional<String> key = sometimes(queue.key());
    Command.Wanted wanted = new Command.Wanted(sometimes(queue.crawl()), key, (int) any(), any());
    Completion completion = new Completion(any(), (int) any(), (int) any());
    return switch (random.nextInt(17)) {
      case 0, 1, 2 -> new Command.Put(List.of(new Command.Item(url, sometimes(completion))), any());
      case 3, 4, 5 ->
          new Command.Lease(random.nextInt(99), wanted, (int) any(), any(), any(), (int) any());
      case 6 -> new Command.Once(++tokens, new Change.Delay(queue, any()));
      case 7 -> new Command.Once(++tokens, new Change.Block(queue, any()));
      case 8 -> new Command.Once(++tokens, new Change.DefaultDelay(any()));
      case 9 -> new Command.Once(++tokens, new Change.Delete(queue));
      case 10 -> new Command.ListQueues(queue.crawl(), false, any(), (int) any(), any());
      case 11 -> new Command.Once(++tokens, new Change.Limit(queue, any()));
      case 12 ->
          new Command.Once(
              ++tokens, new Change.DeleteCrawl(random.nextInt(9) == 0 ? queue.crawl() : ""));
      case 13 ->
          new Command.ListUrls(
              new Command.Search(queue.crawl(), key, random.nextBoolean() ? "" : "1", true, any()),
              any(),
              any());
      case 14 -> new Command.Find(url);
      case 15 -> new Command.ListCrawls(sometimes(queue.crawl()));
      default -> new Command.Search(queue.crawl(), key, "", true, any());
    };
  }

  private long any() {
    return EXTREMES[random.nextInt(EXTREMES.length)];
  }

  private <T> Optional<T> sometimes(T value) {
    return random.nextBoolean() ? Optional.of(value) : Optional.empty();
  }

  private Answer.Leased lease(long token, int roomBytes) {
    return (Answer.Leased) run(new Command.Lease(token, ALL, 999, 0, 9, roomBytes));
  }

  private Answer change(Change change) {
    return run(new Command.Once(++tokens, change));
  }

  private Answer put(List<Url> urls) {
    return run(
        new Command.Put(
            urls.stream().map(url -> new Command.Item(url, Optional.empty())).toList(), 0));
  }

  private void complete(Url url, Completion completion) {
    run(new Command.Put(List.of(new Command.Item(url, Optional.of(completion))), 0));
  }

  private Answer run(Command command) {
    return frontier.call(List.of(Envelope.of(0, PARTITIONS, command))).getFirst();
  }

  private static Url url(String crawl, String host, int page, int metadataBytes) {
    return new Url(
        new QueueName(crawl, host), "http://" + host + "/" + page, new byte[metadataBytes]);
  }
}
