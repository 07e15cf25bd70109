package tessera.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An input that the cluster keeps between jobs, such as a graph.
 *
 * @param counts what its load counted, such as vertices and edges
 * @param columns in the order of their names
 * @param older what a rollback could take from the store, while that lacks some of the present
 *     pieces
 */
public record KeptInfo(
    String name, Map<String, Long> counts, Piece base, List<Piece> columns, List<Piece> older) {
  /** The name of the piece that is the input itself. */
  public static final String BASE = "";

  /**
   * The input itself, or one column.
   *
   * @param version from the same count as those of published tables. Pieces that one job saved
   *     share it
   * @param owner the name of the credentials that first saved it, or empty
   * @param keptMillis when it was saved, by the leader's clock, in Unix time
   * @param bytes of one copy
   * @param copies the fewest good copies that any of its files has; 0 if it cannot be read
   */
  public record Piece(
      String name,
      String type,
      long version,
      String job,
      String owner,
      long keptMillis,
      long bytes,
      int copies,
      Status.InStore inStore) {}

  /** Of those among the base and the columns that pass a test, by name. */
  public Map<String, Long> versionsOf(Predicate<Piece> which) {
    return Stream.concat(Stream.of(base), columns.stream())
        .filter(which)
        .collect(Collectors.toMap(Piece::name, Piece::version));
  }

  /** The error for a name that nothing is kept by. */
  public static String noSuchGraph(String name) {
    return "there is no kept graph named " + name + "; \"graph list\" lists them";
  }

  /** The error for a column that is not among these pieces. */
  public static String noSuchColumn(String name, String column, Collection<String> pieces) {
    List<String> columns = pieces.stream().filter(each -> !each.equals(BASE)).sorted().toList();
    return "the graph %s has no column %s; it has %s"
        .formatted(name, column, columns.isEmpty() ? "none" : String.join(", ", columns));
  }
}
