package tessera.core.health;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.protocol.Fault;
import tessera.protocol.ProcessExit.Cause;

/**
 * The facts about one epoch that ended early, from which {@link Fate} decides. Workers go by their
 * names, so a restart clears nothing. It holds no message, so none can decide anything.
 *
 * @param members how many workers it had
 * @param eligible the workers that the next could have
 * @param least how many workers the job cannot run without
 */
public record Attempt(long endedTick, int members, List<String> eligible, int least, End end) {
  /** Stands for the driver, among the names of workers. */
  public static final String DRIVER = "";

  /** What ended it. */
  public sealed interface End {}

  /** Members stopped answering. */
  public record Deaths(List<String> workers) implements End {}

  /** The leader could not start a driver. */
  public record NoDriver() implements End {}

  /**
   * Processes of the job ended.
   *
   * @param signatures equal for processes that ended in the same step and way, as by one signal
   * @param idle whether none of the job's code was running
   * @param saved whether the attempt had recorded a checkpoint, or made up for more of a lost input
   *     than any before, and so was not in vain
   * @param room present if the worst is an executor's lack of memory
   */
  public record Exits(
      Map<String, Cause> causes,
      Map<String, String> signatures,
      boolean idle,
      boolean saved,
      Optional<NoRoom> room)
      implements End {
    /** The cause that most surely is the job's fault. */
    public Cause worst() {
      return Collections.max(causes.values());
    }
  }

  /**
   * Processes of the job threw.
   *
   * @param faults in the order of their reports. The first decides
   * @param restoring whether they were reading a checkpoint from shared storage
   */
  public record Faults(Map<String, Fault> faults, boolean restoring) implements End {
    public Fault first() {
      return faults.values().iterator().next();
    }
  }

  /**
   * The tables did not fit on the workers.
   *
   * @param leftOut whether the job did without workers by choice
   * @param uneven whether its partitions were not yet spread by each worker's memory
   * @param hadAllRoom whether it had nearly all the heap that it has ever had
   * @param small the workers that ran out, and have far less memory than the largest
   */
  public record NoRoom(boolean leftOut, boolean uneven, boolean hadAllRoom, List<String> small)
      implements End {}

  /** The workers on which it failed. */
  public List<String> workers() {
    return switch (end) {
      case Deaths deaths -> deaths.workers;
      case NoDriver _ -> List.of();
      case Exits exits -> withoutDriver(exits.causes);
      case Faults faults -> withoutDriver(faults.faults);
      case NoRoom room -> room.small;
    };
  }

  /** Whether a number of such attempts fails the job, however little time they take. */
  public boolean mayBeTheJobsFault() {
    return switch (end) {
      case Exits exits -> exits.worst() != Cause.RESIZED;
      case Faults faults ->
          faults.first() instanceof Fault.OfJobIo
              || faults.first() instanceof Fault.Refused
              || faults.first() instanceof Fault.OfMachine;
      case Deaths _, NoDriver _, NoRoom _ -> false;
    };
  }

  /** Whether the job could go on without those, so that others would show whose fault it was. */
  boolean isAvoidable() {
    return eligible.size() - workers().size() >= least;
  }

  private static List<String> withoutDriver(Map<String, ?> byProcess) {
    return byProcess.keySet().stream().filter(name -> !name.equals(DRIVER)).toList();
  }
}
