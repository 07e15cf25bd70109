package tessera.api;

import java.util.List;

/**
 * A handle on an input table: one that is read from files before the program starts, never changes,
 * and is read again after a loss. Libraries define the kinds, such as graphs, and declare them with
 * {@link Tables#input}.
 *
 * @param <V> one partition of the table, as a kernel sees it
 */
public interface Input<V> {
  /** The table's position among the job's input tables. */
  int index();

  String name();

  /** The files and directories that it is read from. They are checked when the job is submitted. */
  List<String> locations();

  /** Whether it may be read from the output that the job will replace. */
  default boolean mayBeOutput() {
    return false;
  }
}
