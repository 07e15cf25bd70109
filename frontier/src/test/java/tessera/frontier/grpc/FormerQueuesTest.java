package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Codec;
import tessera.frontier.protocol.QueueName;

/** The tables as the formats before 11 had them. */
class FormerQueuesTest {
  record SavedQueue(
      QueueName name,
      int members,
      int[] tail,
      int cursor,
      int fresh,
      int finished,
      long delaySeconds,
      long blockedUntil,
      boolean everLeased,
      boolean deleted) {}

  record SavedUrl(int scheme, String rest, byte[] metadata, long date, long[] marks, long upTo) {}

  record SavedLease(long token, long millis, long date) {}

  record Progress(int queue, int position, int speltAsKey, int sent) {}

  private final FakeFrontier frontier = new FakeFrontier(1);
  @AutoClose private final Stubs stubs = new Stubs(frontier);

  FormerQueuesTest() throws IOException {}

  /** Format 10 had converted the spellings of hosts already. */
  @ParameterizedTest
  @CsvSource({
    "false, 1000000, true",
    "true, 1000000, true",
    "false, 512, true",
    "true, 512, true",
    "true, 512, false"
  })
  void everyStateOfAQueueAndItsUrlsIsKept(boolean isFormat10, long roomBytes, boolean recovers)
      throws Exception {
    long tomorrow = Dates.today() + 86_400;
    if (isFormat10) {
      store("conversion", 0, 0, new Progress(Integer.MAX_VALUE, 0, 0, 0));
    }
    int[] slots = {
      url(0, "a.example", "/leased", -1),
      url(0, "a.example", "/later", 9),
      url(0, "a.example", "/sooner", 8),
      url(0, "a.example", "/tomorrow", tomorrow),
      url(0, "a.example", "/finished", 0),
      url(0, "a.example", "/new", -1)
    };
    store("leases", 0, slots[0], new SavedLease(1, 100_000, 0));
    store("queues", 0, 0, new SavedQueue(name("a.example"), 6, slots, 5, 1, 1, 20, 0, true, false));
    int[] deleted = {url(2, "b.example", "/deleted", 7)};
    store(
        "queues", 2, 0, new SavedQueue(name("b.example"), 1, deleted, 1, 0, 0, -1, 0, true, true));
    int[] page = IntStream.range(0, 16).map(at -> url(5, "b.example", "/" + at, -1)).toArray();
    frontier.store("pages", 5L << 32, Codec.INTS.encode(page));
    frontier.store("limits", 5L << 32, Codec.LONG.encode(2L));
    store(
        "queues",
        5,
        0,
        new SavedQueue(name("b.example"), 16, new int[0], 0, 16, 0, -1, 0, false, false));
    int[] blocked = {url(6, "c.example", "/blocked", -1)};
    store(
        "queues",
        6,
        0,
        new SavedQueue(name("c.example"), 1, blocked, 0, 1, 0, -1, tomorrow, false, false));

    frontier.stateRoomBytes = roomBytes;
    frontier.upgrade(recovers ? frontier::recover : () -> {});
    frontier.stateRoomBytes = Long.MAX_VALUE;
    if (recovers) {
      frontier.recover();
    }

    assertThat(List.of("queues", "limits")).allMatch(table -> frontier.entries(table) == 0);
    assertThat(stubs.get()).containsExactly("http://b.example/0", "http://b.example/1");
    stubs.put(discovered("http://a.example/finished"), discovered("http://b.example/15"));
    for (int host = 0; host < 6; host++) {
      stubs.put(discovered("http://new" + host + ".example/"));
    }
    assertThat(stubs.get()).hasSize(6);
    frontier.advance(Duration.ofSeconds(20));
    assertThat(stubs.get())
        .containsExactly(
            "http://a.example/new", "http://a.example/sooner", "http://a.example/later");
    var stats = stubs.api.getStats(QueueWithinCrawlParams.getDefaultInstance());
    assertThat(List.of(stats.getSize(), stats.getNumberOfQueues(), (long) stats.getInProcess()))
        .containsExactly(28L, 9L, 12L);
    assertThat(frontier.entries("urls")).isEqualTo(29);
  }

  @Test
  void noPassMovesMoreQueuesThanItsRoomHolds() {
    int hosts = 2000;
    for (int host = 0; host < hosts; host++) {
      int[] slots = {url(host, "h" + host, "/", 9)};
      store(
          "queues",
          host,
          0,
          new SavedQueue(name("h" + host), 1, slots, 1, 0, 0, -1, 0, false, false));
    }
    frontier.stateRoomBytes = 100 << 10;
    List<Long> left = new ArrayList<>();

    frontier.upgrade(() -> left.add((long) hosts - frontier.entries("named queues")));

    assertThat(IntStream.range(1, left.size()).mapToLong(at -> left.get(at - 1) - left.get(at)))
        .allMatch(moved -> moved < 100);
    frontier.stateRoomBytes = Long.MAX_VALUE;
    assertThat(stubs.get()).hasSize(hosts);
  }

  /** Stores a URL, and returns its slot. The date is negative if it was never completed. */
  private int url(int queue, String host, String path, long date) {
    int slot = (int) QueueName.hash(queue, "http://" + host + path);
    long[] marks = date < 0 ? new long[0] : new long[] {date << 32};
    store("urls", queue, slot, new SavedUrl(1, path, new byte[0], Math.max(0, date), marks, 0));
    if (date > 0) {
      frontier.store("dates", key(queue, slot), Codec.LONG.encode(date));
    }
    return slot;
  }

  @SuppressWarnings("unchecked")
  private <V extends Record> void store(String table, int upper, int lower, V value) {
    frontier.store(
        table, key(upper, lower), Codec.ofRecord((Class<V>) value.getClass()).encode(value));
  }

  private static long key(int upper, int lower) {
    return (long) upper << 32 | Integer.toUnsignedLong(lower);
  }

  private static QueueName name(String key) {
    return new QueueName("DEFAULT", key);
  }
}
