package tessera.engine.node.controller;

/** This controller's member of the ensemble that stores the record. Callable from any thread. */
public interface Voter {
  /** Whether its copy of the record has caught up, and counts towards a majority. */
  boolean isVoting();

  /** What keeps it from voting, in words that follow the controller's name; or empty. */
  default String problem() {
    return "";
  }
}
