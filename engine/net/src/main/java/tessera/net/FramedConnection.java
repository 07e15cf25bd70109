package tessera.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.protocol.Identity;
import tessera.protocol.Request;
import tessera.protocol.Role;
import tessera.protocol.spi.Network;

/**
 * One end of a connection: opening, then open once the peer's certificate is accepted, then closed.
 * One to a node may at first be held by the {@link TrustGate}: only a greeting and the lists of
 * revoked certificates are then sent, and nothing is delivered. Its state belongs to the
 * connection's event loop; the methods of its two interfaces may be called from anywhere.
 *
 * <p>A node's frames go straight to the receiver. A client's wait in the {@link ClientInbox}, and
 * what they and the unread answers take is reported to a {@link ConnectionLimiter}. A peer that
 * selects HTTP in its handshake is handed to the {@link HttpAcceptor} instead.
 */
final class FramedConnection extends ChannelInboundHandlerAdapter
    implements Network.Connection, ConnectionLimiter.Connection {
  private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);

  /** Lets a sender that keeps the queue full share the loop with reads and timers. */
  private static final int DRAIN_BYTES = 1 << 20;

  /** A client's connection is not read while this much from it waits for the event loop. */
  private static final int MAX_WAITING_BYTES = 256 << 10;

  /** For a client that cannot submit jars. Above the largest call, which is refused in words. */
  private static final int MAX_CLIENT_FRAME_BYTES = 2 * Request.Call.MOST_BYTES;

  /** The frames that wait on a held connection grow stale, and have no other bound. */
  private static final long MAX_HELD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final String address;
  private final boolean dialled;
  private final Network.Receiver receiver;
  private final OpenConnections all;
  private final OutgoingFrames outgoing = new OutgoingFrames();
  private final FrameAssembler assembler = new FrameAssembler(this);
  private final Runnable drain = this::drain;
  private volatile @Nullable Channel channel;
  private volatile @Nullable Identity peer;
  private volatile ClientInbox.@Nullable Queue waiting;
  private volatile String client = "";
  private volatile long lastUsedNanos = System.nanoTime();
  private volatile boolean paused;
  private volatile boolean evicted;
  private ByteBuffer greeting = ByteBuffer.allocate(0);

  /** While the connection is held, what is to be done with the frames that have come. */
  private volatile @Nullable List<Runnable> held;

  private volatile long heldSinceNanos;
  private boolean open;
  private boolean closed;

  /** The receiver hears of an accepted connection only if the peer is admitted. */
  private boolean known;

  private final long openedNanos = System.nanoTime();

  FramedConnection(
      EventLoop loop,
      String address,
      boolean dialled,
      Network.Receiver receiver,
      OpenConnections all) {
    this.loop = loop;
    this.address = address;
    this.dialled = dialled;
    this.known = dialled;
    this.receiver = receiver;
    this.all = all;
  }

  /** Is called before the connection is dialled. */
  void greetWith(ByteBuffer frame) {
    greeting = copyOf(frame);
  }

  private static ByteBuffer copyOf(ByteBuffer frame) {
    return ByteBuffer.allocate(frame.remaining()).put(frame.duplicate()).flip();
  }

  @Override
  public Optional<Identity> peer() {
    return Optional.ofNullable(peer)
        .filter(identity -> !all.credentials.revoked().contains(identity.serial()));
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    if ((long) head.remaining() + body.remaining() > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame for " + address + " is too long");
    }
    enqueue(0, head, body);
    if (waiting != null) {
      all.clients.allocated(head.remaining() + body.remaining());
    }
  }

  /** Tells the peer of revoked certificates, if this is a node and there are any. */
  void announceRevoked(List<Long> serials) {
    if (!serials.isEmpty() && all.credentials.identity().isNode()) {
      enqueue(FrameAssembler.REVOCATIONS, frameOf(serials), ByteBuffer.allocate(0));
    }
  }

  private static ByteBuffer frameOf(List<Long> serials) {
    ByteBuffer frame = ByteBuffer.allocate(serials.size() * Long.BYTES);
    serials.forEach(frame::putLong);
    return frame.flip();
  }

  /** Goes before all that is queued. A node's list comes first, even an empty one. */
  private void writeOpening(Channel socket) {
    OutgoingFrames opening = new OutgoingFrames();
    ByteBuffer nothing = ByteBuffer.allocate(0);
    if (all.credentials.identity().isNode()) {
      opening.add(FrameAssembler.REVOCATIONS, frameOf(all.credentials.revoked().all()), nothing);
    }
    if (greeting.hasRemaining()) {
      opening.add(0, greeting, nothing);
    }
    for (ByteBuf segment; (segment = opening.poll()) != null; ) {
      var unused = socket.write(segment, socket.voidPromise());
    }
  }

  /** The gate has opened. A peer that is now known to be revoked gets nothing that was queued. */
  void release() {
    List<Runnable> deliveries = held;
    Channel socket = channel;
    if (deliveries == null || socket == null || peer().isEmpty()) {
      end();
      return;
    }
    held = null;
    drain();
    socket.config().setAutoRead(true);
    deliveries.forEach(Runnable::run);
  }

  void closeIfHeldForLong() {
    if (held != null && System.nanoTime() - heldSinceNanos > MAX_HELD_NANOS) {
      all.gate.reason().ifPresent(reason -> all.refused(address + ": " + reason));
      close();
    }
  }

  /** Keeps a frame's delivery for the {@link #release}, and reads no more until then. */
  private void hold(List<Runnable> deliveries, List<Long> revoked, Runnable delivery) {
    Identity identity = peer;
    Channel socket = channel;
    if (identity == null || socket == null) {
      return;
    }
    deliveries.add(delivery);
    if (deliveries.size() > 1) {
      socket.config().setAutoRead(false);
    } else if (dialled) {
      all.gate.answered(address, identity.serial(), revoked);
    }
  }

  private void enqueue(int flag, ByteBuffer head, ByteBuffer body) {
    try {
      if (outgoing.add(flag, head, body)) {
        onLoop(drain);
      }
    } catch (OutOfMemoryError e) {
      // Half a frame may be queued. The core recovers from a broken connection by resending.
      outgoing.close();
      close();
      LOG.warn("no memory for a frame to {}", address);
    }
  }

  @Override
  public void close() {
    onLoop(this::drainAndEnd);
  }

  void closeIfLapsed() {
    Identity identity = peer;
    if (identity != null && all.credentials.hasLapsed(identity)) {
      all.refused(address + ": its credentials have expired or were revoked");
      close();
    }
  }

  @Override
  public String client() {
    return client;
  }

  @Override
  public long heldBytes() {
    ClientInbox.Queue frames = waiting;
    return frames == null ? 0 : assembler.heldBytes + frames.bytes() + unsentBytes();
  }

  @Override
  public long bytesUnderWay() {
    return assembler.missingBytes + unsentBytes();
  }

  private long unsentBytes() {
    Channel socket = channel;
    // Netty's count of what the socket has not taken is the largest long once that is closed.
    long unwritten = socket == null ? 0 : socket.bytesBeforeWritable();
    return outgoing.bytes() + (unwritten == Long.MAX_VALUE ? 0 : unwritten);
  }

  @Override
  public long lastUsedNanos() {
    return lastUsedNanos;
  }

  /** Closes the socket from below TLS, which would first wait for the peer to read. */
  @Override
  public void disconnect() {
    // At once, because the event loop may be far behind the thread that fills the queue.
    evicted = true;
    outgoing.close();
    onLoop(
        () -> {
          Channel socket = channel;
          if (socket != null && socket.isOpen()) {
            var unused = socket.pipeline().firstContext().close();
          }
          end();
        });
  }

  /** Runs an action on this connection's event loop, unless the network has been closed. */
  void onLoop(Runnable action) {
    try {
      loop.execute(action);
    } catch (RejectedExecutionException e) {
      outgoing.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      var unused = context.close();
    } else if (!dialled) {
      client = ((InetSocketAddress) context.channel().remoteAddress()).getHostString();
      all.handshakes.add(this);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && !closed) {
      if (handshake.isSuccess()) {
        admit(context);
      } else {
        fail(handshake.cause());
      }
    }
  }

  /**
   * Expiry and revocation are looked at again here, because a resumed session skips TLS's check.
   */
  private void admit(ChannelHandlerContext context) throws IOException, CertificateException {
    if (open || closed) {
      return;
    }
    SslHandler tls = context.pipeline().get(SslHandler.class);
    var session = tls.engine().getSession();
    Identity identity = all.credentials.verify((X509Certificate) session.getPeerCertificates()[0]);
    all.handshakes.remove(this);
    if (ApplicationProtocolNames.HTTP_1_1.equals(tls.applicationProtocol())) {
      handOverToHttp(context, identity);
      return;
    }
    peer = identity;
    open = true;
    // Before the list is read, so that a revocation which comes meanwhile is not missed.
    all.authenticated.add(this);
    if (all.credentials.hasLapsed(identity)) {
      all.refused(address + ": its credentials have expired or were revoked");
      outgoing.clear();
      if (all.credentials.revoked().contains(identity.serial())) {
        announceRevoked(all.credentials.revoked().all());
      }
      drainAndEnd();
      return;
    }
    known = true;
    if (!identity.isNode()) {
      client = "the credentials " + identity.serialText();
      waiting = all.inbox.new Queue(identity.serial(), this::deliverFromClient);
      assembler.maxLength =
          identity.role().includes(Role.SUBMIT) ? Network.MAX_FRAME_BYTES : MAX_CLIENT_FRAME_BYTES;
      all.clients.add(this);
    }
    if (identity.isNode() && all.gate.holds(this)) {
      heldSinceNanos = System.nanoTime();
      held = new ArrayList<>();
    }
    writeOpening(context.channel());
    drain();
  }

  private void handOverToHttp(ChannelHandlerContext context, Identity identity) {
    HttpAcceptor http = all.http;
    if (http == null) {
      end();
      return;
    }
    all.addHttp(context.channel(), identity);
    http.accept(context.channel(), identity, all.clients, openedNanos);
    closed = true;
    outgoing.close();
    context.pipeline().remove(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws IOException, CertificateException {
    ByteBuf input = (ByteBuf) message;
    try {
      // Netty does not promise to report the end of the handshake before the first bytes.
      admit(context);
      if (context.isRemoved()) {
        context.fireChannelRead(input.retain());
      } else if (!closed) {
        assembler.accept(input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  void fail(Throwable failure) {
    if (closed) {
      return;
    }
    try {
      Throwable cause =
          failure instanceof DecoderException && failure.getCause() != null
              ? failure.getCause()
              : failure;
      if (Tls.isRefusal(cause) || cause instanceof ProtocolException) {
        all.refused(address + ": " + Tls.reason(cause));
      } else if (cause instanceof IOException) {
        LOG.debug("lost the connection with {}: {}", address, cause.toString());
      } else {
        LOG.error("closing the connection with {}", address, cause);
      }
    } finally {
      end();
    }
  }

  void frame(ByteBuffer frame) {
    if (closed || peer().isEmpty()) {
      return;
    }
    ClientInbox.Queue frames = waiting;
    List<Runnable> deliveries = held;
    if (deliveries != null) {
      // Earlier releases send no list if it is empty.
      ByteBuffer copy = copyOf(frame);
      hold(deliveries, List.of(), () -> frame(copy));
    } else if (frames == null) {
      receiver.received(this, frame);
    } else {
      byte[] copy = new byte[frame.remaining()];
      frame.get(copy);
      lastUsedNanos = System.nanoTime();
      frames.add(copy);
      pauseOrResume();
    }
  }

  void revocations(ByteBuffer frame) throws ProtocolException {
    if (waiting != null || frame.remaining() % Long.BYTES != 0) {
      throw new ProtocolException("sent a list of revoked certificates that it may not");
    }
    List<Long> serials = new ArrayList<>();
    while (frame.hasRemaining()) {
      serials.add(frame.getLong());
    }
    List<Runnable> deliveries = held;
    if (deliveries == null) {
      believe(serials);
    } else {
      hold(deliveries, serials, () -> believe(serials));
    }
  }

  private void believe(List<Long> serials) {
    if (!closed && peer().isPresent()) {
      all.credentials.revoked().addAll(serials);
    }
  }

  private void deliverFromClient(byte[] frame) {
    if (evicted) {
      return;
    }
    receiver.received(this, ByteBuffer.wrap(frame));
    if (paused) {
      onLoop(this::pauseOrResume);
    }
  }

  private void pauseOrResume() {
    Channel socket = channel;
    ClientInbox.Queue frames = waiting;
    if (socket != null && frames != null && !closed) {
      // Set before the queue is looked at, so that a delivery which empties it meanwhile sees it.
      paused = true;
      paused = frames.bytes() > MAX_WAITING_BYTES;
      socket.config().setAutoRead(!paused);
    }
  }

  private void drain() {
    if (write(DRAIN_BYTES)) {
      onLoop(drain);
    }
  }

  private void drainAndEnd() {
    write(Long.MAX_VALUE);
    end();
  }

  /** Returns whether it stopped at the limit. */
  private boolean write(long limitBytes) {
    Channel socket = channel;
    if (!open || closed || socket == null) {
      return false;
    }
    long bytes = 0;
    for (ByteBuf segment;
        held == null && bytes < limitBytes && (segment = outgoing.poll()) != null; ) {
      bytes += segment.readableBytes();
      var unused = socket.write(segment, socket.voidPromise());
    }
    socket.flush();
    return bytes >= limitBytes;
  }

  private void end() {
    if (closed) {
      return;
    }
    closed = true;
    outgoing.close();
    all.gate.ended(this, address);
    all.remove(this);
    Channel socket = channel;
    if (socket != null) {
      var unused = socket.close();
    }
    // Later, because a failed write can bring us here from within the receiver's own call.
    onLoop(
        () -> {
          assembler.release();
          ClientInbox.Queue frames = waiting;
          if (frames != null) {
            frames.close(() -> receiver.closed(this));
          } else if (known) {
            receiver.closed(this);
          }
        });
  }
}
