package tessera.cli.operate;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tessera.cli.command.AnyOwnerOption;
import tessera.cli.command.ClusterAction;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.client.ProtocolClient;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/** {@code tessera cancel}. */
@Command(
    name = "cancel",
    description = "Stops a job for good.",
    footer = {"%nExample:", "  tessera cancel nightly --cluster prod"})
public final class CancelCommand extends ClusterAction {
  @Parameters(paramLabel = "NAME", description = "The job's name.")
  String job;

  @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

  @Override
  protected void perform(ProtocolClient client) {
    Status status = client.status();
    // A job that is still being admitted has the id 0.
    Optional<Status.Job> recorded = status.job(job).filter(each -> each.id() != 0);
    anyOwner.applyTo(client).cancel(job);
    boolean allHadStopped =
        status.jobs().stream().allMatch(each -> !each.name().equals(job) || each.state().stopped());
    if (recorded.isPresent() && allHadStopped) {
      explain(recorded.get().state(), status);
    } else if (client.jobs().stream()
        .anyMatch(each -> each.name().equals(job) && hasJustFinished(each, status))) {
      throw new CommandFailure(
          job + " finished before it could be cancelled, and its result is in place");
    }
  }

  private static boolean hasJustFinished(Status.Job now, Status before) {
    return now.state() == JobState.DONE
        && before.jobs().stream()
            .noneMatch(each -> each.id() == now.id() && each.state().stopped());
  }

  /** A job without a name of its own gets a number once the usual name has been used. */
  private void explain(JobState state, Status status) {
    String note =
        switch (state) {
          case FAILED -> job + " had failed; it is now cancelled, and cannot be resumed";
          case DONE -> job + " was done already, so nothing was cancelled";
          default -> job + " was cancelled already";
        };
    String running =
        status.jobs().stream()
            .filter(each -> !each.state().stopped())
            .map(Status.Job::name)
            .filter(name -> name.matches(Pattern.quote(job) + "-\\d+"))
            .collect(Collectors.joining(", "));
    if (!running.isEmpty()) {
      note += ". Still running: " + running;
      if (state != JobState.FAILED) {
        throw new CommandFailure(Exit.BAD_INPUT, note);
      }
    }
    System.err.println(note);
  }
}
