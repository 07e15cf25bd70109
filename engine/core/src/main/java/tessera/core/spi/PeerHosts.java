package tessera.core.spi;

import java.util.List;
import java.util.Set;

/**
 * The machines that use a file store together with this process. A store that runs on the same
 * machines, such as HDFS, can then prefer network paths that are already in use. On a large network
 * a new path may be slow to open, or never open.
 */
public sealed interface PeerHosts {
  /** From this size a job leaves out a worker that cannot use its store, and carries on. */
  int WORKERS_WITH_ONE_TO_SPARE = 32;

  /** Whether another machine would take over, should this one give up. */
  default boolean hasOneToSpare() {
    return this instanceof Workers workers && workers.all.size() >= WORKERS_WITH_ONE_TO_SPARE;
  }

  /**
   * The machines of a job's epoch.
   *
   * @param favoured where replicas should go: this machine, and then others that all talk to each
   *     other, best first
   * @param neighbours all that this machine talks to
   * @param all those that take part, and so are alive
   */
  record Workers(List<String> favoured, Set<String> neighbours, Set<String> all)
      implements PeerHosts {
    /** Before any job has begun. */
    public static final Workers NONE = new Workers(List.of(), Set.of(), Set.of());
  }

  /** Processes that each write one of some equal parts, and do not know each other. */
  record Writers(int part, int parts) implements PeerHosts {}
}
