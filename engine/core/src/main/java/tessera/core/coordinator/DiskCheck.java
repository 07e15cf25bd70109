package tessera.core.coordinator;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.Provenance;
import tessera.core.metadata.Term;
import tessera.core.upgrade.UnnamedDisks;
import tessera.protocol.Message.Heartbeat;

/**
 * Whether a new leader's records may lack confirmed writes. Each write reached a majority of the
 * controllers, so none is missing if a majority vote with their {@link KnownDisks}, or have caught
 * up from a majority of those. Otherwise only an operator can say that the records are to be used,
 * as with etcd's {@code --force-new-cluster}: the controllers that are left see the same whether or
 * not the others went on without them.
 *
 * <p>The operator is spared by {@link Provenance#leases}, and if one has evidently moved or
 * restored the cluster: the known disks are at new addresses, or none of them is left. A firewall
 * can feign the first, and a copy may be old, so these count only once every known worker has shown
 * its mark.
 *
 * @param intact whether the controllers' disks alone show that nothing is missing
 * @param needsOperator whether nothing can show that
 * @param workers those that may know of missing writes, and have not been heard
 */
record DiskCheck(boolean intact, boolean needsOperator, List<String> workers) {
  private static final DiskCheck INTACT = new DiskCheck(true, false, List.of());

  /**
   * Judges the records of a term.
   *
   * @param count how many controllers there are
   * @param heard the workers' heartbeats since the election
   */
  static DiskCheck of(Term term, QuorumParticipant member, int count, List<Heartbeat> heard) {
    KnownDisks known = term.inherited(KnownDisks.KEY, KnownDisks.class).orElse(KnownDisks.NONE);
    Map<String, Long> voting = member.disks();
    boolean unnamed = known.controllers().isEmpty();
    if (voting.isEmpty() || (unnamed && !UnnamedDisks.areIn(term))) {
      return INTACT;
    }
    var disks =
        new Disks(
            disk ->
                unnamed
                    ? KnownDisks.predatesFormat10(disk.getValue())
                    : known.controllers().entrySet().contains(disk),
            count);
    Map<String, Provenance> provenance = member.provenance();
    if (disks.areIntact(voting, provenance)) {
      return INTACT;
    }
    boolean leased =
        provenance.values().stream()
            .flatMap(each -> each.leases().stream())
            .anyMatch(disks::includeAMajority);
    boolean readdressed =
        new Disks(disk -> known.controllers().containsValue(disk.getValue()), count)
            .areIntact(voting, provenance);
    boolean explained = leased || readdressed || disks.areAllNew(voting, provenance.values());
    return unnamed
        ? new DiskCheck(
            false,
            !explained && !UnnamedDisks.hadWitnesses(term),
            UnnamedDisks.awaitedWorkers(term, heard))
        : new DiskCheck(
            false,
            !explained,
            (leased ? known.withoutReplaced(heard) : known).workersBesides(heard));
  }

  /** Tells which disks the records know, of so many controllers. */
  private record Disks(Predicate<Map.Entry<String, Long>> known, int count) {
    boolean includeAMajority(Map<String, Long> disks) {
      return disks.entrySet().stream().filter(known).count() > count / 2;
    }

    boolean areIntact(Map<String, Long> voting, Map<String, Provenance> provenance) {
      Predicate<Map.Entry<String, Long>> caughtUp =
          disk -> {
            Provenance own = provenance.get(disk.getKey());
            return own != null && includeAMajority(own.sources());
          };
      return voting.entrySet().stream().filter(known.or(caughtUp)).count() > count / 2;
    }

    boolean areAllNew(Map<String, Long> voting, Collection<Provenance> provenance) {
      Map<String, Boolean> everKnown = new HashMap<>();
      Stream.concat(Stream.of(voting), provenance.stream().map(Provenance::sources))
          .flatMap(disks -> disks.entrySet().stream())
          .forEach(disk -> everKnown.merge(disk.getKey(), known.test(disk), Boolean::logicalOr));
      return everKnown.size() == count && !everKnown.containsValue(true);
    }
  }
}
