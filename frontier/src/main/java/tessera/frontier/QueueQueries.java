package tessera.frontier;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tessera.frontier.BTree.Entry;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.QueueName;

/** The commands that only read a partition's queues. */
final class QueueQueries {
  /** Other commands wait while a search runs, so each round takes only this many URLs of it. */
  private static final int SEARCHED_EACH_ROUND = 20_000;

  /** A listed URL is also encoded and sent, so it costs more. */
  private static final int LISTED_EACH_ROUND = 4096;

  /** URLs and their metadata may be long, so both also stop when they have read this much. */
  private static final long READ_BYTES_EACH_ROUND = 8 << 20;

  /** A queue that is passed over is read too. */
  private static final int QUEUES_EACH_ROUND = 8192;

  /** So many queues, or URLs, are read at once. */
  private static final int READ_TOGETHER = 256;

  private QueueQueries() {}

  static Answer.Totals total(RoundWrites round, Queues queues, Command.Total asked) {
    return (asked.key().isPresent()
            ? queues.find(round, new QueueName(asked.crawl(), asked.key().get())).map(Queue::totals)
            : queues.crawl(asked.crawl()).map(Crawl::totals))
        .orElse(Answer.Totals.NONE);
  }

  static Answer.Totals totalOfAll(Queues queues) {
    return queues.crawls().stream()
        .map(Crawl::totals)
        .reduce(Answer.Totals.NONE, Answer.Totals::plus);
  }

  static Answer.Keys list(RoundWrites round, Queues queues, Command.ListQueues asked) {
    BTree listed = queues.crawl(asked.crawl()).map(crawl -> crawl.listed).orElse(null);
    if (listed == null) {
      return new Answer.Keys(List.of(), 0);
    }
    long total =
        asked.inactiveToo()
            ? listed.size(round)
            : listed.countUpTo(round, new Entry(Math.min(asked.today(), Crawl.INACTIVE - 1), -1));
    long from = Math.clamp(asked.skip(), 0, total);
    int count = Math.clamp(total - from, 0, Math.max(0, asked.take()));
    List<Entry> page =
        count == 0 ? List.of() : listed.range(round, listed.select(round, from), count);
    return new Answer.Keys(
        queues.withNumbers(round, page.stream().map(Entry::id).toList()).stream()
            .map(queue -> queue.name.key())
            .toList(),
        total);
  }

  /** The crawls that have URLs, in alphabetical order, as far as they fit in so many bytes. */
  static Answer.Keys crawls(Queues queues, Command.ListCrawls asked, long roomBytes) {
    List<String> crawls =
        queues.crawls().stream()
            .filter(crawl -> crawl.totals().queues() > 0)
            .map(crawl -> crawl.name)
            .filter(crawl -> asked.after().map(after -> crawl.compareTo(after) > 0).orElse(true))
            .sorted()
            .toList();
    int fitting = 0;
    for (long bytes = 0; fitting < crawls.size() && bytes <= roomBytes; fitting++) {
      bytes += 8 + 3L * crawls.get(fitting).length();
    }
    return new Answer.Keys(crawls.subList(0, fitting), crawls.size());
  }

  static Answer.Page find(RoundWrites round, Queues queues, Command.Find asked) {
    List<Answer.Listed> found =
        queues.find(round, asked.url().queue()).stream()
            .flatMap(
                queue ->
                    queue.find(round, asked.url()).map(url -> url.listedIn(queue.name)).stream())
            .toList();
    return new Answer.Page(found, 0, true, 0);
  }

  static Answer.Matches search(RoundWrites round, Queues queues, Command.Search asked) {
    Cursor cursor = new Cursor(round, queues, asked);
    long matches = 0;
    for (int read = 0; read < SEARCHED_EACH_ROUND && cursor.mayRead(); read++) {
      matches += cursor.next().isPresent() ? 1 : 0;
    }
    return new Answer.Matches(matches, cursor.isAtEnd(), cursor.position());
  }

  static Answer.Page listUrls(RoundWrites round, Queues queues, Command.ListUrls asked) {
    Cursor cursor = new Cursor(round, queues, asked.search());
    long skipped = asked.search().text().isEmpty() ? cursor.skip(asked.skip()) : 0;
    List<Answer.Listed> urls = new ArrayList<>();
    long bytes = 0;
    for (int read = 0;
        read < LISTED_EACH_ROUND
            && urls.size() < asked.take()
            && bytes < Command.ListUrls.PAGE_BYTES
            && cursor.mayRead();
        read++) {
      Optional<Answer.Listed> match = cursor.next();
      if (match.isPresent() && skipped < asked.skip()) {
        skipped++;
      } else if (match.isPresent()) {
        urls.add(match.get());
        bytes += match.get().roughBytes();
      }
    }
    return new Answer.Page(urls, skipped, cursor.isAtEnd(), cursor.position());
  }

  /**
   * Visits a search's URLs by queue number, and within a queue in the order of discovery. A URL
   * keeps its place until its queue is deleted, so a position stays valid between rounds.
   */
  private static final class Cursor {
    private final RoundWrites round;
    private final Queues queues;
    private final UrlFilter filter;

    /** What is left of the queues that have been read. None is empty. */
    private final Deque<Queue.Stretch> ahead = new ArrayDeque<>();

    /** The crawl's queues, until all have been read. */
    private Optional<BTree> unread = Optional.empty();

    /** Where those that have not been read begin. */
    private long from;

    private int readQueues;
    private int prefetchedUrls;
    private long readBytes;

    Cursor(RoundWrites round, Queues queues, Command.Search search) {
      this.round = round;
      this.queues = queues;
      filter = new UrlFilter(search.text(), search.ignoreCase());
      from = Math.max(0, search.from());
      if (search.key().isPresent()) {
        queues.find(round, new QueueName(search.crawl(), search.key().get())).ifPresent(this::add);
      } else {
        unread = queues.crawl(search.crawl()).map(crawl -> crawl.members);
      }
    }

    private void add(Queue queue) {
      int first = FrontierTables.upper(from);
      int index = queue.number == first ? Math.max(0, (int) from) : 0;
      if (queue.number >= first && index < queue.members.count()) {
        ahead.add(new Queue.Stretch(queue, index, queue.members.count()));
      }
    }

    /** Whether there is another URL that this round may reach. */
    private boolean hasNext() {
      while (ahead.isEmpty() && unread.isPresent() && readQueues < QUEUES_EACH_ROUND) {
        List<Entry> next =
            unread.get().range(round, new Entry(0, FrontierTables.upper(from)), READ_TOGETHER);
        queues.withNumbers(round, next.stream().map(Entry::id).toList()).forEach(this::add);
        readQueues += next.size();
        if (next.size() < READ_TOGETHER) {
          unread = Optional.empty();
        } else {
          from = FrontierTables.key(next.getLast().id() + 1, 0);
        }
      }
      return !ahead.isEmpty();
    }

    boolean isAtEnd() {
      return !hasNext() && unread.isEmpty();
    }

    boolean mayRead() {
      return readBytes < READ_BYTES_EACH_ROUND && hasNext();
    }

    /** Reads one URL, and returns it if it matches. */
    Optional<Answer.Listed> next() {
      if (prefetchedUrls == 0) {
        prefetch();
      }
      prefetchedUrls--;
      Queue queue = ahead.element().queue();
      int slot = queue.members.slot(round, ahead.element().from());
      pass(1);
      Answer.Listed listed = queue.stored(round, slot).listedIn(queue.name);
      readBytes += listed.roughBytes();
      return Optional.of(listed).filter(each -> filter.matches(each.url().text()));
    }

    private void prefetch() {
      List<Queue.Stretch> next = new ArrayList<>();
      for (Queue.Stretch each : ahead) {
        int count = Math.min(each.to() - each.from(), READ_TOGETHER - prefetchedUrls);
        if (count == 0) {
          break;
        }
        next.add(new Queue.Stretch(each.queue(), each.from(), each.from() + count));
        prefetchedUrls += count;
      }
      round.urls().prefetch(Queue.keysOf(round, next).stream());
    }

    /** Passes over up to so many URLs without reading them, and returns how many. */
    long skip(long count) {
      long skipped = 0;
      while (skipped < count && hasNext()) {
        skipped += pass(count - skipped);
      }
      return skipped;
    }

    /** Moves on within one queue, and returns how far. */
    private int pass(long most) {
      Queue.Stretch first = ahead.remove();
      int count = (int) Math.min(most, first.to() - first.from());
      if (first.from() + count < first.to()) {
        ahead.addFirst(new Queue.Stretch(first.queue(), first.from() + count, first.to()));
      }
      return count;
    }

    long position() {
      if (!ahead.isEmpty()) {
        return ahead.element().queue().key(ahead.element().from());
      }
      return unread.isEmpty() ? 0 : from;
    }
  }
}
