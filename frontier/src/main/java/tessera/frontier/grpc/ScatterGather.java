package tessera.frontier.grpc;

import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import tessera.frontier.protocol.Answer.Keys;
import tessera.frontier.protocol.Answer.Matches;
import tessera.frontier.protocol.Answer.Totals;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.ListCrawls;
import tessera.frontier.protocol.Command.ListQueues;
import tessera.frontier.protocol.Command.Search;
import tessera.frontier.protocol.QueueName;

/** The questions whose answers are put together from many partitions. */
record ScatterGather(Partitions partitions) {
  Totals totals(String crawl, Optional<String> key) {
    return totalsOfEach(crawl, key).values().stream().reduce(Totals.NONE, Totals::plus);
  }

  /** By partition, for those that may have such a queue. */
  Map<Integer, Totals> totalsOfEach(String crawl, Optional<String> key) {
    return partitions.ask(to(crawl, key, new Command.Total(crawl, key)), Totals.class);
  }

  /** In alphabetical order. Throws gRPC's RESOURCE_EXHAUSTED if there are more than the limit. */
  SortedSet<String> crawls(int limit) {
    SortedSet<String> crawls = new TreeSet<>();
    Map<Integer, ListCrawls> unfinished = partitions.toAll(new ListCrawls(Optional.empty()));
    while (!unfinished.isEmpty()) {
      Map<Integer, Keys> answers = partitions.ask(unfinished, Keys.class);
      unfinished = new LinkedHashMap<>();
      for (Map.Entry<Integer, Keys> answer : answers.entrySet()) {
        List<String> names = answer.getValue().keys();
        crawls.addAll(names);
        if (names.size() < answer.getValue().total()) {
          unfinished.put(answer.getKey(), new ListCrawls(Optional.of(names.getLast())));
        }
      }
      if (crawls.size() > limit) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription("there are more than " + limit + " crawls, too many for one answer")
            .asRuntimeException();
      }
    }
    return crawls;
  }

  /** Counts each partition's queues, and then fetches only those of the page. */
  Keys page(String crawl, boolean inactiveToo, long start, int size) {
    long today = Dates.today();
    Map<Integer, ListQueues> stretches = new LinkedHashMap<>();
    long before = 0;
    for (Map.Entry<Integer, Keys> counted :
        partitions.askAll(new ListQueues(crawl, inactiveToo, 0, 0, today), Keys.class).entrySet()) {
      long from = Math.max(start - before, 0);
      long to = Math.min(start + size - before, counted.getValue().total());
      if (from < to) {
        stretches.put(
            counted.getKey(), new ListQueues(crawl, inactiveToo, from, (int) (to - from), today));
      }
      before += counted.getValue().total();
    }
    List<String> keys =
        partitions.ask(stretches, Keys.class).values().stream()
            .flatMap(stretch -> stretch.keys().stream())
            .toList();
    return new Keys(keys, before);
  }

  long matches(Search search, BooleanSupplier cancelled) {
    long count = 0;
    Map<Integer, Search> unfinished = to(search.crawl(), search.key(), search);
    while (!unfinished.isEmpty() && !cancelled.getAsBoolean()) {
      Map<Integer, Matches> answers = partitions.ask(unfinished, Matches.class);
      unfinished = new LinkedHashMap<>();
      for (Map.Entry<Integer, Matches> answer : answers.entrySet()) {
        Matches found = answer.getValue();
        count += found.count();
        if (!found.finished()) {
          unfinished.put(answer.getKey(), search.from(found.next()));
        }
      }
    }
    return count;
  }

  private <C extends Command> Map<Integer, C> to(String crawl, Optional<String> key, C command) {
    return key.isPresent()
        ? Map.of(partitions.of(new QueueName(crawl, key.get())), command)
        : partitions.toAll(command);
  }
}
