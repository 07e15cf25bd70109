package tessera.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.Credentials;
import tessera.net.cluster.FreePorts;
import tessera.net.cluster.KeyMaterial;
import tessera.protocol.Role;
import tessera.protocol.spi.Network;

@Timeout(120)
class NettyNetworkTest {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  @TempDir Path directory;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final List<Throwable> broken = new ArrayList<>();
  private ClusterDirectory cluster;
  private Credentials credentials;

  @BeforeEach
  void makeCredentials() throws IOException {
    cluster = ClusterDirectory.createLocal(directory.resolve("ours"), 1, "");
    credentials = cluster.credentials();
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
    KeyMaterial own = credentials.current();
    KeyMaterial forged =
        new KeyMaterial(
            strangers().current().key(), own.certificate(), own.authority(), own.identity());
    sendUntilClosed(dial(address, new ClusterKey(() -> forged)), frame);
    sendUntilClosed(dial(address, new ClusterKey(grant("client", Role.SUBMIT))), frame);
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

  @Test
  void clientCannotPoseAsAServer() throws Exception {
    Inbox impostor = new Inbox();
    String address = admittingClients(grant("impostor", Role.SUBMIT), impostor).address();
    for (Credentials caller : List.of(credentials, grant("client", Role.READ))) {
      Inbox inbox = new Inbox();
      network(caller, 0).connect(address, inbox).send(ByteBuffer.allocate(1), NOTHING);
      inbox.closed.get();
    }
    assertThat(impostor.frames).isEmpty();
  }

  @Test
  void revocationReachesNodesByAnyPathAndEndsConnectionsThere() throws Exception {
    NettyNetwork far = admittingClients(grant("far", Role.NODE), new Echo());
    NettyNetwork middle = listening(grant("middle", Role.NODE), 0, new Echo());
    NettyNetwork origin = network(credentials, 0);
    NettyNetwork client = network(grant("client", Role.READ), 0);
    NettyNetwork node = network(grant("node", Role.NODE), 0);
    Inbox ofClient = echoed(client, far);
    Inbox ofNode = echoed(node, far);
    echoed(origin, middle);
    origin.revoke(List.of(client.identity().serial(), node.identity().serial()));
    // The path is completed only after the revocation.
    echoed(middle, far);

    ofClient.closed.get();
    ofNode.closed.get();
    // Another process with the same files is refused, and is told why.
    NettyNetwork again =
        network(ClusterDirectory.open(directory.resolve("client")).credentials(), 0);
    await()
        .until(
            () -> {
              Inbox inbox = new Inbox();
              again.connect(far.address(), inbox).send(ByteBuffer.allocate(1), NOTHING);
              inbox.closed.get();
              assertThat(inbox.frames).isEmpty();
              return again.refusal().orElse("").contains("were revoked");
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ", "NODE"})
  void clientThatNobodyHasToldRefusesARevokedNode(Role role) throws Exception {
    Inbox leaked = new Inbox();
    NettyNetwork revoked = admittingClients(grant("node", Role.NODE), leaked);
    Credentials own = grant("client", role);
    NettyNetwork client = network(own, 0);
    NettyNetwork second = admittingClients(credentials, new Echo());
    NettyNetwork third = admittingClients(credentials, new Echo());
    second.revoke(List.of(revoked.identity().serial()));
    revoked.revoke(List.of(second.identity().serial()));
    List<String> controllers = List.of(revoked.address(), second.address(), third.address());
    client.learnRevocationsFrom(controllers, "", true);

    Inbox fromRevoked = sendSecret(client, revoked);
    await().until(() -> client.distrust().isPresent());
    assertThat(client.distrust().orElseThrow()).contains(second.address(), third.address());
    Inbox fromSecond = sendSecret(client, second);
    await().until(() -> client.distrust().orElseThrow().contains("said to be revoked"));
    assertThat(own.revoked().all()).isEmpty();
    assertThat(fromSecond.frames).isEmpty();
    sendSecret(client, third);

    assertThat(fromSecond.frames.take()).containsExactly(7);
    fromRevoked.closed.get();
    leaked.closed.get();
    assertThat(leaked.frames).isEmpty();
    assertThat(own.revoked().all()).containsExactly(revoked.identity().serial());
  }

  @Test
  void newNodeBelievesNothingOfARevokedOneThatDialsIt() throws Exception {
    NettyNetwork revoked = network(grant("revoked", Role.NODE), 0);
    NettyNetwork valid = network(grant("valid", Role.NODE), 0);
    NettyNetwork node = network(grant("new", Role.NODE), 2);
    NettyNetwork controller = admittingClients(credentials, new Echo());
    controller.revoke(List.of(revoked.identity().serial()));
    node.learnRevocationsFrom(List.of(controller.address()), "", true);
    Inbox believed = new Inbox();
    listening(node, believed);
    Inbox ofRevoked = new Inbox();
    Network.Connection early = revoked.connect(node.address(), ofRevoked);
    early.send(ByteBuffer.wrap(new byte[] {6}), NOTHING);
    await().until(() -> early.peer().isPresent());
    sendSecret(valid, node);

    sendSecret(node, controller);

    assertThat(believed.frames.take()).containsExactly(7);
    ofRevoked.closed.get();
    assertThat(believed.frames).isEmpty();
  }

  @Test
  void clientThatLostEveryConnectionAsksAMajorityAgain() throws Exception {
    List<NettyNetwork> servers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      servers.add(admittingClients(credentials, new Echo()));
    }
    NettyNetwork client = network(grant("client", Role.READ), 0);
    client.learnRevocationsFrom(servers.stream().map(NettyNetwork::address).toList(), "", true);
    Inbox inbox = new Inbox();
    Network.Connection first = client.connect(servers.get(0).address(), inbox);
    Inbox other = new Inbox();
    Network.Connection second = client.connect(servers.get(1).address(), other);
    first.send(ByteBuffer.allocate(1), NOTHING);
    inbox.frames.take();
    first.close();
    second.close();
    CompletableFuture.allOf(inbox.closed, other.closed).get();

    Inbox later = sendSecret(client, servers.get(0));
    await().until(() -> client.distrust().isPresent());
    assertThat(later.frames).isEmpty();
    sendSecret(client, servers.get(2));
    assertThat(later.frames.take()).containsExactly(7);
  }

  @Test
  void oneControllerIsEnoughOnAnOutsideZooKeeperWhileTheOtherIsSilent() throws Exception {
    NettyNetwork server = admittingClients(credentials, new Echo());
    NettyNetwork client = network(grant("client", Role.READ), 0);
    client.learnRevocationsFrom(List.of(server.address(), "never-dialled:1"), "", false);

    assertThat(sendSecret(client, server).frames.take()).containsExactly(7);
  }

  private static Inbox sendSecret(NettyNetwork from, NettyNetwork to) {
    Inbox inbox = new Inbox();
    from.connect(to.address(), inbox).send(ByteBuffer.wrap(new byte[] {7}), NOTHING);
    return inbox;
  }

  @Test
  void clientCannotRevoke() throws Exception {
    Address address = Address.parse(admittingClients(credentials, new Echo()).address());
    long serial = credentials.identity().serial();
    ByteBuffer list =
        ByteBuffer.allocate(12).putInt(FrameAssembler.REVOCATIONS | 8).putLong(serial);
    sendUntilClosed(dial(address, new ClusterKey(grant("client", Role.SUBMIT))), list.array());
    assertThat(credentials.revoked().all()).isEmpty();
  }

  @Test
  void expiryEndsAnOpenConnectionAndNewFilesAreUsedForTheNext() throws Exception {
    NettyNetwork server = admittingClients(credentials, new Echo());
    echoed(network(grant("first", Role.READ), 0), server);
    Path folder = directory.resolve("client");
    cluster.grant("client", Role.READ, Duration.ofSeconds(3), folder);
    Credentials expiring = ClusterDirectory.open(folder).credentials();
    NettyNetwork client = network(expiring, 0);
    echoed(client, server).closed.get();
    await().until(() -> client.refusal().orElse("").contains("expired"));
    sendUntilClosed(
        dial(Address.parse(server.address()), new ClusterKey(expiring)),
        new byte[] {0, 0, 0, 1, 7});

    cluster.grant("client", Role.READ, Duration.ofDays(1), folder);
    await().until(() -> client.refusal().isEmpty());
    echoed(client, server);
  }

  @Test
  void clientThatDoesNotReadIsDisconnectedWhileAnotherIsServed() throws Exception {
    ByteBuffer answer = ByteBuffer.allocate(1 << 20);
    AtomicInteger answered = new AtomicInteger();
    Inbox server =
        new Inbox() {
          @Override
          public void received(Network.Connection connection, ByteBuffer frame) {
            answered.incrementAndGet();
            connection.send(answer, NOTHING);
          }
        };
    NettyNetwork network = admittingClients(credentials, server);
    NettyNetwork good = network(grant("good", Role.READ), 0);
    Inbox inbox = echoed(good, network);
    try (Socket hostile =
        dial(Address.parse(network.address()), new ClusterKey(grant("hostile", Role.READ)))) {
      hostile.getOutputStream().write(new byte[4 * 2000]);
      server.closed.get();
    }
    assertThat(answered.get()).as("megabytes of answers").isLessThan(1000);
    assertThat(inbox.closed).isNotDone();
    echoed(good, network);
  }

  @Test
  void unfinishedFramesOfClientsAreBoundedTogether() throws Exception {
    Inbox server = new Inbox();
    Address address = Address.parse(admittingClients(credentials, server).address());
    ClusterKey key = new ClusterKey(grant("hostile", Role.SUBMIT));
    for (int connections = 0; connections < 5; connections++) {
      Socket socket = dial(address, key);
      opened.add(socket);
      socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(60 << 20).array());
    }
    server.closed.get();
  }

  @Test
  void strangerIsDisconnectedAfterTooManyBytesOfHandshake() throws Exception {
    Address address = Address.parse(listening(credentials, 0, new Echo()).address());
    try (Socket stranger = new Socket(address.host(), address.port())) {
      // Two whole records, which begin a ClientHello of 100,000 bytes.
      ByteBuffer records = ByteBuffer.allocate(2 * (5 + 16_384));
      records.put(new byte[] {22, 3, 1, 64, 0}).putInt(1 << 24 | 100_000);
      records.put(5 + 16_384, new byte[] {22, 3, 1, 64, 0});
      stranger.getOutputStream().write(records.array());

      awaitClosedBeforeTheHandshakesDeadline(stranger);
    }
  }

  @Test
  void silentStrangersAreBoundedAndHoldUpNoNode() throws Exception {
    NettyNetwork server = network(credentials, 0);
    server.limitHandshakes(4);
    Address address = Address.parse(listening(server, new Echo()).address());
    List<Socket> strangers = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      strangers.add(new Socket(address.host(), address.port()));
    }
    opened.addAll(strangers);

    awaitClosedBeforeTheHandshakesDeadline(strangers.get(0));
    echoed(network(credentials, 0), server);
  }

  private static void awaitClosedBeforeTheHandshakesDeadline(Socket socket) throws IOException {
    socket.setSoTimeout(12_000);
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // As good as an orderly close.
    }
  }

  @Test
  void revocationClosesAnIdleHttpConnection() throws Exception {
    NettyNetwork server = admittingClients(credentials, new Echo());
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    server.acceptHttp((channel, peer, limiter, opened) -> accepted.complete(channel));
    Credentials client = grant("client", Role.READ);
    try (SSLSocket socket =
        (SSLSocket) dial(Address.parse(server.address()), new ClusterKey(client))) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"http/1.1"});
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      Channel channel = accepted.get();

      server.revoke(List.of(client.identity().serial()));

      assertThat(channel.closeFuture().await(30, SECONDS)).isTrue();
    }
  }

  private Credentials grant(String name, Role role) throws IOException {
    cluster.grant(name, role, Duration.ofDays(100), directory.resolve(name));
    return ClusterDirectory.open(directory.resolve(name)).credentials();
  }

  /** The inbox of a new connection on which one frame has been answered. */
  private static Inbox echoed(NettyNetwork from, NettyNetwork to) throws InterruptedException {
    Inbox inbox = new Inbox();
    from.connect(to.address(), inbox).send(ByteBuffer.allocate(1), NOTHING);
    inbox.frames.take();
    return inbox;
  }

  private NettyNetwork admittingClients(Credentials own, Network.Receiver receiver)
      throws IOException {
    NettyNetwork network = network(own, 2);
    network.admitClients();
    return listening(network, receiver);
  }

  private Credentials strangers() throws IOException {
    return ClusterDirectory.createLocal(directory.resolve("other-" + System.nanoTime()), 1, "")
        .credentials();
  }

  private Socket dial(Address address, KeyManager... keys) throws Exception {
    SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
    context.init(keys, new TrustManager[] {ClusterTrust.ofNodes(credentials)}, null);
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
    return listening(network(own, threads), receiver);
  }

  private static NettyNetwork listening(NettyNetwork network, Network.Receiver receiver)
      throws IOException {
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

  private static class Inbox implements Network.Receiver {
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
