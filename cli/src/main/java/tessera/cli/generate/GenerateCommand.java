package tessera.cli.generate;

import picocli.CommandLine.Command;

/** {@code tessera generate}. */
@Command(
    name = "generate",
    description = "Makes test data. The same seed always gives the same data.",
    subcommands = {GraphCommand.class, VectorsCommand.class})
public final class GenerateCommand {}
