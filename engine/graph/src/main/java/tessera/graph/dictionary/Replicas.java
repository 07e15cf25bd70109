package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/**
 * Decides which workers hold each shard. Every owner of a shard's vertices holds it, so that output
 * reads names locally. And it is on two hosts, or two workers if there is only one host, so that
 * losing one does not mean reading the whole input again. Copies that exist are preferred to new
 * ones, so one copy usually serves both purposes.
 */
final class Replicas {
  record Copy(int shard, int toWorker) {}

  /** What one worker sends, and all that it holds afterwards. */
  record Instructions(List<Copy> copies, List<Integer> shards) {}

  private static final int UNCHOSEN = -1;

  private final Placement placement;
  private final boolean oneHost;
  private final List<Instructions> instructions = new ArrayList<>();
  private final int[] servers;

  /** One backup for all of a worker's shards: few pairs of failures then lose both copies. */
  private final int[] backupOf;

  private final int[] workersBackedUp;

  /**
   * Plans the copies.
   *
   * @param holders for each shard, the workers that hold it now; at least one
   * @param owners for each shard, the workers that own some of its vertices
   */
  Replicas(List<List<Integer>> holders, List<Set<Integer>> owners, Placement placement) {
    this.placement = placement;
    oneHost = placement.machines().stream().map(Placement.Machine::host).distinct().count() == 1;
    servers = new int[holders.size()];
    backupOf = new int[placement.workers()];
    Arrays.fill(backupOf, UNCHOSEN);
    workersBackedUp = new int[placement.workers()];
    for (int worker = 0; worker < placement.workers(); worker++) {
      instructions.add(new Instructions(new ArrayList<>(), new ArrayList<>()));
    }
    for (int shard = 0; shard < holders.size(); shard++) {
      place(shard, holders.get(shard), new TreeSet<>(owners.get(shard)));
    }
  }

  Instructions instructionsFor(int worker) {
    return instructions.get(worker);
  }

  /** For each shard, one of the workers that will hold it. */
  int[] servers() {
    return servers;
  }

  private void place(int shard, List<Integer> holders, TreeSet<Integer> chosen) {
    for (int holder : holders) {
      if (chosen.isEmpty() || (!isRedundant(chosen) && !failTogether(chosen.first(), holder))) {
        chosen.add(holder);
      }
    }
    if (!isRedundant(chosen) && placement.workers() > 1) {
      chosen.add(backupOf(chosen.first()));
    }
    servers[shard] = chosen.first();
    for (int worker : chosen) {
      instructions.get(worker).shards().add(shard);
      if (!holders.contains(worker)) {
        holders.stream()
            .map(holder -> instructions.get(holder).copies())
            .min(Comparator.comparingInt(List::size))
            .orElseThrow()
            .add(new Copy(shard, worker));
      }
    }
  }

  private boolean isRedundant(TreeSet<Integer> workers) {
    return workers.stream().anyMatch(worker -> !failTogether(workers.first(), worker));
  }

  private boolean failTogether(int one, int other) {
    List<Placement.Machine> machines = placement.machines();
    return oneHost ? one == other : machines.get(one).host().equals(machines.get(other).host());
  }

  /** The next worker on another host, among those that back up the fewest others. */
  private int backupOf(int worker) {
    if (backupOf[worker] == UNCHOSEN) {
      backupOf[worker] =
          IntStream.range(1, placement.workers())
              .mapToObj(distance -> (worker + distance) % placement.workers())
              .filter(other -> !failTogether(worker, other))
              .min(Comparator.comparingInt(other -> workersBackedUp[other]))
              .orElseThrow();
      workersBackedUp[backupOf[worker]]++;
    }
    return backupOf[worker];
  }
}
