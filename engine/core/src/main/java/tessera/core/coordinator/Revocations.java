package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.metadata.Term;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.spi.Network;

/**
 * The leader's list of revoked certificates. It is kept in the metadata store, so every later
 * leader has it before it answers a client. The network enforces it, and tells the other nodes.
 * Runs on the event loop.
 */
final class Revocations {
  private static final String KEY = "revoked";
  private static final String SALT_KEY = "token-salt";
  private static final int MAX_NAMED = 5;

  /** Of each revoked certificate. Every release must be able to read this, so it never changes. */
  private record Stored(List<Long> serials) {}

  /** Goes into the dashboard's token. A node that was revoked before never learns it. */
  private record Salt(long value) {}

  private final Term term;
  private final Network network;

  /** What the metadata store has, or is about to have. */
  private List<Long> serials;

  private Optional<Long> tokenSalt;

  Revocations(Term term, Network network) {
    this.term = term;
    this.network = network;
    serials = term.inherited(KEY, Stored.class).map(Stored::serials).orElse(List.of());
    network.revoke(serials);
    tokenSalt = term.inherited(SALT_KEY, Salt.class).map(Salt::value);
  }

  List<Long> serials() {
    return serials;
  }

  Optional<Long> tokenSalt() {
    return tokenSalt;
  }

  void changeToken(long salt, Consumer<Reply> client) {
    term.write(
        new Term.Changes().put(SALT_KEY, Salt.class, new Salt(salt)),
        () -> {
          tokenSalt = Optional.of(salt);
          client.accept(new Reply.Accepted());
        });
  }

  void revoke(Request.Revoke request, Status status, Consumer<Reply> client) {
    Map<String, Identity> users = status.identities();
    users.values().removeIf(identity -> identity.serial() != request.serial());
    if (request.serial() == network.identity().serial()) {
      client.accept(
          Reply.badInput("the leader uses these credentials; give it new ones, then revoke these"));
    } else if (!users.isEmpty() && !request.force()) {
      String names = String.join(", ", users.keySet().stream().limit(MAX_NAMED).toList());
      client.accept(
          Reply.badInput(
              "these credentials are in use on %d nodes (%s); give those new ones first, or add --force to shut them out"
                  .formatted(users.size(), names)));
    } else {
      serials = Stream.concat(serials.stream(), Stream.of(request.serial())).distinct().toList();
      term.write(
          new Term.Changes().put(KEY, Stored.class, new Stored(serials)),
          () -> {
            network.revoke(List.of(request.serial()));
            client.accept(new Reply.Accepted());
          });
    }
  }
}
