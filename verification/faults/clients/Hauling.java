import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Stores URLs with nearly the most metadata allowed, a queue for each. Then several crawlers ask
 * for all of them at once, again and again, until standard input closes. Every answer is printed.
 *
 * <p>Arguments: FRONTIER_ADDRESS FRONTIER_CREDENTIALS_DIR URLS TERM_SECONDS
 */
public final class Hauling {
  private static final int METADATA_BYTES = 250 * 1024;
  private static final int BATCH = 16;
  private static final int CRAWLERS = 6;

  /** Longer than the minute after which the frontier gives a call up by itself. */
  private static final int DEADLINE_SECONDS = 90;

  private Hauling() {}

  public static void main(String[] arguments) throws Exception {
    var gateways = new Gateways(List.of(arguments[0]), Path.of(arguments[1]));
    int urls = Integer.parseInt(arguments[2]);
    for (int first = 0; first < urls; first += BATCH) {
      store(gateways, first, Math.min(urls, first + BATCH));
    }
    var wanted = GetParams.newBuilder().setCrawlID("").setMaxQueues(100_000).setMaxUrlsPerQueue(1);
    GetParams everything = wanted.setDelayRequestable(Integer.parseInt(arguments[3])).build();
    new Loops(1).start(CRAWLERS, 20, _ -> lease(gateways, everything));
    IO.readln();
    System.exit(0);
  }

  private static void store(Gateways gateways, int from, int to) {
    List<URLItem> items = new ArrayList<>();
    for (int i = from; i < to; i++) {
      String url = "http://host" + i + "/";
      var info = URLInfo.newBuilder().setUrl(url).putMetadata("bulk", metadata(url));
      var discovered = DiscoveredURLItem.newBuilder().setInfo(info);
      items.add(URLItem.newBuilder().setID(url).setDiscovered(discovered).build());
    }
    while (Collections.frequency(gateways.put(0, items).values(), "OK") < items.size()) {
      gateways.reconnect(0);
    }
  }

  private static void lease(Gateways gateways, GetParams wanted) {
    double start = History.now();
    List<String> urls = new ArrayList<>();
    List<String> altered = new ArrayList<>();
    long bytes = 0;
    String outcome = "OK";
    try {
      var frontier = gateways.at(0).withDeadlineAfter(DEADLINE_SECONDS, TimeUnit.SECONDS);
      for (var leased = frontier.getURLs(wanted); leased.hasNext(); ) {
        URLInfo info = leased.next();
        urls.add(info.getUrl());
        bytes += info.getSerializedSize();
        if (!metadata(info.getUrl()).equals(info.getMetadataMap().get("bulk"))) {
          altered.add(info.getUrl());
        }
      }
    } catch (StatusRuntimeException e) {
      outcome = e.getStatus().getCode().name();
    }
    History.add(
        "answer", start, "urls", urls, "altered", altered, "bytes", bytes, "outcome", outcome);
  }

  private static StringList metadata(String url) {
    byte[] noise = new byte[METADATA_BYTES / 2];
    new Random(url.hashCode()).nextBytes(noise);
    return StringList.newBuilder().addValues(HexFormat.of().formatHex(noise)).build();
  }
}
