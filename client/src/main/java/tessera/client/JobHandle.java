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
   *     goes on, and this may be called again
   */
  public void await() {
    Reply.Progress progress;
    do {
      progress = client.watch(name, Long.MAX_VALUE);
      if (client.specification(name).submission() != submission) {
        throw new RequestException(
            RequestException.Reason.OUTCOME_UNKNOWN,
            "a later job took the name " + name + "; how this one ended is not known");
      }
    } while (!progress.state().stopped());
    if (progress.state() != JobState.DONE) {
      Optional<String> failed = progress.failure().map(why -> " failed: " + why.message());
      throw new JobFailedException(name + failed.orElse(" was cancelled"));
    }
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
