package tessera.core.coordinator;

import java.util.List;

/** This controller's member of the ZooKeeper ensemble. Callable from any thread. */
public interface QuorumParticipant {
  /** Whether its copy of the metadata store has caught up, and counts towards a majority. */
  boolean isVoting();

  /** What keeps it from voting, in words that follow the controller's name; or empty. */
  default String problem() {
    return "";
  }

  /** The id that its disk had before an upgrade, or 0 if it is new or was put back since. */
  default long formerDisk() {
    return 0;
  }

  /** The controllers' addresses, if the ensemble is theirs. They may grow while this one runs. */
  default List<String> controllers() {
    return List.of();
  }

  /** Gives up the leadership, so that another controller takes it. Returns at once. */
  default void resign() {}
}
