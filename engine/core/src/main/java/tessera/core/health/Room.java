package tessera.core.health;

import static java.util.function.Predicate.not;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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

  /** The workers with which it last had the most heap, as far as they are known. */
  private List<Member> mostWorkers = List.of();

  /** How many those were. */
  private int mostCount;

  private long mostBytes;
  private long tooFewBytes;
  private int tooFewWorkers;
  private long retryTick;

  public Room(ToLongFunction<Member> heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** The job has had so many workers, like these. */
  public void had(List<Member> workers, int count) {
    long bytes = (long) ((double) bytesOf(workers) * count / workers.size());
    if (bytes >= mostBytes) {
      mostBytes = bytes;
      mostWorkers = workers;
      mostCount = count;
    }
  }

  /**
   * Under an earlier leader the job had so many workers, of which only the last members are
   * recorded. Drained workers that still run are taken to have been among the others.
   */
  public void inherit(List<Member> members, int count, List<Member> drained) {
    had(members, count);
    mostWorkers =
        Stream.concat(members.stream(), drained.stream()).distinct().limit(count).toList();
  }

  /**
   * Whether a lack of memory on these workers was in nearly all the room that the job has had.
   *
   * @param owners of each partition, as a position among the workers
   * @param full the workers on which that showed, if they are known
   * @param repeating whether the job was setting up, or doing again what it has done before
   */
  public boolean isNearlyAll(
      List<Member> workers, int[] owners, List<Member> full, boolean repeating) {
    return bytesOf(workers) >= mostBytes
        || (!repeating
            && bytesOf(workers) >= NEARLY_ALL * mostBytes
            && full.stream().noneMatch(each -> isOverloaded(each, workers.indexOf(each), owners)));
  }

  /** Partitions are whole, so the loss of one worker in many can add half to another's load. */
  private boolean isOverloaded(Member worker, int rank, int[] owners) {
    return Arrays.stream(owners).filter(owner -> owner == rank).count()
        > Math.ceilDiv(owners.length * heapBytes.applyAsLong(worker), mostBytes);
  }

  /** The job has got further on these workers, and so no longer hopes for drained ones. */
  public void ranOn(List<Member> workers, Predicate<Member> drained) {
    List<Member> gone =
        mostWorkers.stream().filter(drained).filter(not(workers::contains)).toList();
    if (!gone.isEmpty()) {
      mostWorkers = mostWorkers.stream().filter(not(gone::contains)).toList();
      mostBytes -= bytesOf(gone);
      mostCount -= gone.size();
      had(workers, workers.size());
    }
  }

  /** The workers with which it had the most heap, as far as they are known. */
  public List<Member> mostWorkers() {
    return mostWorkers;
  }

  /** How many those were, with the unknown ones. */
  public int mostCount() {
    return mostCount;
  }

  public void didNotFit(List<Member> workers, long nowTick) {
    tooFewBytes = bytesOf(workers);
    tooFewWorkers = workers.size();
    retryTick = nowTick + RETRY_TICKS;
  }

  /** Whether an attempt on these workers is worth making. */
  public boolean mayFit(List<Member> workers, long nowTick) {
    return nowTick >= retryTick || bytesOf(workers) > tooFewBytes;
  }

  /** What to tell the user meanwhile. */
  public String describeWait() {
    return ("waiting for memory: it does not fit in the %d MiB of heap of %d workers, and has had %d"
            + " MiB; bring its workers back, or add about %d")
        .formatted(
            tooFewBytes >> 20,
            tooFewWorkers,
            mostBytes >> 20,
            Math.max(
                1, Math.round((double) (mostBytes - tooFewBytes) * tooFewWorkers / tooFewBytes)));
  }

  private long bytesOf(List<Member> workers) {
    return workers.stream().mapToLong(heapBytes).sum();
  }
}
