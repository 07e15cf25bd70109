package tessera.client;

import java.util.Optional;
import tessera.protocol.JobState;
import tessera.protocol.Reply;

/** One submitted job. It never stands for a later job that has taken the same name. */
public final class JobHandle {
  /** The job failed or was cancelled. */
  public static final class JobFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private JobFailedException(String message) {
      super(message);
    }
  }

  private final ProtocolClient client;
  private final String name;
  private final long submission;

  JobHandle(ProtocolClient client, String name, long submission) {
    this.client = client;
    this.name = name;
    this.submission = submission;
  }

  public String name() {
    return name;
  }

  /**
   * Returns once the job has succeeded, however long it runs.
   *
   * @throws JobFailedException if it failed or was cancelled
   * @throws RequestException if the cluster does not answer within the client's time limit. The job
   *     goes on, and this may be called again. Also if the cluster has forgotten the job, whose
   *     outcome is then unknown
   */
  public void await() {
    Reply.Progress progress;
    do {
      progress = poll();
    } while (!progress.state().stopped());
    if (progress.state() != JobState.DONE) {
      Optional<String> failed = progress.failure().map(why -> " failed: " + why.message());
      throw new JobFailedException(name + failed.orElse(" was cancelled"));
    }
  }

  private Reply.Progress poll() {
    String why = "a later job took the name " + name;
    try {
      Reply.Progress progress = client.watch(name, Long.MAX_VALUE);
      if (client.specification(name).submission() == submission) {
        return progress;
      }
    } catch (RequestException e) {
      if (e.reason() != RequestException.Reason.BAD_REQUEST) {
        throw e;
      }
      why = "the cluster no longer lists the job " + name;
    }
    throw new RequestException(
        RequestException.Reason.OUTCOME_UNKNOWN, why + "; how this one ended is not known");
  }

  /**
   * Returns once the job has stopped.
   *
   * @throws RequestException if it is too late, because the job has begun to commit its result
   */
  public void cancel() {
    client.cancel(name, submission);
  }
}
