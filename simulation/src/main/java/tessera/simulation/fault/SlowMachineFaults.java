package tessera.simulation.fault;

import static tessera.simulation.world.Timeline.MILLISECOND;
import static tessera.simulation.world.Timeline.SECOND;

import java.util.List;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Pace;

/** A worker's processor, disk or link, or its path to one other worker, turns slow for long. */
final class SlowMachineFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("slow processor for long", SlowMachineFaults::processor),
          new Fault("slow disk for long", SlowMachineFaults::disk),
          new Fault("slow link for long", SlowMachineFaults::link),
          new Fault("slow path for long", SlowMachineFaults::path));

  private SlowMachineFaults() {}

  private static void processor(Strike strike) {
    Pace pace = strike.world().pace();
    strike.world().keepKernelsSteady();
    Machine worker = victim(strike, "processor");
    // Jobs are short, and must last long enough to show whether they keep the worker.
    long kernelNanos = strike.chance().span(3 * SECOND, 20 * SECOND);
    worker.setSlowness((int) (kernelNanos / (pace.kernel() + pace.task())));
    // A cluster that cannot spare the worker would otherwise take hours.
    strike.nemesis().later(90 * SECOND, () -> worker.setSlowness(1));
  }

  private static void disk(Strike strike) {
    long usual = strike.world().pace().disk();
    victim(strike, "disk").disk().health().setSlowness((int) (100 * MILLISECOND / usual));
  }

  /** Some frames take twenty times the lag, which must be too short for the worker to seem dead. */
  private static void link(Strike strike) {
    victim(strike, "link").setLag(strike.chance().span(40 * MILLISECOND, 100 * MILLISECOND));
  }

  /** Neither end has a slow link, since each reaches all other machines quickly. */
  private static void path(Strike strike) {
    Machine one = strike.worker();
    Machine other = strike.chance().among(strike.cluster().workers());
    strike.world().log("  the path between " + one + " and " + other + " is slow");
    one.setDelayTo(other, strike.chance().span(100 * MILLISECOND, 400 * MILLISECOND));
    strike.nemesis().later(90 * SECOND, () -> one.setDelayTo(other, 0));
  }

  private static Machine victim(Strike strike, String resource) {
    Machine worker = strike.worker();
    strike.world().log("  " + worker + " has a slow " + resource);
    strike.damage().slowForLong.put(worker, resource);
    return worker;
  }
}
