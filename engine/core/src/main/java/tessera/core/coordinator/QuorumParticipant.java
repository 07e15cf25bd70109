package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.metadata.Provenance;

/** This controller's member of the ZooKeeper ensemble. Callable from any thread. */
public interface QuorumParticipant {
  /** Whether its copy of the metadata store has caught up, and counts towards a majority. */
  boolean isVoting();

  /** What keeps it from voting, in words that follow the controller's name; or empty. */
  default String problem() {
    return "";
  }

  /**
   * The ids of this member's disk and of those that are known to vote with it, by address. A disk
   * that is emptied, or put back from a copy, gets a new id. Empty if the ensemble is the user's.
   */
  default Map<String, Long> disks() {
    return Map.of();
  }

  /** The addresses of the ensemble's servers, if it is the user's. */
  default List<String> outsideServers() {
    return List.of();
  }

  /** Whether this member's files were copied after a release without such ids last used them. */
  default boolean wasCopiedBeforeUpgrade() {
    return false;
  }

  /** What the members that have those {@link #disks} can prove, by address. */
  default Map<String, Provenance> provenance() {
    return Map.of();
  }

  /** The controllers' addresses, if the ensemble is theirs. They may grow while this one runs. */
  default List<String> controllers() {
    return List.of();
  }

  /** A hash of the secrets that this controller gives to the ensemble, if that asks for any. */
  default Optional<Long> secretsInUse() {
    return Optional.empty();
  }

  /** Gives up the leadership, so that another controller takes it. Returns at once. */
  default void resign() {}
}
