package tessera.cli.cluster;

import picocli.CommandLine.Command;

/** {@code tessera cluster}. */
@Command(
    name = "cluster",
    description =
        "Starts and stops a cluster on this machine, prepares one for many, and issues credentials.",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      InitCommand.class,
      GrowCommand.class,
      GrantCommand.class,
      RenewCommand.class,
      RevokeCommand.class,
      CredentialsCommand.class
    })
public final class ClusterCommand {}
