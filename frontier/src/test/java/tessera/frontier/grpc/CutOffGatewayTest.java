package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;
import static tessera.frontier.grpc.Stubs.known;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;

/** A gateway's machine is cut off from the cluster and from its crawler, which goes elsewhere. */
@Timeout(120)
class CutOffGatewayTest {
  private static final String URL = "http://a.example/";
  private static final QueueWithinCrawlParams QUEUE =
      QueueWithinCrawlParams.newBuilder().setKey("a.example").build();

  private final FakeFrontier frontier = new FakeFrontier(1);
  private final CompletableFuture<Thread> handler = new CompletableFuture<>();
  private final CompletableFuture<Void> clusterBack = new CompletableFuture<>();
  private final CompletableFuture<Void> crawlerBack = new CompletableFuture<>();
  private final CompletableFuture<Void> gatewayHasSpoken = new CompletableFuture<>();
  private final Stubs cutOff = new Stubs(this::callLate);
  private final Stubs other = new Stubs(frontier);
  private final ServerSocket path = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ManagedChannel crawler =
      Grpc.newChannelBuilderForAddress(
              path.getInetAddress().getHostAddress(),
              path.getLocalPort(),
              InsecureChannelCredentials.create())
          .build();

  CutOffGatewayTest() throws IOException {
    Thread.startVirtualThread(this::forward);
  }

  @AfterEach
  void close() throws IOException {
    crawlerBack.complete(null);
    crawler.shutdownNow();
    path.close();
    cutOff.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfACrawlerThatLeftUnnoticedSparesLaterUrls(boolean disconnects) throws Exception {
    var call = URLFrontierGrpc.newFutureStub(crawler).deleteQueue(QUEUE);
    handler.get();
    if (disconnects) {
      crawler.shutdownNow();
    } else {
      call.cancel(true);
    }
    other.api.deleteQueue(QUEUE);
    other.put(discovered(URL));

    reconnect();

    assertThat(other.get()).containsExactly(URL);
  }

  @Test
  void deleteOfACrawlerThatStillWaitsIsMade() throws Exception {
    other.put(discovered(URL));
    var call = URLFrontierGrpc.newFutureStub(crawler).deleteQueue(QUEUE);
    handler.get();

    reconnect();

    assertThat(call.get().getValue()).isOne();
  }

  @Test
  void completionOfACrawlerThatLeftUnnoticedDoesNotOutliveADelete() throws Exception {
    URLItem completion = known(URL, 0).toBuilder().setID("fetch 1").build();
    var stream = URLFrontierGrpc.newBlockingV2Stub(crawler).putURLs();
    stream.write(completion);
    handler.get();
    stream.cancel("the gateway is silent", null);
    other.put(completion);
    other.api.deleteQueue(QUEUE);
    other.put(discovered(URL));

    reconnect();

    assertThat(other.get()).containsExactly(URL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateCopyOfAnAcknowledgedPutDoesNotUndoADelete(boolean wholeCrawl) throws Exception {
    List<List<Envelope>> calls = new CopyOnWriteArrayList<>();
    FrontierJob recording =
        call -> {
          calls.add(call);
          return frontier.call(call);
        };
    try (Stubs copying = new Stubs(recording)) {
      copying.put(discovered(URL));
    }
    if (wholeCrawl) {
      other.api.deleteCrawl(DeleteCrawlMessage.getDefaultInstance());
    } else {
      other.api.deleteQueue(QUEUE);
    }
    frontier.recover();

    calls.forEach(frontier::call);

    assertThat(other.get()).isEmpty();
    assertThat(other.put(discovered(URL), discovered("http://b.example/")))
        .extracting(AckMessage::getStatus)
        .containsExactly(AckMessage.Status.OK, AckMessage.Status.OK);
    assertThat(other.get()).containsExactlyInAnyOrder(URL, "http://b.example/");
  }

  @Test
  void changeThatIsOlderThanAllReceiptsIsNotMade() throws Exception {
    Command late =
        new Command.Once(-1, 0, new Change.Delete(new QueueName("DEFAULT", "a.example")));
    other.api.deleteQueue(QUEUE);
    frontier.call(
        LongStream.range(0, 1 << 15)
            .mapToObj(token -> new Command.Once(token, new Change.Activate(true)))
            .map(change -> Envelope.of(0, 1, change))
            .toList());
    other.put(discovered(URL));

    frontier.call(List.of(Envelope.of(0, 1, late)));

    assertThat(other.get()).containsExactly(URL);
  }

  /** The path to the cluster returns first, and the gateway goes as far as it can on that alone. */
  private void reconnect() throws Exception {
    clusterBack.complete(null);
    gatewayHasSpoken.get();
    crawlerBack.complete(null);
    handler.get().join();
  }

  /** The machine is cut off just as the gateway first asks for a change. */
  private List<Answer> callLate(List<Envelope> envelopes) {
    if (!envelopes.getFirst().open().equals(Optional.of(new Command.IsActive()))) {
      handler.complete(Thread.currentThread());
      clusterBack.join();
    }
    return frontier.call(envelopes);
  }

  private void forward() {
    try (Socket near = path.accept();
        Socket far = new Socket(path.getInetAddress(), cutOff.server.port())) {
      Thread.startVirtualThread(
          () ->
              carry(
                  far,
                  near,
                  () -> {
                    if (clusterBack.isDone()) {
                      gatewayHasSpoken.complete(null);
                    }
                  }));
      carry(
          near,
          far,
          () -> {
            if (handler.isDone()) {
              crawlerBack.join();
            }
          });
    } catch (IOException _) {
      // The test is over.
    }
  }

  private static void carry(Socket from, Socket to, Runnable afterRead) {
    byte[] bytes = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
        afterRead.run();
        try {
          to.getOutputStream().write(bytes, 0, count);
        } catch (IOException _) {
          // The sender does not hear that the other end has closed.
        }
      }
    } catch (IOException _) {
      // The sender has closed.
    }
    afterRead.run();
  }
}
