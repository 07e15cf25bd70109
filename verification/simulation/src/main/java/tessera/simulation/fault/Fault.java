package tessera.simulation.fault;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One kind of thing that goes wrong. Unless its name says "for good", it also undoes itself. */
public record Fault(String name, Consumer<FaultInstance> effect) {
  /** Everything that the promises cover. */
  public static List<Fault> all() {
    return Stream.of(ProcessFaults.ALL, NetworkFaults.ALL, DiskFaults.ALL, ControllerDiskFaults.ALL)
        .flatMap(List::stream)
        .toList();
  }

  /** One of a worker's resources turns slow, though not so slow that the worker seems dead. */
  public static List<Fault> slowForLong() {
    return SlowMachineFaults.ALL;
  }

  /** Several faults at once, which take copies of saved files away or hide them. */
  public static List<Fault> lostCopies() {
    return LostCopyFaults.ALL;
  }

  /** Faults that hide a checkpoint's files until the job stops waiting for them. */
  public static List<Fault> returningFiles() {
    return ReturningFileFaults.ALL;
  }

  /** Disks that die, hang or lose files under live workers. */
  public static List<Fault> failingDisks() {
    return FailingDiskFaults.ALL;
  }

  /** Faults that last for minutes, or strike several machines in the same way. */
  public static List<Fault> outages() {
    return OutageFaults.ALL;
  }

  /** A worker is away for long, so that controllers and spare copies are relied on. */
  public static List<Fault> absentWorkers() {
    return AbsentWorkerFaults.ALL;
  }

  /** A leader that has been replaced, and has not heard of it, still answers a table's readers. */
  public static List<Fault> deposedLeader() {
    return List.of(NetworkFaults.UNAWARE_LEADER);
  }

  /** Faults after which every worker must still be in every job. */
  public static List<Fault> harmless() {
    return List.of(ProcessFaults.LEADER_PAUSE, ProcessFaults.PAUSE_OF_ALL);
  }
}
