package tessera.core.coordinator.job;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.metadata.EventLog;
import tessera.core.store.SegmentSearch.BadCopy;
import tessera.protocol.Event.Field;

/** Tells a job's user, once, of each slow machine and bad copy. Runs on the event loop. */
final class MachineEvents {
  private final JobHealth health;
  private final EventLog events;

  /** Since the last restore that succeeded. Each further attempt finds the same. */
  private final Set<BadCopy> reportedBad = new HashSet<>();

  MachineEvents(JobHealth health, EventLog events) {
    this.health = health;
    this.events = events;
  }

  void announceSlowMachines() {
    for (HealthLedger.Finding finding : health.takeFindings()) {
      events.add(
          "slow_machine",
          Field.of("worker", finding.worker().name()),
          Field.of("host", finding.worker().host()),
          Field.of("resource", finding.resource().label()),
          Field.of("message", finding.measurement()));
    }
  }

  /** Those that a restore has met. */
  void announce(List<BadCopy> copies) {
    for (BadCopy copy : copies) {
      if (reportedBad.add(copy)) {
        events.add(
            "bad_copy",
            Field.of("file", copy.file().fileName()),
            Field.of("holder", copy.holder()));
      }
    }
  }

  void restoreSucceeded() {
    reportedBad.clear();
  }
}
