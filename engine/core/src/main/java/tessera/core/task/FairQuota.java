package tessera.core.task;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a capacity among clients, so that none can take all of it. A client may hold no more than
 * is still free (the dynamic threshold of Choudhury and Hahne, 1998): alone it gets half, and n
 * greedy ones leave 1/(n+1). A client that holds nothing is never refused, and what it so gets
 * beyond its share does not reduce the others'. Safe for any thread.
 */
public final class FairQuota {
  private final Map<Object, Long> held = new HashMap<>();
  private final Map<Object, Long> beyondShare = new HashMap<>();
  private long free;

  public FairQuota(long capacity) {
    free = capacity;
  }

  /** Returns whether the client got the amount, which it must then release. */
  public synchronized boolean tryAcquire(Object client, long amount) {
    long own = held.getOrDefault(client, 0L);
    if (own > 0 && own + amount > free - amount) {
      return false;
    }
    held.put(client, own + amount);
    long charged = Math.min(amount, free / 2);
    if (charged < amount) {
      beyondShare.merge(client, amount - charged, Long::sum);
    }
    free -= charged;
    return true;
  }

  public synchronized void release(Object client, long amount) {
    held.computeIfPresent(client, (_, own) -> own == amount ? null : own - amount);
    free += Math.max(0, amount - beyondShare.getOrDefault(client, 0L));
    beyondShare.computeIfPresent(client, (_, excess) -> excess > amount ? excess - amount : null);
  }
}
