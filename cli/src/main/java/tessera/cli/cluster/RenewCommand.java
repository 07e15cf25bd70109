package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.KeyMaterial;
import tessera.protocol.Identity;

/** {@code tessera cluster renew}. */
@Command(
    name = "renew",
    description = {
      "Replaces the node credentials in DIR with new ones, and prints their serial.",
      "Running nodes take them up within seconds of getting the files."
    },
    footer = {
      "%nExample:",
      "  tessera cluster renew prod && rsync -a prod/credentials MACHINE:/etc/tessera/"
    })
final class RenewCommand implements Action {
  @Parameters(paramLabel = "DIR", description = GrantCommand.WITH_AUTHORITY)
  Path directory;

  @Mixin Validity validity = new Validity();

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    String aboutTheOld = aboutTheOld(cluster);
    Identity renewed = cluster.renew(validity.duration).identity();
    System.err.printf(
        "Valid until %s. Copy %s to every machine.%n",
        renewed.expiry(), directory.resolve("credentials"));
    System.err.println(aboutTheOld);
    System.out.println(renewed.serialText());
  }

  private String aboutTheOld(ClusterDirectory cluster) throws IOException {
    KeyMaterial old;
    try {
      old = cluster.credentials().current();
    } catch (BadInputException _) {
      return "The old ones were damaged. Their copies still work; \"tessera cluster credentials\" lists them.";
    }
    return old.authority().isEmpty()
        ? "The cluster now has an authority. Restart every node; the old key then stops working."
        : "The old ones work until %s. To end that sooner: tessera cluster revoke %s %s"
            .formatted(old.identity().expiry(), directory, old.identity().serialText());
  }
}
