package tessera.frontier;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;

/** The commands that only read a partition's queues. */
final class QueueQueries {
  /** Other commands wait while a search runs, so each round takes only this many URLs of it. */
  private static final int SEARCHED_EACH_ROUND = 20_000;

  /** A listed URL is also encoded and sent, so it costs more. */
  private static final int LISTED_EACH_ROUND = 4096;

  /** URLs and their metadata may be long, so both also stop when they have read this much. */
  private static final long READ_BYTES_EACH_ROUND = 8 << 20;

  private QueueQueries() {}

  static Answer.Totals total(Queues queues, Command.Total asked) {
    return queues
        .select(asked.crawl(), asked.key())
        .map(Queue::totals)
        .reduce(Answer.Totals.NONE, Answer.Totals::plus);
  }

  static Answer.Keys list(Queues queues, Command.ListQueues asked) {
    List<String> keys =
        queues
            .select(asked.crawl(), Optional.empty())
            .filter(queue -> queue.members.count() > 0)
            .filter(
                queue ->
                    asked.inactiveToo()
                        || (queue.open() > 0 && queue.blockedUntil <= asked.today()))
            .map(queue -> queue.name.key())
            .toList();
    int from = Math.clamp(asked.skip(), 0, keys.size());
    int to = Math.clamp((long) from + asked.take(), from, keys.size());
    return new Answer.Keys(keys.subList(from, to), keys.size());
  }

  /** The crawls that have URLs, in alphabetical order, as far as they fit in so many bytes. */
  static Answer.Keys crawls(Queues queues, Command.ListCrawls asked, long roomBytes) {
    List<String> crawls =
        queues
            .all()
            .filter(queue -> queue.members.count() > 0)
            .map(queue -> queue.name.crawl())
            .distinct()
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
        queues.find(asked.url().queue()).stream()
            .flatMap(
                queue ->
                    queue.find(round, asked.url()).map(url -> url.listedIn(queue.name)).stream())
            .toList();
    return new Answer.Page(found, 0, true, 0);
  }

  static Answer.Matches search(RoundWrites round, Queues queues, Command.Search asked) {
    Cursor cursor = new Cursor(queues, asked);
    long matches = 0;
    for (int read = 0; read < SEARCHED_EACH_ROUND && cursor.mayRead(); read++) {
      matches += cursor.next(round).isPresent() ? 1 : 0;
    }
    return new Answer.Matches(matches, !cursor.hasNext(), cursor.position());
  }

  static Answer.Page listUrls(RoundWrites round, Queues queues, Command.ListUrls asked) {
    Cursor cursor = new Cursor(queues, asked.search());
    long skipped = asked.search().text().isEmpty() ? cursor.skip(asked.skip()) : 0;
    List<Answer.Listed> urls = new ArrayList<>();
    long bytes = 0;
    for (int read = 0;
        read < LISTED_EACH_ROUND
            && urls.size() < asked.take()
            && bytes < Command.ListUrls.PAGE_BYTES
            && cursor.mayRead();
        read++) {
      Optional<Answer.Listed> match = cursor.next(round);
      if (match.isPresent() && skipped < asked.skip()) {
        skipped++;
      } else if (match.isPresent()) {
        urls.add(match.get());
        bytes += match.get().roughBytes();
      }
    }
    return new Answer.Page(urls, skipped, !cursor.hasNext(), cursor.position());
  }

  /**
   * Visits a search's URLs by queue number, and within a queue in the order of discovery. A URL
   * keeps its place until its queue is deleted, so a position stays valid between rounds.
   */
  private static final class Cursor {
    private final UrlFilter filter;
    private final Iterator<Queue> left;
    private @Nullable Queue queue;
    private int index;
    private long readBytes;

    Cursor(Queues queues, Command.Search search) {
      filter = new UrlFilter(search.text(), search.ignoreCase());
      int first = FrontierTables.upper(search.from());
      left =
          queues
              .select(search.crawl(), search.key())
              .filter(each -> each.number >= first)
              .iterator();
      queue = left.hasNext() ? left.next() : null;
      index = queue != null && queue.number == first ? Math.max(0, (int) search.from()) : 0;
    }

    boolean hasNext() {
      while (queue != null && index >= queue.members.count()) {
        queue = left.hasNext() ? left.next() : null;
        index = 0;
      }
      return queue != null;
    }

    boolean mayRead() {
      return readBytes < READ_BYTES_EACH_ROUND && hasNext();
    }

    /** Reads one URL, and returns it if it matches. */
    Optional<Answer.Listed> next(RoundWrites round) {
      Queue at = Objects.requireNonNull(queue);
      Answer.Listed listed = at.stored(round, at.members.slot(round, index++)).listedIn(at.name);
      readBytes += listed.roughBytes();
      return Optional.of(listed).filter(each -> filter.matches(each.url().text()));
    }

    /** Passes over up to so many URLs without reading them, and returns how many. */
    long skip(long count) {
      long skipped = 0;
      while (skipped < count && hasNext()) {
        int here =
            (int) Math.min(count - skipped, Objects.requireNonNull(queue).members.count() - index);
        index += here;
        skipped += here;
      }
      return skipped;
    }

    long position() {
      return queue == null ? 0 : queue.key(index);
    }
  }
}
