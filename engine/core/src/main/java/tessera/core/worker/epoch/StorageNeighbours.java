package tessera.core.worker.epoch;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.core.shuffle.Grid;
import tessera.core.spi.PeerHosts;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;

/**
 * Tells a store which machines a worker is connected to, and on which of them to put replicas.
 *
 * <p>Replicas go to the next workers in the writer's column of the grid, so every machine gets
 * equally many. Unlike the last row, no column is short, and its members are far apart in name
 * order, so seldom all on one rack.
 */
public final class StorageNeighbours {
  private StorageNeighbours() {}

  public static PeerHosts.Workers of(EpochPlan plan, int self) {
    return of(Grid.of(plan), plan.members().stream().map(Member::host).toList(), self);
  }

  static PeerHosts.Workers of(Grid grid, List<String> hosts, int self) {
    List<String> favoured =
        IntStream.concat(IntStream.of(self), Arrays.stream(grid.targets(self, Grid.TO_OWNER)))
            .boxed()
            .sorted(Comparator.comparingInt(worker -> Math.floorMod(worker - self, grid.workers())))
            .map(hosts::get)
            .distinct()
            .toList();
    Set<String> neighbours =
        Arrays.stream(grid.targets(self, Grid.TO_RELAY))
            .mapToObj(hosts::get)
            .collect(Collectors.toCollection(() -> new HashSet<>(favoured)));
    return new PeerHosts.Workers(favoured, neighbours, Set.copyOf(hosts));
  }
}
