package tessera.graph.formula;

import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tessera.formats.expressions.Operator;

/** One number in a formula. Equal nodes are one object, so each is computed once. */
final class Node {
  /** What has a value of its own. */
  enum Extent {
    GRAPH,
    VERTEX,
    EDGE
  }

  /** Where a variable's value comes from. */
  enum Source {
    VERTEX_COUNT(Extent.GRAPH),
    EDGE_COUNT(Extent.GRAPH),
    /** How many rounds have sent their messages. */
    ROUND(Extent.GRAPH),
    /** A number that was computed before the last round. */
    CARRIED(Extent.GRAPH),
    OUT_DEGREE(Extent.VERTEX),
    OUT_WEIGHT(Extent.VERTEX),
    IN_DEGREE(Extent.VERTEX),
    /** Whether the vertex has the variable's name as its id. */
    HAS_ID(Extent.VERTEX),
    COLUMN(Extent.VERTEX),
    /** The state from which the last round sent. */
    STATE(Extent.VERTEX),
    /** What the last round sent to the vertex. */
    RECEIVED(Extent.VERTEX),
    WEIGHT(Extent.EDGE);

    private final Extent extent;

    Source(Extent extent) {
      this.extent = extent;
    }
  }

  sealed interface Kind {}

  record Literal(double value) implements Kind {}

  record Variable(Source source, String name) implements Kind {}

  record Call(Operator operator) implements Kind {}

  /**
   * A sum, least or greatest value: over edges if those are its operand's extent, or else over
   * vertices.
   *
   * @param ofSources whether vertices without edges are left out
   */
  record Total(Operator operator, boolean ofSources) implements Kind {}

  /** Its place in an array of values, which is after those of its operands. */
  final int slot;

  final Kind kind;
  final List<Node> operands;
  final Extent extent;
  private final Set<Source> sources = EnumSet.noneOf(Source.class);

  Node(int slot, Kind kind, List<Node> operands) {
    this.slot = slot;
    this.kind = kind;
    this.operands = operands;
    operands.forEach(operand -> sources.addAll(operand.sources));
    if (kind instanceof Variable variable) {
      sources.add(variable.source);
    }
    extent =
        switch (kind) {
          case Literal _, Total _ -> Extent.GRAPH;
          case Variable variable -> variable.source.extent;
          case Call _ ->
              operands.stream()
                  .map(each -> each.extent)
                  .max(Comparator.naturalOrder())
                  .orElseThrow();
        };
  }

  boolean is(Source source) {
    return kind instanceof Variable variable && variable.source == source;
  }

  /** That of a variable. */
  String name() {
    return ((Variable) kind).name;
  }

  boolean dependsOn(Source... any) {
    return Stream.of(any).anyMatch(sources::contains);
  }

  /** Whether it may differ from one round to the next. */
  boolean varies() {
    return dependsOn(Source.ROUND, Source.CARRIED, Source.STATE, Source.RECEIVED);
  }
}
