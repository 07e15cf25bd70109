package tessera.cli.operate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.ClusterAction;
import tessera.client.ProtocolClient;

/** {@code tessera logs}. */
@Command(
    name = "logs",
    description = {
      "Fetches the log of a job, a worker or a controller through the cluster.",
      "A job's log is what every node logged about it and what its code printed, in order of time."
    },
    footer = {
      "%nExamples:",
      "  tessera logs nightly --cluster prod",
      "  tessera logs worker-3 --cluster prod --tail 1000"
    })
public final class LogsCommand extends ClusterAction {
  @Parameters(paramLabel = "NAME", description = "As \"status\" lists it.")
  String name = "";

  @Option(
      names = "--tail",
      paramLabel = "N",
      description = "How many of the last entries to show. Default: 200.")
  int tail = Logs.USUAL_ENTRIES;

  @Override
  protected void perform(ProtocolClient connection) {
    new Logs(connection, tail, System.err::println).of(name).forEach(System.out::println);
  }
}
