package tessera.core.worker.epoch;

import java.util.concurrent.CompletableFuture;
import tessera.core.rpc.Streams;
import tessera.core.shuffle.EpochContext;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;

/**
 * Finds out through the tree whether anybody sent a message in a step. That takes two messages a
 * worker, where telling every neighbour its count takes one for each. Runs on the event loop,
 * except for {@link #vote}.
 *
 * <p>A worker votes when its sending is over, so a verdict also says that everyone's is.
 */
final class QuietRoundVote {
  private final Scope scope;
  private final Streams streams;
  private final int parent;
  private final int[] children;
  private CompletableFuture<Boolean> verdict = new CompletableFuture<>();
  private int votes;
  private boolean anySent;

  QuietRoundVote(EpochContext context) {
    scope = context.scope();
    streams = context.streams();
    parent = context.parent();
    children = context.children();
  }

  /** From a task: casts this worker's own vote, and waits for the verdict. */
  boolean vote(boolean sent) {
    return scope.call(
        awaited -> {
          verdict = awaited;
          count(sent);
        });
  }

  void count(boolean sent) {
    anySent |= sent;
    if (++votes <= children.length) {
      return;
    }
    if (parent == EpochPlan.LEADER) {
      decided(anySent);
    } else {
      streams.send(parent, new EpochMessage.Vote(anySent));
    }
    votes = 0;
    anySent = false;
  }

  void decided(boolean sent) {
    for (int child : children) {
      streams.send(child, new EpochMessage.Verdict(sent));
    }
    verdict.complete(sent);
  }
}
