package tessera.server.metadata;

import java.io.IOException;
import tessera.core.coordinator.QuorumParticipant;

/** A ZooKeeper ensemble as one controller sees it. */
public interface Ensemble extends QuorumParticipant {
  /** Whether this controller ought to lead. It is advice: safety rests on the term alone. */
  Role role();

  @Override
  default boolean isVoting() {
    return role() != Role.UNKNOWN;
  }

  /**
   * Lets another controller have the seat, if one wants it. Returns at once. An ensemble inside the
   * controllers has nothing to do: whoever is cut off from the others has lost its seat already.
   */
  default void standAside() {}

  /** Opens a session. Only a controller that has the seat needs one. */
  Session connect() throws IOException;

  /** Where the metadata store lives. */
  String root();

  /** Who has the leader's seat. */
  enum Role {
    LEADER,
    FOLLOWER,
    /** Nobody's, or this controller cannot find out. */
    UNKNOWN
  }
}
