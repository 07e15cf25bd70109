package tessera.core.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.api.BadInputException;
import tessera.core.coordinator.catalog.JobResults;
import tessera.core.coordinator.job.JobRun;
import tessera.core.listing.ListingSummary;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.OutputDirectory;
import tessera.core.output.OutputFiles;
import tessera.core.output.Publication;
import tessera.core.spi.Environment;
import tessera.core.task.Scope;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Tells a client that would attach to a batch job whether that gives the result of its input as it
 * is now. Listing the input may take longer than a request waits, so the client is told to ask
 * again until the answer is there. A store that fails gives an error, and never either answer. Runs
 * on the event loop.
 */
final class ResultChecks {
  /** How long an answer waits for its client. */
  private static final Duration KEPT = Duration.ofSeconds(30);

  private final Environment environment;
  private final JobResults results;
  private final Scope scope;
  private final Map<Request.CheckResult, CompletableFuture<Optional<String>>> checks =
      new HashMap<>();

  ResultChecks(Environment environment, JobResults results) {
    this.environment = environment;
    this.results = results;
    scope = new Scope(environment.scheduler(), _ -> {});
  }

  Reply answer(Request.CheckResult request, JobRun job) {
    JobMetadata metadata = job.metadata();
    if (metadata.spec().submission() != request.submission()) {
      return Reply.error("a later job took the name " + job.name() + ", so this one is gone");
    } else if (job.isStopping()) {
      return new Reply.Busy();
    } else if (metadata.job().serves()) {
      return new Reply.ResultChecked(Optional.empty(), Optional.empty(), false, false);
    } else if (request.anyVersion()) {
      return verdict(job, results.whyDropped(metadata));
    }
    Optional<String> outdated = whyOutdated(job);
    if (outdated.isPresent()) {
      return verdict(job, outdated);
    }
    var ofFiles = checks.computeIfAbsent(request, _ -> checkFiles(request, job));
    return switch (ofFiles.state()) {
      case SUCCESS -> verdict(job, ofFiles.resultNow());
      case FAILED ->
          Reply.error(
              "cannot check the input and the output of %s: %s"
                  .formatted(job.name(), ofFiles.exceptionNow().getMessage()));
      case RUNNING, CANCELLED -> new Reply.Busy();
    };
  }

  /** As far as the metadata shows. */
  private Optional<String> whyOutdated(JobRun job) {
    JobMetadata metadata = job.metadata();
    if (job.state() == JobState.CANCELLED) {
      return Optional.of("it was cancelled");
    }
    if (metadata.hasResult()
        && metadata.listing.summary().isEmpty()
        && !metadata.context.get().orElseThrow().listsInput()) {
      return Optional.of("nothing was recorded of its input, which may have changed");
    }
    return results.whyOutdated(metadata);
  }

  private CompletableFuture<Optional<String>> checkFiles(Request.CheckResult request, JobRun job) {
    JobMetadata.Submitted submitted = job.metadata().job();
    Optional<ListingSummary> input = job.metadata().listing.summary();
    boolean done = job.state() == JobState.DONE;
    Optional<String> toReplace =
        job.metadata()
            .context
            .get()
            .map(JobMetadata.Context::replacedOutput)
            .filter(
                _ -> job.state() == JobState.FAILED && job.metadata().publication.get().isEmpty());
    Optional<Publication> failedCommit =
        job.metadata().publication.get().filter(_ -> job.state() == JobState.FAILED);
    CompletableFuture<Optional<String>> outdated = new CompletableFuture<>();
    scope.start(
        "check-result",
        () -> {
          try {
            Optional<String> found =
                failedCommit.isPresent() && isGivenUp(submitted, failedCommit.get())
                    ? Optional.of(
                        "its commit was given up, since %s was changed"
                            .formatted(submitted.output()))
                    : examine(submitted, input, done, toReplace);
            scope.post(() -> outdated.complete(found));
          } catch (IOException | UncheckedIOException | BadInputException e) {
            scope.post(() -> outdated.completeExceptionally(e));
          }
          scope.post(() -> environment.scheduler().schedule(KEPT, () -> checks.remove(request)));
        });
    return outdated;
  }

  /** On a task. */
  private boolean isGivenUp(JobMetadata.Submitted job, Publication commit) throws IOException {
    job.spec().volumes().requireMounted(job.output(), environment.files().mounts());
    return new OutputDirectory(environment.files(), job.output(), job.staging()).isGivenUp(commit);
  }

  /**
   * On a task.
   *
   * @param toReplace for a job that has failed, identifies the only output that it may replace
   */
  private Optional<String> examine(
      JobMetadata.Submitted job,
      Optional<ListingSummary> input,
      boolean done,
      Optional<String> toReplace)
      throws IOException {
    Optional<String> changed =
        input.isEmpty()
            ? Optional.empty()
            : input.get().firstChanged(environment.files(), job.spec().volumes());
    if (changed.isPresent() || job.output().isEmpty() || (!done && toReplace.isEmpty())) {
      return changed.map("its input %s has changed"::formatted);
    }
    job.spec().volumes().requireMounted(job.output(), environment.files().mounts());
    if (done) {
      return new OutputDirectory(environment.files(), job.output(), job.staging()).whyNotInPlace();
    }
    String present = OutputFiles.identify(environment.files(), job.output());
    return toReplace
        .filter(old -> !present.isEmpty() && !present.equals(old))
        .map(_ -> job.output() + " holds a later output");
  }

  private Reply verdict(JobRun job, Optional<String> outdated) {
    JobMetadata metadata = job.metadata();
    return new Reply.ResultChecked(
        outdated,
        results.whyUnreadable(metadata),
        !metadata.job().output().isEmpty(),
        job.state() == JobState.FAILED && !metadata.hasResult());
  }

  void close() {
    scope.abort();
  }
}
