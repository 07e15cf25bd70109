package tessera.engine.exchange;

import tessera.engine.task.Scope;
import tessera.engine.transport.Streams;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/**
 * One worker's place in one epoch: what every protocol of the epoch needs.
 *
 * @param scope the tasks that end with the epoch
 * @param self the worker's number among the plan's members
 */
public record Seat(Scope scope, Streams streams, Plan plan, int self) {
  public Member member() {
    return plan.members().get(self);
  }

  /**
   * Up to this size, copying or merging a batch costs less than a message or a thread's wake-up.
   */
  int smallBatchBytes() {
    return Math.min(16 << 10, plan.windowBytes() / 4);
  }

  /** In the {@link Tree}; the root's is {@link Plan#CONTROLLER}. */
  public int parent() {
    return Tree.of(plan).parentOf(self);
  }

  public int[] children() {
    return Tree.of(plan).childrenOf(self);
  }
}
