import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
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
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Makes one call to the crawl "hoard" for each line of standard input, and prints its answer as a
 * line, or "unanswered". A line begins with the number of a gateway. A URL's metadata is one note.
 *
 * <pre>
 * discover URL=NOTE...   the URLs that were acknowledged
 * complete URL=NOTE...   the same
 * delete HOST            "done"
 * lease                  a few URLs
 * list SECONDS           URL=NOTE for all that is stored
 * </pre>
 *
 * <p>Arguments: FRONTIER_ADDRESS,... FRONTIER_CREDENTIALS_DIR
 */
public final class Hoarding {
  private static final String CRAWL = "hoard";

  private Hoarding() {}

  public static void main(String[] arguments) throws Exception {
    var gateways = new Gateways(List.of(arguments[0].split(",")), Path.of(arguments[1]));
    for (String line; (line = IO.readln()) != null; ) {
      List<String> words = List.of(line.split(" "));
      int gateway = Integer.parseInt(words.getFirst());
      String answer;
      try {
        answer = call(gateways, gateway, words.subList(1, words.size()));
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
        var wanted = ListUrlParams.newBuilder().setCrawlID(CRAWL).setSize(Integer.MAX_VALUE);
        var listed = new StringJoiner(" ");
        gateways
            .at(gateway)
            .withDeadlineAfter(Long.parseLong(words.get(1)), TimeUnit.SECONDS)
            .listURLs(wanted.build())
            .forEachRemaining(item -> listed.add(describe(item.getKnown().getInfo())));
        yield listed.toString();
      }
      case "lease" -> {
        var wanted = GetParams.newBuilder().setCrawlID(CRAWL).setMaxQueues(8).setMaxUrlsPerQueue(1);
        var leased = new StringJoiner(" ");
        gateways
            .at(gateway)
            .getURLs(wanted.build())
            .forEachRemaining(it -> leased.add(it.getUrl()));
        yield leased.toString();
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
