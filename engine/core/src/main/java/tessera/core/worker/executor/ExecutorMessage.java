package tessera.core.worker.executor;

import java.util.List;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;
import tessera.protocol.Message;

/** What a worker tells its executor. The executor answers with {@link Report}s. */
public sealed interface ExecutorMessage {
  /** The first message of a lease: join the epochs of this job that name this executor. */
  record Assign(Member worker, long job, long id) implements ExecutorMessage {}

  /**
   * What the leader last said.
   *
   * @param term epochs of earlier terms are a deposed leader's
   * @param epoch all before this one have ended
   * @param member whether the worker has, or may yet have, a part in the job
   * @param slowHosts machines whose replicas of input and output files are to be avoided
   */
  record Directed(long term, long epoch, boolean member, List<String> slowHosts)
      implements ExecutorMessage {}

  /** Sent once assigned, at a failure, and at every tick. */
  record Report(EpochPlan.Executor executor, Message.JobProgress progress) {}
}
