package tessera.core.coordinator.job;

import java.util.function.Consumer;
import tessera.core.coordinator.checkpoint.CallQueue;
import tessera.core.coordinator.checkpoint.HeldReplies;
import tessera.core.metadata.JobMetadata;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** Which outside calls a {@link JobRun} takes, and what they are told once it is over. */
record Callers(JobMetadata metadata, CallQueue calls, HeldReplies replies) {
  void admit(Request.Call call, boolean over, Consumer<Reply> client) {
    if (call.submission().filter(meant -> meant != metadata.spec().submission()).isPresent()) {
      String name = metadata.spec().name();
      client.accept(Reply.error("a later job took the name " + name + ", so this one is gone"));
    } else if (over && !calls.awaitsOutput()) {
      client.accept(notRunning());
    } else if (!metadata.job().serves()) {
      client.accept(Reply.badInput(call.job() + " takes no outside reads or updates"));
    } else {
      replies.admit(call, calls, client);
    }
  }

  /** At each tick once the job is over. */
  void settle(JobState state) {
    if (state == JobState.DONE) {
      calls.outputCommitted(notRunning());
      replies.sendAll();
    } else if (state.stopped()) {
      replies.giveUp(new Reply.Busy());
      refuseAll();
    }
  }

  /** The program has returned, and its last epoch has ended. */
  void refuseUnlessAwaitingOutput() {
    if (!calls.awaitsOutput()) {
      refuseAll();
    }
  }

  void refuseAll() {
    calls.refuseAll(notRunning());
  }

  void sendToNextLeader() {
    calls.refuseAll(new Reply.NotLeader());
    replies.giveUp(new Reply.NotLeader());
  }

  private Reply notRunning() {
    return Reply.error(metadata.spec().name() + " is not running");
  }
}
