import crawlercommons.urlfrontier.Urlfrontier.Active;
import crawlercommons.urlfrontier.Urlfrontier.BlockQueueParams;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Makes one call to the frontier for each line of standard input, and prints its answer as a line.
 * A call is repeated until it is answered, or else the line is "unanswered".
 *
 * <p>Arguments: FRONTIER_ADDRESS,... FRONTIER_CREDENTIALS_DIR
 */
public final class Steering {
  private static final int PATIENCE_SECONDS = 90;
  private static final long LONG_AGO = 1;
  private static final long NEVER = 0;

  private final Gateways gateways;
  private final Random random = new Random(1);

  private Steering(Gateways gateways) {
    this.gateways = gateways;
  }

  public static void main(String[] arguments) throws Exception {
    List<String> addresses = List.of(arguments[0].split(","));
    var steering = new Steering(new Gateways(addresses, Path.of(arguments[1])));
    for (String line; (line = IO.readln()) != null; ) {
      IO.println(steering.insist(line.split(" ")));
    }
    System.exit(0);
  }

  private Object insist(String[] words) {
    for (double start = History.now(); History.now() < start + PATIENCE_SECONDS; ) {
      int gateway = gateways.any(random);
      try {
        return call(gateway, words);
      } catch (StatusRuntimeException e) {
        System.err.println(words[0] + ": " + e.getMessage());
        gateways.reconnect(gateway);
      }
    }
    return "unanswered";
  }

  private Object call(int gateway, String[] words) {
    var frontier = gateways.at(gateway);
    return switch (words[0]) {
      case "put" -> put(gateway, words[1], words[2], LONG_AGO);
      case "complete" -> put(gateway, words[1], words[2], NEVER);
      case "list" -> list(gateway);
      case "status" -> {
        var request = URLStatusRequest.newBuilder().setUrl(words[1]);
        yield describe(frontier.getURLStatus(request.build()).getKnown().getInfo());
      }
      case "limit" -> {
        var limit = CrawlLimitParams.newBuilder().setKey(words[1]);
        yield done(frontier.setCrawlLimit(limit.setLimit(Integer.parseInt(words[2])).build()));
      }
      case "delete-crawl" ->
          done(frontier.deleteCrawl(DeleteCrawlMessage.newBuilder().setValue("DEFAULT").build()));
      case "lease" -> lease(gateway);
      case "discover" -> discover(gateway, words[1]);
      case "next" -> next(gateway);
      case "size" -> frontier.getStats(queue(words[1])).getSize();
      case "delete" -> done(frontier.deleteQueue(queue(words[1])));
      case "block" -> {
        var block = BlockQueueParams.newBuilder().setKey(words[1]);
        yield done(frontier.blockQueueUntil(block.setTime(Long.parseLong(words[2])).build()));
      }
      case "activate" -> {
        var active = Active.newBuilder().setState(Boolean.parseBoolean(words[1]));
        yield done(frontier.setActive(active.build()));
      }
      case "active" -> frontier.getActive(Local.getDefaultInstance()).getState();
      default -> throw new IllegalArgumentException(words[0]);
    };
  }

  /** Stores the URL with a date, and a note in its metadata that replaces any earlier one. */
  private String put(int gateway, String url, String note, long date) {
    var notes = StringList.newBuilder().addValues(note).build();
    var known =
        KnownURLItem.newBuilder()
            .setInfo(URLInfo.newBuilder().setUrl(url).putMetadata("note", notes))
            .setRefetchableFromDate(date);
    String id = url + note;
    var item = URLItem.newBuilder().setID(id).setKnown(known).build();
    return send(gateway, item);
  }

  private String discover(int gateway, String url) {
    var found = DiscoveredURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url));
    return send(gateway, URLItem.newBuilder().setID(url).setDiscovered(found).build());
  }

  private String send(int gateway, URLItem item) {
    if (!gateways.put(gateway, List.of(item)).equals(Map.of(item.getID(), "OK"))) {
      throw Status.UNAVAILABLE.asRuntimeException();
    }
    return "done";
  }

  /** Returns URL=NOTE for all that is on offer, which is on offer again a second later. */
  private String lease(int gateway) {
    var wanted = GetParams.newBuilder().setCrawlID("").setMaxQueues(100).setMaxUrlsPerQueue(100);
    var leased = new StringJoiner(" ");
    gateways
        .at(gateway)
        .getURLs(wanted.setDelayRequestable(1).build())
        .forEachRemaining(info -> leased.add(describe(info)));
    return leased.toString();
  }

  /** Returns URL=NOTE for all that is stored. */
  private String list(int gateway) {
    var listed = new StringJoiner(" ");
    gateways
        .at(gateway)
        .listURLs(ListUrlParams.newBuilder().setSize(1000).build())
        .forEachRemaining(item -> listed.add(describe(item.getKnown().getInfo())));
    return listed.toString();
  }

  private static String describe(URLInfo info) {
    var notes = info.getMetadataOrDefault("note", StringList.getDefaultInstance());
    return info.getUrl() + "=" + String.join(",", notes.getValuesList());
  }

  /** Leases one URL for a day, and returns it, or nothing. */
  private String next(int gateway) {
    var wanted = GetParams.newBuilder().setCrawlID("").setMaxQueues(1).setMaxUrlsPerQueue(1);
    var leased = new StringJoiner(" ");
    gateways
        .at(gateway)
        .getURLs(wanted.setDelayRequestable(24 * 3600).build())
        .forEachRemaining(info -> leased.add(info.getUrl()));
    return leased.toString();
  }

  private static QueueWithinCrawlParams queue(String key) {
    return QueueWithinCrawlParams.newBuilder().setKey(key).build();
  }

  private static String done(Object answer) {
    return "done";
  }
}
