package tessera.cli.run;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.cli.command.ClusterOption;
import tessera.client.Client;
import tessera.node.cluster.ClusterDirectory;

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
    try (Client client = Client.connect(directory)) {
      client.resume(job);
      if (!detach) {
        Attachment.followNamed(directory, client, client.specification(job), events);
      }
    }
  }
}
