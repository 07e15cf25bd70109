package tessera.core.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.api.BadInputException;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.job.JobRun;
import tessera.core.job.Arguments;
import tessera.core.job.Publishing;
import tessera.core.listing.ListingSummary;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.OutputDirectory;
import tessera.core.output.OutputFiles;
import tessera.core.spi.Environment;
import tessera.core.task.Scope;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;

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
  private final Catalog catalog;
  private final Submissions submissions;
  private final Scope scope;
  private final Map<Request.CheckResult, CompletableFuture<Reply>> checks = new HashMap<>();

  ResultChecks(Environment environment, Catalog catalog, Submissions submissions) {
    this.submissions = submissions;
    this.environment = environment;
    this.catalog = catalog;
    scope = new Scope(environment.scheduler(), _ -> {});
  }

  Reply answer(Request.CheckResult request, JobRun job) {
    JobMetadata metadata = job.metadata();
    if (metadata.spec().submission() != request.submission()) {
      return Reply.error("a later job took the name " + job.name() + ", so this one is gone");
    } else if (job.isStopping()) {
      return new Reply.Busy();
    } else if (metadata.job().serves()) {
      return new Reply.ResultChecked(Optional.empty(), Optional.empty(), false);
    }
    Optional<String> outdated = whyOutdated(job).or(() -> catalog.keptInputs.whyOutdated(metadata));
    if (outdated.isPresent()) {
      return verdict(metadata.job(), outdated);
    }
    return checks.computeIfAbsent(request, _ -> checkFiles(request, job)).getNow(new Reply.Busy());
  }

  /** As far as the metadata shows. */
  private Optional<String> whyOutdated(JobRun job) {
    JobMetadata metadata = job.metadata();
    if (job.state() == JobState.CANCELLED) {
      return Optional.of("it was cancelled");
    }
    boolean hasResult = job.state() == JobState.DONE || metadata.publication.get().isPresent();
    if (hasResult
        && metadata.listing.summary().isEmpty()
        && !metadata.context.get().orElseThrow().listsInput()) {
      return Optional.of("nothing was recorded of its input, which may have changed");
    }
    Optional<String> table = Arguments.publishedTable(metadata.spec());
    if (table.isEmpty() || !job.state().stopped()) {
      return Optional.empty();
    }
    if (hasResult && !Publishing.promotes(metadata.spec())) {
      return table
          .filter(name -> !catalog.keepsVersionOf(name, job.name(), metadata.id))
          .map("its table %s no longer keeps its version"::formatted);
    }
    Optional<TableInfo> later =
        hasResult
            ? catalog.latestWrittenAfter(table.get(), metadata.id)
            : submissions.laterVersionOfTable(metadata);
    if (hasResult && later.isEmpty()) {
      String fate = catalog.latest(table.get()).isPresent() ? "rolled back" : "dropped";
      return Optional.of("its table %s has been %s".formatted(table.get(), fate));
    }
    return later
        .filter(version -> !version.job().equals(job.name()))
        .map(
            version ->
                "its table %s has since been published by %s"
                    .formatted(version.name(), version.job()));
  }

  private CompletableFuture<Reply> checkFiles(Request.CheckResult request, JobRun job) {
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
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    scope.start(
        "check-result",
        () -> {
          Reply found = examine(submitted, input, done, toReplace);
          scope.post(
              () -> {
                reply.complete(found);
                environment.scheduler().schedule(KEPT, () -> checks.remove(request));
              });
        });
    return reply;
  }

  /**
   * On a task.
   *
   * @param toReplace for a job that has failed, identifies the only output that it may replace
   */
  private Reply examine(
      JobMetadata.Submitted job,
      Optional<ListingSummary> input,
      boolean done,
      Optional<String> toReplace) {
    try {
      Optional<String> changed =
          input.isEmpty()
              ? Optional.empty()
              : input.get().firstChanged(environment.files(), job.spec().volumes());
      if (changed.isPresent() || job.output().isEmpty() || (!done && toReplace.isEmpty())) {
        return verdict(job, changed.map("its input %s has changed"::formatted));
      }
      job.spec().volumes().requireMounted(job.output(), environment.files().mounts());
      if (done) {
        return verdict(
            job,
            new OutputDirectory(environment.files(), job.output(), job.staging()).whyNotInPlace());
      }
      String present = OutputFiles.identify(environment.files(), job.output());
      return verdict(
          job,
          toReplace
              .filter(old -> !present.isEmpty() && !present.equals(old))
              .map(_ -> job.output() + " holds a later output"));
    } catch (IOException | UncheckedIOException | BadInputException e) {
      return Reply.error(
          "cannot check the input and the output of %s: %s"
              .formatted(job.spec().name(), e.getMessage()));
    }
  }

  private static Reply verdict(JobMetadata.Submitted job, Optional<String> outdated) {
    return new Reply.ResultChecked(
        outdated, Arguments.publishedTable(job.spec()), !job.output().isEmpty());
  }

  void close() {
    scope.abort();
  }
}
