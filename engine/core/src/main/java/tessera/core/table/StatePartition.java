package tessera.core.table;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.Partition;
import tessera.api.State;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.Segment;
import tessera.core.table.partition.TablePartition;
import tessera.internal.ByteSink;
import tessera.protocol.Failure;

/**
 * One partition's value of a {@link State}. It has only one version, which its kernels change. No
 * kernel runs while a snapshot is taken, so a snapshot encodes it at once. Its chain is one
 * segment, or none before the value is made.
 */
public final class StatePartition<T> implements TablePartition {
  private final State<T> state;
  private @Nullable T value;

  /** Whether the chain has the present value. */
  private boolean saved;

  /** How many marks there have been since a kernel last had the value. */
  private int marks;

  private volatile long encodedBytes;

  StatePartition(State<T> state) {
    this.state = state;
  }

  /** For this partition's kernel. Making the value may wait for other workers. */
  public T get(Partition partition) {
    marks = 0;
    saved = false;
    if (value == null) {
      value =
          Objects.requireNonNull(
              state.initial().apply(partition),
              () -> "making \"" + state.name() + "\" returned null");
    }
    return value;
  }

  @Override
  public long size() {
    return value == null ? 0 : 1;
  }

  @Override
  public void keep() {}

  @Override
  public void clear() {
    value = null;
    saved = false;
    marks = 0;
  }

  @Override
  public boolean commit() {
    return true;
  }

  @Override
  public Snapshot snapshot(int table, int partition) {
    if (saved) {
      return Segment.NONE.asSnapshot(table, partition);
    }
    ByteSink bytes = new ByteSink((int) encodedBytes);
    try {
      if (value != null) {
        // An empty segment would not be saved.
        bytes.write(0);
        state.codec().write(value, bytes);
      }
    } catch (IOException | RuntimeException e) {
      throw failure("encode", e);
    }
    saved = true;
    encodedBytes = bytes.length();
    return new Segment(
            Integer.MAX_VALUE, 0, out -> out.write(bytes.array(), 0, bytes.length()), () -> {})
        .asSnapshot(table, partition);
  }

  @Override
  public void restore(InputStream segment) throws IOException {
    byte[] bytes = segment.readAllBytes();
    encodedBytes = bytes.length;
    try {
      value = Objects.requireNonNull(state.codec().decode(bytes, 1, bytes.length - 1));
    } catch (RuntimeException e) {
      throw failure("decode", e);
    }
  }

  /** It is a bug in the job, and no fault to recover from. */
  private RuntimeException failure(String action, Exception cause) {
    return new Failure.Expected(
        "the codec of \"%s\" could not %s a partition's state: %s"
            .formatted(state.name(), action, cause));
  }

  @Override
  public long bytes() {
    return encodedBytes;
  }

  @Override
  public Snapshot renew(int table, int partition, int position) {
    saved = false;
    return Segment.NONE.asSnapshot(table, partition);
  }

  @Override
  public void mark(boolean undoable) {
    marks++;
  }

  @Override
  public boolean revert(int age) {
    boolean unchanged = age < marks;
    marks = 0;
    saved = false;
    return unchanged;
  }
}
