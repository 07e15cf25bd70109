package tessera.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A table that another job has published, as an input of this one. It is not held in memory:
 * kernels read it from the workers' disks.
 *
 * @param table the name that it was published under
 */
public record PublishedInput(int index, String name, String table, Mode mode)
    implements Input<PublishedInput.View> {
  static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,99}";

  /** Which version the job reads. */
  public enum Mode {
    /**
     * The latest when the job starts. It is kept until the job is done or cancelled, even if the
     * table is replaced or dropped. The job is refused if there is none.
     */
    REQUIRED,
    /** The same, but a table that does not exist when the job starts reads as empty. */
    OPTIONAL,
    /**
     * For jobs that serve. Each round of {@link Controller#serve} reads the version that is latest
     * when it begins, on every partition. A table that does not exist reads as empty. A job that
     * does not serve keeps the version that it first opened.
     */
    LATEST
  }

  public PublishedInput {
    requireValidName(table);
  }

  /** Adds a published table to a job's inputs. */
  public static PublishedInput declare(Tables tables, String name, String table, Mode mode) {
    return tables.input(index -> new PublishedInput(index, name, table, mode));
  }

  /** Returns the name, or throws {@link BadInputException} if no table can have it. */
  public static String requireValidName(String table) {
    if (!table.matches(NAME)) {
      throw new BadInputException(
          "a published table's name is up to 100 letters, digits, dots, dashes and underscores, not \""
              + table
              + "\"");
    }
    return table;
  }

  /** The version that the job reads, or 0 if there is no table. Not for {@link Mode#LATEST}. */
  public long version(Controller controller) {
    if (mode == Mode.LATEST) {
      throw new IllegalStateException("only kernels can ask for the version of " + name);
    }
    return controller.count(this, Count.TABLE_VERSION);
  }

  @Override
  public List<String> locations() {
    return List.of();
  }

  /** The table as a kernel sees it. Reads wait for a disk, and may throw {@link Unavailable}. */
  public interface View {
    /** Greater for each later publication; 0 if there is no table. */
    long version();

    /** The types of the key and of the other columns; empty if there are no rows. */
    List<Row.Type> columns();

    /**
     * Visits this partition's rows. A row is in the partition that {@link Partitioner#hash} gives
     * its key, whatever the size of the cluster that published it.
     */
    void forEach(Consumer<Row> visitor);

    /** Looks up any keys together, and gives their rows in the same order. */
    List<Optional<Row>> getAll(long[] keys);

    /** The same for keys as text, which are parsed if the table's keys are numbers. */
    List<Optional<Row>> getAll(List<String> keys);
  }

  /**
   * No copy of some rows could be read. Unless a kernel catches this, the job recovers and retries.
   */
  public static final class Unavailable extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public Unavailable(String message) {
      super(message, new IOException(message));
    }
  }
}
