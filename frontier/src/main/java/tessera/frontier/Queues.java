package tessera.frontier;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.frontier.BTree.Entry;
import tessera.frontier.protocol.QueueName;

/**
 * One partition's crawls, and its queues by name and by number. Only the queues that have leases
 * and a few recent ones are in memory, and there is one object for each until the round ends.
 *
 * <p>Deleting a queue or a crawl only marks it. Its URLs are swept out over the following rounds,
 * and then a queue's number is used again.
 */
final class Queues {
  private static final int SWEPT_EACH_ROUND = 4096;

  /** Sweeping a queue costs about as much as so many URLs. */
  private static final int SWEEPING_COST_OF_QUEUE = 4;

  /** Queues without leases that stay in memory: in the whole job, or else in each partition. */
  private static final int KEPT_IN_JOB = 1 << 15;

  private static final int MIN_KEPT = 64;

  /** What a crawl takes of the heap, with the longest name. */
  private static final int CRAWL_BYTES = 1536;

  /** So many deleted queues are read at once. */
  private static final int SWEPT_TOGETHER = 64;

  /** The least index that no queue has had, and the roots of two trees of numbers. */
  record Saved(int nextIndex, long free, long unswept) {
    static final Saved INITIAL = new Saved(0, BTree.EMPTY, BTree.EMPTY);
  }

  /** The queues that are saved under one key, since their names have one hash. */
  private static final class Bucket {
    final List<Queue> queues = new ArrayList<>(1);

    /** Empty if the table has no such key. */
    List<Queue.Saved> saved = List.of();

    Optional<Queue> find(Crawl crawl, QueueName name) {
      for (Queue queue : queues) {
        if (queue.crawl.equals(crawl) && !queue.deleted && queue.name.key().equals(name.key())) {
          return Optional.of(queue);
        }
      }
      return Optional.empty();
    }
  }

  private final KeySpace keys;
  private final Nodes nodes;
  private final QueueScheduler scheduler;
  private final BTree free;
  private final BTree unswept;
  private int nextIndex;

  /** Those that are not deleted, in the order of their turns. */
  private final SequencedMap<String, Crawl> crawls = new LinkedHashMap<>();

  private final Map<Long, Crawl> crawlsById = new HashMap<>();
  private final Deque<Crawl> unsweptCrawls = new ArrayDeque<>();
  private final Set<Crawl> unsavedCrawls = new LinkedHashSet<>();

  /** The least recently used first. */
  private final Map<Long, Bucket> buckets = new LinkedHashMap<>(16, 0.75f, true);

  /** Those that were due to be dropped, but have leases. */
  private final Map<Long, Bucket> pinned = new HashMap<>();

  private final Map<Integer, Queue> byIndex = new HashMap<>();

  /** Those that may have changed in this round. */
  final List<Queue> unsaved = new ArrayList<>();

  Queues(RoundWrites round, KeySpace keys, Nodes nodes, QueueScheduler scheduler, Saved saved) {
    this.keys = keys;
    this.nodes = nodes;
    this.scheduler = scheduler;
    nextIndex = saved.nextIndex;
    free = new BTree(nodes, saved.free, /* counted= */ true);
    unswept = new BTree(nodes, saved.unswept);
    List<Crawl> all = new ArrayList<>();
    round.crawls().forEachSaved((_, crawl) -> all.add(new Crawl(crawl, nodes)));
    all.sort((one, other) -> Long.compare(one.id, other.id));
    for (Crawl crawl : all) {
      crawlsById.put(crawl.id, crawl);
      if (crawl.deleted) {
        unsweptCrawls.add(crawl);
      } else {
        crawls.put(crawl.name, crawl);
      }
    }
  }

  Saved saved() {
    return new Saved(nextIndex, free.root(), unswept.root());
  }

  // Finding.

  Optional<Crawl> crawl(String name) {
    return Optional.ofNullable(crawls.get(name));
  }

  Collection<Crawl> crawls() {
    return crawls.values();
  }

  /** Crawls take turns to be first. */
  void putLast(Crawl crawl) {
    crawls.putLast(crawl.name, crawl);
  }

  Optional<Queue> find(RoundWrites round, QueueName name) {
    Crawl crawl = crawls.get(name.crawl());
    return crawl == null ? Optional.empty() : bucket(round, keyOf(crawl, name)).find(crawl, name);
  }

  /** The same for many names, whose queues are read together. */
  List<Optional<Queue>> findAll(RoundWrites round, List<QueueName> names) {
    List<Long> wanted = new ArrayList<>(names.size());
    for (QueueName name : names) {
      crawl(name.crawl()).ifPresent(crawl -> wanted.add(keyOf(crawl, name)));
    }
    Iterator<Bucket> next = load(round, wanted).iterator();
    return names.stream()
        .map(name -> crawl(name.crawl()).flatMap(crawl -> next.next().find(crawl, name)))
        .toList();
  }

  /** The queues that have these numbers, in their order. They may be deleted but not yet swept. */
  List<Queue> withNumbers(RoundWrites round, List<Integer> numbers) {
    List<Long> missing =
        numbers.stream()
            .filter(number -> !byIndex.containsKey(keys.indexOf(number)))
            .map(number -> FrontierTables.key(number, 0))
            .toList();
    round.queueKeys().prefetch(missing.stream());
    var _ =
        load(round, missing.stream().flatMap(key -> round.queueKeys().get(key).stream()).toList());
    return numbers.stream().map(keys::indexOf).map(byIndex::get).filter(Objects::nonNull).toList();
  }

  /** The next few numbers that queues may have, from this one on. */
  List<Integer> numbersFrom(int number, int most) {
    int first = Math.min(keys.indexOf(number), nextIndex);
    return IntStream.range(first, nextIndex)
        .map(keys::number)
        .filter(each -> each >= number)
        .limit(most)
        .boxed()
        .toList();
  }

  private long keyOf(Crawl crawl, QueueName name) {
    return keys.of(QueueName.hash(crawl.id, name.key()));
  }

  private Bucket bucket(RoundWrites round, long key) {
    Bucket bucket = inMemory(key);
    return bucket != null ? bucket : load(round, List.of(key)).getFirst();
  }

  private @Nullable Bucket inMemory(long key) {
    Bucket bucket = buckets.get(key);
    if (bucket != null) {
      return bucket;
    }
    Bucket unpinned = pinned.remove(key);
    if (unpinned != null) {
      buckets.put(key, unpinned);
    }
    return unpinned;
  }

  private List<Bucket> load(RoundWrites round, List<Long> wanted) {
    List<Bucket> found = new ArrayList<>(wanted.size());
    List<Map.Entry<Long, Bucket>> missing = new ArrayList<>();
    for (long key : wanted) {
      Bucket bucket = inMemory(key);
      if (bucket == null) {
        bucket = new Bucket();
        buckets.put(key, bucket);
        missing.add(Map.entry(key, bucket));
      }
      found.add(bucket);
    }
    round.queues().prefetch(missing.stream().map(Map.Entry::getKey));
    missing.forEach(it -> it.getValue().saved = round.queues().get(it.getKey()).orElse(List.of()));
    round
        .tails()
        .prefetch(
            missing.stream()
                .flatMap(each -> each.getValue().saved.stream())
                .map(saved -> FrontierTables.key(saved.number(), 0)));
    for (Map.Entry<Long, Bucket> each : missing) {
      for (Queue.Saved saved : each.getValue().saved) {
        Crawl crawl = Objects.requireNonNull(crawlsById.get(saved.crawl()));
        place(
            each.getValue(),
            new Queue(saved, QueueSlots.read(round, saved.number()), crawl, nodes));
      }
    }
    return found;
  }

  private void place(Bucket bucket, Queue queue) {
    bucket.queues.add(queue);
    byIndex.put(keys.indexOf(queue.number), queue);
  }

  // Adding.

  /** Numbers are 31 bits, so keys that were chosen to fall in one partition can use up its own. */
  boolean canAdd(RoundWrites round, List<QueueName> names) {
    long left = keys.numbers() - nextIndex + free.size(round);
    return names.size() <= left
        || names.stream().distinct().filter(name -> find(round, name).isEmpty()).count() <= left;
  }

  /** Every crawl stays in memory, so a new one needs room there. */
  boolean hasRoomFor(RoundWrites round, String crawl) {
    return crawls.containsKey(crawl)
        || (long) CRAWL_BYTES * crawlsById.size() < round.crawlRoomBytes();
  }

  Queue findOrAdd(RoundWrites round, QueueName name) {
    return find(round, name).orElseGet(() -> add(round, name, takeNumber(round)));
  }

  private int takeNumber(RoundWrites round) {
    Optional<Entry> freed = free.first(round);
    freed.ifPresent(entry -> free.remove(round, entry));
    return freed.map(Entry::id).orElseGet(() -> keys.number(nextIndex++));
  }

  /** The least number that no queue has had. */
  int nextNumber() {
    return keys.number(nextIndex);
  }

  /** Adds a queue under that number. */
  Queue addNext(RoundWrites round, QueueName name) {
    return add(round, name, keys.number(nextIndex++));
  }

  /** Leaves that number to a later queue. */
  void skipNext(RoundWrites round) {
    free.add(round, new Entry(0, keys.number(nextIndex++)));
  }

  private Queue add(RoundWrites round, QueueName name, int number) {
    Crawl crawl =
        crawls.computeIfAbsent(
            name.crawl(), _ -> new Crawl(Crawl.Saved.empty(nodes.newId(), name.crawl()), nodes));
    crawlsById.put(crawl.id, crawl);
    Queue queue =
        new Queue(
            Queue.Saved.empty(number, crawl.id, name.key()), new QueueSlots(number), crawl, nodes);
    place(bucket(round, keyOf(crawl, name)), queue);
    round.queueKeys().add(queue.key(0), keyOf(crawl, name));
    crawl.members.add(round, new Entry(0, number));
    markUnsaved(queue);
    return queue;
  }

  // Changing and deleting.

  /** Must follow every change to a queue, before anything else is asked. */
  void changed(RoundWrites round, Queue queue) {
    update(round, queue, /* last= */ false);
  }

  /** The same for a queue that has had its turn, and whose delay starts after so long. */
  void served(RoundWrites round, Queue queue, long afterMillis) {
    scheduler.rest(queue, afterMillis);
    update(round, queue, /* last= */ true);
  }

  /** Files a queue by the present time and date, and says whether that moved it. */
  boolean refile(RoundWrites round, Queue queue) {
    boolean moved = scheduler.file(round, queue, /* last= */ false);
    if (moved) {
      markUnsaved(queue);
    }
    return moved;
  }

  private void update(RoundWrites round, Queue queue, boolean last) {
    queue.recount(round);
    var _ = scheduler.file(round, queue, last);
    markUnsaved(queue);
  }

  private void markUnsaved(Queue queue) {
    if (!queue.unsaved) {
      queue.unsaved = true;
      unsaved.add(queue);
      unsavedCrawls.add(queue.crawl);
    }
  }

  /** Its leases must be ended in this round. */
  void delete(RoundWrites round, Queue queue) {
    queue.deleted = true;
    queue.crawl.unsweptQueues++;
    changed(round, queue);
    queue.crawl.members.remove(round, new Entry(0, queue.number));
    unswept.add(round, new Entry(0, queue.number));
  }

  /** The same for all the queues of a crawl. */
  void delete(RoundWrites round, Crawl crawl) {
    crawl.delete(round);
    crawls.remove(crawl.name);
    unsweptCrawls.add(crawl);
    unsavedCrawls.add(crawl);
  }

  /** A queue no longer has leases, so it may leave memory. */
  void unpin(Queue queue) {
    var _ = inMemory(keyOf(queue.crawl, queue.name));
  }

  /** Ends a round: sweeps a little, and writes what has changed. Says whether anything may have. */
  boolean save(RoundWrites round) {
    sweep(round);
    for (Queue queue : unsaved) {
      queue.unsaved = false;
      queue.members.save(round);
      save(round, keyOf(queue.crawl, queue.name));
    }
    boolean changed = !unsavedCrawls.isEmpty();
    unsavedCrawls.forEach(crawl -> save(round, crawl));
    unsaved.clear();
    unsavedCrawls.clear();
    evict();
    return changed;
  }

  /** Most discoveries change only a queue's tail. */
  private void save(RoundWrites round, long key) {
    Bucket bucket = bucket(round, key);
    List<Queue.Saved> now = new ArrayList<>(1);
    bucket.queues.forEach(queue -> now.add(queue.saved()));
    if (now.equals(bucket.saved)) {
      return;
    } else if (now.isEmpty()) {
      round.queues().remove(key);
    } else if (bucket.saved.isEmpty()) {
      round.queues().add(key, now);
    } else {
      round.queues().replace(key, now);
    }
    bucket.saved = now;
  }

  private void save(RoundWrites round, Crawl crawl) {
    if (crawl.members.isEmpty() && crawl.unsweptQueues == 0) {
      round.crawls().remove(keys.of(crawl.id));
      crawlsById.remove(crawl.id);
      crawls.remove(crawl.name, crawl);
    } else {
      round.crawls().replace(keys.of(crawl.id), crawl.saved());
    }
  }

  /** No queue may have unsaved changes, or be used afterwards unless it is found again. */
  void evict() {
    int kept = Math.max(MIN_KEPT, KEPT_IN_JOB / keys.partitions());
    for (Iterator<Map.Entry<Long, Bucket>> oldest = buckets.entrySet().iterator();
        buckets.size() > kept; ) {
      Map.Entry<Long, Bucket> each = oldest.next();
      List<Queue> queues = each.getValue().queues;
      if (queues.stream().anyMatch(queue -> queue.leased > 0)) {
        pinned.put(each.getKey(), each.getValue());
      } else {
        queues.forEach(queue -> byIndex.remove(keys.indexOf(queue.number)));
      }
      oldest.remove();
    }
  }

  private void sweep(RoundWrites round) {
    for (int left = SWEPT_EACH_ROUND; left > 0; ) {
      while (!unsweptCrawls.isEmpty() && unsweptCrawls.element().members.isEmpty()) {
        unsweptCrawls.remove();
      }
      BTree doomed =
          unswept.isEmpty() && !unsweptCrawls.isEmpty() ? unsweptCrawls.element().members : unswept;
      if (doomed.isEmpty()) {
        return;
      }
      List<Integer> numbers =
          doomed.range(round, Entry.LEAST, SWEPT_TOGETHER).stream().map(Entry::id).toList();
      for (Iterator<Queue> next = withNumbers(round, numbers).iterator();
          next.hasNext() && left > 0; ) {
        Queue queue = next.next();
        markUnsaved(queue);
        left -= SWEEPING_COST_OF_QUEUE + queue.sweep(round, left);
        if (queue.members.count() == 0) {
          doomed.remove(round, new Entry(0, queue.number));
          forget(round, queue);
        }
      }
    }
  }

  private void forget(RoundWrites round, Queue queue) {
    queue.crawl.unsweptQueues -= queue.deleted ? 1 : 0;
    bucket(round, keyOf(queue.crawl, queue.name)).queues.remove(queue);
    byIndex.remove(keys.indexOf(queue.number));
    round.queueKeys().remove(queue.key(0));
    free.add(round, new Entry(0, queue.number));
  }
}
