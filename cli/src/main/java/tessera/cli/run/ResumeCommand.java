package tessera.cli.run;

import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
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

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin EventsFile events = new EventsFile();

  @Override
  public void perform() throws IOException {
    ClusterDirectory directory = cluster.open();
    events.open();
    try (ProtocolClient client = ProtocolClient.connect(directory)) {
      JobSpec spec = client.specification(job);
      Admitting.resume(client, spec);
      Attach.requireItsTable(client, spec);
      if (detach) {
        requireResumable(client, job);
      } else {
        JobFollower.followNamed(directory, client, spec, events);
      }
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
