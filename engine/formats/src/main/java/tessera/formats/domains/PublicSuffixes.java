package tessera.formats.domains;

import crawlercommons.domains.EffectiveTldFinder;
import java.util.function.Function;

/** Gives a host's registered domain, by both sections of the public suffix list. */
public final class PublicSuffixes implements Function<String, String> {
  /** An address, or a name that is itself a suffix, is its own domain. */
  @Override
  public String apply(String host) {
    int lastDot = host.lastIndexOf('.');
    if (lastDot < 0 || host.substring(lastDot + 1).chars().allMatch(Character::isDigit)) {
      return host;
    }
    String domain = EffectiveTldFinder.getAssignedDomain(host, true, false);
    if (domain != null) {
      return domain;
    }
    // The list's default rule makes a suffix of any last label that it does not know.
    return EffectiveTldFinder.getEffectiveTLD(host, false) == null
        ? host.substring(host.lastIndexOf('.', lastDot - 1) + 1)
        : host;
  }
}
