package tessera.frontier;

import java.net.URL;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tessera.api.Codec;
import tessera.api.Partition;
import tessera.frontier.FrontierTables.Settings;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Command.Lease;
import tessera.frontier.protocol.Command.Wanted;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * One partition of a frontier. It is built from the tables after each recovery, which reads the
 * queues, the leases and the dates, but not the URLs.
 */
final class FrontierPartition {
  /**
   * Crawlers may ask for everything, and many at once, but all of a round's answers travel in one
   * message, and what does not fit there is done again. So a partition puts off further large
   * answers once it has filled its share of this.
   */
  private static final long ROUND_ANSWER_BYTES = 12 << 20;

  private static final Codec<Url> URL = Codec.ofRecord(Url.class);

  private final Function<Partition, RoundWrites> tables;
  private final long shareBytes;
  private final long settingsKey;
  final Queues queues;
  private final Leases leases;
  private final QueueScheduler queueScheduler;
  private final RankOrder order;
  private final DeduplicationLog deduplicationLog;
  private Settings settings;
  private long answeredBytes;
  private boolean listedThisRound;

  FrontierPartition(Function<Partition, RoundWrites> tables, RankOrder order, Partition partition) {
    this.order = order;
    this.tables = tables;
    shareBytes = ROUND_ANSWER_BYTES / partition.count();
    RoundWrites round = tables.apply(partition);
    settingsKey = FrontierTables.key(partition.index(), 0);
    settings = round.settings().get(settingsKey).orElse(Settings.INITIAL);
    queues = new Queues(round, partition.index(), partition.count());
    leases = new Leases(round, queues);
    deduplicationLog = new DeduplicationLog(round, partition.index());
    queueScheduler = new QueueScheduler(settings.delaySeconds(), round.nanos());
    queues.all().forEach(queueScheduler::file);
  }

  List<Answer> handle(Partition partition, List<Envelope> envelopes) {
    RoundWrites round = tables.apply(partition);
    leases.expire(round, (held, date) -> reschedule(round, held, date));
    order.beginRound(partition);
    answeredBytes = 0;
    listedThisRound = false;
    List<Answer> answers = new ArrayList<>();
    for (Envelope envelope : envelopes) {
      answers.add(
          envelope.partitions() == partition.count()
              ? envelope
                  .open()
                  .map(command -> hasNumbersFor(command) ? run(round, command) : new Answer.Full())
                  .orElseGet(Answer.Unreadable::new)
              : new Answer.Resized(partition.count()));
    }
    order.endRound(round, queues.unsaved);
    queues.save(round);
    round.flush();
    return answers;
  }

  private void reschedule(RoundWrites round, Leases.Held ended, long date) {
    ended.queue().scheduled.add(round, ended.slot(), date);
    queueScheduler.file(ended.queue());
  }

  private boolean hasNumbersFor(Command command) {
    return switch (command) {
      case Command.Put put ->
          queues.canAdd(put.items().stream().map(item -> item.url().queue()).toList());
      case Command.Once(_, _, Change.Delay delay) -> queues.canAdd(List.of(delay.queue()));
      case Command.Once(_, _, Change.Block block) -> queues.canAdd(List.of(block.queue()));
      case Command.Once(_, _, Change.Limit limit) -> queues.canAdd(List.of(limit.queue()));
      default -> true;
    };
  }

  private Answer run(RoundWrites round, Command command) {
    return switch (command) {
      case Command.Put put -> putAll(round, put);
      case Command.Lease lease ->
          settings.active()
              ? ifRoom(new LeaseBatch(round, lease)::make)
              : new Answer.Leased(List.of(), 0, false, 0);
      case Command.Delivered(long token, long termMillis) ->
          new Answer.Done(leases.shorten(round, token, termMillis));
      case Command.Extend extend -> new Answer.Done(extend(round, extend));
      case Command.BeginChange _ -> new Answer.Done(deduplicationLog.nextSerial());
      case Command.Once once ->
          deduplicationLog.once(round, once, () -> make(round, once.change()));
      case Command.Total total -> QueueQueries.total(queues, total);
      case Command.ListQueues list -> ifRoom(() -> QueueQueries.list(queues, list));
      case Command.Search search -> QueueQueries.search(round, queues, search);
      case Command.ListUrls list -> listUrls(round, list);
      case Command.Find find -> ifRoom(() -> QueueQueries.find(round, queues, find));
      case Command.AreFormer(List<QueueName> keys) ->
          new Answer.Former(keys.stream().filter(round.isFormerKey()).toList());
      case Command.ListCrawls list -> ifRoom(() -> QueueQueries.crawls(queues, list, shareBytes));
      case Command.IsActive _ -> new Answer.Activity(settings.active());
    };
  }

  /** The queues do not rest meanwhile, or one crawler that does not read would stop all others. */
  private int extend(RoundWrites round, Command.Extend asked) {
    long millis = asked.termMillis() + asked.graceMillis();
    return leases.renew(round, new Leases.Saved(asked.token(), millis, 0)).size();
  }

  private Answer ifRoom(Supplier<Answer> bulky) {
    if (answeredBytes >= shareBytes) {
      return new Answer.Later();
    }
    Answer answer = bulky.get();
    answeredBytes += Answer.CODEC.encode(answer).length;
    return answer;
  }

  /**
   * One page a round, outside the share: a page can be larger than that, and would delay leases.
   */
  private Answer listUrls(RoundWrites round, Command.ListUrls list) {
    if (listedThisRound) {
      return new Answer.Later();
    }
    listedThisRound = true;
    return QueueQueries.listUrls(round, queues, list);
  }

  private Answer putAll(RoundWrites round, Command.Put asked) {
    List<Integer> deferred = new ArrayList<>();
    List<Integer> refused = new ArrayList<>();
    for (int at = 0; at < asked.items().size(); at++) {
      Command.Item item = asked.items().get(at);
      if (deduplicationLog.mayBeDeletedSince(item.url().queue(), asked.began())) {
        deferred.add(at);
      } else if (put(round, item, asked.today()) == Outcome.REFUSED) {
        refused.add(at);
      }
    }
    return deferred.isEmpty() && refused.isEmpty()
        ? new Answer.Done(asked.items().size())
        : new Answer.Deferred(deferred, refused, deduplicationLog.nextSerial());
  }

  /** What an item's completion does to its queue. */
  private enum Outcome {
    UNCHANGED,
    MOVED,
    REFUSED
  }

  private Outcome put(RoundWrites round, Command.Item item, long today) {
    Queue queue = queues.findOrAdd(round, item.url().queue());
    int known = queue.members.count();
    int slot = queue.discover(round, item.url());
    Outcome outcome =
        item.completion().isPresent()
            ? complete(round, queue, slot, item, today)
            : Outcome.UNCHANGED;
    if (outcome == Outcome.MOVED || queue.members.count() > known) {
      changed(queue);
    }
    return outcome;
  }

  /** Applies an item's completion unless that is unsafe. */
  private Outcome complete(
      RoundWrites round, Queue queue, int slot, Command.Item item, long today) {
    Completion completion = item.completion().orElseThrow();
    StoredUrl before = queue.stored(round, slot);
    if (before.hasApplied(completion) || before.endangeredBy(completion, today)) {
      return Outcome.UNCHANGED;
    }
    StoredUrl after = before.completed(completion, item.url().metadata(), today);
    if (after.completions().overflows(today)) {
      if (completion.hasOwnId()) {
        // The row may have noted the hour from which it waits for room.
        round
            .urls()
            .replace(queue.key(slot), before.remembering(after.completions().withoutNewest(false)));
        return Outcome.REFUSED;
      }
      // Without an id a repeat may postpone or finish the URL anyway, so forgetting breaks no
      // promise.
      after = after.remembering(after.completions().withoutNewest(true));
    }
    if (before.mayBeRepeat(completion) && leases.holds(queue, slot)) {
      // The lease may be from a controller whose clock is ahead, so no date shows it is over.
      round.urls().replace(queue.key(slot), after);
      leases.postpone(round, queue, slot, after.date());
      return Outcome.UNCHANGED;
    }
    queue.complete(round, slot, before, after, leases.end(round, queue, slot));
    return Outcome.MOVED;
  }

  private long make(RoundWrites round, Change change) {
    switch (change) {
      case Change.Delay(QueueName name, long seconds) ->
          change(round, name, queue -> queue.delaySeconds = seconds);
      case Change.Block(QueueName name, long date) ->
          change(round, name, queue -> queue.blockedUntil = date);
      case Change.DefaultDelay(long seconds) -> {
        set(round, new Settings(settings.active(), seconds));
        queueScheduler.setDefaultDelay(seconds);
      }
      case Change.Activate(boolean active) ->
          set(round, new Settings(active, settings.delaySeconds()));
      case Change.Limit(QueueName name, long urls) ->
          change(round, name, queue -> setLimit(round, queue, urls));
      case Change.Delete(QueueName name) -> {
        return delete(round, queues.find(name).stream().toList());
      }
      case Change.DeleteAs(QueueName spelt) -> {
        return queues.find(spelt.asHost()).map(queue -> deleteAs(round, queue, spelt)).orElse(0L);
      }
      case Change.DeleteCrawl(String crawl) -> {
        return delete(round, queues.select(crawl, Optional.empty()).toList());
      }
    }
    return 0;
  }

  private void change(RoundWrites round, QueueName name, Consumer<Queue> change) {
    Queue queue = queues.findOrAdd(round, name);
    change.accept(queue);
    changed(queue);
  }

  private static void setLimit(RoundWrites round, Queue queue, long urls) {
    if (urls > 0) {
      round.limits().replace(queue.key(0), urls);
    } else if (queue.limit > 0) {
      round.limits().remove(queue.key(0));
    }
    queue.limit = Math.max(0, urls);
  }

  /** Returns how many of their URLs were still to be fetched. */
  long delete(RoundWrites round, List<Queue> deleted) {
    for (Queue queue : deleted) {
      setLimit(round, queue, 0);
      queues.delete(queue);
      queueScheduler.file(queue);
    }
    if (deleted.stream().anyMatch(queue -> queue.leased > 0)) {
      leases.endDeleted(round);
    }
    return deleted.stream().mapToLong(Queue::open).sum();
  }

  private long deleteAs(RoundWrites round, Queue queue, QueueName spelt) {
    return round.isFormerKey().test(spelt)
        ? remove(round, queue, url -> HostKeys.spelling(url.text()).equals(spelt.key()), true)
        : delete(round, List.of(queue));
  }

  /**
   * Removes some of a queue's URLs, and returns how many of them were still to be fetched.
   *
   * @param queueToo whether the queue goes with its last URL
   */
  long remove(RoundWrites round, Queue queue, Predicate<Url> which, boolean queueToo) {
    BitSet positions = new BitSet();
    for (int at = 0; at < queue.members.count(); at++) {
      positions.set(
          at, which.test(queue.stored(round, queue.members.slot(round, at)).in(queue.name)));
    }
    if (positions.isEmpty()) {
      return 0;
    } else if (queueToo && positions.cardinality() == queue.members.count()) {
      return delete(round, List.of(queue));
    }
    int open = queue.open();
    queue.remove(round, positions, slot -> leases.end(round, queue, slot));
    changed(queue);
    return open - queue.open();
  }

  /**
   * Takes in what another queue held. Of two settings, or two states of a URL, the stricter wins.
   */
  void adopt(RoundWrites round, QueueTransfer transfer) {
    Queue queue = queues.findOrAdd(round, transfer.to());
    queue.delaySeconds = Math.max(queue.delaySeconds, transfer.delaySeconds());
    queue.blockedUntil = Math.max(queue.blockedUntil, transfer.blockedUntil());
    queue.everLeased |= transfer.everLeased();
    if (transfer.limit() > 0 && (queue.limit == 0 || transfer.limit() < queue.limit)) {
      setLimit(round, queue, transfer.limit());
    }
    for (UrlState arrived : transfer.urls()) {
      int slot = queue.discover(round, arrived.url().in(queue.name));
      UrlState before = UrlState.of(round, queue, slot);
      UrlState after = before.merge(arrived);
      if (!after.isFresh()) {
        queue.leaveState(round, slot, before.url(), leases.end(round, queue, slot));
        queue.enterState(round, slot, after.url(), after.due());
        after.lease().ifPresent(lease -> leases.grant(round, queue, slot, lease));
      }
    }
    changed(queue);
  }

  private void set(RoundWrites round, Settings newSettings) {
    settings = newSettings;
    round.settings().replace(settingsKey, settings);
  }

  private void changed(Queue queue) {
    queues.changed(queue);
    queueScheduler.file(queue);
  }

  /**
   * Gathers the answer to one {@link Lease}, and never goes over its room. It stops at a URL that
   * does not fit. If that is the first, it stays first, and the answer says how much room to ask
   * again with.
   */
  private final class LeaseBatch {

    private final RoundWrites round;
    private final Lease asked;
    private final Wanted wanted;
    private final Leases.Saved lease;
    private final List<Url> urls = new ArrayList<>();
    private long roomBytes;
    private int servedQueues;

    /** The size of the URL that did not fit, once one has not. */
    private int leftOutBytes;

    LeaseBatch(RoundWrites round, Lease asked) {
      roomBytes = Math.max(shareBytes, asked.roomBytes());
      this.round = round;
      this.asked = asked;

      wanted = asked.wanted();
      lease = new Leases.Saved(asked.token(), wanted.termMillis() + asked.graceMillis(), 0);
    }

    Answer.Leased make() {
      queueScheduler.advance(round.nanos(), asked.today());
      takeBackWhatWouldBreakADelay();
      List<Leases.Held> renewed = leases.renew(round, lease);
      boolean more = false;
      if (!renewed.isEmpty()) {
        // They fitted before, unless a repeated completion has put larger metadata back since.
        for (int at = 0; at < renewed.size() && !full(); at++) {
          Queue queue = renewed.get(at).queue();
          include(queue.stored(round, renewed.get(at).slot()).in(queue.name));
        }
        renewed.stream().map(Leases.Held::queue).distinct().forEach(this::served);
      } else if (wanted.key().isPresent()) {
        queues
            .select(wanted.crawl().orElse(""), wanted.key())
            .filter(this::canGive)
            .forEach(this::takeFrom);
      } else {
        more = takeInTurns();
        if (wanted.crawl().isEmpty() && !(full() && urls.isEmpty())) {
          queueScheduler.nextCrawl();
        }
      }
      return new Answer.Leased(urls, servedQueues, more, urls.isEmpty() ? leftOutBytes : 0);
    }

    /**
     * While an answer was late, its queues may have rested and given URLs to another. A renewal
     * would then reach its crawler within that other answer's delay. After a recovery it is not
     * known which came last.
     */
    private void takeBackWhatWouldBreakADelay() {
      OptionalLong own = OptionalLong.of(asked.token());
      for (Leases.Held held : leases.undelivered(round, lease)) {
        Queue queue = held.queue();
        if (queue.lastToken.equals(own) || !queueScheduler.isResting(queue)) {
          queue.lastToken = own;
        } else {
          queue.contested = queue.lastToken.isPresent();
          leases.takeBack(round, held, (ended, date) -> reschedule(round, ended, date));
        }
      }
    }

    /** Returns whether a queue that could give was left out for the number asked for. */
    private boolean takeInTurns() {
      for (SequencedSet<Queue> ready : queueScheduler.ready(wanted.crawl())) {
        for (int turns = ready.size(); turns > 0 && !full(); turns--) {
          Queue queue = ready.getFirst();
          if (canGive(queue)) {
            if (servedQueues >= asked.queues()) {
              return true;
            }
            if (takeFrom(queue) == 0 && full()) {
              return false;
            }
          }
          queueScheduler.fileLast(queue);
        }
      }
      return false;
    }

    private boolean canGive(Queue queue) {
      queue.contested &= queue.leased > 0;
      return queueScheduler.file(queue)
          && !queue.contested
          && queue.leased < wanted.perQueue()
          && !queue.isAtLimit();
    }

    /** Returns how many URLs it leased. */
    private int takeFrom(Queue queue) {
      int taken = 0;
      for (; queue.leased < wanted.perQueue() && !queue.isAtLimit(); taken++) {
        Optional<Queue.Next> next = queue.next(round, asked.today(), order);
        if (next.isEmpty() || !include(next.get().url())) {
          break;
        }
        queue.take(round, next.get());
        leases.grant(round, queue, next.get().slot(), lease);
      }
      if (taken > 0) {
        queue.lastToken = OptionalLong.of(asked.token());
        served(queue);
      }
      return taken;
    }

    /** Adds a URL to the answer, and says whether it fitted. */
    private boolean include(Url url) {
      int bytes = URL.encode(url).length;
      if (bytes > roomBytes) {
        leftOutBytes = bytes;
        return false;
      }
      roomBytes -= bytes;
      return urls.add(url);
    }

    private void served(Queue queue) {
      servedQueues++;
      queue.everLeased = true;
      long delivered = round.nanos() + TimeUnit.MILLISECONDS.toNanos(asked.graceMillis());
      queue.restingSinceNanos = Math.max(queue.restingSinceNanos, delivered);
      changed(queue);
    }

    private boolean full() {
      return leftOutBytes > 0;
    }
  }
}
