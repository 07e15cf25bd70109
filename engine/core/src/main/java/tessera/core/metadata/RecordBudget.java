package tessera.core.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The share of a controller's heap that all records may take, with the histories that are still to
 * be recorded. Runs on the event loop.
 *
 * <p>A job's history and listing may take three quarters of what all else leaves (the dynamic
 * threshold of Choudhury and Hahne). So the job that grows is the one that fails, and even while
 * its checkpoint is kept there is room for others.
 */
public final class RecordBudget {
  /**
   * The leader holds a byte in ZooKeeper's tree, among the records, in a page and in a history. A
   * snapshot for the store takes more copies for a moment.
   */
  private static final int HEAP_PER_BYTE = 8;

  /** A snapshot is one array. */
  private static final long MOST_BYTES = 1L << 30;

  /** A job may grow by this much unasked, so that it does not fail for what others have taken. */
  private static final long FREE_BYTES = 256 << 10;

  private final Term term;
  private final long limitBytes;

  /** The most that each job has needed in its present epoch. */
  private final Map<JobMetadata, Long> historyBytes = new HashMap<>();

  public RecordBudget(Term term, long heapBytes) {
    this.term = term;
    limitBytes = Math.min(heapBytes / HEAP_PER_BYTE, MOST_BYTES);
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return term.storedBytes()
        + historyBytes.keySet().stream().mapToLong(this::unrecordedBytes).sum();
  }

  private long unrecordedBytes(JobMetadata job) {
    return Math.max(0, historyBytes.getOrDefault(job, 0L) - job.historyPages.bytes());
  }

  /** An epoch holds a history that has been recorded, and so is never refused. */
  public void hold(JobMetadata job, long bytes) {
    historyBytes.put(job, Math.max(bytes, job.historyPages.bytes()));
  }

  public void release(JobMetadata job) {
    historyBytes.remove(job);
  }

  /** Says why the job's history may not grow to so many bytes, if it may not. */
  public Optional<String> reserveHistory(JobMetadata job, long latestBytes) {
    // A loop's pages hold the states of several checkpoints.
    long bytes = Math.max(latestBytes, job.historyPages.bytes());
    if (bytes - historyBytes.getOrDefault(job, 0L) <= FREE_BYTES) {
      return Optional.empty();
    }
    Optional<String> refusal = refusal(job, bytes, job.listing.bytes());
    if (refusal.isEmpty()) {
      hold(job, bytes);
    }
    return refusal;
  }

  /** Says why a listing may not take the place of the job's present one, if it may not. */
  public Optional<String> refusalOfListing(JobMetadata job, long bytes) {
    return refusal(job, historyBytes.getOrDefault(job, 0L), bytes);
  }

  private Optional<String> refusal(JobMetadata job, long history, long listing) {
    long others =
        usedBytes() - job.historyPages.bytes() - unrecordedBytes(job) - job.listing.bytes();
    long room = Math.max(FREE_BYTES, (limitBytes - others) / 4 * 3);
    return history + listing > room
        ? Optional.of(
            "more than the %.1f MiB that the controllers have room for. An eighth of their heap is for records, of which other jobs and tables take %d MiB. Give them more memory, or cancel failed jobs"
                .formatted(room / 1048576.0, others >> 20))
        : Optional.empty();
  }
}
