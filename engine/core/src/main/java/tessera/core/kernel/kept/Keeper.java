package tessera.core.kernel.kept;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.api.Column;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.Snapshot;
import tessera.core.step.TaskThread;
import tessera.protocol.rows.TypedLines;

/** What one executor is to leave of an input table in the cluster, in one epoch. */
public interface Keeper {
  /** Takes the lines of the main output from one run of a kernel. */
  abstract class Lines extends TypedLines {
    /** Called once the kernel has returned. Returns how many lines it wrote. */
    public abstract long finish();
  }

  /** Where one part goes. A flush ends a segment, which is the least that can be read again. */
  abstract class Segments extends OutputStream {
    /** The most that one segment should hold. */
    public abstract int maxBytes();

    /** How many bytes have been written to this stream. */
    public abstract long length();

    /** Adds a segment whose content stays in memory until the epoch ends. */
    public abstract void add(Snapshot.Content content);
  }

  /**
   * Only if the main output becomes columns. No checkpoint holds those.
   *
   * @param declared the output's columns, if it has declared any
   * @param others is to get every line too
   */
  default Lines lines(KernelRun run, List<Column> declared, Optional<TypedLines> others) {
    throw new IllegalStateException("the job saves no column");
  }

  /** Goes on from the lines of the keeper that this one replaces within an epoch. */
  default void takeOver(Keeper earlier) {}

  /** The columns of a job that is given one name, and writes several values after each id. */
  static List<String> namesOfFields(String name, List<Column> declared, int values) {
    return IntStream.rangeClosed(1, values)
        .mapToObj(
            field ->
                declared.size() == values + 1
                    ? "_" + declared.get(field).name()
                    : field == 1 ? "" : Integer.toString(field))
        .map(name::concat)
        .toList();
  }

  /** The type of each piece by its name, or nothing if this worker cannot tell. */
  Map<String, String> pieces();

  /**
   * Writes a part, and returns its summary, which should be small. Called on several threads at
   * once.
   */
  byte[] write(String piece, String type, int partition, TaskThread thread, Segments part)
      throws IOException;
}
