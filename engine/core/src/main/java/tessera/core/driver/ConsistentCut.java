package tessera.core.driver;

import tessera.core.driver.program.History;

/** A barrier between rounds, at which a checkpoint can be taken. */
public record ConsistentCut(long round, History history) {
  /** Before the first round. */
  public static final ConsistentCut START = new ConsistentCut(0, History.EMPTY);
}
