package tessera.yarn;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import picocli.CommandLine.Option;
import tessera.api.BadInputException;

/**
 * What {@code yarn up} was asked for. An empty string or list, or a number of 0, leaves the choice
 * to Tessera or to YARN.
 */
public final class ClusterOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Required for a new cluster. Three or more survive the loss of two disks.")
  public int workers;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Of each worker's container, overheads included. Default: 4g.")
  String memory = "4g";

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Of each worker's container, and how many kernels it runs at once. Default: 1.")
  int cores = 1;

  @Option(names = "--queue", paramLabel = "QUEUE", description = "By default, YARN's choice.")
  String queue = "";

  @Option(names = "--node-label", paramLabel = "LABEL", description = "The YARN partition to use.")
  String nodeLabel = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The application's name in YARN. By default, \"tessera\" and DIR's name.")
  String name = "";

  @Option(
      names = "--controllers",
      paramLabel = "C",
      description =
          "1, 3 or 5. Default: 5, which survive the loss of any two; or 3 on fewer than five machines.")
  int controllers;

  @Option(
      names = "--controller-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The controllers' machines. By default, those with the most free memory.")
  List<String> controllerHosts = List.of();

  @Option(
      names = "--controller-memory",
      paramLabel = "SIZE",
      description = "Of each controller's container, which also runs jobs' drivers. Default: 4g.")
  String controllerMemory = "4g";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of the controllers' ports. By default, a random one.")
  int port;

  @Option(
      names = "--ship-jdk",
      description = "Sends this JDK to the containers, for machines that have no JDK 25.")
  boolean shipJdk;

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description = "An environment variable for every container, such as JAVA_HOME.")
  Map<String, String> environment = new LinkedHashMap<>();

  @Option(
      names = "--staging",
      paramLabel = "URI",
      description = "Where to upload the package. Default: .tessera in your HDFS home directory.")
  String staging = "";

  @Option(
      names = "--file-systems",
      split = ",",
      paramLabel = "URI",
      description = "With Kerberos: those that jobs will use, besides the default one.")
  List<String> fileSystems = List.of();

  @Option(
      names = "--principal",
      paramLabel = "NAME",
      description = "With --keytab: the Kerberos principal to run as.")
  String principal = "";

  @Option(
      names = "--keytab",
      paramLabel = "FILE",
      description = "Sent to the containers, for a cluster that outlives its delegation tokens.")
  String keytabFile = "";

  @Option(
      names = "--ephemeral",
      description =
          "For a cluster whose saved data may be lost. It gets no store on HDFS, and also starts"
              + " where YARN can end it unasked.")
  boolean ephemeral;

  // The two sizes, once they are checked.
  long workerMegabytes;
  long controllerMegabytes;

  /** Refuses what is wrong whatever the YARN cluster. The parser takes an option and its value. */
  public void check(ToLongBiFunction<String, String> parseSize) {
    if (controllers > 0 && !controllerHosts.isEmpty() && controllers != controllerHosts.size()) {
      throw new BadInputException("--controller-hosts must name one host for each controller");
    }
    if (port > 65_000) {
      throw new BadInputException("--port: expected at most 65000, found " + port);
    }
    workerMegabytes = parseSize.applyAsLong("--memory", memory) >> 20;
    controllerMegabytes = parseSize.applyAsLong("--controller-memory", controllerMemory) >> 20;
    if (principal.isEmpty() != keytabFile.isEmpty()) {
      throw new BadInputException("give --principal and --keytab together");
    }
  }
}
