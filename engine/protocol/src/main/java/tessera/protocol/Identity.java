package tessera.protocol;

import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;

/**
 * What a certificate from the cluster's authority says of its holder.
 *
 * @param serial tells it from every other certificate of the cluster, and is what is revoked
 * @param expiryEpochSecond the last second in which it is valid
 */
public record Identity(Role role, long serial, long expiryEpochSecond) {
  /** How long before a certificate expires its users are warned. */
  public static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** Every process on a network that has no certificates, such as a simulated one. */
  public static final Identity ANY_NODE = new Identity(Role.NODE, 0, Integer.MAX_VALUE);

  public boolean isNode() {
    return role == Role.NODE;
  }

  public Instant expiry() {
    return Instant.ofEpochSecond(expiryEpochSecond);
  }

  public boolean hasExpired(Instant now) {
    return now.getEpochSecond() > expiryEpochSecond;
  }

  public boolean expiresSoon(Instant now) {
    return hasExpired(now.plus(WARNING_PERIOD));
  }

  /** The serial as commands print and take it. */
  public String serialText() {
    return HexFormat.of().toHexDigits(serial);
  }
}
