package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/** One partition with far more queues than it keeps in memory, which is 64 among so many. */
class ManyQueuesTest {
  private static final int PARTITIONS = 512;
  private static final long TERM_MILLIS = 1L << 32;
  private static final long LEASED = -1;
  private static final long FRESH = 1;
  private static final List<String> TABLES =
      List.of("urls", "pages", "tails", "dates", "leases", "queue keys", "named queues", "crawls");

  private static final class Host {
    final Map<String, Long> dates = new HashMap<>();
    long delay = -1;
    long blockedUntil;
    Optional<Long> servedAt = Optional.empty();
  }

  private final FakeFrontier frontier = new FakeFrontier(PARTITIONS);
  private final Map<String, Host> model = new TreeMap<>();
  private long defaultDelay = 1;
  private long seconds;
  private long today = 1_000_000;
  private int tokens;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void leasesDelaysAndListsFollowTheModel(int seed) {
    Random random = new Random(seed);
    int leased = 0;
    for (int step = 0; step < 1500; step++) {
      String key = anyHost(random);
      switch (random.nextInt(12)) {
        case 0, 1 -> put(random, Optional.empty());
        case 2, 3, 4 -> put(random, Optional.of(today));
        case 5, 6 -> leased += leaseAll();
        case 7 -> pass(random.nextInt(4), random.nextInt(12) - 3);
        case 8 -> setDelay(random, key);
        case 9 -> {
          host(key).blockedUntil = today + random.nextInt(30);
          change(new Change.Block(queue(key), host(key).blockedUntil));
        }
        case 10 -> checkLists(random);
        default -> {
          model.remove(key);
          change(new Change.Delete(queue(key)));
        }
      }
    }
    assertThat(leased).isGreaterThan(10_000);

    change(new Change.DeleteCrawl("crawl"));
    for (int round = 0; round < 100; round++) {
      frontier.recover();
      run(new Command.IsActive());
    }
    assertThat(TABLES).allMatch(table -> frontier.entries(table) == 0);
    assertThat(frontier.entries("nodes")).as("only free numbers are left").isLessThan(200);
  }

  @Test
  void everyQueueHasItsTurnBeforeAnyHasASecondAndAlternatesNewUrlsWithDueOnes() {
    change(new Change.DefaultDelay(0));
    List<Command.Item> items = new ArrayList<>();
    for (int host = 0; host < 2000; host++) {
      items.add(item("http://h" + host + "/new-1", Optional.empty()));
      items.add(item("http://h" + host + "/new-2", Optional.empty()));
      items.add(item("http://h" + host + "/due", Optional.of(5L)));
    }
    run(new Command.Put(items, today));

    for (String page : List.of("/new-1", "/due", "/new-2")) {
      List<String> leased = new ArrayList<>();
      for (int call = 0; call < 20; call++) {
        List<String> urls = lease(100, 1);
        leased.addAll(urls);
        run(new Command.Put(urls.stream().map(url -> item(url, Optional.of(0L))).toList(), today));
      }
      assertThat(leased)
          .isEqualTo(IntStream.range(0, 2000).mapToObj(host -> "http://h" + host + page).toList());
    }
  }

  @Test
  void datedUrlsOfALargeQueueComeOldestFirst() {
    change(new Change.DefaultDelay(0));
    List<Long> dates = new Random(1).longs(5000, 2, today).distinct().boxed().toList();
    run(
        new Command.Put(
            dates.stream().map(date -> item("http://h/" + date, Optional.of(date))).toList(),
            today));
    frontier.recover();

    assertThat(lease(1, 10_000))
        .isEqualTo(dates.stream().sorted().map(date -> "http://h/" + date).toList());
  }

  @Test
  void delayThatWasOverDoesNotStartAgainAfterARecovery() {
    change(new Change.DefaultDelay(100));
    run(new Command.Put(List.of(item("http://a/1", Optional.empty())), today));
    assertThat(lease(9, 9)).hasSize(1);
    pass(100, 0);
    run(new Command.Put(List.of(item("http://a/2", Optional.empty())), today));
    frontier.recover();

    assertThat(lease(9, 9)).containsExactly("http://a/2");
  }

  @Test
  void firstLeaseAfterARecoveryReadsFewRowsHoweverManyUrlsWereLoaded() {
    List<Command.Item> items = new ArrayList<>();
    for (int page = 0; page < 20_000; page++) {
      String host = page % 2 == 0 ? "large" : "h" + page;
      items.add(item("http://" + host + "/" + page, Optional.of(today + 1 + page)));
    }
    items.add(item("http://large/new", Optional.empty()));
    run(new Command.Put(items, today));
    frontier.recover();
    frontier.reads = 0;

    assertThat(lease(9, 9)).containsExactly("http://large/new");
    assertThat(run(new Command.ListQueues("crawl", false, 9000, 1, today)))
        .isEqualTo(new Answer.Keys(List.of("h17999"), 10_001));
    assertThat(frontier.reads).isLessThan(50);
  }

  @Test
  void fullFrontierRefusesOnlyNewUrls() {
    Command.Item known = item("http://a/1", Optional.empty());
    run(new Command.Put(List.of(known, item("http://b/1", Optional.empty())), today));
    frontier.whyFull = Optional.of("no room");
    assertThat(lease(9, 9)).hasSize(2);

    List<Command.Item> items =
        List.of(
            known,
            item("http://a/2", Optional.empty()),
            item("http://c/1", Optional.of(5L)),
            item("http://a/1", Optional.of(0L)));
    Answer.Deferred answer = (Answer.Deferred) run(new Command.Put(items, today));

    assertThat(answer.refused()).containsExactly(1, 2);
    assertThat(answer.cause()).endsWith("no room");
    assertThat(change(new Change.Delete(queue("b")))).isEqualTo(new Answer.Done(1));
    assertThat(run(new Command.Total("crawl", Optional.empty())))
        .isEqualTo(new Answer.Totals(0, 0, 1, 1, 0));
  }

  private static String anyHost(Random random) {
    return "h" + (int) Math.pow(3000, random.nextDouble());
  }

  private Host host(String key) {
    return model.computeIfAbsent(key, _ -> new Host());
  }

  private void put(Random random, Optional<Long> around) {
    List<Command.Item> items = new ArrayList<>();
    for (int left = random.nextInt(200); left > 0; left--) {
      String key = anyHost(random);
      String url = "http://" + key + "/" + random.nextInt(2000);
      Optional<Long> date = around.map(it -> random.nextInt(9) == 0 ? 0 : it + random.nextInt(90));
      host(key).dates.putIfAbsent(url, FRESH);
      date.ifPresent(it -> host(key).dates.put(url, it));
      items.add(item(url, date));
    }
    run(new Command.Put(items, today));
  }

  private int leaseAll() {
    List<String> due = new ArrayList<>();
    for (Host host : model.values()) {
      long delay = host.delay < 0 ? defaultDelay : host.delay;
      if (host.blockedUntil <= today
          && host.servedAt.filter(at -> at + delay > seconds).isEmpty()) {
        for (Map.Entry<String, Long> url : host.dates.entrySet()) {
          if (url.getValue() > 0 && url.getValue() <= today) {
            due.add(url.getKey());
            url.setValue(LEASED);
            host.servedAt = Optional.of(seconds);
          }
        }
      }
    }
    assertThat(lease(10_000, 10_000).stream().sorted().toList())
        .isEqualTo(due.stream().sorted().toList());
    return due.size();
  }

  private void pass(int monotonicSeconds, int wallSeconds) {
    seconds += monotonicSeconds;
    today += wallSeconds;
    frontier.advance(Duration.ofSeconds(monotonicSeconds));
  }

  private void setDelay(Random random, String key) {
    if (random.nextInt(4) == 0) {
      defaultDelay = random.nextInt(8);
      change(new Change.DefaultDelay(defaultDelay));
    } else {
      host(key).delay = random.nextInt(8);
      change(new Change.Delay(queue(key), host(key).delay));
    }
  }

  private void checkLists(Random random) {
    boolean inactiveToo = random.nextBoolean();
    List<String> due = new ArrayList<>();
    model.forEach(
        (key, host) -> {
          boolean isOpen = host.dates.values().stream().anyMatch(date -> date != 0);
          if (inactiveToo ? !host.dates.isEmpty() : isOpen && host.blockedUntil <= today) {
            due.add(key);
          }
        });
    List<String> listed = new ArrayList<>();
    for (Answer.Keys page = null; page == null || !page.keys().isEmpty(); ) {
      int take = 1 + random.nextInt(500);
      page =
          (Answer.Keys)
              run(new Command.ListQueues("crawl", inactiveToo, listed.size(), take, today));
      assertThat(page.total()).isEqualTo(due.size());
      listed.addAll(page.keys());
    }
    assertThat(listed.stream().sorted().toList()).isEqualTo(due);

    long found = 0;
    Command.Search search = new Command.Search("crawl", Optional.empty(), "/", false, 0);
    for (Answer.Matches part = new Answer.Matches(0, false, 0); !part.finished(); ) {
      part = (Answer.Matches) run(search.from(part.next()));
      found += part.count();
    }
    Answer.Totals totals = (Answer.Totals) run(new Command.Total("crawl", Optional.empty()));
    assertThat(List.of(found, totals.open() + totals.completed()))
        .containsOnly(model.values().stream().mapToLong(host -> host.dates.size()).sum());
  }

  private List<String> lease(int queues, int perQueue) {
    var wanted = new Command.Wanted(Optional.empty(), Optional.empty(), perQueue, TERM_MILLIS);
    Answer answer = run(new Command.Lease(++tokens, wanted, queues, 0, today, 1 << 24));
    return ((Answer.Leased) answer).urls().stream().map(Url::text).toList();
  }

  private Command.Item item(String url, Optional<Long> date) {
    return new Command.Item(
        new Url(queue(url.split("/", -1)[2]), url, new byte[0]),
        date.map(it -> new Completion(it, ++tokens, tokens)));
  }

  private static QueueName queue(String key) {
    return new QueueName("crawl", key);
  }

  private Answer change(Change change) {
    return run(new Command.Once(++tokens, change));
  }

  private Answer run(Command command) {
    return frontier.call(List.of(Envelope.of(0, PARTITIONS, command))).getFirst();
  }
}
