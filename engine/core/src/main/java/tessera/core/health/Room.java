package tessera.core.health;

import java.util.List;
import java.util.function.ToLongFunction;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * The heap that a job has had on all its workers together, and the heap in which it did not fit. A
 * job that runs out of memory for want of workers that it once had waits for them, or for others.
 */
public final class Room {
  /** A job that outgrows this share of its most room would soon have outgrown all of it. */
  private static final double NEARLY_ALL = 0.9;

  /** The room that was too little is tried again after this long: other jobs may have shared it. */
  private static final int RETRY_TICKS = 60 * Ticks.PER_SECOND;

  private final ToLongFunction<Member> heapBytes;
  private long mostBytes;
  private long tooFewBytes;
  private long retryTick;

  /** Whether the job has failed in nearly all its room, and has got no further since. */
  private boolean outgrown;

  public Room(ToLongFunction<Member> heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** The job has had so many workers, like these. */
  public void had(List<Member> workers, int count) {
    mostBytes = Math.max(mostBytes, (long) ((double) bytesOf(workers) * count / workers.size()));
  }

  /**
   * Notes a lack of memory on these workers, and returns whether it is for want of others.
   *
   * @param repeating whether the job was setting up, or doing again what it has done before
   */
  public boolean isShort(List<Member> workers, boolean repeating) {
    outgrown |= bytesOf(workers) >= (repeating ? 1 : NEARLY_ALL) * mostBytes;
    return !outgrown;
  }

  public void progressed() {
    outgrown = false;
  }

  public void didNotFit(List<Member> workers, long nowTick) {
    tooFewBytes = bytesOf(workers);
    retryTick = nowTick + RETRY_TICKS;
  }

  /** Whether an attempt on these workers is worth making. */
  public boolean mayFit(List<Member> workers, long nowTick) {
    return nowTick >= retryTick || bytesOf(workers) > tooFewBytes;
  }

  /** What to tell the user meanwhile. */
  public String describeWait() {
    return "waiting for memory: it does not fit in %d MiB of heap, and has had %d; bring its workers back, or add others"
        .formatted(tooFewBytes >> 20, mostBytes >> 20);
  }

  private long bytesOf(List<Member> workers) {
    return workers.stream().mapToLong(heapBytes).sum();
  }
}
