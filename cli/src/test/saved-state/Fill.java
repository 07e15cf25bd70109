import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.*;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.client.ProtocolClient;

/** CLUSTER PORT: sends the updates that SavedStateIT expects, with the client of any release. */
public final class Fill {
  public static void main(String[] arguments) throws Exception {
    try (ProtocolClient client = ProtocolClient.connect(Path.of(arguments[0]))) {
      client.revoke(0x1234, false);
      List<CompletableFuture<?>> updates = new ArrayList<>();
      for (int key = 0; key < 200; key++) {
        long value = 1L + ((long) key << key % 50);
        updates.add(client.table("counters", "counts").update(-key, value, "update-" + key));
        updates.add(client.table("visits", "visits").update(1000L * key, value, "update-" + key));
        updates.add(client.table("text-visits", "visits").update(key, value, "update-" + key));
      }
      updates.forEach(CompletableFuture::join);
    }
    var channel =
        Grpc.newChannelBuilder("localhost:" + arguments[1], InsecureChannelCredentials.create()).build();
    var frontier = URLFrontierGrpc.newBlockingStub(channel).withWaitForReady();
    frontier.setDelay(QueueDelayParams.getDefaultInstance());
    frontier.setCrawlLimit(CrawlLimitParams.newBuilder().setKey("host0").setLimit(5).build());
    put(channel, 60, url -> URLItem.newBuilder().setDiscovered(DiscoveredURLItem.newBuilder().setInfo(url)));
    put(channel, 10, url -> URLItem.newBuilder().setKnown(KnownURLItem.newBuilder().setInfo(url)));
    channel.shutdownNow();
  }

  private static void put(Channel channel, int count, Function<URLInfo, URLItem.Builder> item) throws Exception {
    var call = URLFrontierGrpc.newBlockingV2Stub(channel).putURLs();
    for (int i = 0; i < count; i++) {
      call.write(item.apply(URLInfo.newBuilder().setUrl("http://host" + i % 6 + "/" + i).build()).build());
      // One at a time, since the batches of a stream may be saved in any order.
      if (call.read().getStatus() != AckMessage.Status.OK) {
        throw new IllegalStateException("the frontier refused a URL");
      }
    }
    call.halfClose();
  }
}
