package tessera.frontier.grpc;

import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Url;

/**
 * One crawler's stream of URLs. Items are sent on in batches, several at a time, and acknowledged
 * once saved. The stream is read only while there is room and the crawler reads its
 * acknowledgements, so HTTP/2 holds back a crawler that is faster than the cluster.
 */
final class PutStream implements StreamObserver<URLItem> {
  /** How many messages are asked of gRPC at a time. */
  private static final int CREDIT = 256;

  private static final int OVERHEAD_BYTES = 256;
  private static final long MOST_BATCH_BYTES = 2 << 20;
  private static final long MOST_STREAM_BYTES = 16 << 20;
  private static final long MOST_GATEWAY_BYTES = 96 << 20;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Pending(String id, Items.Parsed item, int bytes) {
    Optional<Completing> completing() {
      return item.completion()
          .map(_ -> new Completing(item.url().queue().crawl(), item.url().text()));
    }
  }

  private record Completing(String crawl, String url) {}

  private final Partitions partitions;
  private final QueueKeys keys;
  private final OpenCall call = OpenCall.current();
  private final Context context = Context.current();
  private final ServerCallStreamObserver<AckMessage> acks;
  private final AtomicLong gatewayBytes;
  private final Deque<Pending> unsent = new ArrayDeque<>();

  /** Batches can overtake one another, so a URL's next completion waits for its last. */
  private final Set<Completing> completing = new HashSet<>();

  /** By partition, the latest {@link Command.Put#began} after which the crawler answered a ping. */
  private final Map<Integer, Long> began = new ConcurrentHashMap<>();

  /** What waits for the next ping. A stream has one ping under way at most. */
  private Deferred unconfirmed = new Deferred();

  private boolean pinging;
  private long nextWarningNanos = System.nanoTime();
  private long bytes;
  private int credit;

  /** Threads that each gather one batch and then wait for it. At most one is still gathering. */
  private int senders;

  private boolean gathering;
  private boolean allRead;
  private boolean closed;

  PutStream(
      Partitions partitions,
      QueueKeys keys,
      ServerCallStreamObserver<AckMessage> acks,
      AtomicLong gatewayBytes) {
    this.partitions = partitions;

    this.keys = keys;
    this.acks = acks;
    this.gatewayBytes = gatewayBytes;
    acks.disableAutoRequest();
    acks.setOnReadyHandler(this::proceed);
    acks.setOnCancelHandler(this::abandon);
    proceed();
  }

  @Override
  public void onNext(URLItem message) {
    String id = Items.id(message);
    Optional<Items.Parsed> item = Items.parse(message);
    int size = message.getSerializedSize() + OVERHEAD_BYTES;
    synchronized (this) {
      credit--;
      if (item.isEmpty()) {
        acknowledge(id, AckMessage.Status.SKIPPED);
      } else if (!closed) {
        unsent.add(new Pending(id, item.get(), size));
        call.hold(size);
        account(size);
      }
      proceed();
    }
  }

  @Override
  public synchronized void onCompleted() {
    allRead = true;
    proceed();
  }

  @Override
  public void onError(Throwable cause) {
    abandon();
  }

  private synchronized void abandon() {
    closed = true;
    unsent.forEach(pending -> account(-pending.bytes));
    unsent.clear();
  }

  private synchronized void proceed() {
    if (closed) {
      return;
    }
    if (!gathering && !unsent.isEmpty() && !heldBack(unsent.element())) {
      gathering = true;
      // The more batches are on their way, the less a short wait adds, and the more it gathers.
      long gatherNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(++senders, 20));
      Thread.startVirtualThread(context.wrap(() -> send(gatherNanos)));
    }
    if (allRead && bytes == 0) {
      closed = true;
      acks.onCompleted();
    } else if (credit <= CREDIT && hasRoom() && acks.isReady()) {
      credit += CREDIT;
      acks.request(CREDIT);
    }
  }

  /** A stream that holds nothing may always read, since nothing else would wake it. */
  private boolean hasRoom() {
    return bytes == 0 || (bytes < MOST_STREAM_BYTES && gatewayBytes.get() < MOST_GATEWAY_BYTES);
  }

  private boolean heldBack(Pending pending) {
    return pending.completing().filter(completing::contains).isPresent();
  }

  private void send(long gatherNanos) {
    LockSupport.parkNanos(gatherNanos);
    long batchBytes = unsentBytes();
    Deferred deferred = new Deferred();
    try {
      call.askCluster(batchBytes, () -> save(takeBatch(batchBytes), deferred));
    } catch (StatusRuntimeException _) {
      // The call ended while it waited for room, and what it had not sent was dropped.
    }
    if (finishSending(deferred)) {
      for (Deferred next = takeUnconfirmed(); !next.items.isEmpty(); next = takeUnconfirmed()) {
        sendAgain(next, crawlerWaits());
      }
    }
  }

  /**
   * Returns whether this thread is to ping. Deferred items count towards their connection alone, or
   * a crawler that answers no ping would use up the room of the gateway's other streams.
   */
  private synchronized boolean finishSending(Deferred deferred) {
    senders--;
    call.hold(deferred.bytes());
    gatewayBytes.addAndGet(-deferred.bytes());
    unconfirmed.addAll(deferred);
    boolean first = !pinging;
    pinging = true;
    return first;
  }

  /** If there are none, the caller is no longer the one to ping. */
  private synchronized Deferred takeUnconfirmed() {
    Deferred taken = unconfirmed;
    unconfirmed = new Deferred();
    pinging = !taken.items.isEmpty();
    return taken;
  }

  /** How much the next batch can take of what has come so far. */
  private synchronized long unsentBytes() {
    long total = 0;
    for (Iterator<Pending> next = unsent.iterator(); next.hasNext() && total < MOST_BATCH_BYTES; ) {
      total += next.next().bytes;
    }
    return total;
  }

  /** Settles the items of a batch, apart from those that it adds to the deferred ones. */
  private void save(List<Pending> batch, Deferred deferred) {
    AckMessage.Status status = AckMessage.Status.FAIL;
    List<Pending> settled = batch;
    List<Pending> refused = new ArrayList<>();
    try {
      Map<Integer, List<Pending>> shares = new LinkedHashMap<>();
      Map<Integer, Command.Put> puts = new LinkedHashMap<>();
      long today = Dates.today();
      Iterator<Url> urls =
          keys.resolve(batch.stream().map(pending -> pending.item.url()).toList()).iterator();
      for (Pending pending : batch) {
        Url url = urls.next();
        int partition = partitions.of(url.queue());
        shares.computeIfAbsent(partition, _ -> new ArrayList<>()).add(pending);
        puts.computeIfAbsent(
                partition,
                _ -> new Command.Put(new ArrayList<>(), today, began.getOrDefault(partition, 0L)))
            .items()
            .add(new Command.Item(url, pending.item.completion()));
      }
      settled = deferred.takeFrom(shares, partitions.ask(puts, Answer.class), refused);
      status = AckMessage.Status.OK;
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(PutStream.class)
          .warn("{} URLs may not have been saved: {}", batch.size(), e.toString());
    } finally {
      settle(settled, status);
    }
    if (!refused.isEmpty()) {
      if (isDueForWarning()) {
        LoggerFactory.getLogger(PutStream.class)
            .warn("{} items failed: {}", refused.size(), deferred.refusal);
      }
      settle(refused, AckMessage.Status.FAIL);
    }
  }

  /** A full frontier refuses items in every batch. */
  private synchronized boolean isDueForWarning() {
    long now = System.nanoTime();
    boolean due = now - nextWarningNanos >= 0;
    nextWarningNanos = due ? now + WARNING_INTERVAL_NANOS : nextWarningNanos;
    return due;
  }

  private boolean crawlerWaits() {
    try {
      call.confirmCrawlerWaits();
      return true;
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  /** They go to the front, and so stay ahead of later completions of their URLs. */
  private synchronized void sendAgain(Deferred deferred, boolean crawlerWaits) {
    gatewayBytes.addAndGet(deferred.bytes());
    if (closed || !crawlerWaits) {
      call.hold(-deferred.bytes());
      settle(deferred.items, AckMessage.Status.FAIL);
      return;
    }
    learn(deferred.beganByPartition);
    for (Pending pending : deferred.items.reversed()) {
      pending.completing().ifPresent(completing::remove);
      unsent.addFirst(pending);
    }
    proceed();
  }

  private synchronized void learn(Map<Integer, Long> confirmed) {
    int before = began.size();
    confirmed.forEach((partition, serial) -> began.merge(partition, serial, Math::max));
    call.hold(FrontierService.COMMAND_BYTES * (began.size() - before));
  }

  /** Items whose queues may have been deleted since their crawler was heard. */
  private static final class Deferred {
    final List<Pending> items = new ArrayList<>();
    final Map<Integer, Long> beganByPartition = new HashMap<>();

    /** Why some other items were refused. */
    String refusal = "";

    long bytes() {
      return items.stream().mapToLong(Pending::bytes).sum();
    }

    void addAll(Deferred more) {
      items.addAll(more.items);
      more.beganByPartition.forEach(
          (partition, serial) -> beganByPartition.merge(partition, serial, Math::max));
    }

    /** Takes those that were deferred, lists those that were refused, and returns the others. */
    List<Pending> takeFrom(
        Map<Integer, List<Pending>> shares, Map<Integer, Answer> answers, List<Pending> refused) {
      List<Pending> stored = new ArrayList<>();
      shares.forEach(
          (partition, share) -> {
            if (answers.get(partition) instanceof Answer.Deferred answer) {
              beganByPartition.put(partition, answer.began());
              refusal = answer.refused().isEmpty() ? refusal : answer.cause();
              Set<Integer> left = new HashSet<>(answer.items());
              Set<Integer> failed = new HashSet<>(answer.refused());
              for (int at = 0; at < share.size(); at++) {
                (left.contains(at) ? items : failed.contains(at) ? refused : stored)
                    .add(share.get(at));
              }
            } else {
              stored.addAll(share);
            }
          });
      return stored;
    }
  }

  private synchronized List<Pending> takeBatch(long batchBytes) {
    List<Pending> batch = new ArrayList<>();
    long room = Math.max(batchBytes, OpenCall.MIN_REQUEST_BYTES);
    while (room > 0 && !unsent.isEmpty() && !heldBack(unsent.element())) {
      room -= unsent.element().bytes;
      call.hold(-unsent.element().bytes);
      batch.add(unsent.remove());
    }
    batch.forEach(pending -> pending.completing().ifPresent(completing::add));
    gathering = false;
    proceed();
    return batch;
  }

  private synchronized void settle(List<Pending> batch, AckMessage.Status status) {
    for (Pending pending : batch) {
      pending.completing().ifPresent(completing::remove);
      account(-pending.bytes);
      acknowledge(pending.id, status);
    }
    proceed();
  }

  private void acknowledge(String id, AckMessage.Status status) {
    if (!closed) {
      acks.onNext(AckMessage.newBuilder().setID(id).setStatus(status).build());
    }
  }

  private void account(long change) {
    bytes += change;
    gatewayBytes.addAndGet(change);
  }
}
