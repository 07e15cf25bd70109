package tessera.core.shuffle;

import tessera.core.rpc.Streams;
import tessera.core.task.Scope;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;

/**
 * What all the protocols of one epoch share on one worker.
 *
 * @param scope the tasks that end with the epoch
 * @param self the worker's rank among the plan's members
 */
public record EpochContext(Scope scope, Streams streams, EpochPlan plan, int self) {
  public Member member() {
    return plan.members().get(self);
  }

  /**
   * Up to this size, copying or merging a batch costs less than a message or a thread's wake-up.
   */
  int smallBatchBytes() {
    return Math.min(16 << 10, plan.windowBytes() / 4);
  }

  /** In the {@link CommandTree}; the root's is {@link EpochPlan#LEADER}. */
  public int parent() {
    return CommandTree.of(plan).parentOf(self);
  }

  public int[] children() {
    return CommandTree.of(plan).childrenOf(self);
  }
}
