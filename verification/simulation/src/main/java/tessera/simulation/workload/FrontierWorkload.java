package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.invariant.FrontierKeepsItsPromises;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * The frontier, with a few crawlers that discover, lease, complete, delete and list URLs, each in a
 * crawl of its own. When the faults are over, each lists its crawl once more.
 */
public final class FrontierWorkload implements Workload {
  /** No lease runs out. */
  private static final long TERM_MILLIS = 1L << 32;

  private final World world;
  private final SeededRandom random;
  private final Submission submission;
  private final int partitions;
  private final int hosts;
  private final long thinkingNanos;
  private final List<Crawler> crawlers = new ArrayList<>();
  private int stepsLeft;
  private int busyCrawlers;
  private boolean windingDown;

  public FrontierWorkload(Cluster cluster, String name) {
    world = cluster.world();
    random = world.random();
    partitions = random.between(1, 2 * cluster.shape().workers());
    hosts = (int) random.span(2, 300);
    thinkingNanos = random.span(MILLISECOND, SECOND);
    stepsLeft = random.between(20, 80);
    cluster.offer(name, Frontier::new);
    submission = Workload.submissionOf(cluster, name, List.of("--port=1"), partitions);
    for (int left = random.between(1, 3); left > 0; left--) {
      long patience = random.span(20 * MILLISECOND, 3 * SECOND);
      String crawl = "crawler-" + left + "-of-" + name;
      crawlers.add(new Crawler(crawl, new SimulatedClient(cluster, crawl, patience)));
    }
    busyCrawlers = crawlers.size();
    crawlers.forEach(Crawler::think);
  }

  private final class Crawler {
    private final String crawl;
    private final SimulatedClient client;
    private final FrontierKeepsItsPromises promises = new FrontierKeepsItsPromises(world);

    /** By partition; see {@link Command.Put#began}. */
    private final long[] began = new long[partitions];

    private final List<Url> fetching = new ArrayList<>();
    private long today = 1000;
    private int completions;
    private boolean hasBegun;

    Crawler(String crawl, SimulatedClient client) {
      this.crawl = crawl;
      this.client = client;
    }

    void think() {
      long pause = submission.accepted() ? random.around(thinkingNanos) : SECOND / 4;
      world.eventQueue().after(pause, this::act);
    }

    private void act() {
      today += random.below(5);
      if (!submission.accepted()) {
        think();
      } else if (stepsLeft-- <= 0) {
        busyCrawlers--;
        finishIfQuiet();
      } else if (!hasBegun) {
        hasBegun = true;
        change(new Change.DefaultDelay(0));
      } else {
        switch (random.below(12)) {
          case 0, 1, 2, 3, 4 -> discover();
          case 5, 6 -> lease();
          case 7, 8, 9 -> complete();
          case 10 -> list(this::think);
          default -> delete();
        }
      }
    }

    private QueueName anyQueue() {
      return new QueueName(crawl, "host" + random.below(1 + random.below(hosts)));
    }

    private void discover() {
      List<Command.Item> items = new ArrayList<>();
      for (long left = random.span(1, 400); left > 0; left--) {
        QueueName queue = anyQueue();
        String text = "http://" + queue.key() + "/" + random.below(200);
        items.add(new Command.Item(new Url(queue, text, new byte[0]), Optional.empty()));
      }
      put(items);
    }

    private void complete() {
      List<Command.Item> items = new ArrayList<>();
      for (Url url : fetching) {
        long date = random.oneIn(4) ? Completion.NEVER : today + random.between(1, 30);
        int stamp = ++completions;
        items.add(
            new Command.Item(url, Optional.of(new Completion(date, stamp, stamp, stamp, true))));
      }
      fetching.clear();
      put(items);
    }

    private void put(List<Command.Item> items) {
      Map<Integer, Command> puts = new TreeMap<>();
      for (Command.Item item : items) {
        Command put =
            puts.computeIfAbsent(
                item.url().queue().partition(partitions),
                partition -> new Command.Put(new ArrayList<>(), today, began[partition]));
        ((Command.Put) put).items().add(item);
      }
      List<Command.Item> again = new ArrayList<>();
      call(
          puts,
          (partition, answer) ->
              settle(
                  partition,
                  ((Command.Put) Objects.requireNonNull(puts.get(partition))).items(),
                  answer,
                  again),
          () -> {
            if (again.isEmpty()) {
              think();
            } else {
              put(again);
            }
          });
    }

    private void settle(
        int partition, List<Command.Item> items, Answer answer, List<Command.Item> again) {
      for (int at = 0; at < items.size(); at++) {
        Command.Item item = items.get(at);
        if (answer instanceof Answer.Deferred some && some.items().contains(at)) {
          began[partition] = some.began();
          again.add(item);
        } else if (answer instanceof Answer.Deferred some && some.refused().contains(at)) {
          world.reach("a full frontier refused a URL");
          promises.refused(item.url().text());
        } else if (item.completion().isPresent()) {
          promises.completed(item.url().text(), item.completion().get().date());
        } else {
          world.reach("URLs acknowledged");
          promises.discovered(item.url().text());
        }
      }
    }

    private void lease() {
      var wanted =
          new Command.Wanted(
              Optional.of(crawl), Optional.empty(), random.between(1, 40), TERM_MILLIS);
      Command lease = new Command.Lease(random.bits(), wanted, random.between(1, 50), 0, today, 0);
      call(
          toAll(_ -> lease),
          (_, answer) -> {
            for (Url url : ((Answer.Leased) answer).urls()) {
              world.reach("URLs leased");
              promises.checkLease(url.text(), today);
              fetching.add(url);
            }
          },
          this::think);
    }

    private void delete() {
      QueueName queue = anyQueue();
      String prefix = random.oneIn(5) ? "" : "http://" + queue.key() + "/";
      promises.deleted(url -> url.startsWith(prefix));
      fetching.removeIf(url -> url.text().startsWith(prefix));
      change(prefix.isEmpty() ? new Change.DeleteCrawl(crawl) : new Change.Delete(queue));
    }

    private void change(Change change) {
      Command once = new Command.Once(random.bits(), change);
      call(toAll(_ -> once), (_, _) -> {}, this::think);
    }

    void list(Runnable then) {
      List<Answer.Totals> totals = new ArrayList<>();
      List<Answer.Listed> listed = new ArrayList<>();
      Command.Search search = new Command.Search(crawl, Optional.empty(), "", false, 0);
      call(
          toAll(_ -> new Command.Total(crawl, Optional.empty())),
          (_, answer) -> totals.add((Answer.Totals) answer),
          () ->
              readPages(
                  toAll(_ -> new Command.ListUrls(search, 0, random.between(200, 2000))),
                  listed,
                  () -> {
                    promises.checkAll(
                        listed, totals.stream().reduce(Answer.Totals.NONE, Answer.Totals::plus));
                    then.run();
                  }));
    }

    private void readPages(Map<Integer, Command> pages, List<Answer.Listed> listed, Runnable then) {
      if (pages.isEmpty()) {
        then.run();
        return;
      }
      Map<Integer, Command> next = new TreeMap<>();
      call(
          pages,
          (partition, answer) -> {
            var asked = (Command.ListUrls) Objects.requireNonNull(pages.get(partition));
            if (!(answer instanceof Answer.Page page)) {
              next.put(partition, asked);
              return;
            }
            listed.addAll(page.urls());
            if (!page.finished()) {
              next.put(
                  partition,
                  new Command.ListUrls(asked.search().from(page.next()), 0, asked.take()));
            }
          },
          () -> readPages(next, listed, then));
    }

    private Map<Integer, Command> toAll(IntFunction<Command> command) {
      Map<Integer, Command> commands = new TreeMap<>();
      for (int partition = 0; partition < partitions; partition++) {
        commands.put(partition, command.apply(partition));
      }
      return commands;
    }

    /** A job that refuses has stopped, and may be resumed. */
    private void call(
        Map<Integer, Command> commands, BiConsumer<Integer, Answer> each, Runnable then) {
      if (commands.isEmpty()) {
        then.run();
        return;
      }
      List<Integer> asked = List.copyOf(commands.keySet());
      List<byte[]> requests = new ArrayList<>();
      commands.forEach(
          (to, command) ->
              requests.add(Envelope.CODEC.encode(Envelope.of(to, partitions, command))));
      boolean isQuery = commands.values().stream().allMatch(Command::isQuery);
      client.ask(
          new Request.Call(
              submission.spec().name(), Optional.empty(), Frontier.SERVICE, requests, isQuery),
          reply -> {
            if (reply instanceof Reply.Served(List<byte[]> replies)) {
              for (int at = 0; at < asked.size(); at++) {
                each.accept(asked.get(at), Answer.CODEC.decode(replies.get(at)));
              }
              then.run();
            } else if (submission.state() != JobState.CANCELLED) {
              world.eventQueue().after(SECOND, () -> call(commands, each, then));
            }
          });
    }
  }

  private void finishIfQuiet() {
    if (windingDown && busyCrawlers == 0) {
      listFrom(0);
    }
  }

  private void listFrom(int crawler) {
    if (crawler == crawlers.size()) {
      submission.cancel();
    } else {
      crawlers.get(crawler).list(() -> listFrom(crawler + 1));
    }
  }

  @Override
  public Submission submission() {
    return submission;
  }

  @Override
  public boolean serves() {
    return true;
  }

  @Override
  public boolean idle() {
    return busyCrawlers == 0 || submission.state() == JobState.CANCELLED;
  }

  @Override
  public void windDown() {
    windingDown = true;
    stepsLeft = Math.min(stepsLeft, 5);
    finishIfQuiet();
  }

  @Override
  public void checkResult() {
    throw new IllegalStateException("a job that serves for ever was done");
  }
}
