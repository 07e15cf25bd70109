package tessera.engine.wire;

import java.util.List;
import tessera.engine.step.Placement;

/**
 * One epoch of a job: who takes part, and who owns what.
 *
 * @param staging what the directory that output is staged in is named by
 * @param controller the leader's address
 * @param owners each partition's owner, as a place in {@code members}
 * @param loadEpoch the epoch that settled how the input is cut; input loaded otherwise is useless
 * @param columns the width of the grid; with more than one, parcels take two hops
 * @param windowBytes the most that a worker may have unmerged at one neighbour
 */
public record Plan(
    long job,
    JobSpec spec,
    long staging,
    String controller,
    List<Member> members,
    int[] owners,
    long loadEpoch,
    int fanOut,
    int columns,
    int windowBytes) {
  /** The controller's number among an epoch's members. */
  public static final int CONTROLLER = -1;

  public Placement placement() {
    return new Placement(
        owners,
        members.stream()
            .map(member -> new Placement.Machine(member.host(), member.lanes(), member.heapBytes()))
            .toList());
  }

  public String addressOf(int member) {
    return member == CONTROLLER ? controller : members.get(member).address();
  }

  /** A member's name; the controller's is empty. */
  public String nameOf(int member) {
    return member == CONTROLLER ? "" : members.get(member).name();
  }
}
