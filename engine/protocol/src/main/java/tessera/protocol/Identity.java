package tessera.protocol;

import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a certificate from the cluster's authority says of its holder.
 *
 * @param serial tells it from every other certificate of the cluster, and is what is revoked
 * @param expiryEpochSecond the last second in which it is valid
 * @param name as it was granted, which makes it the owner of what it submits; empty if not known
 */
public record Identity(Role role, long serial, long expiryEpochSecond, String name) {
  /** How long before a certificate expires its users are warned. */
  public static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** Every process on a network that has no certificates, such as a simulated one. */
  public static final Identity ANY_NODE = new Identity(Role.NODE, 0, Integer.MAX_VALUE);

  public Identity(Role role, long serial, long expiryEpochSecond) {
    this(role, serial, expiryEpochSecond, "");
  }

  /** The serial decides the name, and a granted directory's notes do not have it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Identity that
        && role == that.role
        && serial == that.serial
        && expiryEpochSecond == that.expiryEpochSecond;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(serial);
  }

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
