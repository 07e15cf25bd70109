package tessera.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster as its leader sees it.
 *
 * @param controllers those that are answering
 * @param lostControllers the names of the others
 * @param survivesLostDisks how many controllers' disks could be lost now with no record or jar
 *     lost; empty if the records are in a ZooKeeper ensemble of the user's
 * @param workers those that are answering
 * @param lostWorkers those that have stopped answering within the last day
 * @param replaced why the cluster has halted for good, if another has taken over its records
 */
public record Status(
    List<ControllerInfo> controllers,
    List<String> lostControllers,
    Optional<Integer> survivesLostDisks,
    List<Worker> workers,
    List<Member> lostWorkers,
    List<Job> jobs,
    List<Saved> saved,
    Optional<String> replaced,
    List<RequestCounts> requests) {
  /** What a {@code --store} holds of something that is saved. */
  public enum InStore {
    NO_STORE,
    NOT_YET,
    OLDER,
    CURRENT,
    /** It had a copy, but no worker can look at it now. */
    UNKNOWN
  }

  /**
   * A job's checkpoint, or a table.
   *
   * @param owner a job's name, or "the table NAME"
   * @param lostFiles those of which no copy can be read. A table has a file for each shard
   * @param survivesLostDisks empty if no file is on workers' disks
   * @param problem what holds up the copy to the store, or empty
   */
  public record Saved(
      String owner,
      int files,
      int lostFiles,
      Optional<Integer> survivesLostDisks,
      InStore inStore,
      String problem) {}

  /** The certificate that each node uses for new connections, by the node's name. */
  public Map<String, Identity> identities() {
    Map<String, Identity> identities = new LinkedHashMap<>();
    controllers.forEach(controller -> identities.put(controller.id(), controller.identity()));
    workers.forEach(worker -> identities.put(worker.member().name(), worker.identity()));
    return identities;
  }

  public Optional<Job> job(String name) {
    return jobs.stream().filter(job -> job.name.equals(name)).findFirst();
  }

  /**
   * A controller.
   *
   * @param dashboard its URL, or empty
   * @param problem why it cannot vote or lead, in words that follow its name; or empty
   */
  public record ControllerInfo(
      String id,
      String address,
      Identity identity,
      long pid,
      List<Long> childPids,
      String stateDirectory,
      String dashboard,
      boolean leader,
      String problem,
      DiskSpace disk) {
    public static String nameOf(int number) {
      return "controller-" + number;
    }

    public ControllerInfo standingBy() {
      return new ControllerInfo(
          id, address, identity, pid, childPids, stateDirectory, dashboard, false, problem, disk);
    }
  }

  /**
   * A worker.
   *
   * @param excluded why it is given no partitions for now, or empty
   * @param slow which resource of its machine is slow or lately was, or empty
   * @param problem why its disk takes no writes, or empty
   * @param jobs its latest report on each job, by {@link Job#id}
   */
  public record Worker(
      Member member,
      Identity identity,
      long pid,
      Processes processes,
      String stateDirectory,
      int partitions,
      String excluded,
      String slow,
      String problem,
      List<Message.JobProgress> jobs,
      DiskSpace disk) {}

  /**
   * A job.
   *
   * @param owner the name of the credentials that submitted it, or empty
   * @param round the last to reach its barrier
   * @param detail what holds the job up or what stopped it, or empty
   * @param ageMillis since it was submitted, not counting time without a leader
   * @param phase which of the {@code phases} of a {@code done} event its time now counts towards
   * @param usage what that event would say so far of its stages, memory and disk
   */
  public record Job(
      String name,
      long id,
      String code,
      String owner,
      int priority,
      JobState state,
      long round,
      long savedRound,
      String detail,
      long ageMillis,
      Optional<OpenStep> step,
      List<Waiting> waitingFor,
      List<EventCount> events,
      String phase,
      List<Event.Field> usage) {}

  /**
   * The step that a job's workers are in.
   *
   * @param place such as "loading", or "round 7, kernel spread"
   * @param number counts the epoch's steps
   * @param percent how much of it the average worker has done
   * @param millis its age
   */
  public record OpenStep(String place, long number, int percent, long millis) {}

  /** How many events of one kind a job has had, and the last of them. */
  public record EventCount(long count, Event last) {}

  /** A worker that the barrier is waiting for, what it is doing, and the age of the step. */
  public record Waiting(String worker, Activity activity, long millis) {}
}
