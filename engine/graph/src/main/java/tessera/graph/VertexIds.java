package tessera.graph;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import tessera.api.DoubleTable;
import tessera.api.Output;
import tessera.api.PublishedInput;

/**
 * Converts between a graph's ids as its files spell them and the numbers that kernels work with.
 * With {@code --ids text} those numbers count up from 0, in an order that depends only on the ids.
 * They have gaps where changes or a condition have dropped vertices, so a result should use only
 * their order, and otherwise {@link #hash}. Made by {@link Graph.View#ids}, and valid only while
 * that kernel runs.
 */
public interface VertexIds {
  /**
   * Adds a field with a vertex's id, as it came in. Any order will do, and that of the ids costs
   * least.
   */
  Output.Lines write(Output.Lines lines, long vertex);

  /** A vertex's id as it came in, for a message. */
  String format(long vertex);

  /**
   * Something to hash a vertex by that depends only on its id as it came in. The number of a text
   * id also depends on what other ids the input has. Cheapest in the order of the ids.
   */
  default long hash(long vertex) {
    return vertex;
  }

  /**
   * The number for an id that a user typed, or nothing if no vertex can have that id. Use {@link
   * Graph.View#hasVertex} to learn whether this partition has the vertex.
   */
  OptionalLong parse(String id);

  /**
   * The same for many ids in UTF-8, which are looked up together. Vertices that a list has given
   * names go by their numbers.
   */
  default List<OptionalLong> parseAll(List<byte[]> ids) {
    return ids.stream().map(id -> parse(new String(id, StandardCharsets.UTF_8))).toList();
  }

  /**
   * Visits this partition's share of a published table of ids and numbers, such as an earlier job's
   * results. The share has nothing to do with the vertices that the partition owns. A text id that
   * the graph lacks is visited as -1, which is no vertex.
   */
  void forEachValue(PublishedInput.View table, DoubleTable.Visitor visitor);

  /** Whether the edges have numbers, to which a list has given names. */
  default boolean areNamedNumbers() {
    return false;
  }

  /** Whether the ids came from signed columns, so that a user expects negative ones to be least. */
  default boolean areSigned() {
    return false;
  }

  /**
   * Says that the first {@code count} of these vertices are about to be written. Text ids that
   * other workers hold are then fetched together, where ids that lie far apart would each take a
   * round trip.
   */
  default void prefetch(long[] vertices, int count) {}
}
