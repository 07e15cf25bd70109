package tessera.formats.domains;

import com.ibm.icu.text.IDNA;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Spells a domain in ASCII as browsers do: by UTS 46 with the options of the WHATWG URL Standard.
 * The JDK's {@code IDN} follows IDNA 2003, by which faß.de would be fass.de, another site.
 */
public final class InternationalNames implements Function<String, Optional<String>> {
  private static final Set<IDNA.Error> TOLERATED =
      EnumSet.of(
          IDNA.Error.EMPTY_LABEL,
          IDNA.Error.LABEL_TOO_LONG,
          IDNA.Error.DOMAIN_NAME_TOO_LONG,
          IDNA.Error.LEADING_HYPHEN,
          IDNA.Error.TRAILING_HYPHEN,
          IDNA.Error.HYPHEN_3_4);

  private final IDNA idna =
      IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII | IDNA.CHECK_BIDI | IDNA.CHECK_CONTEXTJ);

  /** Empty if no browser would accept the name. */
  @Override
  public Optional<String> apply(String domain) {
    IDNA.Info found = new IDNA.Info();
    String ascii = idna.nameToASCII(domain, new StringBuilder(), found).toString();
    return TOLERATED.containsAll(found.getErrors()) ? Optional.of(ascii) : Optional.empty();
  }
}
