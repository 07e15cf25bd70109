package tessera.graph.exchange;

/** What the values that a worker sends to a table in one round stand for. */
public enum Content {
  /** Updates like any others, from {@code sendAlong}. */
  UPDATES,

  /** From {@code sendChanges}: the whole values, with which a series of changes begins. */
  WHOLE,

  /** From {@code sendChanges} in the later rounds of a series. */
  CHANGES
}
