package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Token;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.Authority;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ClusterDirectory.Held;
import tessera.net.cluster.Credentials;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Role;

/** {@code tessera cluster revoke}. */
@Command(
    name = "revoke",
    description =
        "Revokes credentials for good, and ends their connections. The cluster must be running.",
    footer = {"%nExample:", "  tessera cluster revoke prod billing"})
final class RevokeCommand implements Action {
  /** Nodes that have just been given new files need this long to use them and to say so. */
  private static final Duration RELOADING = Duration.ofSeconds(3);

  @Parameters(index = "0", paramLabel = "DIR", description = "Has a node's credentials.")
  Path directory;

  @Parameters(
      index = "1",
      paramLabel = "WHICH",
      description =
          "A serial; a name, for all that have it and have not expired; or a directory that"
              + " \"cluster grant\" wrote, for those in it and all that were granted there. \"cluster credentials\" lists serials and names.")
  String which;

  @Option(names = "--force", description = "Even if nodes still use them, which shuts those out.")
  boolean force;

  private boolean mayMissSome;

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    List<Held> meant = meant(cluster);
    List<Long> serials =
        meant.stream().filter(Held::certain).map(RevokeCommand::serialOf).distinct().toList();
    if (serials.contains(cluster.credentials().identity().serial())) {
      throw new BadInputException(
          directory + " itself has these credentials; renew them, then give the old ones' serial");
    }
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      for (long serial : serials) {
        revoke(client, serial);
        cluster.credentials().revoked().addAll(List.of(serial));
        System.err.println("Revoked " + HexFormat.of().toHexDigits(serial) + ".");
      }
      if (meant.stream().anyMatch(held -> held.certain() && held.identity().isNode())) {
        replaceWhatNodesKnow(cluster, client);
      }
      List<Long> revoked = client.revoked();
      List<Long> doubtful =
          meant.stream()
              .map(RevokeCommand::serialOf)
              .filter(each -> !revoked.contains(each))
              .toList();
      if (!doubtful.isEmpty()) {
        throw new CommandFailure(
            "%s may also have held %s, since a copy leaves no note; revoke by serial any that are not another holder's"
                .formatted(
                    which,
                    String.join(
                        ", ", doubtful.stream().map(HexFormat.of()::toHexDigits).toList())));
      }
      if (mayMissSome) {
        throw new CommandFailure(
            which
                + " may also have held other credentials, which only the authority can list; repeat this in its directory");
      }
    }
  }

  /** Only once the node is shut out, or it could learn the new ones. */
  private static void replaceWhatNodesKnow(ClusterDirectory cluster, ProtocolClient client)
      throws IOException {
    if (cluster.zooKeeper().isEmpty()) {
      changeToken(client, new SecureRandom().nextLong());
      return;
    }
    if (cluster.authority().isEmpty()) {
      throw new CommandFailure(
          "a revoked node keeps the token and the password for ZooKeeper, which only the authority can replace; repeat this in its directory");
    }
    Path file = cluster.path().resolve("credentials/secret.pem");
    Reply.TokenSalt leader = Token.read(client);
    List<Long> held = hashesOf(cluster);
    // A file without the secrets in use must never replace the controllers'.
    if (leader.secretsInUse().filter(held::contains).isEmpty()) {
      throw new CommandFailure(
          "%s is damaged or out of date, so the token and ZooKeeper's password stay; copy the leader's over it, and repeat this"
              .formatted(file));
    }
    cluster.addSecret();
    changeToken(client, hashesOf(cluster).getLast());
    if (leader.salt().filter(lastMade -> !held.contains(lastMade)).isPresent()) {
      System.err.println(
          "The last revocation wrote another secret.pem, which never came into use. Delete any copy of that.");
    }
    System.err.printf(
        "Copy %s to every controller, and back it up. ZooKeeper's password changes as soon as one has it.%n",
        file);
  }

  /** For each secret, a hash of it and of all before it. */
  private static List<Long> hashesOf(ClusterDirectory cluster) throws IOException {
    List<String> all = cluster.credentials().passwords();
    return IntStream.rangeClosed(1, all.size())
        .mapToObj(count -> Credentials.hashOf(all.subList(0, count)))
        .toList();
  }

  private static void changeToken(ProtocolClient client, long salt) {
    Token.change(client, salt);
    System.err.println("The dashboard has a new token, which \"tessera status --token\" prints.");
  }

  private void revoke(ProtocolClient client, long serial) {
    try {
      client.revoke(serial, force);
    } catch (RequestException e) {
      if (e.reason() != RequestException.Reason.BAD_REQUEST) {
        throw e;
      }
      LockSupport.parkNanos(RELOADING.toNanos());
      client.revoke(serial, force);
    }
  }

  private List<Held> meant(ClusterDirectory cluster) throws IOException {
    Optional<Authority> authority = cluster.authority();
    List<Authority.Grant> issued = authority.isPresent() ? authority.get().issued() : List.of();
    if (which.matches("\\p{XDigit}{16}")) {
      long serial = HexFormat.fromHexDigitsToLong(which);
      Optional<Identity> known =
          issued.stream()
              .map(Authority.Grant::identity)
              .filter(it -> it.serial() == serial)
              .findAny();
      if (known.isEmpty()) {
        System.err.println(directory + " has no note of issuing " + which + "; check the serial.");
      }
      // Unknown credentials may be a node's.
      return List.of(new Held(known.orElse(new Identity(Role.NODE, serial, 0)), true));
    }
    List<Held> named =
        issued.stream()
            .filter(grant -> grant.name().equals(which))
            .filter(grant -> !grant.identity().hasExpired(Instant.now()))
            .map(grant -> new Held(grant.identity(), true))
            .toList();
    if (!ClusterDirectory.exists(Path.of(which))) {
      if (authority.isEmpty()) {
        throw new BadInputException(
            "only the authority knows whose name %s is; repeat this in its directory, or give a serial"
                .formatted(which));
      }
      if (named.isEmpty()) {
        throw new BadInputException(
            which + " names no valid credentials; \"tessera cluster credentials\" lists them");
      }
      return named;
    }
    ClusterDirectory granted = ClusterDirectory.open(Path.of(which));
    boolean ours = granted.id().equals(cluster.id());
    if (!named.isEmpty() && (!ours || granted.authority().isPresent())) {
      return named;
    }
    if (!ours) {
      throw new BadInputException(which + " is for another cluster");
    }
    List<Held> held = new ArrayList<>(cluster.heldBy(granted));
    mayMissSome = cluster.authority().isEmpty() && !granted.wasGrantedInPlace();
    if (named.isEmpty()) {
      // Refuses credentials that cannot be read.
      held.add(new Held(granted.credentials().identity(), true));
    } else if (Collections.disjoint(named, held)) {
      throw new BadInputException(
          "%s is both a name and another holder's directory; give a serial, or %s/ for the directory"
              .formatted(which, which));
    }
    held.addAll(named);
    return held;
  }

  private static long serialOf(Held held) {
    return held.identity().serial();
  }
}
