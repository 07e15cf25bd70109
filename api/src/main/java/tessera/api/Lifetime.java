package tessera.api;

/** How long a table keeps what is merged into it. */
public enum Lifetime {
  /** Until the key is removed. */
  JOB,
  /**
   * For one round: each round or pass reads only what the one before it sent, unless that one
   * called {@link Partition#keep}.
   */
  ROUND
}
