import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/** Acknowledgements by how many milliseconds they took, and the longest time without any. */
final class Latencies {
  private final AtomicIntegerArray byMillis = new AtomicIntegerArray(600_000);
  private final AtomicLong lastNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong stallNanos = new AtomicLong();

  void add(long dueNanos) {
    long now = System.nanoTime();
    byMillis.incrementAndGet(Math.clamp((now - dueNanos) / 1_000_000, 0, byMillis.length() - 1));
    noteAnswer();
  }

  void noteAnswer() {
    long now = System.nanoTime();
    if (now - lastNanos.get() > 1_000_000) {
      stallNanos.accumulateAndGet(now - lastNanos.getAndSet(now), Math::max);
    }
  }

  long stallMillis() {
    return stallNanos.get() / 1_000_000;
  }

  String summary(long count) {
    return "p50 %d ms, p99 %d ms, max %d ms, longest stall %d ms"
        .formatted(rank(count / 2), rank(count * 99 / 100), rank(count), stallMillis());
  }

  private int rank(long rank) {
    int millis = 0;
    for (long seen = byMillis.get(0); seen < rank; seen += byMillis.get(millis)) {
      millis++;
    }
    return millis;
  }
}
