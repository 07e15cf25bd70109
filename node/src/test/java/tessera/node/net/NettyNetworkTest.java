package tessera.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.engine.port.Network;
import tessera.node.cluster.Address;
import tessera.node.cluster.ClusterDirectory;
import tessera.node.cluster.Credentials;
import tessera.node.cluster.FreePorts;

@Timeout(120)
class NettyNetworkTest {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  @TempDir Path directory;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final List<Throwable> broken = new ArrayList<>();
  private Credentials credentials;

  @BeforeEach
  void makeCredentials() throws IOException {
    credentials = ClusterDirectory.createLocal(directory.resolve("ours"), 1, "").credentials();
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable resource : opened.reversed()) {
      resource.close();
    }
    assertThat(broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void framesOfAnySizeComeBackWholeAndInOrder(int threads) throws Exception {
    NettyNetwork server = listening(credentials, threads, new Echo());
    Inbox inbox = new Inbox();
    Network.Connection connection = network(credentials, threads).connect(server.address(), inbox);
    Random random = new Random(threads);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      byte[] frame = new byte[i == 900 ? 5 << 20 : random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(frame);
      int cut = random.nextInt(frame.length + 1);
      ByteBuffer head = ByteBuffer.wrap(frame, 0, cut);
      connection.send(head, ByteBuffer.wrap(frame, cut, frame.length - cut));
      assertThat(head.remaining()).isEqualTo(cut);
      sent.add(frame);
    }
    for (byte[] frame : sent) {
      assertThat(ByteBuffer.wrap(inbox.frames.take())).isEqualTo(ByteBuffer.wrap(frame));
    }
  }

  @Test
  void closingDeliversWhatWasSentAndTellsBothEnds() throws Exception {
    Inbox server = new Inbox();
    Inbox client = new Inbox();
    String byName =
        Address.parse(listening(credentials, 0, server).address()).withHost("localhost").toString();
    Network.Connection connection = network(credentials, 0).connect(byName, client);
    connection.send(ByteBuffer.wrap(new byte[] {1}), NOTHING);
    assertThat(server.frames.take()).containsExactly(1);
    connection.send(ByteBuffer.wrap(new byte[] {2}), NOTHING);
    connection.close();
    connection.send(ByteBuffer.wrap(new byte[] {3}), NOTHING);
    assertThat(client.closed.get()).isSameAs(connection);
    server.closed.get();
    assertThat(server.frames.take()).containsExactly(2);
  }

  @Test
  void aConnectionThatNeverOpensIsReportedClosed() throws Exception {
    NettyNetwork network = network(credentials, 0);
    for (String address :
        List.of("127.0.0.1:" + FreePorts.take(1).getFirst(), "nowhere.invalid:1", "nonsense")) {
      Inbox inbox = new Inbox();
      Network.Connection connection = network.connect(address, inbox);
      connection.send(ByteBuffer.allocate(10), NOTHING);
      assertThat(inbox.closed.get()).isSameAs(connection);
    }
  }

  @Test
  void aClientRefusesTheServerOfAnotherCluster() throws Exception {
    Inbox server = new Inbox();
    Inbox client = new Inbox();
    String address = listening(strangers(), 0, server).address();
    network(credentials, 0).connect(address, client).send(ByteBuffer.allocate(1), NOTHING);
    client.closed.get();
    assertThat(server.frames).isEmpty();
  }

  @Test
  void aServerHearsOnlyThoseWithTheClustersKey() throws Exception {
    Inbox server = new Inbox();
    Address address = Address.parse(listening(credentials, 0, server).address());
    byte[] frame = {0, 0, 0, 1, 7};
    sendUntilClosed(new Socket(address.host(), address.port()), frame);
    sendUntilClosed(dial(address), frame);
    sendUntilClosed(dial(address, new ClusterKey(strangers())), frame);
    Credentials forged = new Credentials(strangers().key(), credentials.certificate());
    sendUntilClosed(dial(address, new ClusterKey(forged)), frame);
    assertThat(server.frames).isEmpty();

    try (Socket member = dial(address, new ClusterKey(credentials))) {
      member.getOutputStream().write(frame);
      assertThat(server.frames.poll(60, SECONDS)).containsExactly(7);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Network.MAX_FRAME_BYTES + 1, -1})
  void aPeerThatAnnouncesAnOversizedFrameIsDisconnected(int length) throws Exception {
    Inbox server = new Inbox();
    Address address = Address.parse(listening(credentials, 0, server).address());
    sendUntilClosed(
        dial(address, new ClusterKey(credentials)), ByteBuffer.allocate(4).putInt(length).array());
    server.closed.get();
    assertThat(server.frames).isEmpty();
  }

  private Credentials strangers() throws IOException {
    return ClusterDirectory.createLocal(directory.resolve("other-" + System.nanoTime()), 1, "")
        .credentials();
  }

  private Socket dial(Address address, KeyManager... keys) throws Exception {
    SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
    context.init(keys, new TrustManager[] {new ClusterTrust(credentials)}, null);
    return context.getSocketFactory().createSocket(address.host(), address.port());
  }

  private static void sendUntilClosed(Socket socket, byte[] bytes) {
    try (socket) {
      socket.getOutputStream().write(bytes);
      socket.getInputStream().readAllBytes();
    } catch (IOException refused) {
      // As good as an orderly close.
    }
  }

  private NettyNetwork network(Credentials own, int threads) throws IOException {
    LoopScheduler scheduler = new LoopScheduler(broken::add);
    NettyNetwork network = new NettyNetwork(scheduler, new Tls(own), threads);
    opened.addAll(List.of(scheduler, network));
    return network;
  }

  private NettyNetwork listening(Credentials own, int threads, Network.Receiver receiver)
      throws IOException {
    NettyNetwork network = network(own, threads);
    network.listen(new Address(Address.LOOPBACK, 0), Address.LOOPBACK);
    network.accept(receiver);
    return network;
  }

  private static final class Echo implements Network.Receiver {
    @Override
    public void received(Network.Connection connection, ByteBuffer frame) {
      assertThat(frame.order()).isEqualTo(ByteOrder.BIG_ENDIAN);
      connection.send(NOTHING, frame.order(ByteOrder.LITTLE_ENDIAN));
    }

    @Override
    public void closed(Network.Connection connection) {}
  }

  private static final class Inbox implements Network.Receiver {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Network.Connection> closed = new CompletableFuture<>();

    @Override
    public void received(Network.Connection connection, ByteBuffer frame) {
      byte[] copy = new byte[frame.remaining()];
      frame.get(copy);
      frames.add(copy);
    }

    @Override
    public void closed(Network.Connection connection) {
      closed.complete(connection);
    }
  }
}
