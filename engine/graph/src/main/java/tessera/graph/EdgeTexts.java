package tessera.graph;

import java.util.List;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Tables;

/**
 * A column of text beside the edges in a graph's files, such as the anchor text of links. A graph
 * does not hold it: a kernel reads its share of the files again, under the same filters.
 */
public record EdgeTexts(int index, Graph graph, String column) implements Input<EdgeTexts.View> {
  /** Adds the column, which is given by its name or position, to a job's tables. */
  public static EdgeTexts declare(Tables tables, Graph graph, String column) {
    GraphInput input = graph.input();
    var reading = input.edgeOptions().links().reading();
    if (input.keptName().isPresent()
        || !input.changes().locations().isEmpty()
        || input.undirected()
        || input.edgeOptions().grouping().isPresent()
        || reading.latestBy().isPresent()
        || reading.redirects().isPresent()) {
      throw new BadInputException(
          column
              + " is read from each link's own record in --input, which rules out --graph, --changes, --removed, --undirected, --by, --latest-by and --redirects");
    }
    return tables.input(index -> new EdgeTexts(index, graph, column));
  }

  @Override
  public String name() {
    return graph.name() + "." + column;
  }

  @Override
  public List<String> locations() {
    return graph.input().files().locations();
  }

  /** One partition's share of the files, which has nothing to do with the ids that it owns. */
  public interface View {
    /** Visits each edge whose text is not null, the way round that the files have it. */
    void forEach(VertexIds ids, Visitor visitor);
  }

  /** Takes one edge. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long source, long target, String text);
  }
}
