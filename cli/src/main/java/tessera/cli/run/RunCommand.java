package tessera.cli.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IHelpSectionRenderer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import tessera.api.BadInputException;
import tessera.cli.bundled.ExportDefaults;
import tessera.cli.bundled.JobChoice;
import tessera.cli.cluster.ThrowawayCluster;
import tessera.cli.command.Action;
import tessera.cli.command.AnyOwnerOption;
import tessera.client.ProtocolClient;
import tessera.frontier.Endpoint;
import tessera.frontier.grpc.FrontierPort;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.JobSpec;
import tessera.protocol.Status;

/** {@code tessera run}. */
@Command(
    name = "run",
    description = "Runs a job, on a running cluster or on local processes made for it.",
    customSynopsis = {"tessera run JOB [OPTIONS]", "       tessera run --jar FILE CLASS [OPTIONS]"},
    footer = {
      "%nExamples:",
      "  tessera run pagerank --input links --output ranks",
      "  tessera run pagerank --input hdfs://nn/links --output hdfs://nn/ranks --cluster prod",
      "  tessera run --jar labels.jar org.example.Labels --input links --output labels"
    })
public final class RunCommand implements Action {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Uses a running cluster. The job then outlives this command.")
  @Nullable Path directory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Without --cluster: how many workers to start. The default fits the machine.")
  int workers;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Without --cluster: the threads of each.")
  int threads;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "By default the job's own, with a number if that is taken.")
  String name = "";

  @Option(names = "--detach", description = "Prints the name and returns once the job is accepted.")
  boolean detach;

  @Option(
      names = "--attach",
      description =
          "With --name: follows that job if it exists with the same arguments, resuming it if it has failed. Otherwise submits it. Fails if the job's input has changed, or its result is gone.")
  boolean attach;

  @Option(
      names = "--rerun",
      description =
          "With --attach: runs the job again in those cases, and replaces whichever result is there.")
  boolean rerun;

  // Lets a debugger stop the job's code. Off because it opens two ports without credentials, and
  // silent processes are then not killed; nothing was timed. Turn it on to step through a job on
  // your own machine. See journal/decisions/debugging-and-the-client.md.
  @Option(
      names = "--debug",
      description =
          "Without --cluster: waits for a debugger at the printed port, and tolerates any pause.")
  boolean debug;

  @Mixin JobOptions job = new JobOptions();
  @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();
  @Mixin EventsFile events = new EventsFile();

  /** Whatever {@code run} does not know is passed on to the job. */
  public static CommandLine parser() {
    return parser(new RunCommand());
  }

  static CommandLine parser(RunCommand command) {
    CommandLine parser = new CommandLine(command);
    // With a job named, its own options take the place of the list of jobs.
    JobChoice choice = command.job.choice;
    IHelpSectionRenderer jobs =
        help -> choice.isNamed() ? choice.describeOptions(help) : JobChoice.describeJobs(help);
    parser.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_FOOTER_HEADING, jobs);
    return parser.setUnmatchedOptionsArePositionalParams(true);
  }

  @Override
  public void perform() throws IOException {
    refuseIf(attach && name.isEmpty(), "--attach needs --name NAME, to know which job to look for");
    refuseIf(rerun && !attach, "--rerun needs --attach; without that, a job always runs");
    if (directory == null) {
      runLocally();
    } else {
      runOn(directory);
    }
  }

  private void runLocally() throws IOException {
    refuseIf(detach, "--detach needs --cluster DIR; \"cluster up DIR\" starts one");
    refuseIf(attach, "--attach needs --cluster DIR, where the job outlives the command");
    refuseIf(
        job.choice.arguments().stream().anyMatch(word -> word.matches("(?s)--publish(=.*)?")),
        "--publish needs --cluster DIR, which keeps the table; \"cluster up DIR\" starts one");
    refuseIf(
        job.choice.code().equals("import")
            && job.choice.arguments().stream().anyMatch(word -> word.matches("(?s)--keep(=.*)?")),
        "--keep needs --cluster DIR, which keeps the graph; \"cluster up DIR\" starts one");
    refuseIf(
        workers > 0 && job.minWorkers > workers,
        "--min-workers is more than --workers, so the job cannot start");
    refuseIf(
        debug && Math.max(workers, job.minWorkers) > 1,
        "--debug runs one worker; use --threads and --partitions");
    job.check().ifPresent(FrontierPort::checkUsable);
    events.open();

    ThrowawayCluster cluster =
        new ThrowawayCluster(
            debug ? 1 : workers, debug ? Math.max(1, threads) : threads, job.minWorkers);
    int joined = job.minWorkers > 0 ? job.minWorkers : cluster.workers();
    JobSpec spec = job.spec(name.isEmpty() ? JobSpec.usualName(job.choice.code()) : name, joined);
    cluster.checkMemory(spec.memoryBytes());
    if (debug) {
      DebugOutput.show(cluster.directory().path());
    }
    new LocalRun(cluster, spec, Progress.onStandardError()).run(events::append, () -> {});
  }

  private void runOn(Path path) throws IOException {
    if (workers > 0 || threads > 0) {
      System.err.println("With --cluster, --workers and --threads have no effect.");
    }
    refuseIf(debug, "--debug starts local processes; leave out --cluster");
    Optional<Endpoint> frontier = job.check();
    ClusterDirectory cluster = ClusterDirectory.open(path);
    boolean frontierHere = frontier.isPresent() && FrontierPort.hasControllerHere(cluster);
    events.open();
    try (ProtocolClient client = anyOwner.applyTo(ProtocolClient.connect(cluster))) {
      // A frontier that is being attached to has the port already.
      if (frontierHere && !(attach && isRunning(client))) {
        FrontierPort.checkUsable(frontier.orElseThrow());
      }
      JobSpec accepted =
          attach ? Admitting.attach(client, spec(name, client), rerun) : submit(client);
      if (detach) {
        if (attach) {
          ResumeCommand.requireResumable(client, name);
        }
        if (frontierHere) {
          FrontierPort.awaitOpen(frontier.orElseThrow());
        }
        System.out.println(accepted.name());
      } else {
        JobFollower.followNamed(cluster, client, accepted, events);
      }
    }
  }

  private boolean isRunning(ProtocolClient client) {
    return client.jobs().stream()
        .anyMatch(each -> each.name().equals(name) && !each.state().stopped());
  }

  /** A name of our own choosing may be taken meanwhile: then try the next. */
  private JobSpec submit(ProtocolClient client) throws IOException {
    JobSpec spec;
    if (name.isEmpty()) {
      do {
        spec = spec(freeName(client.status(), JobSpec.usualName(job.choice.code())), client);
      } while (!Admitting.submitIfNameIsFree(client, spec));
    } else {
      spec = spec(name, client);
      Admitting.submit(client, spec);
    }
    return spec;
  }

  private JobSpec spec(String named, ProtocolClient client) throws IOException {
    return ExportDefaults.addTo(job.spec(named, Math.max(1, job.minWorkers)), client);
  }

  private static String freeName(Status status, String usual) {

    String free = usual;
    for (int number = 2; status.job(free).isPresent(); number++) {
      free = usual + "-" + number;
    }
    return free;
  }

  private static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new BadInputException(message);
    }
  }
}
