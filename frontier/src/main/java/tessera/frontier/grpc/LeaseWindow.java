package tessera.frontier.grpc;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Leases URLs to a connection only as fast as it reads them, since other crawlers could be fetching
 * those that it leaves unread. As in TCP's slow start, each step of a call may take as much as the
 * connection has taken so far, and waits until the earlier ones have left the gateway.
 */
final class LeaseWindow {
  static final long MAX_UNREAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Most HTTP/2 clients take about this much of an answer whether or not anyone reads it. */
  static final long INITIAL_BYTES = 1 << 20;

  /** The calls whose URLs are queued in the gateway, oldest first. */
  private final SequencedMap<Object, Long> blockedSinceNanos = new LinkedHashMap<>();

  private long sentQueues;
  private long sentBytes;
  private volatile long streamWindowBytes = INITIAL_BYTES;

  /** Notes the flow-control window that the client gives each of its calls. */
  void setStreamWindow(long bytes) {
    streamWindowBytes = bytes;
  }

  /** How much of a call can be expected to leave at once, even if its crawler does not read. */
  long bytesTakenUnread() {
    return Math.min(INITIAL_BYTES, streamWindowBytes);
  }

  /** How many queues the next step may take. It is 0 until their size is known. */
  synchronized long queues() {
    return sentQueues * Math.max(1, INITIAL_BYTES / Math.max(1, sentBytes));
  }

  synchronized void sent(int queues, long bytes) {
    sentQueues += queues;
    sentBytes += bytes;
  }

  synchronized void setBlocked(Object call, boolean blocked) {
    if (blocked) {
      blockedSinceNanos.putIfAbsent(call, System.nanoTime());
    } else if (blockedSinceNanos.remove(call) != null) {
      notifyAll();
    }
  }

  /** Waits until no URL is queued. Returns false once one has been queued for a second. */
  synchronized boolean awaitRead() throws InterruptedException {
    while (!blockedSinceNanos.isEmpty()) {
      long left = blockedSinceNanos.firstEntry().getValue() + MAX_UNREAD_NANOS - System.nanoTime();
      if (left <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return true;
  }
}
