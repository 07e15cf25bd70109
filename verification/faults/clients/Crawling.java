import crawlercommons.urlfrontier.Urlfrontier.BlockQueueParams;
import crawlercommons.urlfrontier.Urlfrontier.CountUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Discovers, leases, completes and abandons URLs, and sends some of that again much later. */
final class Crawling {
  private static final int TERM_SECONDS = 4;
  private static final int POLITE_SECONDS = 1;
  private static final int POLITE_HOSTS = 4;
  private static final long YEAR_SECONDS = 365L * 24 * 3600;
  private static final GetParams WANTED =
      GetParams.newBuilder()
          .setCrawlID("")
          .setMaxQueues(10)
          .setMaxUrlsPerQueue(30)
          .setDelayRequestable(TERM_SECONDS)
          .build();

  private final Gateways gateways;
  private final Loops discovering;
  private final Loops fetching;
  private final AtomicLong urls = new AtomicLong();
  private final AtomicLong ids = new AtomicLong();
  private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<URLItem>> sentEarlier = new ConcurrentHashMap<>();

  Crawling(Gateways gateways, long seed) {
    this.gateways = gateways;
    discovering = new Loops(seed + 1);
    fetching = new Loops(seed + 2);
  }

  void start() {
    while (!configure()) {
      Loops.rest(200);
    }
    for (int i = 0; i < gateways.count(); i++) {
      int gateway = i;
      fetching.start(1, 1, _ -> gateways.watchForStall(gateway));
    }
    discovering.start(4, 300, this::discover);
    discovering.start(1, 300, this::repeatEarlier);
    discovering.start(1, 500, this::count);
    fetching.start(6, 100, this::fetch);
  }

  /** Fetches all that is left, so that a URL which never comes was lost. */
  void finish() throws InterruptedException {
    discovering.stop();
    double deadline = History.now() + 90;
    while (!unfinished.isEmpty() && History.now() < deadline) {
      Loops.rest(100);
    }
    fetching.stop();
    count(new Random(0));
  }

  private boolean configure() {
    try {
      // A stub's deadline runs from when it is made, so each call gets its own.
      gateways.at(0).setDelay(QueueDelayParams.getDefaultInstance());
      for (int i = 0; i < POLITE_HOSTS; i++) {
        var delay = QueueDelayParams.newBuilder().setKey("polite" + i);
        gateways.at(0).setDelay(delay.setDelayRequestable(POLITE_SECONDS).build());
      }
      var block = BlockQueueParams.newBuilder().setKey("blocked");
      gateways.at(0).blockQueueUntil(block.setTime(timeOfDay() + YEAR_SECONDS).build());
      return true;
    } catch (StatusRuntimeException e) {
      System.err.println("setting up the frontier: " + e.getMessage());
      return false;
    }
  }

  private void discover(Random random) {
    List<URLItem> items = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      int draw = random.nextInt(50);
      String host = draw == 0 ? "blocked" : (draw <= POLITE_HOSTS ? "polite" : "host") + (draw - 1);
      String url = "http://" + host + "/" + urls.getAndIncrement();
      if (draw > 0) {
        unfinished.add(url);
      }
      items.add(discovered(url));
    }
    items.add(random.nextInt(items.size()), discovered("bad-" + urls.getAndIncrement()));
    send(random, items);
  }

  private void fetch(Random random) {
    int gateway = gateways.any(random);
    double start = History.now();
    List<URLItem> completions = new ArrayList<>();
    try {
      for (var leased = gateways.at(gateway).getURLs(WANTED); leased.hasNext(); ) {
        URLInfo info = leased.next();
        History.add(
            "lease",
            start,
            "url",
            info.getUrl(),
            "gateway",
            gateway,
            "term",
            TERM_SECONDS,
            "delay",
            info.getUrl().contains("polite") ? POLITE_SECONDS : 0,
            "time_of_day",
            System.currentTimeMillis() / 1e3);
        if (discovering.stopped() || random.nextInt(6) > 0) {
          completions.add(completed(info, nextDate(random)));
        }
      }
    } catch (StatusRuntimeException _) {
      Loops.rest(50);
    }
    if (!completions.isEmpty()) {
      send(random, completions);
    }
  }

  private long nextDate(Random random) {
    if (!discovering.stopped() && random.nextInt(4) == 0) {
      return timeOfDay() + 1 + random.nextInt(6);
    }
    return random.nextBoolean() ? 0 : timeOfDay() + YEAR_SECONDS;
  }

  private void repeatEarlier(Random random) {
    List<URLItem> items = sentEarlier.get(random.nextInt(200));
    if (items != null) {
      sendOnce(random, items);
    }
  }

  private void send(Random random, List<URLItem> items) {
    double deadline = History.now() + 180;
    for (var left = items; !left.isEmpty() && History.now() < deadline; ) {
      left = sendOnce(random, left);
    }
    sentEarlier.put(random.nextInt(200), items);
  }

  /** Returns the items whose outcome is unknown. */
  private List<URLItem> sendOnce(Random random, List<URLItem> items) {
    double start = History.now();
    Map<String, String> answers = gateways.put(gateways.any(random), items);
    List<URLItem> unknown = new ArrayList<>();
    for (URLItem item : items) {
      String outcome = answers.getOrDefault(item.getID(), "FAIL");
      if (item.hasKnown()) {
        String url = item.getKnown().getInfo().getUrl();
        long date = item.getKnown().getRefetchableFromDate();
        History.add(
            "complete", start, "url", url, "id", item.getID(), "date", date, "outcome", outcome);
        if (outcome.equals("OK") && (date == 0 || date > timeOfDay() + YEAR_SECONDS / 2)) {
          unfinished.remove(url);
        }
      } else {
        String url = item.getDiscovered().getInfo().getUrl();
        History.add("discover", start, "url", url, "outcome", outcome);
      }
      if (outcome.equals("FAIL")) {
        unknown.add(item);
      }
    }
    return unknown;
  }

  private void count(Random random) {
    double start = History.now();
    try {
      var count = gateways.at(gateways.any(random)).countURLs(CountUrlParams.getDefaultInstance());
      History.add("count", start, "value", count.getValue());
    } catch (StatusRuntimeException _) {
      Loops.rest(50);
    }
  }

  private URLItem discovered(String url) {
    var item = DiscoveredURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url));
    return URLItem.newBuilder().setID("d" + ids.getAndIncrement()).setDiscovered(item).build();
  }

  private URLItem completed(URLInfo info, long date) {
    var item = KnownURLItem.newBuilder().setInfo(info).setRefetchableFromDate(date);
    return URLItem.newBuilder().setID("c" + ids.getAndIncrement()).setKnown(item).build();
  }

  private static long timeOfDay() {
    return System.currentTimeMillis() / 1000;
  }
}
