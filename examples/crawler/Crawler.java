import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Crawls one site of your own through a frontier, printing each page's status. Run as many copies
 * as you like, and stop them when you like: all of the crawl's state is in the frontier. It does
 * not read robots.txt.
 *
 * <pre>java -cp 'TESSERA/lib/*' Crawler.java localhost:7071 http://localhost:8000/</pre>
 */
public final class Crawler {
  private static final Pattern LINK = Pattern.compile("href=\"([^\"#]+)");
  private static final GetParams WANTED =
      GetParams.newBuilder().setCrawlID("").setMaxQueues(1).setMaxUrlsPerQueue(5).build();

  /** A frontier stops reading a stream whose acknowledgements pile up, and we read them last. */
  private static final int MOST_PUT = 500;

  private final HttpClient web = HttpClient.newHttpClient();
  private final ManagedChannel channel;

  private Crawler(ManagedChannel channel) {
    this.channel = channel;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: Crawler FRONTIER_HOST:PORT SEED_URL");
      System.exit(2);
    }
    ManagedChannel channel =
        Grpc.newChannelBuilder(arguments[0], InsecureChannelCredentials.create()).build();
    while (true) {
      try {
        new Crawler(channel).crawl(URI.create(arguments[1]));
        channel.shutdown();
        return;
      } catch (StatusException | StatusRuntimeException e) {
        // Nothing is lost: what was leased and not completed comes back when its lease ends.
        System.err.println("trying again: " + e.getMessage());
        Thread.sleep(1000);
      }
    }
  }

  private void crawl(URI seed) throws InterruptedException, StatusException {
    var frontier = URLFrontierGrpc.newBlockingStub(channel);
    put(List.of(discovered(seed)));
    while (frontier.getStats(QueueWithinCrawlParams.getDefaultInstance()).getSize() > 0) {
      List<URLInfo> leased = new ArrayList<>();
      frontier.getURLs(WANTED).forEachRemaining(leased::add);
      for (URLInfo page : leased) {
        // Links first: a crash between the two then repeats the page, and loses none of its links.
        Stream<URLItem> found = links(URI.create(page.getUrl())).stream().map(Crawler::discovered);
        for (List<URLItem> some : found.gather(Gatherers.windowFixed(MOST_PUT)).toList()) {
          put(some);
        }
        put(
            List.of(
                URLItem.newBuilder().setKnown(KnownURLItem.newBuilder().setInfo(page)).build()));
      }
      if (leased.isEmpty()) {
        Thread.sleep(100);
      }
    }
  }

  /** Fetches a page, and returns its links to the same site. */
  private List<URI> links(URI page) throws InterruptedException {
    List<URI> links = new ArrayList<>();
    try {
      HttpRequest request = HttpRequest.newBuilder(page).timeout(Duration.ofSeconds(5)).build();
      HttpResponse<String> response = web.send(request, HttpResponse.BodyHandlers.ofString());
      System.out.println(response.statusCode() + " " + page);
      List<String> targets = new ArrayList<>(response.headers().allValues("Location"));
      LINK.matcher(response.body()).results().forEach(link -> targets.add(link.group(1)));
      for (String target : targets) {
        try {
          links.add(page.resolve(target));
        } catch (IllegalArgumentException _) {
          System.err.println("bad link on " + page + ": " + target);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      System.out.println("failed " + page + ": " + e);
    }
    links.removeIf(link -> !page.getAuthority().equals(link.getAuthority()));
    return links;
  }

  /** Returns once the frontier has saved every item. */
  private void put(List<URLItem> items) throws InterruptedException, StatusException {
    BlockingClientCall<URLItem, AckMessage> call =
        URLFrontierGrpc.newBlockingV2Stub(channel).putURLs();
    for (URLItem item : items) {
      call.write(item);
    }
    call.halfClose();
    boolean saved = true;
    while (call.hasNext()) {
      saved &= call.read().getStatus() != AckMessage.Status.FAIL;
    }
    if (!saved) {
      throw Status.UNAVAILABLE.withDescription("some URLs were not saved").asException();
    }
  }

  private static URLItem discovered(URI url) {
    URLInfo info = URLInfo.newBuilder().setUrl(url.toString()).build();
    return URLItem.newBuilder().setDiscovered(DiscoveredURLItem.newBuilder().setInfo(info)).build();
  }
}
