import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * Puts new URLs into a frontier on this machine, and checks that it then holds exactly as many as
 * were acknowledged. See the script {@code run}.
 *
 * <pre>
 * PORT SEED fill COUNT              as fast as it will go
 * PORT SEED steady RATE SECONDS     on a timetable, while crawlers lease and complete
 * PORT SEED rounds COUNT            completions of the same thousand URLs, one round each
 * </pre>
 */
public final class Load {
  private static final int STREAMS = 4;
  private static final int CRAWLERS = 2;
  private static final int WARM_UP_SECONDS = 5;
  private static final int WINDOW = 100_000;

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
      case "fill" -> load.fill(number);
      case "steady" -> {
        // This JVM is cold, and would otherwise report its own compiling as the frontier's latency.
        load.steady(number / 4, WARM_UP_SECONDS);
        System.out.println(load.steady(number, Integer.parseInt(words[4])));
      }
      case "rounds" -> load.rounds(number);
      default -> throw new IllegalArgumentException("expected fill, steady or rounds");
    }
    System.exit(0);
  }

  private void fill(long count) throws InterruptedException {
    long start = System.nanoTime();
    inParallel(
        STREAMS,
        first -> {
          try (Stream stream = new Stream(connect(), WINDOW, _ -> {})) {
            for (long at = first; at < count; at += STREAMS) {
              stream.put(web.discovered(stored + at));
            }
          }
        });
    System.out.printf("filled at %,.0f URLs/s; %s%n", count / since(start), checked(count));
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
            crawl(start, seconds, completed);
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

  private void crawl(long start, int seconds, AtomicLong completed) {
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
        .countURLs(CountUrlParams.getDefaultInstance())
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
