package tessera.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** Scripted controllers on a clock that moves only when told to. One with no script is down. */
final class FakeControllers implements Scheduler, Network {
  private record Timer(long nanos, long order, Runnable action) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::nanos).thenComparingLong(Timer::order));
  private final Map<String, Function<Request, Optional<Reply>>> scripts = new HashMap<>();
  private long nowNanos;
  private long order;

  /** Where each request other than a probe arrived. */
  final List<String> deliveries = new ArrayList<>();

  /** What every connection reports as under way, by the time. */
  LongUnaryOperator bytesUnderWay = _ -> 0;

  int connections;

  /** For how long any request but a probe keeps the controllers from answering at all. */
  Duration work = Duration.ZERO;

  private long busyUntilNanos;

  void leads(String address, Function<Request, Optional<Reply>> script) {
    scripts.put(
        address,
        request ->
            request instanceof Request.Specify
                ? Optional.of(Reply.badInput("no such job"))
                : script.apply(request));
  }

  void standsBy(String address, String... all) {
    scripts.put(address, _ -> Optional.of(new Reply.NotLeader("", List.of(all))));
  }

  void pause(String address) {
    scripts.put(address, _ -> Optional.empty());
  }

  void kill(String address) {
    scripts.remove(address);
  }

  /** Time passes, and none of the client's timers runs. */
  void pauseClient(Duration time) {
    nowNanos += time.toNanos();
  }

  void advance(Duration time) {
    long end = nowNanos + time.toNanos();
    while (!timers.isEmpty() && timers.peek().nanos <= end) {
      nowNanos = Math.max(nowNanos, timers.peek().nanos);
      timers.poll().action.run();
    }
    nowNanos = end;
  }

  @Override
  public Connection connect(String address, Receiver receiver) {
    connections++;
    return new Connection() {
      @Override
      public long bytesUnderWay() {
        return bytesUnderWay.applyAsLong(nowNanos);
      }

      @Override
      public Optional<Identity> peer() {
        return Optional.of(Identity.ANY_NODE);
      }

      @Override
      public void send(ByteBuffer head, ByteBuffer body) {
        if (head.remaining() > MAX_FRAME_BYTES) {
          throw new IllegalArgumentException("a frame is too long");
        } else if (!scripts.containsKey(address)) {
          close();
        } else if (unwrap(Frames.decode(head).message()) instanceof Message.ClientRequest ask) {
          if (!(ask.request() instanceof Request.Specify)) {
            deliveries.add(address);
            if (busyUntilNanos <= nowNanos) {
              busyUntilNanos = nowNanos + work.toNanos();
            }
          }
          scripts
              .get(address)
              .apply(ask.request())
              .map(reply -> Frames.head(new Message.ClientReply(ask.id(), reply)))
              .ifPresent(frame -> onceIdle(() -> receiver.received(this, frame)));
        }
      }

      @Override
      public void close() {
        receiver.closed(this);
      }
    };
  }

  private void onceIdle(Runnable answer) {
    if (busyUntilNanos > nowNanos) {
      schedule(Duration.ofNanos(busyUntilNanos - nowNanos), answer);
    } else {
      answer.run();
    }
  }

  private static Message unwrap(Message message) {
    return message instanceof Message.ForwardedRequest forwarded ? forwarded.request() : message;
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  @Override
  public void post(Runnable action) {
    schedule(Duration.ZERO, action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    timers.add(new Timer(nowNanos + delay.toNanos(), order++, action));
  }

  @Override
  public String address() {
    return "";
  }

  @Override
  public void accept(Receiver receiver) {
    throw new AssertionError("a client does not listen");
  }

  @Override
  public Task start(String name, Runnable task) {
    throw new AssertionError("a client starts no tasks");
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    throw new AssertionError("a client starts no tasks");
  }
}
