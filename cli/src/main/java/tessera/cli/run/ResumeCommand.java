package tessera.cli.run;

import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.AnyOwnerOption;
import tessera.cli.command.ClusterOption;
import tessera.cli.command.CommandFailure;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;

/** {@code tessera resume}. */
@Command(
    name = "resume",
    description = "Attaches to a job, or continues a failed one from its checkpoint.",
    footer = {"%nExample:", "  tessera resume nightly --cluster prod --events nightly.jsonl"})
public final class ResumeCommand implements Action {
  @Parameters(paramLabel = "NAME", description = "The job's name.")
  String job;

  @Option(names = "--detach", description = "Returns once the job is under way again.")
  boolean detach;

  @Option(
      names = "--from-store",
      description =
          "If its checkpoint is lost, goes back to the copy in its --store. A serving job loses the updates since.")
  boolean fromStore;

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();
  @Mixin EventsFile events = new EventsFile();

  @Override
  public void perform() throws IOException {
    ClusterDirectory directory = cluster.open();
    events.open();
    try (ProtocolClient client = ProtocolClient.connect(directory)) {
      JobSpec spec = client.specification(job);
      if (fromStore) {
        anyOwner.applyTo(client).resumeFromStore(job, spec.submission());
      }
      Admitting.resume(client, spec);
      requireSaved(client, spec);
      if (detach) {
        requireResumable(client, job);
      } else {
        JobFollower.followNamed(directory, client, spec, events);
      }
    }
  }

  /**
   * Shows the progress of a job that another command has started, and throws unless it succeeds.
   */
  public static void follow(ClusterDirectory directory, ProtocolClient client, String job) {
    JobFollower.followNamed(directory, client, client.specification(job), new EventsFile());
  }

  /**
   * Throws if the job is done, but a table, graph or column that it saved cannot be read. A later
   * version will do, since readers are promised only this version or a later one.
   */
  public static void requireSaved(ProtocolClient client, JobSpec job) {
    if (client.jobs().stream()
        .noneMatch(each -> each.name().equals(job.name()) && each.state() == JobState.DONE)) {
      return;
    }
    Reply.ResultChecked checked = client.checkSaved(job);
    if (checked.outdated().isPresent()) {
      throw new BadInputException(
          "%s is done, but %s; run the job again".formatted(job.name(), checked.outdated().get()));
    }
    Optional<String> problem = checked.unreadable();
    if (problem.isPresent()) {
      throw new Failure.Expected(
          "%s is done, but %s; start the missing workers, or run the job again"
              .formatted(job.name(), problem.get()));
    }
  }

  /** The leader leaves a job that has ended for good as it is, and counts on us to say so. */
  static void requireResumable(ProtocolClient client, String job) {
    if (client.jobs().stream()
        .noneMatch(each -> each.name().equals(job) && each.state().stopped())) {
      return;
    }
    Reply.Progress end = client.watch(job, Long.MAX_VALUE);
    if (end.state() == JobState.CANCELLED) {
      throw new CommandFailure(job + " was cancelled; run it anew");
    }
    Optional<Failure> violation = end.failure().filter(why -> why.kind() == Failure.Kind.VIOLATION);
    if (violation.isPresent()) {
      throw new CommandFailure(job + " failed for good: " + violation.get().message());
    }
  }
}
