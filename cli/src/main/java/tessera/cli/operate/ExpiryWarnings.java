package tessera.cli.operate;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.cli.command.Numbers;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.Authority;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;
import tessera.protocol.Status;

/** What {@code status} says of credentials that will expire within a month. */
final class ExpiryWarnings {

  private ExpiryWarnings() {}

  /** Of the nodes', of the asker's own, and of the clients' if the asker has the authority. */
  static List<String> of(
      Status status, ClusterDirectory directory, ProtocolClient client, Instant now)
      throws IOException {
    Map<Identity, List<String>> users = new LinkedHashMap<>();
    status
        .identities()
        .forEach((node, used) -> users.computeIfAbsent(used, _ -> new ArrayList<>()).add(node));
    users.putIfAbsent(directory.credentials().identity(), List.of(directory.path().toString()));
    for (Authority.Grant grant : expiringClients(directory, client, now)) {
      users.putIfAbsent(grant.identity(), List.of(grant.name()));
    }
    return users.entrySet().stream()
        .filter(each -> each.getKey().expiresSoon(now))
        .map(each -> warning(each.getKey(), each.getValue()))
        .toList();
  }

  /**
   * Those that are still valid, and not replaced. A name says nothing: two holders may share one.
   */
  private static List<Authority.Grant> expiringClients(
      ClusterDirectory directory, ProtocolClient client, Instant now) throws IOException {
    List<Authority.Grant> expiring = new ArrayList<>();
    for (Authority authority : directory.authority().stream().toList()) {
      authority.issued().stream()
          .filter(grant -> !authority.wasReplaced(grant.identity()))
          .forEach(expiring::add);
    }
    expiring.removeIf(grant -> grant.identity().isNode() || grant.identity().hasExpired(now));
    expiring.removeIf(grant -> !grant.identity().expiresSoon(now));
    if (!expiring.isEmpty()) {
      try {
        List<Long> revoked = client.revoked();
        expiring.removeIf(grant -> revoked.contains(grant.identity().serial()));
      } catch (RequestException _) {
        // A needless warning is better than no status.
      }
    }
    return expiring;
  }

  private static String warning(Identity identity, List<String> users) {
    return "the credentials of %s expire at %s; replace them with \"tessera cluster %s\""
        .formatted(
            Numbers.firstFew(users), identity.expiry(), identity.isNode() ? "renew" : "grant");
  }
}
