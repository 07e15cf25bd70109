package tessera.server.metadata;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.coordinator.QuorumParticipant;
import tessera.core.spi.MetadataStore;

/** A ZooKeeper ensemble as one controller sees it. */
public interface Ensemble extends QuorumParticipant {
  /** Whether this controller ought to lead. It is advice: safety rests on the term alone. */
  Role role();

  @Override
  default boolean isVoting() {
    return role() != Role.UNKNOWN;
  }

  /**
   * Lets another controller lead, if one wants it. Returns at once. An ensemble inside the
   * controllers has nothing to do: whoever is cut off from the others has lost the leadership
   * already.
   */
  default void standAside() {}

  /** Gives up the leadership, because another controller would do better. Returns at once. */
  @Override
  default void resign() {
    standAside();
  }

  /** Says, at every tick, whether this controller's disk hangs. */
  default void setDiskHung(boolean hung) {}

  /**
   * Says, at every tick, whether to leave the leadership to the others, because this controller
   * cannot write to its disk. An ensemble inside the controllers has its own rules for that.
   */
  default void setAbstaining(boolean abstaining) {}

  /** Opens a session. Only the leader needs one. */
  Session connect() throws IOException;

  /** See {@link MetadataStore#copies}. */
  default Optional<MetadataStore.Copies> copies() {
    return Optional.empty();
  }

  /** Where the metadata store lives. */
  String root();

  /** Starts a daemon thread that the controller cannot do without. */
  static Thread startThread(String name, Runnable body, Consumer<Throwable> broken) {
    Thread.Builder thread = Thread.ofPlatform().daemon().name(name);
    return thread.uncaughtExceptionHandler((_, failure) -> broken.accept(failure)).start(body);
  }

  /** This controller's role, as the election has decided it. */
  enum Role {
    LEADER,
    FOLLOWER,
    /** There is no leader, or this controller cannot find out. */
    UNKNOWN
  }
}
