package tessera.core.coordinator.job;

import java.util.List;
import java.util.Map;
import tessera.core.health.Attempt;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.Member;

/**
 * Why an epoch must end, where that may end the job or count against a worker.
 *
 * @param end the facts that decide
 * @param cause for the job's events, if it goes on
 * @param failure how it fails otherwise
 * @param reasons why the job would do without each worker on which it failed
 */
record Setback(Attempt.End end, String cause, Failure failure, Map<Member, String> reasons) {
  /** The workers on which it failed. */
  List<String> workers() {
    return reasons.keySet().stream().map(Member::name).toList();
  }

  /** Whether a file or a directory was not found, which only the leader's machine can confirm. */
  boolean missesFiles() {
    return end instanceof Attempt.Faults faults
        && (faults.restoring()
            || faults.first() instanceof Fault.UnknownStore
            || faults.first() instanceof Fault.MissingFile);
  }

  /** Whether the executors' heaps were too small. */
  boolean lacksMemory() {
    return end instanceof Attempt.NoRoom
        || (end instanceof Attempt.Exits exits && exits.room().isPresent());
  }
}
