package tessera.cli;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import tessera.cli.cluster.ClusterCommand;
import tessera.cli.command.Numbers;
import tessera.cli.generate.GenerateCommand;
import tessera.cli.node.ControllerCommand;
import tessera.cli.node.WorkerCommand;
import tessera.cli.operate.AcceptRecordsCommand;
import tessera.cli.operate.BackupCommand;
import tessera.cli.operate.CancelCommand;
import tessera.cli.operate.DrainCommand;
import tessera.cli.operate.FrontierCommand;
import tessera.cli.operate.GraphCommand;
import tessera.cli.operate.LogsCommand;
import tessera.cli.operate.ProfileCommand;
import tessera.cli.operate.RestoreCommand;
import tessera.cli.operate.StatusCommand;
import tessera.cli.operate.TableCommand;
import tessera.cli.plan.PlanCommand;
import tessera.cli.run.DemoCommand;
import tessera.cli.run.ResumeCommand;
import tessera.cli.run.RunCommand;
import tessera.cli.run.TrainCommand;
import tessera.cli.yarn.YarnCommand;
import tessera.core.metadata.Term;
import tessera.protocol.Frames;

/** The root command, and the list of those beneath it. */
@Command(
    name = "tessera",
    description = "Iterative cluster jobs on shared, partitioned, in-memory tables.",
    footer = {
      "%nIn a source tree, also:",
      "  test        Runs all tests.",
      "  package     Makes a copy that needs only a JDK.",
      "  release     Makes that copy as a versioned archive, with the docs.",
      "%nExamples:",
      "  tessera demo",
      "  tessera generate graph --shape web --links 50M --seed 1 --output links",
      "  tessera run pagerank --input links --output ranks",
      "  source <(tessera completion)",
      "%nExit status: 0 for success, 2 for bad usage or input, 1 for other failures.",
      "TESSERA_JAVA_OPTS adds JVM options; TESSERA_MEMORY sets the memory that a worker has for jobs."
    })
final class TesseraCommand {
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Shows the version.")
  boolean version;

  private static Map<String, Supplier<Object>> commands() {
    Map<String, Supplier<Object>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand::new);
    commands.put("new", NewCommand::new);
    commands.put("run", RunCommand::parser);
    commands.put("plan", PlanCommand::parser);
    commands.put("generate", GenerateCommand::new);
    commands.put("cluster", ClusterCommand::new);
    commands.put("yarn", YarnCommand::new);
    commands.put("controller", ControllerCommand::new);
    commands.put("worker", WorkerCommand::new);
    commands.put("status", StatusCommand::new);
    commands.put("logs", LogsCommand::new);
    commands.put("profile", ProfileCommand::new);
    commands.put("cancel", CancelCommand::new);
    commands.put("resume", ResumeCommand::new);
    commands.put("drain", DrainCommand::new);
    commands.put("accept-records", AcceptRecordsCommand::new);
    commands.put("table", TableCommand::new);
    commands.put("graph", GraphCommand::parser);
    commands.put("frontier", FrontierCommand::new);
    commands.put("backup", BackupCommand::new);
    commands.put("restore", RestoreCommand::parser);
    commands.put("train", TrainCommand::new);
    commands.put("completion", CompletionCommand::new);
    return commands;
  }

  /** Inspecting a command takes time, so the others are left out unless they will be listed. */
  static CommandLine parserFor(String command) {
    Map<String, Supplier<Object>> commands = commands();
    if (commands.containsKey(command)) {
      commands.keySet().retainAll(Set.of(command));
    }
    CommandLine parser = new CommandLine(new TesseraCommand());
    parser.getCommandSpec().versionProvider(TesseraCommand::describeVersion);
    commands.forEach((name, make) -> parser.addSubcommand(name, make.get()));
    // Unless an option names another converter, an int is a count from 1 and a duration is seconds.
    parser.registerConverter(int.class, Numbers::parsePositive);
    parser.registerConverter(Duration.class, Numbers::parseSeconds);
    listOptionsAsDeclared(parser);
    return parser
        .setExpandAtFiles(false)
        // Or every word that starts with -h would ask for help.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100);
  }

  private static void listOptionsAsDeclared(CommandLine command) {
    command.getCommandSpec().usageMessage().sortOptions(false);
    command.getSubcommands().values().forEach(TesseraCommand::listOptionsAsDeclared);
  }

  private static String[] describeVersion() {
    String release = Main.class.getPackage().getImplementationVersion();
    String format = "tessera %s (build %x, stored format %d, Java %s)";
    return new String[] {format.formatted(release, Frames.BUILD, Term.FORMAT, Runtime.version())};
  }
}
