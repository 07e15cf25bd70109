import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * A crawler that leases and lists all the URLs of its own crawl, ten times a second, and reads none
 * of the answers. The arguments are PORT SECONDS; see the script {@code run}.
 */
public final class Hostile {
  private static final int URLS = 2000;
  private static final int CALLS_PER_CONNECTION = 5;

  public static void main(String[] words) throws InterruptedException {
    int port = Integer.parseInt(words[0]);
    StringList padding = StringList.newBuilder().addValues("x".repeat(100_000)).build();
    List<ManagedChannel> channels = new ArrayList<>(List.of(connect(port)));
    try (Stream stream = new Stream(channels.getFirst(), 100, _ -> {})) {
      for (int host = 0; host < URLS; host++) {
        URLInfo.Builder info = URLInfo.newBuilder().setUrl("http://host" + host + "/");
        info.setCrawlID("hostile").putMetadata("padding", padding);
        var item = DiscoveredURLItem.newBuilder().setInfo(info);
        stream.put(URLItem.newBuilder().setDiscovered(item).build());
      }
    }
    GetParams all = GetParams.newBuilder().setCrawlID("hostile").setDelayRequestable(1).build();
    ListUrlParams listing = ListUrlParams.newBuilder().setCrawlID("hostile").setSize(URLS).build();
    for (int calls = 0; calls < 10 * Integer.parseInt(words[1]); calls++) {
      if (calls % CALLS_PER_CONNECTION == 0) {
        channels.add(connect(port));
      }
      callAndNeverRead(channels.getLast(), URLFrontierGrpc.getGetURLsMethod(), all);
      callAndNeverRead(channels.getLast(), URLFrontierGrpc.getListURLsMethod(), listing);
      Thread.sleep(100);
    }
    System.exit(0);
  }

  private static <Q, A> void callAndNeverRead(
      ManagedChannel channel, MethodDescriptor<Q, A> method, Q request) {
    ClientCall<Q, A> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    call.halfClose();
  }

  private static ManagedChannel connect(int port) {
    return NettyChannelBuilder.forAddress("127.0.0.1", port, InsecureChannelCredentials.create())
        .flowControlWindow(64 << 10)
        .build();
  }
}
