import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.*;
import io.grpc.*;
import java.util.*;
/** PORT put FROM TO | PORT settings | PORT dump | PORT lease */
public class Crawl {
  public static void main(String[] a) throws Exception {
    var channel = Grpc.newChannelBuilder("127.0.0.1:" + a[0], InsecureChannelCredentials.create()).build();
    var f = URLFrontierGrpc.newBlockingStub(channel).withWaitForReady();
    switch (a[1]) {
      case "put" -> {
        for (int from = Integer.parseInt(a[2]); from < Integer.parseInt(a[3]); from += 500) {
          var call = URLFrontierGrpc.newBlockingV2Stub(channel).withWaitForReady().putURLs();
          for (int i = from; i < from + 500; i++) {
            var info = URLInfo.newBuilder().setUrl("https://h" + i % 40 + ".example/é/" + i).setCrawlID(i % 7 == 0 ? "news" : "")
                .putMetadata("depth", StringList.newBuilder().addValues("" + i % 9).build());
            var item = URLItem.newBuilder().setID("n" + i);
            call.write((i % 3 == 0 ? item.setKnown(KnownURLItem.newBuilder().setInfo(info).setRefetchableFromDate(i % 2 * 4_000_000_000L))
                : item.setDiscovered(DiscoveredURLItem.newBuilder().setInfo(info))).build());
          }
          call.halfClose();
          int acknowledged = 0;
          while (call.hasNext()) if (call.read().getStatus() == AckMessage.Status.OK) acknowledged++;
          if (acknowledged != 500) System.exit(1);
        }
      }
      case "settings" -> {
        f.blockQueueUntil(BlockQueueParams.newBuilder().setKey("h1.example").setTime(4_000_000_000L).build());
        f.setCrawlLimit(CrawlLimitParams.newBuilder().setKey("h2.example").setLimit(1).build());
        f.deleteQueue(QueueWithinCrawlParams.newBuilder().setKey("h3.example").build());
      }
      case "dump" -> {
        var lines = new TreeSet<String>();
        for (String crawl : f.listCrawls(Local.getDefaultInstance()).getValuesList()) {
          lines.add(crawl + " size " + f.getStats(QueueWithinCrawlParams.newBuilder().setCrawlID(crawl).build()).getSize());
          f.listURLs(ListUrlParams.newBuilder().setCrawlID(crawl).setSize(Integer.MAX_VALUE).build())
              .forEachRemaining(item -> lines.add(crawl + " " + item.toString().replace('\n', ' ')));
        }
        lines.forEach(System.out::println);
      }
      default -> {
        var keys = new TreeSet<String>();
        // One answer need not have every queue that is due.
        for (int call = 0; call < 8; call++, Thread.sleep(1500))
          f.getURLs(GetParams.newBuilder().setCrawlID("").setMaxUrlsPerQueue(1).build()).forEachRemaining(url -> keys.add(url.getKey()));
        System.out.println(keys.size() + " " + (keys.contains("h1.example") || keys.contains("h2.example")));
      }
    }
    System.exit(0);
  }
}
