package tessera.frontier;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Partition;
import tessera.api.PublishedInput;
import tessera.frontier.FrontierTables.Settings;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * One partition of a frontier. After a recovery it reads the crawls, the leases and their queues,
 * and nothing else until it is asked.
 */
final class FrontierPartition {
  /**
   * Where a partition's trees and counters stand.
   *
   * @param recoveries how many of its objects have saved this
   */
  record Roots(
      Nodes.Saved nodes, Queues.Saved queues, QueueScheduler.Saved clock, long recoveries) {
    static final Roots INITIAL =
        new Roots(Nodes.Saved.INITIAL, Queues.Saved.INITIAL, QueueScheduler.Saved.INITIAL, 0);
  }

  private final FrontierTables tables;
  private final long ownKey;
  private final long recoveries;
  private final Nodes nodes;
  final Queues queues;
  final Leases leases;
  private final QueueScheduler queueScheduler;
  private final RankOrder order;
  private final DeduplicationLog deduplicationLog;
  private Settings settings;
  private Nodes.Saved savedNodes;
  private Queues.Saved savedQueues;
  private Optional<String> whyFull = Optional.empty();

  /** The round in which it was built, until that goes on. */
  private @Nullable RoundWrites firstRound;

  FrontierPartition(FrontierTables tables, Optional<PublishedInput> ranks, Partition partition) {
    this.tables = tables;
    RoundWrites round = tables.open().apply(partition);
    firstRound = round;
    ownKey = FrontierTables.key(partition.index(), 0);
    settings = round.settings().get(ownKey).orElse(Settings.INITIAL);
    Roots roots = round.roots().get(ownKey).orElse(Roots.INITIAL);
    recoveries = roots.recoveries + 1;
    savedNodes = roots.nodes;
    savedQueues = roots.queues;
    KeySpace keys = new KeySpace(partition.index(), partition.count());
    nodes = new Nodes(keys, roots.nodes);
    order = new RankOrder(ranks, nodes, recoveries);
    queueScheduler = new QueueScheduler(roots.clock, settings.delaySeconds(), round.nanos());
    queues = new Queues(round, keys, nodes, queueScheduler, roots.queues);
    leases = new Leases(round, queues);
    deduplicationLog = new DeduplicationLog(round, partition.index());
  }

  RoundWrites beginRound(Partition partition) {
    RoundWrites round = firstRound != null ? firstRound : tables.open().apply(partition);
    firstRound = null;
    queueScheduler.beginRound(round.nanos());
    return round;
  }

  /** A round that has changed nothing writes nothing, not even the clock. */
  void endRound(RoundWrites round) {
    long createdNodes = nodes.saved().nextId() - savedNodes.nextId();
    boolean changed = queues.save(round);
    changed |= nodes.sweep(round, 2 * createdNodes);
    if (changed || !queues.saved().equals(savedQueues)) {
      savedNodes = nodes.saved();
      savedQueues = queues.saved();
      round
          .roots()
          .replace(ownKey, new Roots(savedNodes, savedQueues, queueScheduler.saved(), recoveries));
    }
    round.flush();
  }

  List<Answer> handle(Partition partition, List<Envelope> envelopes) {
    RoundWrites round = beginRound(partition);
    leases.expire(round, (held, date) -> reschedule(round, queues, held, date));
    order.beginRound(partition);
    whyFull = partition.whyFull();
    AnswerRoom room = new AnswerRoom(partition);
    List<Optional<Command>> commands =
        envelopes.stream()
            .map(each -> each.open().filter(_ -> each.partitions() == partition.count()))
            .toList();
    prefetch(round, commands.stream().flatMap(Optional::stream).toList());
    List<Answer> answers = new ArrayList<>();
    for (int at = 0; at < commands.size(); at++) {
      answers.add(
          envelopes.get(at).partitions() == partition.count()
              ? commands
                  .get(at)
                  .map(it -> hasRoomFor(round, it) ? run(round, room, it) : new Answer.Full())
                  .orElseGet(Answer.Unreadable::new)
              : new Answer.Resized(partition.count()));
    }
    order.endRound(round, queues.unsaved);
    endRound(round);
    return answers;
  }

  /** Reads together what the round's items need: their queues, and then their rows. */
  private void prefetch(RoundWrites round, List<Command> commands) {
    List<Command.Item> items = new ArrayList<>();
    for (Command command : commands) {
      if (command instanceof Command.Put put) {
        items.addAll(put.items());
      }
    }
    Iterator<Optional<Queue>> found =
        queues.findAll(round, items.stream().map(item -> item.url().queue()).toList()).iterator();
    List<Long> urls = new ArrayList<>();
    List<Long> completed = new ArrayList<>();
    List<BTree.Path> dates = new ArrayList<>();
    for (Command.Item item : items) {
      Queue queue = found.next().orElse(null);
      if (queue != null) {
        urls.add(queue.firstKey(item.url()));
        if (item.completion().isPresent()) {
          completed.add(urls.getLast());
          var entry = new BTree.Entry(item.completion().get().date(), urls.getLast().intValue());
          dates.add(new BTree.Path(queue.scheduled.byDate, entry));
        }
      }
    }
    round.urls().prefetch(urls.stream());
    round.dates().prefetch(completed.stream());
    BTree.prefetch(round, dates.stream());
  }

  /** Has the URL of a lease that was not completed wait for a date. */
  static void reschedule(RoundWrites round, Queues queues, Leases.Held ended, long date) {
    ended.queue().scheduled.add(round, ended.slot(), date);
    queues.changed(round, ended.queue());
  }

  /** An item whose crawl has no room is refused by itself. */
  private boolean hasRoomFor(RoundWrites round, Command command) {
    return switch (command) {
      case Command.Put put ->
          queues.canAdd(round, put.items().stream().map(item -> item.url().queue()).toList());
      case Command.Once(_, _, Change.Delay delay) -> hasRoomFor(round, delay.queue());
      case Command.Once(_, _, Change.Block block) -> hasRoomFor(round, block.queue());
      case Command.Once(_, _, Change.Limit limit) -> hasRoomFor(round, limit.queue());
      default -> true;
    };
  }

  private boolean hasRoomFor(RoundWrites round, QueueName queue) {
    return queues.canAdd(round, List.of(queue)) && queues.hasRoomFor(round, queue.crawl());
  }

  private Answer run(RoundWrites round, AnswerRoom room, Command command) {
    return switch (command) {
      case Command.Put put -> putAll(round, put);
      case Command.Lease lease ->
          settings.active()
              ? room.answer(
                  lease.roomBytes(),
                  new LeaseBatch(
                          round, queues, queueScheduler, leases, order, lease, room.shareBytes)
                      ::make)
              : new Answer.Leased(List.of(), 0, false, 0, false);
      case Command.Delivered(long token, long termMillis) ->
          new Answer.Done(leases.shorten(round, token, termMillis));
      case Command.Extend extend -> new Answer.Done(extend(round, extend));
      case Command.BeginChange _ -> new Answer.Done(deduplicationLog.nextSerial());
      case Command.Once once ->
          deduplicationLog.once(round, once, () -> make(round, once.change()));
      case Command.Total total -> QueueQueries.total(round, queues, total);
      case Command.TotalOfAll _ -> QueueQueries.totalOfAll(queues);
      case Command.ListQueues list -> room.answer(() -> QueueQueries.list(round, queues, list));
      case Command.Search search -> QueueQueries.search(round, queues, search);
      case Command.ListUrls list -> room.page(() -> QueueQueries.listUrls(round, queues, list));
      case Command.Find find -> room.answer(() -> QueueQueries.find(round, queues, find));
      case Command.AreFormer(List<QueueName> keys) ->
          new Answer.Former(keys.stream().filter(round.isFormerKey()).toList());
      case Command.ListCrawls list ->
          room.answer(() -> QueueQueries.crawls(queues, list, room.shareBytes));
      case Command.IsActive _ -> new Answer.Activity(settings.active());
    };
  }

  /** The queues do not rest meanwhile, or one crawler that does not read would stop all others. */
  private int extend(RoundWrites round, Command.Extend asked) {
    long millis = asked.termMillis() + asked.graceMillis();
    return leases.renew(round, new Leases.Saved(asked.token(), millis, 0)).size();
  }

  private Answer putAll(RoundWrites round, Command.Put asked) {
    queueScheduler.setDate(asked.today());
    List<Integer> deferred = new ArrayList<>();
    List<Integer> refused = new ArrayList<>();
    Optional<String> cause = Optional.empty();
    for (int at = 0; at < asked.items().size(); at++) {
      Command.Item item = asked.items().get(at);
      if (deduplicationLog.mayBeDeletedSince(item.url().queue(), asked.began())) {
        deferred.add(at);
      } else if (whyFull.isPresent() && isNew(round, item.url())) {
        refused.add(at);
        cause = whyFull.map(why -> "the frontier is full, and takes no new URLs: " + why);
      } else if (!queues.hasRoomFor(round, item.url().queue().crawl())) {
        refused.add(at);
        cause =
            Optional.of(
                "the frontier has no memory for another crawl; delete some, or add workers");
      } else if (put(round, item, asked.today()) == Outcome.REFUSED) {
        refused.add(at);
        cause =
            cause.or(
                () ->
                    Optional.of(
                        item.url().text()
                            + " has had too many completions within a day to remember their ids"));
      }
    }
    return deferred.isEmpty() && refused.isEmpty()
        ? new Answer.Done(asked.items().size())
        : new Answer.Deferred(deferred, refused, cause.orElse(""), deduplicationLog.nextSerial());
  }

  private boolean isNew(RoundWrites round, Url url) {
    return queues.find(round, url.queue()).flatMap(queue -> queue.find(round, url)).isEmpty();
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
      queues.changed(round, queue);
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
          change(round, name, queue -> queue.limit = Math.max(0, urls));
      case Change.Delete(QueueName name) -> {
        return queues.find(round, name).map(queue -> delete(round, queue)).orElse(0L);
      }
      case Change.DeleteAs(QueueName spelt) -> {
        return queues
            .find(round, spelt.asHost())
            .map(queue -> deleteAs(round, queue, spelt))
            .orElse(0L);
      }
      case Change.DeleteCrawl(String crawl) -> {
        return queues.crawl(crawl).map(all -> delete(round, all)).orElse(0L);
      }
    }
    return 0;
  }

  private void change(RoundWrites round, QueueName name, Consumer<Queue> change) {
    Queue queue = queues.findOrAdd(round, name);
    change.accept(queue);
    queues.changed(round, queue);
  }

  /** Returns how many of its URLs were still to be fetched. */
  long delete(RoundWrites round, Queue queue) {
    queues.delete(round, queue);
    if (queue.leased > 0) {
      leases.endDeleted(round);
    }
    return queue.open();
  }

  private long delete(RoundWrites round, Crawl crawl) {
    queues.delete(round, crawl);
    if (crawl.leased > 0) {
      leases.endDeleted(round);
    }
    return crawl.totals().open();
  }

  private long deleteAs(RoundWrites round, Queue queue, QueueName spelt) {
    return round.isFormerKey().test(spelt)
        ? remove(round, queue, url -> HostKeys.spelling(url.text()).equals(spelt.key()), true)
        : delete(round, queue);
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
      return delete(round, queue);
    }
    int open = queue.open();
    queue.remove(round, positions, slot -> leases.end(round, queue, slot));
    queues.changed(round, queue);
    return open - queue.open();
  }

  /**
   * Takes in what another queue held. Of two settings, or two states of a URL, the stricter wins.
   */
  void adopt(RoundWrites round, QueueTransfer transfer) {
    Queue queue = queues.findOrAdd(round, transfer.to());
    queue.delaySeconds = Math.max(queue.delaySeconds, transfer.delaySeconds());
    queue.blockedUntil = Math.max(queue.blockedUntil, transfer.blockedUntil());
    if (transfer.everLeased()) {
      queueScheduler.rest(queue, 0);
    }
    if (transfer.limit() > 0 && (queue.limit == 0 || transfer.limit() < queue.limit)) {
      queue.limit = transfer.limit();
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
    queues.changed(round, queue);
  }

  private void set(RoundWrites round, Settings newSettings) {
    settings = newSettings;
    round.settings().replace(ownKey, settings);
  }
}
