package tessera.core.table.partition;

import java.util.Optional;
import tessera.core.step.Snapshot;

/** The next segment of a partition's chain; see {@link Snapshot}. */
public record Segment(int dropsOldest, int dropsNewest, Snapshot.Content content, Runnable unpin) {
  /** Leaves the chain as it is. */
  public static final Segment NONE = new Segment(0, 0, _ -> {}, () -> {});

  /** For a chain that starts empty in each epoch. */
  public Snapshot asSnapshot(int table, int partition) {
    return new Snapshot(
        table, partition, false, Optional.empty(), dropsOldest, dropsNewest, content, unpin);
  }

  /** For a chain that goes on from one epoch to the next. */
  public Snapshot asLastingSnapshot(int table, int partition) {
    return new Snapshot(
        table, partition, true, Optional.empty(), dropsOldest, dropsNewest, content, unpin);
  }

  /** As a replacement for the segment at a position in a lasting chain. */
  public Snapshot asRenewal(int table, int partition, int position) {
    return new Snapshot(
        table, partition, true, Optional.of(position), dropsOldest, dropsNewest, content, unpin);
  }
}
