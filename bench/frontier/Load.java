import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Puts new URLs into a frontier on this machine, and checks that it then holds exactly as many as
 * were acknowledged. See the script {@code run}.
 *
 * <pre>
 * PORT SEED fill COUNT [PARTS]      as fast as it will go, with a line for each part
 * PORT SEED crawl PAGES SECONDS     so many pages a second, each with 13 links of which a tenth are new
 * PORT SEED check COUNT             reads back so many of the stored URLs
 * PORT SEED probe SECONDS           repeats one put, through any errors, and reports the longest wait
 * PORT SEED steady RATE SECONDS     on a timetable, while crawlers lease and complete
 * PORT SEED rounds COUNT            completions of the same thousand URLs, one round each
 * </pre>
 */
public final class Load {
  private static final int STREAMS = 4;
  private static final int CRAWLERS = 2;
  private static final int WARM_UP_SECONDS = 5;
  private static final int WINDOW = 100_000;
  private static final int QUEUES_A_CALL = 100;
  private static final int LINKS = 13;
  private static final int READERS = 512;

  private final int port;
  private final Web web;
  private long stored;

  private Load(int port, long seed) {
    this.port = port;
    web = new Web(seed);
    stored = count();
  }

  public static void main(String[] words) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, thrown) -> {
          thrown.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Load load = new Load(Integer.parseInt(words[0]), Long.parseLong(words[1]));
    long number = Long.parseLong(words[3]);
    switch (words[2]) {
      case "fill" -> {
        int parts = words.length > 4 ? Integer.parseInt(words[4]) : 1;
        for (int part = 0; part < parts; part++) {
          load.fill(number / parts);
        }
      }
      case "crawl" -> {
        load.crawl(number, WARM_UP_SECONDS);
        System.out.println(load.crawl(number, Integer.parseInt(words[4])));
      }
      case "check" -> load.check(number);
      case "probe" -> load.probe(number);
      case "steady" -> {
        // This JVM is cold, and would otherwise report its own compiling as the frontier's latency.
        load.steady(number / 4, WARM_UP_SECONDS);
        System.out.println(load.steady(number, Integer.parseInt(words[4])));
      }
      case "rounds" -> load.rounds(number);
      default -> throw new IllegalArgumentException("unknown mode " + words[2]);
    }
    System.exit(0);
  }

  private void fill(long count) throws InterruptedException {
    long start = System.nanoTime();
    Latencies stalls = new Latencies();
    // After a stall of a minute, those that were under way fail. They are sent once more.
    Queue<String> failed = new ArrayBlockingQueue<>(2 * STREAMS * WINDOW);
    inParallel(
        STREAMS,
        first -> {
          try (Stream stream =
              new Stream(connect(), WINDOW, _ -> stalls.noteAnswer(), failed::add)) {
            for (long at = first; at < count; at += STREAMS) {
              stream.put(web.discovered(stored + at));
            }
          }
        });
    try (Stream stream = new Stream(connect(), WINDOW, _ -> stalls.noteAnswer())) {
      failed.forEach(id -> stream.put(web.discovered(Long.parseLong(id))));
    }
    System.out.printf(
        "filled at %,.0f URLs/s, longest stall %d ms, %d sent again; %s%n",
        count / since(start), stalls.stallMillis(), failed.size(), checked(count));
  }

  /**
   * Known links lead to any stored URL, which is harder than a real page's, most of which stay on
   * its host. The latency of GetURLs runs from when the call was due.
   */
  private String crawl(long pagesASecond, int seconds) throws InterruptedException {
    long calls = pagesASecond * seconds / QUEUES_A_CALL;
    double gapNanos = 1e9 * seconds / calls;
    GetParams wanted =
        GetParams.newBuilder()
            .setMaxQueues(QUEUES_A_CALL)
            .setMaxUrlsPerQueue(1)
            .setDelayRequestable(300)
            .build();
    Latencies latencies = new Latencies();
    AtomicLong pages = new AtomicLong();
    AtomicLong added = new AtomicLong();
    long start = System.nanoTime();
    inParallel(
        STREAMS,
        first -> {
          ManagedChannel channel = connect();
          try (Stream stream = new Stream(channel, WINDOW, _ -> {})) {
            for (long call = first; call < calls; call += STREAMS) {
              long due = start + (long) (call * gapNanos);
              LockSupport.parkNanos(due - System.nanoTime());
              List<URLInfo> leased = new ArrayList<>();
              URLFrontierGrpc.newBlockingStub(channel)
                  .getURLs(wanted)
                  .forEachRemaining(leased::add);
              latencies.add(due);
              leased.forEach(page -> fetch(page, stream, added));
              pages.addAndGet(leased.size());
            }
          }
        });
    return "%,.0f pages/s; GetURLs %s; %s"
        .formatted(pages.get() / since(start), latencies.summary(calls), checked(added.get()));
  }

  private void fetch(URLInfo page, Stream stream, AtomicLong added) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int link = 0; link < LINKS; link++) {
      boolean isNew = random.nextInt(10) == 0;
      stream.put(
          web.discovered(isNew ? stored + added.getAndIncrement() : random.nextLong(stored)));
    }
    stream.put(known(page, Instant.now().getEpochSecond() + 30 * 86_400));
  }

  /** A missing URL ends the benchmark. */
  private void check(long count) throws InterruptedException {
    List<ManagedChannel> channels =
        IntStream.range(0, READERS / 16).mapToObj(_ -> connect()).toList();
    inParallel(
        READERS,
        first -> {
          var api = URLFrontierGrpc.newBlockingStub(channels.get(first % channels.size()));
          for (long at = first; at < count; at += READERS) {
            String url = web.url(ThreadLocalRandom.current().nextLong(stored));
            api.getURLStatus(URLStatusRequest.newBuilder().setUrl(url).build());
          }
        });
    System.out.printf("%,d URLs read back%n", count);
  }

  private void probe(long seconds) {
    ManagedChannel channel = connect();
    Latencies stalls = new Latencies();
    System.out.println("probing");
    boolean saved = false;
    for (long start = System.nanoTime(); since(start) < seconds || !saved; ) {
      try {
        var call = URLFrontierGrpc.newBlockingV2Stub(channel).putURLs();
        call.write(web.discovered(ThreadLocalRandom.current().nextLong(stored)));
        call.halfClose();
        AckMessage ack = call.read();
        saved = ack != null && ack.getStatus() == AckMessage.Status.OK;
      } catch (StatusException | InterruptedException _) {
        saved = false;
        channel.resetConnectBackoff();
      }
      if (saved) {
        stalls.noteAnswer();
      }
      LockSupport.parkNanos(50_000_000);
    }
    System.out.printf("longest wait %d ms; %s%n", stalls.stallMillis(), checked(0));
  }

  /** Latency runs from when a URL was due to be sent, so a stall cannot hide the URLs behind it. */
  private String steady(long rate, int seconds) throws InterruptedException {
    long count = rate * seconds;
    double gapNanos = 1e9 / rate;
    long start = System.nanoTime();
    Latencies latencies = new Latencies();
    AtomicLong completed = new AtomicLong();
    inParallel(
        STREAMS + CRAWLERS,
        first -> {
          if (first >= STREAMS) {
            leaseAll(start, seconds, completed);
            return;
          }
          try (Stream stream =
              new Stream(
                  connect(),
                  WINDOW,
                  id -> latencies.add(start + (long) ((Long.parseLong(id) - stored) * gapNanos)))) {
            for (long at = first; at < count; at += STREAMS) {
              while (System.nanoTime() - start < at * gapNanos) {
                LockSupport.parkNanos(1_000_000);
              }
              stream.put(web.discovered(stored + at));
            }
          }
        });
    double took = since(start);
    return String.format(
        "%,.0f new URLs/s and %,.0f leased and completed/s; %s; %s",
        count / took, completed.get() / took, latencies.summary(count), checked(count));
  }

  private void leaseAll(long start, int seconds, AtomicLong completed) {
    ManagedChannel channel = connect();
    GetParams wanted = GetParams.newBuilder().setMaxQueues(200).setMaxUrlsPerQueue(5).build();
    try (Stream stream = new Stream(channel, WINDOW, _ -> completed.incrementAndGet())) {
      while (since(start) < seconds) {
        long tomorrow = Instant.now().getEpochSecond() + 86_400;
        URLFrontierGrpc.newBlockingStub(channel)
            .getURLs(wanted)
            .forEachRemaining(info -> stream.put(known(info, tomorrow)));
      }
    }
  }

  /** Each put waits for the one before it to be saved, so each has a round and a checkpoint. */
  private void rounds(long count) {
    long start = System.nanoTime();
    try (Stream stream = new Stream(connect(), 1, _ -> {})) {
      for (long round = 0; round < count; round++) {
        URLInfo info = web.discovered(round % 1000).getDiscovered().getInfo();
        stream.put(known(info, Instant.now().getEpochSecond() + 86_400 + round));
      }
    }
    System.out.printf("%.1f ms a round; %s%n", since(start) * 1000 / count, checked(0));
  }

  private static URLItem known(URLInfo info, long date) {
    return URLItem.newBuilder()
        .setKnown(KnownURLItem.newBuilder().setInfo(info).setRefetchableFromDate(date))
        .build();
  }

  private String checked(long added) {
    long count = count();
    if (count != stored + added) {
      throw new AssertionError(count + " URLs are stored, not " + (stored + added));
    }
    stored = count;
    return "%,d stored".formatted(count);
  }

  private long count() {
    return URLFrontierGrpc.newBlockingStub(connect())
        .countURLs(CountUrlParams.newBuilder().setCrawlID("DEFAULT").build())
        .getValue();
  }

  private ManagedChannel connect() {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("127.0.0.1", port, InsecureChannelCredentials.create())
            .directExecutor()
            .build();
    Runtime.getRuntime().addShutdownHook(new Thread(channel::shutdownNow));
    return channel;
  }

  private static double since(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static void inParallel(int count, IntConsumer work) throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int own = index;
      threads.add(Thread.ofPlatform().start(() -> work.accept(own)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
