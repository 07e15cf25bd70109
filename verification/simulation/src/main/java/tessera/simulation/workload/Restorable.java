package tessera.simulation.workload;

import java.util.function.Function;
import java.util.function.Supplier;
import tessera.api.Job;
import tessera.core.backup.BackupContents;
import tessera.jobs.counters.Counters;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.simulation.invariant.BackupsAreExact;

/** A workload whose job or table has the name of its submission, and can be backed up. */
public interface Restorable extends Workload {
  /** Checks what was restored from one backup. Runs on a task. */
  interface Check {
    /** {@code cluster} waits for a reply, and throws if there is none or it is a refusal. */
    void run(BackupContents backup, String restoredName, Function<Request, Reply> cluster);
  }

  /** What another cluster is to run if the backup is of a job. */
  default Supplier<Job> code() {
    return Counters::new;
  }

  /** Whether clients have been told that the job or table exists. */
  boolean exists();

  /** Whether faults destroyed the latest version of its table. */
  default boolean hasLostItsTable() {
    return false;
  }

  /** A backup is about to begin. */
  Check beginBackup(BackupsAreExact invariant);
}
