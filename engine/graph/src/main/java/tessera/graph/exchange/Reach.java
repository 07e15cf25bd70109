package tessera.graph.exchange;

import java.util.List;
import tessera.graph.Graph;

/** Along which edges a {@link Scatter} sends, by their targets. */
public enum Reach {
  ALL,
  SOURCES,

  /** Only in the round in which a series of {@link Changes} takes the sinks in. */
  SINKS;

  /** By their numbers in messages. */
  static final List<Reach> BY_NUMBER = List.of(values());

  public static Reach of(Graph.Scope scope) {
    return scope == Graph.Scope.SOURCES ? SOURCES : ALL;
  }

  boolean includes(boolean toSinks) {
    return this != (toSinks ? SOURCES : SINKS);
  }
}
