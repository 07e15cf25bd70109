package tessera.core.coordinator.checkpoint;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.store.Manifest;
import tessera.core.store.ReplicaSet;

/**
 * Logs twice a minute what a serving job's checkpoints cost. They are too many to be read one by
 * one, and a client waits for each.
 */
public final class CheckpointCosts {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCosts.class);
  private static final long INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final String job;
  private long sinceNanos;
  private long firstRound;
  private long count;
  private long bytes;
  private long nanos;
  private long recordingNanos;

  public CheckpointCosts(String job) {
    this.job = job;
  }

  /** A checkpoint has been recorded, which was the last part of the time that it took. */
  public void add(Manifest checkpoint, long tookNanos, long recordedInNanos, long nowNanos) {
    if (count++ == 0) {
      sinceNanos = nowNanos - tookNanos;
      firstRound = checkpoint.round();
    }
    bytes += checkpoint.bytes();
    nanos += tookNanos;
    recordingNanos += recordedInNanos;
    if (nowNanos - sinceNanos >= INTERVAL_NANOS) {
      log(checkpoint, nowNanos);
      count = 0;
      bytes = 0;
      nanos = 0;
      recordingNanos = 0;
    }
  }

  private void log(Manifest last, long nowNanos) {
    LOG.info(
        "{}: {} checkpoints of {} rounds in {} s, each of {} KiB and {} ms, of which {} ms to"
            + " record; the last has {} segments in {} files of {} MiB, {} with a fourth copy",
        job,
        count,
        last.round() - firstRound + 1,
        Duration.ofNanos(nowNanos - sinceNanos).toSeconds(),
        (bytes / count) >> 10,
        Duration.ofNanos(nanos / count).toMillis(),
        Duration.ofNanos(recordingNanos / count).toMillis(),
        last.chains().stream().mapToInt(chain -> chain.segments().size()).sum(),
        last.files().size(),
        last.files().stream().mapToLong(Manifest.SavedFile::bytes).sum() >> 20,
        last.files().stream().filter(file -> file.holders().size() > ReplicaSet.COPIES).count());
  }
}
