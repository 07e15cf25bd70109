package tessera.core.metadata;

import java.util.Optional;
import tessera.protocol.Identity;

/**
 * Who asks for something, or has submitted a job. Owners guard against mistakes only, since a job's
 * code can read the nodes' key. See journal/decisions/owners.md.
 *
 * @param name that of the credentials, which a renewal keeps. Empty if what it makes has no owner
 * @param isAdministrator whether they are a node's
 * @param anyOwner whether it has said that it means what others own too
 */
public record Requester(String name, boolean isAdministrator, boolean anyOwner) {
  /** Stands for whoever submitted a job before there were owners. */
  public static final Requester NOBODY = new Requester("", true, false);

  public static Requester of(Identity credentials, boolean anyOwner) {
    return new Requester(credentials.name(), credentials.isNode(), anyOwner);
  }

  /** An administrator restores for others, whose jobs must then be able to go on as they did. */
  public Requester restoring() {
    return isAdministrator ? NOBODY : this;
  }

  /** The error, unless it may change what this owner has. An empty owner is none. */
  public Optional<String> refusal(String what, String owner) {
    return owner.isEmpty() || owner.equals(name) || isAdministrator || anyOwner
        ? Optional.empty()
        : Optional.of(
            "%s belongs to %s, and these credentials are those of %s; add --any-owner if you mean it"
                .formatted(what, owner, name));
  }
}
