package tessera.frontier;

import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Url;

/** The commands that only read a partition's queues. */
final class QueueQueries {
  /** Other commands wait while a search runs, so each round takes only this many URLs of it. */
  private static final int SEARCHED_EACH_ROUND = 20_000;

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

  static Answer.Matches search(RoundWrites round, Queues queues, Command.Search asked) {
    int firstQueue = FrontierTables.upper(asked.from());
    String text = folded(asked.text(), asked);
    Iterator<Queue> left =
        queues.select(asked.crawl(), asked.key()).filter(q -> q.number >= firstQueue).iterator();
    long matches = 0;
    int searched = 0;
    while (left.hasNext()) {
      Queue queue = left.next();
      int position = queue.number == firstQueue ? Math.max(0, (int) asked.from()) : 0;
      for (; position < queue.members.count(); position++) {
        if (searched++ == SEARCHED_EACH_ROUND) {
          return new Answer.Matches(matches, false, queue.key(position));
        }
        Url url = queue.stored(round, queue.members.slot(round, position)).in(queue.name);
        matches += folded(url.text(), asked).contains(text) ? 1 : 0;
      }
    }
    return new Answer.Matches(matches, true, 0);
  }

  private static String folded(String text, Command.Search asked) {
    return asked.ignoreCase() ? text.toLowerCase(Locale.ROOT) : text;
  }
}
