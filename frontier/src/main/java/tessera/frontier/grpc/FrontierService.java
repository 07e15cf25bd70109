package tessera.frontier.grpc;

import static crawlercommons.urlfrontier.CrawlID.normaliseCrawlID;

import com.google.protobuf.Message;
import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.Active;
import crawlercommons.urlfrontier.Urlfrontier.BlockQueueParams;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.Empty;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.LogLevelParams;
import crawlercommons.urlfrontier.Urlfrontier.Pagination;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueList;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.Stats;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * The calls of the URLFrontier API. Every gateway speaks for the whole frontier, so the API's
 * {@code local} flags change nothing.
 */
final class FrontierService extends URLFrontierGrpc.URLFrontierImplBase {
  private static final int USUAL_TERM_SECONDS = 30;
  private static final int USUAL_PAGE = 100;
  private static final int LARGEST_PAGE = 20_000;

  /** A {@code GetURLs} that has sent this much takes no further step. */
  private static final long ENOUGH_LEASED_BYTES = 8 << 20;

  /** A question is copied for each partition, and needs its room before their number is known. */
  private static final long ASSUMED_PARTITIONS = 4096;

  /** The objects of one partition's command, or of its entry in a map. */
  static final long COMMAND_BYTES = 128;

  /** So many of the longest ids fit in the 4 MiB that a gRPC client takes by default. */
  private static final int MAX_LISTED_CRAWLS = 5_000;

  /**
   * A change may be overtaken by a call that was given up before it began, and must then be made
   * after all. That overtakes all other such calls for good. So whatever overtakes the second
   * attempt truly overlapped this change, which counts as made just before it.
   */
  private static final int CHANGE_ATTEMPTS = 2;

  /**
   * A partition lists one page in a round, and each step of a search makes its round longer. Those
   * that waited at the cluster would take up the gateway's room for requests, so all but a few wait
   * here.
   */
  static final int MAX_LISTING_REQUESTS = 4;

  /** Held here because the JDK holds loggers weakly, and would forget the level. */
  private static final Logger FRONTIER_LOG = Logger.getLogger("tessera.frontier");

  private final SecureRandom tokens = new SecureRandom();
  private final AtomicLong unacknowledgedBytes = new AtomicLong();
  private final Semaphore listingRequests = new Semaphore(MAX_LISTING_REQUESTS, true);
  private final Semaphore countingRequests = new Semaphore(MAX_LISTING_REQUESTS, true);
  private final Partitions partitions;
  private final QueueKeys keys;
  private final Leasing leasing;

  FrontierService(Partitions partitions) {
    this.partitions = partitions;
    keys = new QueueKeys(partitions);
    leasing = new Leasing(partitions, System::nanoTime);
  }

  @Override
  public StreamObserver<URLItem> putURLs(StreamObserver<AckMessage> acks) {
    return new PutStream(
        partitions, keys, (ServerCallStreamObserver<AckMessage>) acks, unacknowledgedBytes);
  }

  @Override
  public void getURLs(GetParams asked, StreamObserver<URLInfo> out) {
    OpenCall.stream(
        out,
        () -> {
          try {
            lease(asked, out);
          } finally {
            // Closing the call after an error would let URLs leave however late.
            var _ = OpenCall.current().awaitSent(Long.MAX_VALUE);
          }
        });
  }

  /** Leases in steps that grow as the crawler reads, until a step finds too few queues. */
  private void lease(GetParams asked, StreamObserver<URLInfo> out) throws InterruptedException {
    Command.Wanted wanted = wanted(asked);
    OpenCall call = OpenCall.current();
    LeaseWindow window = call.joinLeaseWindow(wanted.termMillis());
    int left = unsigned(asked.getMaxQueues(), Integer.MAX_VALUE);
    AtomicLong bytes = new AtomicLong();
    AtomicLong windowUsed = new AtomicLong();
    ObjLongConsumer<Url> crawler =
        (url, leaveByNanos) -> {
          URLInfo info = Items.info(url);
          bytes.addAndGet(info.getSerializedSize());
          windowUsed.addAndGet(Leasing.bytesOf(url));
          call.sendBy(leaveByNanos, () -> out.onNext(info));
        };
    while (left > 0 && bytes.get() < ENOUGH_LEASED_BYTES && window.awaitRead()) {
      int most = left;
      long bytesBefore = bytes.get();
      AtomicReference<Step> done = new AtomicReference<>();
      call.askCluster(
          ASSUMED_PARTITIONS * asked.getSerializedSize(),
          () -> {
            int queues = (int) Math.min(most, Math.max(partitions.count(), window.queues()));
            AtomicBoolean behind = new AtomicBoolean();
            BooleanSupplier stop =
                () -> {
                  behind.set(!call.isSentWithin(Leasing.QUICK_NANOS));
                  return behind.get() || Context.current().isCancelled();
                };
            long windowBytes = window.bytesTakenUnread() - windowUsed.get();
            Leasing.Handout handout =
                leasing.leaseWithin(windowBytes, wanted, queues, stop, crawler);
            boolean exhausted = handout.queues < queues && !behind.get();
            done.set(new Step(handout, exhausted || wanted.key().isPresent()));
          });
      Step step = Objects.requireNonNull(done.get());
      if (step.handout.outOfRoom && bytes.get() == 0) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription(
                "the frontier's leases fill its memory; complete some URLs, ask for shorter terms, or add workers")
            .asRuntimeException();
      }
      window.sent(step.handout.queues, bytes.get() - bytesBefore);
      long queuedNanos = System.nanoTime();
      step.handout.awaitDelivery(call);
      // The time that the cluster took meanwhile says nothing about the crawler.
      boolean slow = call.emptiedNanos() - queuedNanos > LeaseWindow.MAX_UNREAD_NANOS;
      left = step.last || slow ? 0 : left - step.handout.queues;
    }
  }

  private record Step(Leasing.Handout handout, boolean last) {}

  private Command.Wanted wanted(GetParams asked) {
    boolean oneCrawl = asked.hasCrawlID() || !asked.getKey().isEmpty();
    return new Command.Wanted(
        oneCrawl ? Optional.of(crawl(asked.getCrawlID())) : Optional.empty(),
        key(asked, asked.getCrawlID(), asked.getKey()),
        unsigned(asked.getMaxUrlsPerQueue(), Integer.MAX_VALUE),
        unsigned(asked.getDelayRequestable(), USUAL_TERM_SECONDS) * 1000L);
  }

  @Override
  public void listQueues(Pagination asked, StreamObserver<QueueList> out) {
    answer(asked, out, () -> page(asked));
  }

  private QueueList page(Pagination asked) {
    String crawl = crawl(asked.getCrawlID());
    int size = Math.min(unsigned(asked.getSize(), USUAL_PAGE), LARGEST_PAGE);
    Answer.Keys page =
        partitions.page(crawl, asked.getIncludeInactive(), unsigned(asked.getStart(), 0), size);
    return QueueList.newBuilder()
        .addAllValues(page.keys())
        .setTotal(page.total())
        .setStart(asked.getStart())
        .setSize(page.keys().size())
        .setCrawlID(crawl)
        .build();
  }

  @Override
  public void getStats(QueueWithinCrawlParams asked, StreamObserver<Stats> out) {
    reply(out, () -> stats(asked));
  }

  private Stats stats(QueueWithinCrawlParams asked) {
    String crawl = crawl(asked.getCrawlID());
    Optional<String> key = key(asked, crawl, asked.getKey());
    Answer.Totals totals = askCluster(asked, () -> partitions.totals(crawl, key));
    return Stats.newBuilder()
        .setSize(totals.open())
        .setInProcess((int) totals.leased())
        .setNumberOfQueues(totals.queues())
        .putCounts("completed", totals.completed())
        .putCounts("active_queues", totals.activeQueues())
        .setCrawlID(crawl)
        .build();
  }

  @Override
  public void countURLs(CountUrlParams asked, StreamObserver<Urlfrontier.Long> out) {
    reply(out, () -> number(count(asked)));
  }

  private long count(CountUrlParams asked) {
    Command.Search search =
        search(asked, asked.getCrawlID(), asked.getKey(), asked.getFilter(), asked.getIgnoreCase());
    if (search.text().isEmpty()) {
      Answer.Totals totals =
          askCluster(asked, () -> partitions.totals(search.crawl(), search.key()));
      return totals.open() + totals.completed();
    }
    OpenCall call = OpenCall.current();
    long bytes = ASSUMED_PARTITIONS * asked.getSerializedSize();
    Map<Integer, Command.Search> unfinished =
        askCluster(asked, () -> new HashMap<>(partitions.to(search.crawl(), search.key(), search)));
    call.hold(COMMAND_BYTES * unfinished.size());
    AtomicLong matches = new AtomicLong();
    while (!unfinished.isEmpty()) {
      call.askCluster(
          countingRequests, bytes, () -> matches.addAndGet(partitions.searchFurther(unfinished)));
    }
    return matches.get();
  }

  private Command.Search search(
      Message asked, String crawl, String key, String text, boolean ignoreCase) {
    return new Command.Search(
        crawl(crawl), key(asked, crawl, key), bounded("filter", text), ignoreCase, 0);
  }

  @Override
  public void listURLs(ListUrlParams asked, StreamObserver<URLItem> out) {
    UrlListing listing = new UrlListing(partitions, listingRequests, out);
    // Tools ask for everything with the greatest number that they have, and a crawl may be larger.
    int size = unsigned(asked.getSize(), USUAL_PAGE);
    OpenCall.stream(
        out,
        () ->
            listing.run(
                search(
                    asked,
                    asked.getCrawlID(),
                    asked.getKey(),
                    asked.getFilter(),
                    asked.getIgnoreCase()),
                Integer.toUnsignedLong(asked.getStart()),
                size == Integer.MAX_VALUE ? Long.MAX_VALUE : size));
  }

  @Override
  public void getURLStatus(URLStatusRequest asked, StreamObserver<URLItem> out) {
    answer(asked, out, () -> find(asked));
  }

  private URLItem find(URLStatusRequest asked) {
    URLInfo.Builder info = URLInfo.newBuilder().setUrl(asked.getUrl());
    return Items.parse(info.setKey(asked.getKey()).setCrawlID(asked.getCrawlID()).build())
        .map(parsed -> keys.resolve(List.of(parsed.url())).getFirst())
        .map(
            url ->
                partitions.ask(
                    partitions.of(url.queue()), new Command.Find(url), Answer.Page.class))
        .flatMap(page -> page.urls().stream().findFirst())
        .map(Items::known)
        .orElseThrow(
            Status.NOT_FOUND.withDescription("the URL is not in that crawl and queue")
                ::asRuntimeException);
  }

  @Override
  public void listCrawls(Local asked, StreamObserver<StringList> out) {
    answer(
        asked,
        out,
        () -> StringList.newBuilder().addAllValues(partitions.crawls(MAX_LISTED_CRAWLS)).build());
  }

  /**
   * A client that is given several nodes asks each for its share, and would get all URLs from each.
   */
  @Override
  public void listNodes(Empty asked, StreamObserver<StringList> out) {
    out.onNext(StringList.newBuilder().addValues(OpenCall.current().authority).build());
    out.onCompleted();
  }

  @Override
  public void deleteCrawl(DeleteCrawlMessage asked, StreamObserver<Urlfrontier.Long> out) {
    reply(out, () -> number(changeAll(asked, new Change.DeleteCrawl(crawl(asked.getValue())))));
  }

  @Override
  public void setCrawlLimit(CrawlLimitParams asked, StreamObserver<Empty> out) {
    long limit = Integer.toUnsignedLong(asked.getLimit());
    Function<QueueName, Change> change = queue -> new Change.Limit(queue, limit);
    confirm(out, () -> change(asked, asked.getCrawlID(), asked.getKey(), change));
  }

  @Override
  public void setLogLevel(LogLevelParams asked, StreamObserver<Empty> out) {
    confirm(out, () -> setLogLevel(asked));
  }

  /** Only for the frontier's own log, in this process: a crawler must not reach any other. */
  private static void setLogLevel(LogLevelParams asked) {
    require(
        asked.getPackage().matches("|tessera(\\.frontier)?|crawlercommons(\\..*)?"),
        "only the level of the package tessera.frontier can be set");
    FRONTIER_LOG.setLevel(
        switch (asked.getLevel()) {
          case TRACE, DEBUG -> Level.FINE;
          case INFO, UNRECOGNIZED -> Level.INFO;
          case WARN -> Level.WARNING;
          case ERROR -> Level.SEVERE;
        });
  }

  @Override
  public void deleteQueue(QueueWithinCrawlParams asked, StreamObserver<Urlfrontier.Long> out) {
    Function<QueueName, Change> change =
        queue ->
            queue.key().equals(asked.getKey())
                ? new Change.Delete(queue)
                : new Change.DeleteAs(new QueueName(queue.crawl(), asked.getKey()));
    reply(out, () -> number(change(asked, asked.getCrawlID(), asked.getKey(), change)));
  }

  @Override
  public void blockQueueUntil(BlockQueueParams asked, StreamObserver<Empty> out) {
    Function<QueueName, Change> change =
        queue -> new Change.Block(queue, Dates.fromApi(asked.getTime()));
    confirm(out, () -> change(asked, asked.getCrawlID(), asked.getKey(), change));
  }

  @Override
  public void setDelay(QueueDelayParams asked, StreamObserver<Empty> out) {
    int seconds = unsigned(asked.getDelayRequestable(), 0);
    if (asked.getKey().isEmpty()) {
      confirm(out, () -> changeAll(asked, new Change.DefaultDelay(seconds)));
    } else {
      Function<QueueName, Change> change = queue -> new Change.Delay(queue, seconds);
      confirm(out, () -> change(asked, asked.getCrawlID(), asked.getKey(), change));
    }
  }

  @Override
  public void setActive(Active asked, StreamObserver<Empty> out) {
    confirm(out, () -> changeAll(asked, new Change.Activate(asked.getState())));
  }

  @Override
  public void getActive(Local asked, StreamObserver<Urlfrontier.Boolean> out) {
    answer(asked, out, () -> Urlfrontier.Boolean.newBuilder().setState(isActive()).build());
  }

  private boolean isActive() {
    return partitions.ask(0, new Command.IsActive(), Answer.Activity.class).active();
  }

  private long change(Message asked, String crawl, String key, Function<QueueName, Change> change) {
    require(
        !key.isEmpty() && Math.max(key.length(), crawl.length()) <= Items.MOST_KEY_CHARACTERS,
        "expected a queue's key, and at most 255 characters of key or crawl id");
    QueueName queue = new QueueName(normaliseCrawlID(crawl), key(asked, crawl, key).orElseThrow());
    return make(
        asked, change.apply(queue), () -> Map.of(partitions.of(queue), new Command.BeginChange()));
  }

  private long changeAll(Message asked, Change change) {
    return make(asked, change, () -> partitions.toAll(new Command.BeginChange()));
  }

  private long make(
      Message asked, Change change, Supplier<Map<Integer, Command.BeginChange>> owners) {
    long token = tokens.nextLong();
    Map<Integer, Command> commands = new LinkedHashMap<>();
    askCluster(asked, () -> partitions.ask(owners.get(), Answer.Done.class))
        .forEach(
            (owner, began) -> commands.put(owner, new Command.Once(token, began.count(), change)));
    OpenCall.current().hold(COMMAND_BYTES * commands.size());
    long count = 0;
    for (int attempt = 0; attempt < CHANGE_ATTEMPTS && !commands.isEmpty(); attempt++) {
      // A crawler that has left may have repeated its call before the change began.
      OpenCall.current().confirmCrawlerWaits();
      for (var answer :
          askCluster(asked, () -> partitions.ask(commands, Answer.class)).entrySet()) {
        if (answer.getValue() instanceof Answer.Overtaken(long began)) {
          commands.put(answer.getKey(), new Command.Once(token, began, change));
        } else {
          commands.remove(answer.getKey());
          count += ((Answer.Done) answer.getValue()).count();
        }
      }
    }
    return count;
  }

  private static void require(boolean valid, String otherwise) {
    if (!valid) {
      throw Status.INVALID_ARGUMENT.withDescription(otherwise).asRuntimeException();
    }
  }

  private static String crawl(String id) {
    return normaliseCrawlID(bounded("crawl id", id));
  }

  /** The key of the queue that a request names, if any. It may ask the cluster. */
  private Optional<String> key(Message asked, String crawl, String key) {
    if (!HostKeys.isAmbiguous(bounded("key", key))) {
      return key.isEmpty() ? Optional.empty() : Optional.of(HostKeys.asHost(key));
    }
    QueueName given = new QueueName(crawl(crawl), key);
    return Optional.of(askCluster(asked, () -> keys.resolve(given)).key());
  }

  /** A question may be copied for every partition, so it must not be as long as a message may. */
  private static String bounded(String what, String text) {
    require(
        text.length() <= Items.MOST_URL_CHARACTERS,
        "the " + what + " is longer than any URL, so nothing can match it");
    return text;
  }

  /** One of the API's unsigned numbers, in which zero means that none was given. */
  private static int unsigned(int bits, int inPlaceOfZero) {
    return bits == 0 ? inPlaceOfZero : bits < 0 ? Integer.MAX_VALUE : bits;
  }

  private static Urlfrontier.Long number(long value) {
    return Urlfrontier.Long.newBuilder().setValue(value).build();
  }

  private static void confirm(StreamObserver<Empty> out, Runnable work) {
    reply(
        out,
        () -> {
          work.run();
          return Empty.getDefaultInstance();
        });
  }

  private static <T> void answer(Message asked, StreamObserver<T> out, Supplier<T> work) {
    reply(out, () -> askCluster(asked, work));
  }

  private static <T> T askCluster(Message asked, Supplier<T> request) {
    AtomicReference<T> result = new AtomicReference<>();
    long bytes = ASSUMED_PARTITIONS * asked.getSerializedSize();
    OpenCall.current().askCluster(bytes, () -> result.set(request.get()));
    return Objects.requireNonNull(result.get());
  }

  private static <T> void reply(StreamObserver<T> out, Supplier<T> work) {
    try {
      out.onNext(work.get());
      out.onCompleted();
    } catch (StatusRuntimeException e) {
      out.onError(e);
    }
  }
}
