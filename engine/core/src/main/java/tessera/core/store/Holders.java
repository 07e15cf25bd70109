package tessera.core.store;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.health.FailureDetector;
import tessera.protocol.Member;
import tessera.protocol.Message.DiskReport;
import tessera.protocol.Message.Heartbeat;

/**
 * The live processes whose disks hold saved files: the workers, and the controllers, which stand in
 * while too few workers can take what cannot be computed again. Runs on the event loop.
 */
public final class Holders {
  /** No worker's name has a colon. */
  private static final String SUFFIX = ":disk";

  private static final List<String> LOOPBACK = List.of("127.", "localhost", "[::1]");

  final FailureDetector workers;
  private final Supplier<List<DiskReport>> controllers;

  /** The supplier gives the latest report of each live controller. */
  public Holders(FailureDetector workers, Supplier<List<DiskReport>> controllers) {
    this.workers = workers;
    this.controllers = controllers;
  }

  /** A controller's name in manifests. */
  public static String nameOfDisk(String controller) {
    return controller + SUFFIX;
  }

  public static boolean isController(String holder) {
    return holder.endsWith(SUFFIX);
  }

  public static boolean isController(Member holder) {
    return isController(holder.name());
  }

  public List<Member> controllers() {
    return controllers.get().stream().map(DiskReport::holder).toList();
  }

  List<Member> live() {
    return Stream.concat(workers.workers().stream(), controllers().stream()).toList();
  }

  boolean isAlive(Member holder) {
    return isController(holder) ? controllers().contains(holder) : workers.isAlive(holder);
  }

  /** By name. */
  public Map<String, String> addresses() {
    return live().stream().collect(Collectors.toMap(Member::name, Member::address));
  }

  /**
   * The controllers that add a disk to those of these workers. One on a worker's machine may have
   * that worker's disk, so it adds none. But where all nodes are on one machine, each directory
   * stands for a disk, as it does for the workers.
   */
  List<Member> standInsBeside(Set<Member> holders, boolean spansMachines) {
    List<Long> machines =
        workers.heartbeats().stream()
            .filter(each -> holders.contains(each.worker()))
            .map(Heartbeat::machine)
            .toList();
    List<DiskReport> all = controllers.get();
    boolean isOneMachine =
        !spansMachines
            && !areOnSeveralMachines()
            && (machines.size() > 1 || holders.stream().anyMatch(Holders::isOnLoopback));
    Set<Long> used = new HashSet<>(machines);
    return all.stream()
        .filter(each -> isOneMachine || used.add(each.machine()))
        .map(DiskReport::holder)
        .toList();
  }

  boolean areOnSeveralMachines() {
    return Stream.concat(
                workers.heartbeats().stream().map(Heartbeat::machine),
                controllers.get().stream().map(DiskReport::machine))
            .distinct()
            .limit(2)
            .count()
        > 1;
  }

  private static boolean isOnLoopback(Member worker) {
    return LOOPBACK.stream().anyMatch(worker.host()::startsWith);
  }
}
