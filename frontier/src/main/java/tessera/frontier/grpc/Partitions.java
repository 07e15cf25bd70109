package tessera.frontier.grpc;

import io.grpc.Context;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Answer.Keys;
import tessera.frontier.protocol.Answer.Matches;
import tessera.frontier.protocol.Answer.Totals;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.ListCrawls;
import tessera.frontier.protocol.Command.ListQueues;
import tessera.frontier.protocol.Command.Search;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.protocol.Request;

/** A frontier's partitions. Every method waits for saved answers, or throws gRPC's UNAVAILABLE. */
final class Partitions {
  /** A call takes commands until it holds this much, so that the last cannot make it too large. */
  private static final long CALL_BYTES = 3 << 20;

  private static final long OBJECT_BYTES = 128;

  private final FrontierJob job;
  private volatile int count;

  Partitions(FrontierJob job) {
    this.job = job;
  }

  /** Learnt from the job's answer to a count that cannot be right. It never changes. */
  int count() {
    if (count == 0) {
      Answer answer = job.call(List.of(Envelope.of(0, 0, new Command.IsActive()))).getFirst();
      count = ((Answer.Resized) answer).partitions();
    }
    return count;
  }

  int of(QueueName queue) {
    return queue.partition(count());
  }

  /** Gives each partition its command, and returns the answers in the order of the partitions. */
  <A extends Answer> Map<Integer, A> ask(Map<Integer, ? extends Command> commands, Class<A> kind) {
    Deque<Integer> unanswered = new ArrayDeque<>(commands.keySet());
    Map<Integer, A> answers = new TreeMap<>();
    while (!unanswered.isEmpty()) {
      List<Envelope> call = takeCall(unanswered, commands);
      Iterator<Envelope> asked = call.iterator();
      for (Answer answer : job.call(call)) {
        int partition = asked.next().partition();
        if (answer instanceof Answer.Later) {
          if (Context.current().isCancelled()) {
            throw Status.CANCELLED.asRuntimeException();
          }
          unanswered.add(partition);
        } else if (answer instanceof Answer.Full) {
          throw Status.RESOURCE_EXHAUSTED
              .withDescription(
                  "partition " + partition + " can hold no more queues or crawls; delete some")
              .asRuntimeException();
        } else if (answer instanceof Answer.Expired) {
          throw Status.UNAVAILABLE
              .withDescription("too many other changes overtook this one; send it again")
              .asRuntimeException();
        } else if (kind.isInstance(answer)
            && !(answer instanceof Answer.Resized || answer instanceof Answer.Unreadable)) {
          answers.put(partition, kind.cast(answer));
          OpenCall.holdInCurrent(heapBytes(answer));
        } else {
          throw Status.UNAVAILABLE
              .withDescription("another job has taken this frontier's name: " + answer)
              .asRuntimeException();
        }
      }
    }
    return answers;
  }

  /** Roughly what an answer takes in memory, if it is of a kind that can be large. */
  private static long heapBytes(Answer answer) {
    return switch (answer) {
      case Answer.Leased leased ->
          leased.urls().stream()
              .mapToLong(url -> OBJECT_BYTES + url.text().length() + url.metadata().length)
              .sum();
      case Answer.Keys keys ->
          keys.keys().stream().mapToLong(key -> OBJECT_BYTES + key.length()).sum();
      default -> 0;
    };
  }

  private List<Envelope> takeCall(
      Deque<Integer> unanswered, Map<Integer, ? extends Command> commands) {
    List<Envelope> call = new ArrayList<>();
    for (long bytes = 0; bytes < CALL_BYTES && !unanswered.isEmpty(); ) {
      int partition = unanswered.remove();
      call.add(Envelope.of(partition, count(), Objects.requireNonNull(commands.get(partition))));
      bytes += Request.Call.bytesOf(call.getLast().command());
    }
    return call;
  }

  <A extends Answer> A ask(int partition, Command command, Class<A> kind) {
    return ask(Map.of(partition, command), kind).values().iterator().next();
  }

  <C extends Command> Map<Integer, C> toAll(C command) {
    Map<Integer, C> commands = new LinkedHashMap<>();
    for (int partition = 0; partition < count(); partition++) {
      commands.put(partition, command);
    }
    return commands;
  }

  // The questions whose answers are put together from many partitions.

  Totals totals(String crawl, Optional<String> key) {
    return totalsOfEach(crawl, key).values().stream().reduce(Totals.NONE, Totals::plus);
  }

  /** By partition, for those that may have such a queue. */
  Map<Integer, Totals> totalsOfEach(String crawl, Optional<String> key) {
    return ask(to(crawl, key, new Command.Total(crawl, key)), Totals.class);
  }

  /** In alphabetical order. Throws gRPC's RESOURCE_EXHAUSTED if there are more than the limit. */
  SortedSet<String> crawls(int limit) {
    SortedSet<String> crawls = new TreeSet<>();
    Map<Integer, ListCrawls> unfinished = toAll(new ListCrawls(Optional.empty()));
    while (!unfinished.isEmpty()) {
      Map<Integer, Keys> answers = ask(unfinished, Keys.class);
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
        ask(toAll(new ListQueues(crawl, inactiveToo, 0, 0, today)), Keys.class).entrySet()) {
      long from = Math.max(start - before, 0);
      long to = Math.min(start + size - before, counted.getValue().total());
      if (from < to) {
        stretches.put(
            counted.getKey(), new ListQueues(crawl, inactiveToo, from, (int) (to - from), today));
      }
      before += counted.getValue().total();
    }
    List<String> keys =
        ask(stretches, Keys.class).values().stream()
            .flatMap(stretch -> stretch.keys().stream())
            .toList();
    return new Keys(keys, before);
  }

  /**
   * Takes one step of each partition's search, moves it on or removes it, and counts the matches.
   */
  long searchFurther(Map<Integer, Search> unfinished) {
    long count = 0;
    for (Map.Entry<Integer, Matches> answer : ask(unfinished, Matches.class).entrySet()) {
      Matches found = answer.getValue();
      count += found.count();
      unfinished.computeIfPresent(
          answer.getKey(), (_, search) -> found.finished() ? null : search.from(found.next()));
    }
    return count;
  }

  /** The command for each partition that may have such a queue. */
  <C extends Command> Map<Integer, C> to(String crawl, Optional<String> key, C command) {
    return key.isPresent() ? Map.of(of(new QueueName(crawl, key.get())), command) : toAll(command);
  }
}
