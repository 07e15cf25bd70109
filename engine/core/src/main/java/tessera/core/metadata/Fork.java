package tessera.core.metadata;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;
import tessera.protocol.Wire;

/**
 * Names a cluster that began on copies of its controllers' disks. Nothing shows whether the
 * original goes on elsewhere, with the same jobs and the same shared storage. So each file there
 * has in its name the fork that wrote it, and no other fork deletes it or builds on it.
 *
 * @param id 0 for a cluster that is no fork
 * @param claims those on outputs that its jobs had when it began. It never withdraws them
 */
public record Fork(int id, List<Long> claims) {
  static final Fork NONE = new Fork(0, List.of());
  public static final String SERVERS = "outside-servers";
  private static final String KEY = "fork";

  /**
   * What tells a leader whether its metadata store is a copy.
   *
   * @param voting the disks of the controllers that vote now
   * @param outsideServers the addresses of the user's ensemble, which has no such disks; or none
   * @param copiedBeforeUpgrade decides if no disk is known, as earlier releases recorded none
   */
  public record Signs(
      Map<String, Long> voting, List<String> outsideServers, boolean copiedBeforeUpgrade) {}

  /** Where the last leader found the user's ensemble. */
  private record Servers(List<String> addresses) {}

  /** Returns the term's fork. A new one is added to the term's first write. */
  static Fork of(Term term, Signs signs, Term.Changes first) {
    if (!signs.outsideServers.isEmpty()) {
      first.put(SERVERS, Servers.class, new Servers(signs.outsideServers));
    }
    if (!mayBeCopy(term, signs)) {
      return term.inherited(KEY, Fork.class).orElse(NONE);
    }
    LoggerFactory.getLogger(Fork.class)
        .warn(
            "the controllers' state is a copy, or may be one, so the files that are now in --checkpoints and --store are left to its original");
    int id = (int) Partitioner.mix(term.version().author()) | 1;
    Fork fork = new Fork(id, JobMetadata.inheritedClaims(term));
    first.put(KEY, Fork.class, fork);
    return fork;
  }

  /** That of the fork that these entries belong to. */
  public static int idIn(Map<String, byte[]> entries) {
    byte[] fork = entries.get(KEY);
    return fork == null ? NONE.id : Wire.decode(Fork.class, fork).id;
  }

  /** Whether the term is to begin a fork. */
  public static boolean mayBeCopy(Term term, Signs signs) {
    if (!signs.outsideServers.isEmpty()) {
      // Earlier releases left no trace of where their ensemble was.
      return term.inherited(SERVERS, Servers.class)
          .map(last -> Collections.disjoint(last.addresses, signs.outsideServers))
          .orElse(!term.isConverted());
    }
    Map<String, Long> known =
        term.inherited(KnownDisks.KEY, KnownDisks.class).orElse(KnownDisks.NONE).controllers();
    return known.isEmpty()
        ? signs.copiedBeforeUpgrade
        : !signs.voting.isEmpty()
            && Collections.disjoint(known.entrySet(), signs.voting.entrySet());
  }
}
