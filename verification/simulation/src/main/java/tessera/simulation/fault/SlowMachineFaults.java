package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;

/** A worker's processor, disk or link, or its path to one other worker, turns slow for long. */
final class SlowMachineFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("slow processor for long", SlowMachineFaults::processor),
          new Fault("slow disk for long", SlowMachineFaults::disk),
          new Fault("slow link for long", SlowMachineFaults::link),
          new Fault("slow path for long", SlowMachineFaults::path));

  private SlowMachineFaults() {}

  private static void processor(FaultInstance fault) {
    Latencies latencies = fault.world().latencies();
    fault.world().keepKernelsSteady();
    Machine worker = victim(fault, "processor");
    // Jobs are short, and must last long enough to show whether they keep the worker.
    long kernelNanos = fault.random().span(3 * SECOND, 20 * SECOND);
    worker.setSlowness((int) (kernelNanos / (latencies.kernel() + latencies.task())));
    // A cluster that cannot spare the worker would otherwise take hours.
    fault.nemesis().later(90 * SECOND, () -> worker.setSlowness(1));
  }

  private static void disk(FaultInstance fault) {
    long usual = fault.world().latencies().disk();
    victim(fault, "disk").disk().health().setSlowness((int) (100 * MILLISECOND / usual));
  }

  /** Some frames take twenty times the lag, which must be too short for the worker to seem dead. */
  private static void link(FaultInstance fault) {
    victim(fault, "link").setLag(fault.random().span(40 * MILLISECOND, 100 * MILLISECOND));
  }

  /** Neither end has a slow link, since each reaches all other machines quickly. */
  private static void path(FaultInstance fault) {
    Machine one = fault.worker();
    Machine other = fault.random().among(fault.cluster().workers());
    fault.world().log("  the path between " + one + " and " + other + " is slow");
    one.setDelayTo(other, fault.random().span(100 * MILLISECOND, 400 * MILLISECOND));
    fault.nemesis().later(90 * SECOND, () -> one.setDelayTo(other, 0));
  }

  private static Machine victim(FaultInstance fault, String resource) {
    Machine worker = fault.worker();
    fault.world().log("  " + worker + " has a slow " + resource);
    fault.damage().slowForLong.put(worker, resource);
    return worker;
  }
}
