package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Partitioner;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/** One URL, whose completions arrive any number of times and however late. */
class RepeatedCompletionTest {
  private static final Url URL = new Url(new QueueName("crawl", "a"), "http://a/", new byte[0]);
  private static final long DAY = 24 * 3600;
  private static final long YEAR = 365 * DAY;

  private final FakeFrontier frontier = new FakeFrontier(1);
  private long today = 1_800_000_000;
  private int tokens;

  @BeforeEach
  void noPoliteness() {
    run(new Command.Once(++tokens, new Change.DefaultDelay(0)));
  }

  @Test
  void copiesOfOneCompletionDoNotPushOutAnEarlierOne() {
    Completion first = complete(today + 5);
    today += 6;
    assertThat(leased()).isTrue();
    Completion last = complete(Completion.NEVER);
    for (int copies = 0; copies < 100; copies++) {
      send(last);
    }
    send(first);
    assertThat(leased()).isFalse();
    complete(first.date());
    assertThat(leased()).as("a new request is not even in doubt").isTrue();
  }

  @Test
  void noRepeatFromALongHistoryFreesTheUrl() {
    List<Completion> history = new ArrayList<>();
    for (int fetch = 0; fetch < 200; fetch++) {
      history.add(complete(today + 5));
      history.forEach(this::send);
      assertThat(leased()).isFalse();
      today += 5;
      assertThat(leased()).isTrue();
      history.forEach(this::send);
      assertThat(leased()).as("its lease holds").isFalse();
    }
    complete(Completion.NEVER);
    frontier.recover();
    history.forEach(this::send);
    assertThat(leased()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whateverTheDatesNoRepeatBringsTheUrlBackEarly(int seed) {
    Random random = new Random(seed);
    List<Completion> history = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      long[] dates = {1, Completion.NEVER, today + random.nextInt(40) - 20, today + YEAR - step};
      history.add(complete(dates[random.nextInt(dates.length)]));
      complete(random.nextBoolean() ? Completion.NEVER : today + 2 * YEAR);
      today += random.nextInt(9) - 3;
      send(history.get(random.nextInt(history.size())));
      today += YEAR;
      assertThat(leased()).isFalse();
      today -= YEAR;
    }
  }

  @Test
  void afterALongHistoryAFetchCanStillBeBroughtForward() {
    for (int fetch = 0; fetch < 20; fetch++) {
      complete(today + YEAR);
      complete(++today);
      assertThat(leased()).isTrue();
    }
  }

  @Test
  void aCrawlerMayAlwaysGiveTheSamePastDate() {
    for (int fetch = 0; fetch < 100; fetch++) {
      Completion atOnce = complete(1);
      assertThat(leased()).isTrue();
      send(atOnce);
      assertThat(leased()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 600})
  void forgottenRepeatWithTheLatestDateEndsNoLease(int fetches) {
    for (int fetch = 0; fetch < fetches; fetch++) {
      put(fetch("fetch " + fetch, 1));
      if (fetch > 256) {
        // Too many to remember, so the lease has to run out.
        frontier.advance(Duration.ofMinutes(2));
      }
      assertThat(leased()).isTrue();
    }

    put(fetch("fetch 0", 1));

    assertThat(leased()).as("its lease holds").isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {Completion.NEVER, 1000})
  void oldRepeatWithALaterDateThanTheUrlHasChangesNothing(long firstDate) {
    put(fetch("first", firstDate));
    for (int fetch = 1; fetch < 20; fetch++) {
      put(fetch("fetch " + fetch, fetch));
      assertThat(leased()).isTrue();
    }

    put(fetch("first", firstDate));

    assertThat(leased()).as("its lease holds").isFalse();
    frontier.advance(Duration.ofMinutes(2));
    assertThat(leased()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {Completion.NEVER, 4_000_000_000L})
  void repeatDoesNotPostponeOrFinishAUrlHoweverOftenThatWasFetchedSince(long firstDate) {
    put(fetch("first", firstDate));
    for (int fetch = 0; fetch < 600; fetch++) {
      put(fetch("fetch " + fetch, 1));
    }

    put(fetch("first", firstDate));

    assertThat(leased()).isTrue();
  }

  @Test
  void repeatDoesNotFinishAUrlThatWasFinishedAndBroughtBackHundredsOfTimes() {
    for (int fetch = 0; fetch < 300; fetch++) {
      put(fetch("end " + fetch, Completion.NEVER));
      put(fetch("again " + fetch, ++today));
    }

    put(fetch("end 0", Completion.NEVER));

    assertThat(leased()).isTrue();
  }

  @Test
  void fullRowFailsFurtherIdsUntilADayHasPassed() {
    for (int fetch = 0; fetch < 1024; fetch++) {
      assertThat(put(fetch("end " + fetch, Completion.NEVER))).isTrue();
    }
    assertThat(put(fetch("again", today))).as("a date that has come needs no room").isTrue();
    frontier.recover();

    today += DAY;
    assertThat(put(fetch("one more", Completion.NEVER))).isFalse();
    assertThat(put(fetch("end 0", Completion.NEVER))).as("a repeat is acknowledged").isTrue();
    assertThat(leased()).isTrue();

    today += 3600;
    assertThat(put(fetch("one more", Completion.NEVER))).isTrue();
    frontier.advance(Duration.ofMinutes(2));
    assertThat(leased()).isFalse();
  }

  @Test
  void completionWithoutAnIdCountsThoughTheRowIsFull() {
    for (int fetch = 0; fetch < 1024; fetch++) {
      put(fetch("end " + fetch, Completion.NEVER));
    }
    put(fetch("again", today));

    assertThat(put(fetch("", Completion.NEVER))).isTrue();
    assertThat(leased()).isFalse();

    put(fetch("once more", today));
    put(fetch("end 0", Completion.NEVER));
    assertThat(leased()).as("it pushed out no other").isTrue();
  }

  @Test
  void crawlerIsAnsweredFailForThatItemAlone() throws Exception {
    for (int fetch = 0; fetch < 1024; fetch++) {
      put(fetch("end " + fetch, Completion.NEVER));
    }
    URLItem other = Stubs.discovered("http://a/other");

    try (Stubs stubs = new Stubs(frontier::call)) {
      assertThat(
              stubs.put(
                  other, fetch("one more", Completion.NEVER), fetch("end 0", Completion.NEVER)))
          .extracting(ack -> ack.getID() + " " + ack.getStatus())
          .containsExactlyInAnyOrder("http://a/other OK", "one more FAIL", "end 0 OK");
    }
  }

  /** Bursts and lulls, with dates that pass meanwhile. Only a day of over 500 may have failures. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noAcknowledgedIdIsForgottenWithinADay(int seed) {
    record Sent(URLItem item, long at) {}
    Random random = new Random(seed);
    List<Sent> acknowledged = new ArrayList<>();
    int mostGap = 1;
    for (int fetch = 0; fetch < 4000; fetch++) {
      if (fetch % 500 == 0) {
        mostGap = seed == 1 ? 0 : List.of(2, 40, 400, 2000).get(random.nextInt(4));
      }
      today += mostGap == 0 ? DAY / 450 : random.nextInt(mostGap);
      long[] dates = {
        Completion.NEVER, Completion.NEVER, today + YEAR, today + 1 + random.nextInt(9000)
      };
      URLItem item = fetch("end " + fetch, dates[random.nextInt(dates.length)]);
      if (put(item)) {
        acknowledged.add(new Sent(item, today));
      } else {
        assertThat(acknowledged)
            .as("lately")
            .filteredOn(each -> each.at > today - 3 * DAY)
            .hasSizeGreaterThan(500);
        assertThat(mostGap).as("450 a day never fail").isPositive();
      }
      List<Sent> recent = acknowledged.stream().filter(each -> each.at >= today - DAY).toList();
      if (!recent.isEmpty()) {
        long before = nextFetch();
        put(recent.get(random.nextInt(Math.min(recent.size(), 20))).item);
        assertThat(nextFetch()).isEqualTo(before);
      }
    }
  }

  @Test
  void aRepeatThroughAControllerWithAnEarlierClockEndsNoLease() {
    Completion completion = complete(today + 4);
    today += 3600;
    assertThat(leased()).isTrue();
    today -= 3600;
    send(completion);
    today += 3600;
    assertThat(leased()).as("its lease holds").isFalse();
    frontier.advance(Duration.ofMinutes(2));
    today -= 3600;
    assertThat(leased()).as("its date holds too").isFalse();
    today += 4;
    assertThat(leased()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {Completion.NEVER, 4_000_000_000L})
  void repeatWithItsOwnIdDoesNotUndoALaterCompletion(long firstDate) {
    put(fetch("first", firstDate));
    put(fetch("second", 1));
    put(fetch("first", firstDate));

    assertThat(leased()).isTrue();
  }

  @Test
  void repeatIsRecognisedWhateverTheOrderOfItsMetadata() {
    put(fetch("first", 1, "depth", "status"));
    assertThat(leased()).isTrue();

    put(fetch("first", 1, "status", "depth"));

    assertThat(leased()).as("its lease holds").isFalse();
  }

  @Test
  void idsWithOneHashCodeAreDifferentFetches() {
    put(fetch("Aa", 1));
    assertThat(leased()).isTrue();

    put(fetch("BB", 1));

    assertThat(leased()).isTrue();
  }

  @Test
  void repeatOfWhatAnEarlierBuildRemembersIsRecognised() {
    long words = (long) "first".hashCode() << 32 ^ 1;
    int stamp = (int) Partitioner.mix(Partitioner.mix(1) + words);
    send(new Completion(1, stamp, stamp));
    assertThat(leased()).isTrue();

    put(fetch("first", 1));

    assertThat(leased()).as("its lease holds").isFalse();
  }

  @Test
  void withoutAnIdAUrlCanBeFinishedTwice() {
    put(fetch("", Completion.NEVER));
    put(fetch("", 1));
    put(fetch("", Completion.NEVER));

    assertThat(leased()).isFalse();
  }

  private static URLItem fetch(String id, long date, String... metadata) {
    URLInfo.Builder info = URLInfo.newBuilder().setUrl(URL.text()).setCrawlID("crawl");
    for (String name : metadata) {
      info.putMetadata(name, StringList.newBuilder().addValues(name).build());
    }
    KnownURLItem.Builder known = KnownURLItem.newBuilder().setRefetchableFromDate(date);
    return URLItem.newBuilder().setID(id).setKnown(known.setInfo(info)).build();
  }

  private long nextFetch() {
    return ((Answer.Page) run(new Command.Find(URL))).urls().getFirst().date();
  }

  /** Whether it was acknowledged. */
  private boolean put(URLItem item) {
    Items.Parsed parsed = Items.parse(item).orElseThrow();
    return run(new Command.Put(List.of(new Command.Item(parsed.url(), parsed.completion())), today))
        instanceof Answer.Done;
  }

  private Completion complete(long date) {
    Completion completion = new Completion(date, ++tokens, tokens);
    send(completion);
    return completion;
  }

  private void send(Completion completion) {
    run(new Command.Put(List.of(new Command.Item(URL, Optional.of(completion))), today));
  }

  private boolean leased() {
    frontier.advance(Duration.ofMillis(1));
    Command.Wanted any = new Command.Wanted(Optional.empty(), Optional.empty(), 9, 60_000);
    return !((Answer.Leased) run(new Command.Lease(++tokens, any, 9, 0, today, 0)))
        .urls()
        .isEmpty();
  }

  private Answer run(Command command) {
    return frontier.call(List.of(Envelope.of(0, 1, command))).getFirst();
  }
}
