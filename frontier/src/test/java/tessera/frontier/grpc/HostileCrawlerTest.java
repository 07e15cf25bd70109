package tessera.frontier.grpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tessera.frontier.grpc.Stubs.discovered;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Envelope;

/** One client misuses the gateway, and another, on the same host, must not notice. */
@Timeout(120)
@Tag("slow")
class HostileCrawlerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final FrontierServer.Limits LIMITS = new FrontierServer.Limits(20, 32 << 20);

  private final FakeFrontier frontier = new FakeFrontier(4);
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile CompletableFuture<Void> clusterUp = CompletableFuture.completedFuture(null);
  private final Stubs stubs = new Stubs(this::callCluster, LIMITS);
  private final List<ManagedChannel> channels = new ArrayList<>();
  private int pages;

  HostileCrawlerTest() throws IOException {}

  @AfterEach
  void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    stubs.close();
  }

  @Test
  void unreadAnswersAreDroppedWithTheirConnections() throws Exception {
    StringList padding = StringList.newBuilder().addValues("x".repeat(100_000)).build();
    URLInfo.Builder large = URLInfo.newBuilder().setCrawlID("large").putMetadata("x", padding);
    stubs.put(
        IntStream.range(0, 100)
            .mapToObj(host -> discovered(large.setUrl("http://host" + host + "/").build()))
            .toArray(URLItem[]::new));
    for (int call = 0; call < 15; call++) {
      frontier.advance(Duration.ofMinutes(1));
      int before = requests.get();
      var unread = start(connect(), URLFrontierGrpc.getGetURLsMethod());
      unread.sendMessage(GetParams.newBuilder().setCrawlID("large").build());
      unread.halfClose();
      await().atMost(PATIENCE).until(() -> requests.get() > before && unanswered.get() == 0);
      crawlOnePage();
    }
    awaitWithinLimit();
  }

  @Test
  void aConnectionThatLeavesUrlsUnreadIsLeasedNoMore() throws Exception {
    StringList padding = StringList.newBuilder().addValues("x".repeat(100_000)).build();
    URLInfo.Builder large = URLInfo.newBuilder().setCrawlID("large").putMetadata("x", padding);
    stubs.put(
        IntStream.range(0, 100)
            .mapToObj(host -> discovered(large.setUrl("http://host" + host + "/").build()))
            .toArray(URLItem[]::new));
    stubs.put(discovered("http://wanted/"));
    ManagedChannel hostile = connect();
    var unread = start(hostile, URLFrontierGrpc.getGetURLsMethod());
    unread.sendMessage(GetParams.newBuilder().setCrawlID("large").build());
    unread.halfClose();

    GetParams.Builder wanted = GetParams.newBuilder().setKey("wanted");
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              frontier.advance(Duration.ofMinutes(1));
              return !URLFrontierGrpc.newBlockingStub(hostile).getURLs(wanted.build()).hasNext();
            });
    assertThat(stubs.get(wanted)).containsExactly("http://wanted/");
  }

  @Test
  void unreadCallsLeaveMostUrlsToOtherCrawlers() throws Exception {
    StringList padding = StringList.newBuilder().addValues("x".repeat(100_000)).build();
    URLInfo.Builder large = URLInfo.newBuilder().putMetadata("x", padding);
    stubs.put(
        IntStream.range(0, 100)
            .mapToObj(host -> discovered(large.setUrl("http://host" + host + "/").build()))
            .toArray(URLItem[]::new));
    for (int connection = 0; connection < 3; connection++) {
      long before = leased();
      ManagedChannel hostile =
          NettyChannelBuilder.forTarget(stubs.address)
              .usePlaintext()
              .flowControlWindow(64 << 10)
              .build();
      channels.add(hostile);
      var unread = start(hostile, URLFrontierGrpc.getGetURLsMethod());
      unread.sendMessage(GetParams.getDefaultInstance());
      unread.halfClose();
      await().atMost(PATIENCE).until(() -> leased() > before || before == 100);
    }

    Set<String> fetched = new HashSet<>();
    for (List<String> urls = stubs.get(); !urls.isEmpty(); urls = stubs.get()) {
      fetched.addAll(urls);
    }
    assertThat(fetched).hasSizeGreaterThan(50);
  }

  private long leased() {
    return stubs.api.getStats(QueueWithinCrawlParams.getDefaultInstance()).getInProcess();
  }

  @Test
  void unreadAcknowledgementsAreDroppedWithTheirConnection() throws Exception {
    ManagedChannel hostile = connect();
    AtomicBoolean disconnected = watchForDisconnection(hostile);
    URLItem bad = URLItem.newBuilder().setID("x".repeat(400_000)).build();
    var stream = start(hostile, URLFrontierGrpc.getPutURLsMethod());
    for (int item = 0; item < 250; item++) {
      stream.sendMessage(bad);
    }
    awaitDisconnected(disconnected);
    crawlOnePage();
  }

  @Test
  void messagesThatAreNotAskedForAreBoundedWhileTheClusterIsDown() throws Exception {
    clusterUp = new CompletableFuture<>();
    ManagedChannel hostile = connect();
    AtomicBoolean disconnected = watchForDisconnection(hostile);
    URLItem item = discovered("http://a.example/" + "x".repeat(15_000));
    for (int streams = 0; streams < 100; streams++) {
      var stream = start(hostile, URLFrontierGrpc.getPutURLsMethod());
      Collections.nCopies(100, item).forEach(stream::sendMessage);
    }
    awaitDisconnected(disconnected);
    clusterUp.complete(null);
    crawlOnePage();
  }

  @Test
  void cancellingCallsDoesNotPutMoreRequestsInFlight() throws Exception {
    crawlOnePage();
    clusterUp = new CompletableFuture<>();
    ManagedChannel hostile = connect();
    for (int batch = 0; batch < 10; batch++) {
      List<ClientCall<?, ?>> calls = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        var call = start(hostile, URLFrontierGrpc.getGetActiveMethod());
        call.sendMessage(Local.getDefaultInstance());
        call.halfClose();
        calls.add(call);
      }
      await().atMost(PATIENCE).until(() -> stubs.server.heldBytes() >= 100 * (16 << 10));
      calls.forEach(call -> call.cancel("to make room for more", null));
      await().atMost(PATIENCE).until(() -> stubs.server.heldBytes() < 1 << 20);
    }
    assertThat(unanswered.get()).isBetween(1, 32);
    clusterUp.complete(null);
    crawlOnePage();
  }

  @Test
  void idleConnectionsMakeWayForNewOnes() throws Exception {
    List<Socket> idle = new ArrayList<>();
    for (int i = 0; i < 3 * LIMITS.connections(); i++) {
      idle.add(new Socket(InetAddress.getLoopbackAddress(), stubs.server.port()));
    }
    crawlOnePage();
    for (Socket closed : idle.subList(0, 2 * LIMITS.connections())) {
      try (closed) {
        closed.getInputStream().readAllBytes();
      } catch (IOException _) {
        // Reset by the gateway.
      }
    }
    for (Socket socket : idle) {
      socket.close();
    }
  }

  @Test
  void peerThatNeverEndsItsHandshakeIsDisconnectedAndHoldsUpNobody() throws Exception {
    try (Socket silent = new Socket(InetAddress.getLoopbackAddress(), stubs.server.port())) {
      crawlOnePage();
      silent.setSoTimeout(60_000);
      silent.getInputStream().readAllBytes();
    }
  }

  @Test
  void itemThatIsNotUtf8IsSkippedAndTheStreamGoesOn() throws Exception {
    URLInfo latin1 =
        URLInfo.newBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .addField(
                        URLInfo.URL_FIELD_NUMBER,
                        UnknownFieldSet.Field.newBuilder()
                            .addLengthDelimited(
                                ByteString.copyFrom("http://a/caf\u00e9", ISO_8859_1))
                            .build())
                    .build())
            .build();

    assertThat(stubs.put(Stubs.discovered(latin1), Stubs.discovered("http://a/")))
        .extracting(AckMessage::getStatus)
        .containsExactly(AckMessage.Status.SKIPPED, AckMessage.Status.OK);
  }

  @Test
  void itemTooLargeToStoreIsAcknowledgedByItsName() throws Exception {
    StringList fields =
        StringList.newBuilder().addAllValues(Collections.nCopies(400_000, "x")).build();
    URLItem item =
        discovered(URLInfo.newBuilder().setUrl("http://a/").putMetadata("x", fields).build());
    AckMessage.Builder skipped = AckMessage.newBuilder().setStatus(AckMessage.Status.SKIPPED);
    assertThat(stubs.put(item, item.toBuilder().setID("named").build()))
        .containsExactly(skipped.setID("http://a/").build(), skipped.setID("named").build());
  }

  /** Each is larger than all the memory that the gateway may hold. */
  @Test
  void itemsOfAnySizeAreSkippedAndTheStreamGoesOn() throws Exception {
    String link = "data:" + "A".repeat(40 << 20);
    URLItem huge = discovered(link);
    URLItem named = Stubs.known(link, 7).toBuilder().setID("named").build();

    assertThat(stubs.put(discovered("http://a/"), huge, named, discovered("http://b/"), named))
        .extracting(ack -> ack.getStatus() + " " + ack.getID())
        .containsExactlyInAnyOrder(
            "OK http://a/",
            "SKIPPED " + link.substring(0, OversizedMessages.MAX_NAME_BYTES),
            "SKIPPED named",
            "OK http://b/",
            "SKIPPED named");
    await().atMost(PATIENCE).until(() -> stubs.server.heldBytes() < 200 << 10);
  }

  @Test
  void itemThatInflatesToAnySizeIsSkipped() throws Exception {
    var stream = URLFrontierGrpc.newBlockingV2Stub(stubs.channel).withCompression("gzip").putURLs();
    stream.write(discovered("data:" + "A".repeat(40 << 20)).toBuilder().setID("named").build());
    stream.write(discovered("http://a/"));

    assertThat(List.of(stream.read(), stream.read()))
        .extracting(ack -> ack.getStatus() + " " + ack.getID())
        .containsExactly("SKIPPED named", "OK http://a/");
  }

  @Test
  void oversizedRequestEndsOnlyItsOwnCall() throws Exception {
    stubs.put(discovered("http://a/"));
    var huge = DeleteCrawlMessage.newBuilder().setValue("x".repeat(40 << 20)).build();
    AtomicBoolean disconnected = watchForDisconnection(stubs.channel);

    assertThatThrownBy(() -> stubs.api.deleteCrawl(huge))
        .isInstanceOf(StatusRuntimeException.class);
    assertThatThrownBy(() -> stubs.api.withCompression("gzip").deleteCrawl(huge))
        .isInstanceOf(StatusRuntimeException.class);

    assertThat(stubs.get()).containsExactly("http://a/");
    assertThat(disconnected).isFalse();
  }

  private List<Answer> callCluster(List<Envelope> envelopes) {
    unanswered.incrementAndGet();
    requests.incrementAndGet();
    try {
      clusterUp.join();
      return frontier.call(envelopes);
    } finally {
      unanswered.decrementAndGet();
    }
  }

  private void crawlOnePage() throws Exception {
    String host = "good" + pages++;
    assertThat(stubs.put(discovered("http://" + host + "/")))
        .extracting(AckMessage::getStatus)
        .containsExactly(AckMessage.Status.OK);
    assertThat(stubs.get(GetParams.newBuilder().setKey(host))).hasSize(1);
  }

  private void awaitWithinLimit() {
    await().atMost(PATIENCE).until(() -> stubs.server.heldBytes() <= LIMITS.heldBytes());
  }

  /** Polling the channel's state could miss it, because a later call connects again. */
  private static AtomicBoolean watchForDisconnection(ManagedChannel channel) {
    AtomicBoolean disconnected = new AtomicBoolean();
    channel.notifyWhenStateChanged(ConnectivityState.READY, () -> disconnected.set(true));
    return disconnected;
  }

  private void awaitDisconnected(AtomicBoolean disconnected) {
    await().atMost(PATIENCE).untilTrue(disconnected);
    awaitWithinLimit();
  }

  private ManagedChannel connect() {
    ManagedChannel channel =
        Grpc.newChannelBuilder(stubs.address, InsecureChannelCredentials.create())
            .disableRetry()
            .build();
    channels.add(channel);
    await().atMost(PATIENCE).until(() -> channel.getState(true) == ConnectivityState.READY);
    return channel;
  }

  /** A call whose answers are never asked for. */
  private static <Q, A> ClientCall<Q, A> start(
      ManagedChannel channel, MethodDescriptor<Q, A> method) {
    ClientCall<Q, A> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    return call;
  }
}
