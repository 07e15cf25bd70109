package tessera.frontier.grpc;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The API's own stubs, connected to a gateway's service on a loopback port. */
final class Stubs implements AutoCloseable {
  final URLFrontierGrpc.URLFrontierBlockingStub api;
  final ManagedChannel channel;
  final String address;
  final FrontierServer server;

  Stubs(FrontierJob job) throws IOException {
    this(job, FrontierServer.Limits.DEFAULT);
  }

  Stubs(FrontierJob job, FrontierServer.Limits limits) throws IOException {
    this(job, FrontierServer.Gate.OPEN, limits);
  }

  Stubs(FrontierJob job, FrontierServer.Gate gate, FrontierServer.Limits limits)
      throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new FrontierServer(job, anyPort, Optional.empty(), gate, limits);
    address = "localhost:" + server.port();
    channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    api = URLFrontierGrpc.newBlockingStub(channel);
  }

  static URLItem discovered(String url) {
    return discovered(URLInfo.newBuilder().setUrl(url).build());
  }

  static URLItem discovered(URLInfo info) {
    return URLItem.newBuilder().setDiscovered(DiscoveredURLItem.newBuilder().setInfo(info)).build();
  }

  static URLItem known(String url, long date) {
    KnownURLItem.Builder known = KnownURLItem.newBuilder().setRefetchableFromDate(date);
    return URLItem.newBuilder().setKnown(known.setInfo(URLInfo.newBuilder().setUrl(url))).build();
  }

  List<AckMessage> put(URLItem... items) throws Exception {
    BlockingClientCall<URLItem, AckMessage> call =
        URLFrontierGrpc.newBlockingV2Stub(channel).putURLs();
    for (URLItem item : items) {
      call.write(item);
    }
    call.halfClose();
    List<AckMessage> acks = new ArrayList<>();
    while (call.hasNext()) {
      acks.add(call.read());
    }
    return acks;
  }

  List<String> get(GetParams.Builder wanted) {
    List<String> urls = new ArrayList<>();
    api.getURLs(wanted.build()).forEachRemaining(info -> urls.add(info.getUrl()));
    return urls;
  }

  List<String> get() {
    return get(GetParams.newBuilder());
  }

  @Override
  public void close() {
    channel.shutdownNow();
    server.close();
  }
}
