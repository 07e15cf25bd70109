import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One crawl from start to end: URLs are discovered, fetched until none is left, checked and
 * deleted. So a frontier that leaks nothing is the same size after each.
 */
final class Crawl {
  private static final int HOSTS = 200;
  private static final int BATCHES = 300;
  private static final int BATCH = 100;
  private static final int CRAWLERS = 3;
  private static final int TERM_SECONDS = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration LONGEST_CRAWL = Duration.ofMinutes(15);

  private final ManagedChannel channel;
  private final String id;
  private final long seed;
  private final History history = new History();
  private volatile boolean over;

  Crawl(ManagedChannel channel, String id, long seed) {
    this.channel = channel;
    this.id = id;
    this.seed = seed;
  }

  /** Returns a summary, or throws if a promise was broken. */
  String run() throws Exception {
    long start = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> crawlers =
          IntStream.rangeClosed(1, CRAWLERS)
              .mapToObj(crawler -> threads.submit(() -> fetch(new Random(seed + crawler))))
              .toList();
      try {
        discover(new Random(seed));
        var crawl = QueueWithinCrawlParams.newBuilder().setCrawlID(id).build();
        while (retrying(() -> stub().getStats(crawl)).getSize() > 0) {
          Soak.require(System.nanoTime() - start < LONGEST_CRAWL.toNanos(), id + " never ends");
          Thread.sleep(500);
        }
      } finally {
        over = true;
      }
      for (Future<Void> crawler : crawlers) {
        crawler.get();
      }
    }
    List<String> violations = history.violations();
    violations.forEach(System.out::println);
    Soak.require(violations.isEmpty(), violations.size() + " broken promises in " + id);
    Soak.require(count() == history.urls(), id + " does not hold each URL once");
    delete();
    return "%s kept every promise: %d URLs, %d leases"
        .formatted(id, history.urls(), history.leases());
  }

  private void discover(Random random) throws Exception {
    for (int batch = 0; batch < BATCHES; batch++) {
      List<URLItem> items = new ArrayList<>();
      for (int i = 0; i < BATCH; i++) {
        // One in ten was discovered before, and may be leased or completed by now.
        int page = i % 10 == 0 ? random.nextInt(batch * BATCH + 1) : batch * BATCH + i;
        int host = (int) Math.pow(HOSTS, page * 0.6180339887 % 1);
        String url = "http://host" + host + "/" + id + "/" + page;
        history.sending(url);
        URLInfo info = URLInfo.newBuilder().setUrl(url).setCrawlID(id).build();
        items.add(
            URLItem.newBuilder()
                .setID(batch + "/" + i)
                .setDiscovered(DiscoveredURLItem.newBuilder().setInfo(info))
                .build());
      }
      put(items, _ -> {});
      Thread.sleep(100);
    }
  }

  /** Drops one lease in twenty, and asks for one URL in four to be fetched again. */
  private Void fetch(Random random) throws Exception {
    while (!over) {
      List<URLItem> items = new ArrayList<>();
      for (URLInfo info : lease()) {
        long date = random.nextInt(4) == 0 ? Instant.now().getEpochSecond() + random.nextInt(5) : 0;
        var known = KnownURLItem.newBuilder().setInfo(info).setRefetchableFromDate(date);
        if (random.nextInt(20) > 0) {
          items.add(
              URLItem.newBuilder().setID("fetch" + random.nextLong()).setKnown(known).build());
        }
      }
      long sent = System.nanoTime();
      put(
          items,
          item ->
              history.completed(
                  item.getKnown().getInfo().getUrl(),
                  new History.Completion(
                      sent, System.nanoTime(), item.getKnown().getRefetchableFromDate())));
      Thread.sleep(100);
    }
    return null;
  }

  private List<URLInfo> lease() throws Exception {
    GetParams wanted =
        GetParams.newBuilder()
            .setCrawlID(id)
            .setMaxQueues(30)
            .setMaxUrlsPerQueue(500)
            .setDelayRequestable(TERM_SECONDS)
            .build();
    List<URLInfo> leased = new ArrayList<>();
    return retrying(
        () -> {
          long asked = System.nanoTime();
          for (var answers = stub().getURLs(wanted); answers.hasNext(); ) {
            leased.add(answers.next());
            history.leased(
                leased.getLast().getUrl(),
                new History.Lease(
                    asked,
                    System.nanoTime(),
                    Instant.now().getEpochSecond(),
                    TimeUnit.SECONDS.toNanos(TERM_SECONDS)));
          }
          return leased;
        });
  }

  private void put(List<URLItem> items, Consumer<URLItem> acknowledged) throws Exception {
    Map<String, URLItem> open = new LinkedHashMap<>();
    items.forEach(item -> open.put(item.getID(), item));
    while (!open.isEmpty()) {
      retrying(
          () -> {
            var call =
                URLFrontierGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(5, TimeUnit.SECONDS)
                    .putURLs();
            for (URLItem item : open.values()) {
              call.write(item);
            }
            call.halfClose();
            while (call.hasNext()) {
              AckMessage ack = call.read();
              Soak.require(ack.getStatus() != AckMessage.Status.SKIPPED, "skipped " + ack.getID());
              if (ack.getStatus() == AckMessage.Status.OK) {
                acknowledged.accept(open.remove(ack.getID()));
              }
            }
            return open;
          });
    }
  }

  private void delete() throws Exception {
    for (int host = 1; host <= HOSTS; host++) {
      var queue = QueueWithinCrawlParams.newBuilder().setCrawlID(id).setKey("host" + host).build();
      retrying(() -> stub().deleteQueue(queue));
    }
    Soak.require(count() == 0, id + " was not deleted");
  }

  private long count() throws Exception {
    // The filter makes the frontier read each URL, and not only its counters.
    CountUrlParams all = CountUrlParams.newBuilder().setCrawlID(id).setFilter(id).build();
    return retrying(() -> stub().countURLs(all)).getValue();
  }

  private URLFrontierGrpc.URLFrontierBlockingStub stub() {
    return URLFrontierGrpc.newBlockingStub(channel).withDeadlineAfter(20, TimeUnit.SECONDS);
  }

  private <T> T retrying(Callable<T> call) throws Exception {
    long start = System.nanoTime();
    while (true) {
      try {
        return call.call();
      } catch (StatusException | StatusRuntimeException e) {
        Soak.require(System.nanoTime() - start < PATIENCE.toNanos(), "the frontier is gone: " + e);
        Thread.sleep(200);
        channel.resetConnectBackoff();
      }
    }
  }
}
