package tessera.frontier.grpc;

import com.google.protobuf.Message;
import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gRPC call, from its headers until its last answer is on the socket or it is cancelled. It
 * counts the objects that the call holds towards its connection's memory, and makes the call's
 * requests to the cluster wait their turn.
 */
final class OpenCall implements Leasing.Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(OpenCall.class);
  private static final Context.Key<OpenCall> CURRENT = Context.key("call");

  /** Headers, gRPC's own state, and the stack of a waiting thread. */
  private static final int CALL_BYTES = 16 << 10;

  /** The objects with which Netty queues one message. */
  private static final int QUEUED_MESSAGE_BYTES = 256;

  /** The least that a request to the cluster counts for, which bounds their number too. */
  static final int MIN_REQUEST_BYTES = 128 << 10;

  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final int PING_SECONDS = 60;

  /** Sending this very object resets the stream; see {@link #resetting}. */
  private static final URLInfo RESET = URLInfo.newBuilder().setUrl("reset").build();

  private final ServerCall<?, ?> call;
  private final CrawlerConnection connection;
  private final Semaphore clusterBytes;

  /** The host and port by which the client knows this frontier. */
  final String authority;

  private final Context context = Context.current();
  private final StreamEnd streamEnd = StreamEnd.KEY.get();
  private boolean leases;
  private long heldBytes;
  private long queuedBytes;
  private boolean ended;

  /**
   * Drops the queued URLs when their time has come. It is null once they are known to have left.
   */
  private @Nullable Thread watcher;

  private volatile long dropAtNanos;

  /** The queued URLs' leases last for so long after that. */
  private volatile long termNanos;

  private long emptiedNanos = System.nanoTime();

  private OpenCall(CrawlerConnection connection, Semaphore clusterBytes, ServerCall<?, ?> call) {
    this.connection = connection;
    this.call = call;
    authority = Objects.requireNonNullElse(call.getAuthority(), "");
    this.clusterBytes = clusterBytes;
    hold(CALL_BYTES);
  }

  /** The call that this thread is handling. */
  static OpenCall current() {
    return CURRENT.get();
  }

  /** Counts bytes towards the current call until it ends, if this thread is handling one. */
  static void holdInCurrent(long bytes) {
    OpenCall call = CURRENT.get();
    if (call != null) {
      call.hold(bytes);
    }
  }

  /**
   * Starts a call.
   *
   * @param clusterBytes the gateway's room for requests that the cluster has yet to answer
   */
  static <Q, A> ServerCall.Listener<Q> start(
      CrawlerConnection connection,
      Semaphore clusterBytes,
      ServerCall<Q, A> call,
      Metadata headers,
      ServerCallHandler<Q, A> handler) {
    LOG.debug("{} calls {}", connection.client(), call.getMethodDescriptor().getBareMethodName());
    OpenCall open = new OpenCall(connection, clusterBytes, call);
    if (call.getMethodDescriptor()
        .getFullMethodName()
        .equals(URLFrontierGrpc.getGetURLsMethod().getFullMethodName())) {
      // So that it is ready only when no URL at all is queued.
      call.setOnReadyThreshold(1);
    }
    Context.current().addListener(_ -> open.end(), Runnable::run);
    ServerCall<Q, A> counted =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(A message) {
            super.sendMessage(message);
            open.sending();
          }
        };
    Context context = Context.current().withValue(CURRENT, open);
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, counted, headers, handler)) {
      @Override
      public void onMessage(Q message) {
        connection.used();
        if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
          open.hold(2L * ((Message) message).getSerializedSize());
        }
        super.onMessage(message);
      }

      @Override
      public void onReady() {
        // The notice may be an old one, which waited for the handler to return.
        open.sending();
        super.onReady();
      }
    };
  }

  /**
   * Makes this a call that leases URLs, and so holds up its connection's others while it is unread.
   */
  synchronized LeaseWindow joinLeaseWindow(long termMillis) {
    termNanos = TimeUnit.MILLISECONDS.toNanos(termMillis);
    leases = true;
    return connection.leaseWindow;
  }

  /** Counts more bytes, or fewer if the number is negative. */
  synchronized void hold(long bytes) {
    if (!ended) {
      heldBytes += bytes;
      connection.addHeld(bytes);
    }
  }

  private synchronized void sending() {
    boolean queueIsShort = call.isReady();
    if (queueIsShort && queuedBytes > 0) {
      emptiedNanos = System.nanoTime();
    }
    long change = queueIsShort ? -queuedBytes : QUEUED_MESSAGE_BYTES;
    queuedBytes += change;
    hold(change);
    connection.leaseWindow.setBlocked(this, leases && !queueIsShort && !ended);
    notifyAll();
  }

  /** As {@link #awaitSent}, for a short time. */
  boolean isSentWithin(long nanos) {
    try {
      return awaitSent(nanos);
    } catch (InterruptedException _) {
      throw Status.CANCELLED.asRuntimeException();
    }
  }

  /** When the client last took all that was queued for it. */
  synchronized long emptiedNanos() {
    sending();
    return emptiedNanos;
  }

  @Override
  public synchronized boolean awaitSent(long nanos) throws InterruptedException {
    long deadline = System.nanoTime() + nanos;
    for (long left = nanos;
        left > 0 && !ended && !call.isReady();
        left = deadline - System.nanoTime()) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    boolean sent = ended || call.isReady();
    if (sent) {
      leaveLeasing();
      watcher = null;
      notifyAll();
    }
    return sent;
  }

  /**
   * Queues a leased URL, and ends the call if it is still here at the given time. The call must not
   * be closed before {@link #awaitSent} has said that all have left.
   */
  synchronized void sendBy(long nanos, Runnable send) {
    if (call.isReady() || nanos - dropAtNanos < 0) {
      dropAtNanos = nanos;
    }
    if (watcher == null && !ended) {
      connection.leasing.add(this);
    }
    send.run();
    if (watcher == null) {
      watcher = Thread.startVirtualThread(this::watch);
    }
  }

  @Override
  public synchronized void keepUntil(long nanos) {
    dropAtNanos = nanos - dropAtNanos > 0 ? nanos : dropAtNanos;
  }

  /** Takes no lock of this call's, since the event loop asks. */
  boolean holdsEndedLeases(long nowNanos) {
    return nowNanos - dropAtNanos > termNanos && !call.isReady();
  }

  private void leaveLeasing() {
    if (!holdsEndedLeases(System.nanoTime())) {
      connection.leasing.remove(this);
    }
  }

  private synchronized void watch() {
    try {
      while (Thread.currentThread().equals(watcher) && !awaitSent(0)) {
        long left = dropAtNanos - System.nanoTime();
        if (left <= 0) {
          reset();
          return;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException _) {
      reset();
    }
  }

  @Override
  public void drop() {
    reset();
    throw Status.CANCELLED.asRuntimeException();
  }

  @SuppressWarnings("unchecked") // Only GetURLs leases.
  private synchronized void reset() {
    ((ServerCall<?, URLInfo>) call).sendMessage(RESET);
    watcher = null;
    end();
  }

  /**
   * Closing a call would still send all that it has queued. gRPC gives a server one way to reset a
   * stream instead: an answer whose marshaller throws.
   */
  @SuppressWarnings("ReferenceEquality")
  static <A> MethodDescriptor.Marshaller<A> resetting(MethodDescriptor.Marshaller<A> usual) {
    return new MethodDescriptor.Marshaller<>() {
      @Override
      public InputStream stream(A answer) {
        if (answer == RESET) {
          throw Status.CANCELLED
              .withDescription("the crawler left its URLs unread")
              .asRuntimeException();
        }
        return usual.stream(answer);
      }

      @Override
      public A parse(InputStream in) {
        return usual.parse(in);
      }
    };
  }

  @Override
  public void askCluster(Runnable request) {
    askCluster(0, request);
  }

  private synchronized void end() {
    hold(-heldBytes);
    ended = true;
    leaveLeasing();
    connection.leaseWindow.setBlocked(this, false);
    notifyAll();
  }

  /**
   * Asks the cluster, once the connection and the gateway have room for a request of this size.
   * Throws gRPC's CANCELLED if the call ends first. A request that has begun keeps its room until
   * it is answered, so that cancelling calls gains a client nothing.
   */
  void askCluster(long bytes, Runnable request) {
    int permits = Math.clamp(bytes, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
    holding(connection.clusterRequests, 1, () -> holding(clusterBytes, permits, request));
  }

  /** The same, after first waiting for a permit of a stricter limit. */
  void askCluster(Semaphore limit, long bytes, Runnable request) {
    holding(limit, 1, () -> askCluster(bytes, request));
  }

  /**
   * Returns only if the crawler was still waiting for this call at some moment after this method
   * began. That the call has not ended does not show it: no news reaches a machine that is cut off.
   * The caller must hold no room for requests to the cluster, which a silent crawler would keep.
   */
  void confirmCrawlerWaits() {
    CompletableFuture<Void> answered = connection.ping();
    Context.CancellationListener giveUp = _ -> answered.cancel(false);
    context.addListener(giveUp, Runnable::run);
    try {
      answered.orTimeout(PING_SECONDS, TimeUnit.SECONDS).join();
    } catch (CancellationException _) {
      throw Status.CANCELLED.asRuntimeException();
    } catch (CompletionException _) {
      throw Status.UNAVAILABLE
          .withDescription("the crawler did not answer a ping within " + PING_SECONDS + " s")
          .asRuntimeException();
    } finally {
      context.removeListener(giveUp);
    }
    if (streamEnd.closed || context.isCancelled()) {
      throw Status.CANCELLED.asRuntimeException();
    }
  }

  /**
   * Learns that a stream was reset before the connection's next frame is read. The call's context
   * is cancelled only later, on another thread.
   */
  static final class StreamEnd extends ServerStreamTracer {
    static final Factory FACTORY =
        new Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new StreamEnd();
          }
        };

    private static final Context.Key<StreamEnd> KEY = Context.key("end");

    private volatile boolean closed;

    @Override
    public Context filterContext(Context call) {
      return call.withValue(KEY, this);
    }

    @Override
    public void streamClosed(Status status) {
      closed = true;
    }
  }

  /** The work of a call that streams its answer. */
  interface Streaming {
    void run() throws InterruptedException;
  }

  /**
   * Does the work and ends the call, on a thread of its own: gRPC says that the client is ready
   * only after the handler returns.
   */
  static void stream(StreamObserver<?> out, Streaming work) {
    Runnable answer =
        () -> {
          try {
            work.run();
            out.onCompleted();
          } catch (StatusRuntimeException e) {
            out.onError(e);
          } catch (InterruptedException | RuntimeException e) {
            out.onError(Status.INTERNAL.withCause(e).asRuntimeException());
          }
        };
    Thread.startVirtualThread(Context.current().wrap(answer));
  }

  private void holding(Semaphore room, int permits, Runnable work) {
    Waiter waiter = new Waiter();
    context.addListener(waiter, Runnable::run);
    try {
      room.acquire(permits);
    } catch (InterruptedException _) {
      throw Status.CANCELLED.asRuntimeException();
    } finally {
      waiter.finish();
      context.removeListener(waiter);
    }
    try {
      work.run();
    } finally {
      room.release(permits);
    }
  }

  /** Interrupts the thread that made it when the call ends, but only while that thread waits. */
  private static final class Waiter implements Context.CancellationListener {
    private final Thread thread = Thread.currentThread();
    private boolean finished;

    @Override
    public synchronized void cancelled(Context ended) {
      if (!finished) {
        thread.interrupt();
      }
    }

    synchronized void finish() {
      finished = true;
      var _ = Thread.interrupted();
    }
  }
}
