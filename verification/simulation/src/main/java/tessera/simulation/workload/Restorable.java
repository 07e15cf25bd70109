package tessera.simulation.workload;

import java.util.function.Function;
import tessera.core.backup.BackupContents;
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

  /** Whether clients have been told that the job or table exists. */
  boolean exists();

  /** Whether faults destroyed the latest version of its table. */
  default boolean hasLostItsTable() {
    return false;
  }

  /** A backup is about to begin. */
  Check beginBackup(BackupsAreExact invariant);
}
