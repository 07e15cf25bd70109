package tessera.cli.cluster;

import picocli.CommandLine.Command;

/** {@code tessera cluster}. */
@Command(
    name = "cluster",
    description = "Starts and stops a cluster on this machine, or prepares one for many.",
    subcommands = {UpCommand.class, DownCommand.class, InitCommand.class})
public final class ClusterCommand {}
