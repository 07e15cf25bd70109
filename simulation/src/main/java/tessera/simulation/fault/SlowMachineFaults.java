package tessera.simulation.fault;

import static tessera.simulation.world.Timeline.MILLISECOND;
import static tessera.simulation.world.Timeline.SECOND;

import java.util.List;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Pace;

/** A worker's processor, disk or link turns slow, and stays so for long. */
final class SlowMachineFaults {
  static final List<Fault> ALL =
      List.of(
          new Fault("slow processor for long", SlowMachineFaults::processor),
          new Fault("slow disk for long", SlowMachineFaults::disk),
          new Fault("slow link for long", SlowMachineFaults::link));

  private SlowMachineFaults() {}

  private static void processor(Strike strike) {
    Pace pace = strike.world().pace();
    strike.world().keepKernelsSteady();
    Machine worker = victim(strike, "processor");
    worker.setSlowness((int) (3 * SECOND / (pace.kernel() + pace.task())));
    // A cluster that cannot spare the worker would otherwise take hours.
    strike.nemesis().later(90 * SECOND, () -> worker.setSlowness(1));
  }

  private static void disk(Strike strike) {
    long usual = strike.world().pace().disk();
    victim(strike, "disk").disk().health().setSlowness((int) (100 * MILLISECOND / usual));
  }

  private static void link(Strike strike) {
    victim(strike, "link").setLag(strike.chance().span(40 * MILLISECOND, 100 * MILLISECOND));
  }

  private static Machine victim(Strike strike, String resource) {
    Machine worker = strike.worker();
    strike.world().log("  " + worker + " has a slow " + resource);
    strike.damage().slowForLong.put(worker, resource);
    return worker;
  }
}
