package tessera.core.metadata;

import java.util.Collections;
import java.util.Map;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;

/**
 * Names a cluster that began on copies of its controllers' disks. Nothing shows whether the
 * original goes on elsewhere, with the same jobs and the same shared storage. So each file there
 * has in its name the fork that wrote it, and no other fork deletes it or builds on it.
 *
 * @param id never 0, which stands for a cluster that is no fork
 */
public record Fork(int id) {
  private static final String KEY = "fork";

  /**
   * Returns the id of the term's fork. A new one is added to the term's first write.
   *
   * @param voting the disks of the controllers that vote now
   * @param copiedBeforeUpgrade decides if no disk is known, as earlier releases recorded none
   */
  static int of(
      Term term, Map<String, Long> voting, boolean copiedBeforeUpgrade, Term.Changes first) {
    Map<String, Long> known =
        term.inherited(KnownDisks.KEY, KnownDisks.class).orElse(KnownDisks.NONE).controllers();
    boolean copied =
        known.isEmpty()
            ? copiedBeforeUpgrade
            : !voting.isEmpty() && Collections.disjoint(known.entrySet(), voting.entrySet());
    if (!copied) {
      return term.inherited(KEY, Fork.class).map(Fork::id).orElse(0);
    }
    LoggerFactory.getLogger(Fork.class)
        .warn(
            "the controllers' state is a copy, so the files that are now in --checkpoints and --store are left to its original");
    Fork fork = new Fork((int) Partitioner.mix(term.version().author()) | 1);
    first.put(KEY, Fork.class, fork);
    return fork.id;
  }
}
