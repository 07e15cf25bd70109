package tessera.graph;

import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Input;
import tessera.api.Kept;
import tessera.api.Output;
import tessera.api.Tables;

/**
 * A column of a kept graph, as an input table: a number or a vertex for each vertex. Another job
 * has saved it, by {@link GraphInput#into}. A partition's values are read when a kernel first asks
 * for them, and then take 8 bytes a vertex.
 *
 * <pre>{@code
 * Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.VERTICES));
 * GraphColumn rank = GraphColumn.declare(tables, links, "pr");
 * // In a kernel:
 * GraphColumn.View ranks = partition.of(rank);
 * partition.of(links).forEachVertex(page -> partition.update(sum, ranks.getDouble(page)));
 * }</pre>
 */
public record GraphColumn(int index, Graph graph, String column, String mention)
    implements Input<GraphColumn.View> {
  /**
   * Whether a name has a meaning of its own in formulas, so that no column may be saved under it.
   */
  public static boolean isReserved(String name) {
    return name.matches(
        "id|inf|old|received|round|weight|out_weight|(in|out)_degree|(vertex|edge)_count");
  }

  /** For the engine: throws if columns must not be saved under these names. */
  public static void requireUnreserved(List<String> names) {
    for (String name : names) {
      if (isReserved(name)) {
        throw new BadInputException(
            name + " has a meaning in formulas; give the column another name with --into");
      }
    }
  }

  /**
   * Adds a column to a job's tables. If the graph lacks it, the job fails before it loads anything.
   */
  public static GraphColumn declare(Tables tables, Graph graph, String column) {
    return declare(tables, graph, column, "");
  }

  /** The same, with text for the start of that error, which says where the user named it. */
  public static GraphColumn declare(Tables tables, Graph graph, String column, String mention) {
    if (graph.input().keptName().isEmpty()) {
      throw new BadInputException(
          mention
              + "only a kept graph has columns such as "
              + column
              + "; give --graph NAME in place of --input");
    } else if (graph.input().edgeOptions().grouping().isPresent()) {
      throw new BadInputException(
          mention
              + "the column "
              + column
              + " is of the graph's own vertices, and --by replaces those");
    }
    GraphColumn declared = tables.input(index -> new GraphColumn(index, graph, column, mention));
    // It refuses a name that no column can have.
    var _ = declared.kept();
    return declared;
  }

  @Override
  public String name() {
    return graph.name() + "." + column;
  }

  @Override
  public List<String> locations() {
    return List.of();
  }

  @Override
  public Kept kept() {
    return new Kept(
        graph.input().keptName(), List.of(column), List.of(), Optional.empty(), mention);
  }

  /** The values of one partition's vertices. An index is one of {@link Graph.View#indexOf}. */
  public interface View {
    /** Any but text. The values of {@link Column.Type#ID} are vertices. */
    Column.Type type();

    /** An integer or a vertex. Throws if the column holds doubles. */
    long getLong(int index);

    /** The same for the vertex that is being visited. */
    long getLong(Graph.Vertex vertex);

    /** A value of any type, as the nearest double. A text id gives its place among all, from 0. */
    double getDouble(int index);

    /** The same for the vertex that is being visited. */
    double getDouble(Graph.Vertex vertex);

    /** Adds a value as a field of the column's type. */
    Output.Lines write(Output.Lines lines, int index);
  }
}
