package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;
import tessera.protocol.Role;

/** {@code tessera cluster grant}. */
@Command(
    name = "grant",
    description = {
      "Issues credentials, in a directory that then serves as --cluster, and prints their serial.",
      "The cluster need not be running. Granting to the same DIR2 again replaces its credentials."
    },
    footer = {
      "%nRoles, each of which includes those above it:",
      "  read     status, events, logs, and reading tables",
      "  update   updating tables, and calling jobs' services",
      "  submit   running, cancelling and resuming jobs, and so running code on every node",
      "  node     being a controller or a worker; drain and revoke",
      "%nExample:",
      "  tessera cluster grant prod --role update --output billing --valid-for 90d"
    })
final class GrantCommand implements Action {
  static final String WITH_AUTHORITY = "What \"cluster init\" or \"cluster up\" made.";

  @Parameters(paramLabel = "DIR", description = WITH_AUTHORITY)
  Path directory;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "read, update, submit or node.")
  Role role;

  @Option(names = "--output", required = true, paramLabel = "DIR2", description = "Where to write.")
  Path output;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "What \"cluster credentials\" calls them. By default, DIR2's own name.")
  String name = "";

  @Mixin Validity validity = new Validity();

  @Override
  public void perform() throws IOException {
    String chosen = name.isEmpty() ? defaultName() : name;
    Identity granted =
        ClusterDirectory.open(directory).grant(chosen, role, validity.duration, output).identity();
    System.err.printf(
        "%s has the role %s until %s. Copy it keeping its permissions.%n",
        output, role.label(), granted.expiry());
    System.out.println(granted.serialText());
  }

  private String defaultName() {
    String last = String.valueOf(output.toAbsolutePath().normalize().getFileName());
    String plain = last.replaceAll("[^A-Za-z0-9._-]", "-").replaceFirst("^[._-]+", "");
    return plain.isEmpty() ? role.label() : plain.substring(0, Math.min(plain.length(), 64));
  }
}
