package tessera.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tessera.internal.Schema;

/**
 * One epoch of a job: who takes part, and who owns what.
 *
 * @param savesInput whether its checkpoints hold its input
 * @param schemas in which the job has saved its values
 * @param staging the number of the job's claim on its output directory
 * @param controller the leader's address
 * @param executors the job's executor on each member
 * @param owners each partition's owner, as a place in {@code members}
 * @param loadEpoch the epoch that settled how the input is cut; input loaded otherwise is useless
 * @param columns the width of the grid; with more than one, messages take two hops
 * @param windowBytes the most that a worker may have unmerged at one neighbour
 */
public record EpochPlan(
    long job,
    JobSpec spec,
    ArgumentRules argumentRules,
    boolean savesInput,
    Map<String, Schema> schemas,
    long staging,
    String controller,
    List<Member> members,
    List<Executor> executors,
    int[] owners,
    long loadEpoch,
    int fanOut,
    int columns,
    int windowBytes) {
  /** The leader's rank among an epoch's members. */
  public static final int LEADER = -1;

  /**
   * The process that does a member's work.
   *
   * @param id tells it from its worker's earlier executors, which may have had the same address
   */
  public record Executor(long id, String address, long heapBytes) {}

  public Placement placement() {
    List<Placement.Machine> machines = new ArrayList<>();
    for (Member member : members) {
      long heapBytes = executors.get(machines.size()).heapBytes();
      boolean hasBudget = spec.memoryBytes() != JobSpec.DEFAULT_MEMORY;
      long wholeBytes = hasBudget ? heapBytes : Math.max(heapBytes, member.heapBytes());
      machines.add(new Placement.Machine(member.host(), member.threads(), heapBytes, wholeBytes));
    }
    return new Placement(owners, List.copyOf(machines));
  }

  /** Where a member's executor listens, or the controller. */
  public String addressOf(int member) {
    return member == LEADER ? controller : executors.get(member).address();
  }

  /** A member's name; the controller's is empty. */
  public String nameOf(int member) {
    return member == LEADER ? "" : members.get(member).name();
  }
}
