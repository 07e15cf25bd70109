import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Makes one call to the crawl "hoard" for each line of standard input, at any gateway, and prints
 * its answer as a line, or "unanswered". A URL's metadata is one note.
 *
 * <pre>
 * discover URL=NOTE...   the URLs that were acknowledged
 * complete URL=NOTE...   the same
 * delete HOST            "done"
 * list                   URL=NOTE for all that is stored
 * </pre>
 *
 * <p>Arguments: FRONTIER_ADDRESS,... FRONTIER_CREDENTIALS_DIR
 */
public final class Hoarding {
  private static final String CRAWL = "hoard";
  private static final int SECONDS_TO_LIST = 90;

  private Hoarding() {}

  public static void main(String[] arguments) throws Exception {
    var gateways = new Gateways(List.of(arguments[0].split(",")), Path.of(arguments[1]));
    var random = new Random(1);
    for (String line; (line = IO.readln()) != null; ) {
      int gateway = gateways.any(random);
      String answer;
      try {
        answer = call(gateways, gateway, List.of(line.split(" ", -1)));
      } catch (StatusRuntimeException e) {
        System.err.println(e.getMessage());
        answer = "unanswered";
      }
      if (answer.equals("unanswered")) {
        gateways.reconnect(gateway);
      }
      IO.println(answer);
    }
    System.exit(0);
  }

  private static String call(Gateways gateways, int gateway, List<String> words) {
    return switch (words.getFirst()) {
      case "list" -> {
        // A gateway that is out of reach fails here, and sooner than a listing would.
        gateways.at(gateway).getStats(queue("none"));
        var wanted = ListUrlParams.newBuilder().setCrawlID(CRAWL).setSize(Integer.MAX_VALUE);
        var listed = new StringJoiner(" ");
        gateways
            .at(gateway)
            .withDeadlineAfter(SECONDS_TO_LIST, TimeUnit.SECONDS)
            .listURLs(wanted.build())
            .forEachRemaining(item -> listed.add(describe(item.getKnown().getInfo())));
        yield listed.toString();
      }
      case "delete" -> {
        gateways.at(gateway).deleteQueue(queue(words.get(1)));
        yield "done";
      }
      default -> {
        List<URLItem> items = new ArrayList<>();
        for (String word : words.subList(1, words.size())) {
          items.add(item(words.getFirst(), word.split("=")));
        }
        Map<String, String> answers = gateways.put(gateway, items);
        yield answers.isEmpty()
            ? "unanswered"
            : answers.keySet().stream()
                .filter(id -> answers.get(id).equals("OK"))
                .map(id -> id.split("=")[0])
                .collect(Collectors.joining(" "));
      }
    };
  }

  private static QueueWithinCrawlParams queue(String host) {
    return QueueWithinCrawlParams.newBuilder().setCrawlID(CRAWL).setKey(host).build();
  }

  /** A completion finishes its URL. Its id is the URL and the start of the note. */
  private static URLItem item(String verb, String[] urlAndNote) {
    var note = StringList.newBuilder().addValues(urlAndNote[1]).build();
    var info = URLInfo.newBuilder().setCrawlID(CRAWL).setUrl(urlAndNote[0]);
    info.putMetadata("note", note);
    var item = URLItem.newBuilder().setID(urlAndNote[0] + "=" + urlAndNote[1].split("-")[0]);
    return verb.equals("discover")
        ? item.setDiscovered(DiscoveredURLItem.newBuilder().setInfo(info)).build()
        : item.setKnown(KnownURLItem.newBuilder().setInfo(info)).build();
  }

  private static String describe(URLInfo info) {
    var notes = info.getMetadataOrDefault("note", StringList.getDefaultInstance());
    return info.getUrl() + "=" + String.join(",", notes.getValuesList());
  }
}
