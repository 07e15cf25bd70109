package tessera.api;

/** Which long keys a table can hold, and where each lives. */
public sealed interface Keys permits Partitioner, Keys.Dense, Keys.Colocated {
  /** Exactly the keys of an input table, such as a graph's vertices. Values are held in arrays. */
  record Dense(Input<?> input) implements Keys {}

  /** Any key, in the partition where the input table would have it. */
  record Colocated(Input<?> input) implements Keys {}
}
