package tessera.core.table.partition;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import tessera.core.step.Snapshot;

/** The next segment of a partition's chain; see {@link Snapshot}. */
public record Segment(int dropsOldest, int dropsNewest, Content content, Runnable unpin) {
  /** Leaves the chain as it is. */
  public static final Segment NONE = new Segment(0, 0, _ -> {}, () -> {});

  /** Writes the same bytes every time, whatever later rounds have done. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream out) throws IOException;

    /** See {@link Snapshot#prepare}. */
    default void prepare() {}
  }

  /** For a chain that starts empty in each epoch. */
  public Snapshot asSnapshot(int table, int partition) {
    return new Named(table, partition, false, Optional.empty(), dropsOldest, dropsNewest, this);
  }

  /** For a chain that goes on from one epoch to the next. */
  public Snapshot asLastingSnapshot(int table, int partition) {
    return new Named(table, partition, true, Optional.empty(), dropsOldest, dropsNewest, this);
  }

  /** As a replacement for the segment at a position in a lasting chain. */
  public Snapshot asRenewal(int table, int partition, int position) {
    return new Named(table, partition, true, Optional.of(position), dropsOldest, dropsNewest, this);
  }

  private record Named(
      int table,
      int partition,
      boolean lasting,
      Optional<Integer> rewrites,
      int dropsOldest,
      int dropsNewest,
      Segment segment)
      implements Snapshot {
    @Override
    public void writeTo(OutputStream out) throws IOException {
      segment.content.writeTo(out);
    }

    @Override
    public void prepare() {
      segment.content.prepare();
    }

    @Override
    public void release() {
      segment.unpin.run();
    }
  }
}
