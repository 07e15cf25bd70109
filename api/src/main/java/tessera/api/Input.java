package tessera.api;

import java.util.List;
import java.util.Optional;

/**
 * A handle on an input table: one that is read from files before the program starts, never changes,
 * and is read again after a loss. Each kind, such as {@link Records} or a graph, has a static
 * {@code declare(tables, name, source)}, which calls {@link Tables#input}.
 *
 * @param <V> one partition of the table, as a kernel sees it
 */
public interface Input<V> {
  /** What loading an input may count. The {@code loaded} event has these names in lower case. */
  enum Count {
    RECORDS,
    VERTICES,
    EDGES,
    VECTORS,
    DIMENSIONS,
    TABLE_VERSION
  }

  /** The table's position among the job's input tables. */
  int index();

  String name();

  /** The files and directories that it is read from. They are checked when the job is submitted. */
  List<String> locations();

  /**
   * The name of a file that lists a directory's content, if the input knows one. Of a directory
   * that holds it, no subdirectory is read.
   */
  default Optional<String> manifestName() {
    return Optional.empty();
  }

  /** What it reads of, or leaves among, the inputs that the cluster keeps. */
  default Kept kept() {
    return Kept.NONE;
  }

  /** Whether it may be read from the output that the job will replace. */
  default boolean mayBeOutput() {
    return false;
  }
}
