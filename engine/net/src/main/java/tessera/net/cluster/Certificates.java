package tessera.net.cluster;

import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import tessera.protocol.Identity;
import tessera.protocol.Role;

/** How a certificate names its holder: {@code CN=name,OU=role,O=cluster}. */
final class Certificates {
  static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";

  private static final Pattern SUBJECT = Pattern.compile("CN=(" + NAME + "),OU=([a-z]+),O=[^,]+");

  private Certificates() {}

  static X500Principal subject(String name, String role, String clusterId) {
    return new X500Principal("CN=" + name + ",OU=" + role + ",O=tessera-" + clusterId);
  }

  /** Empty if the certificate has no role, as the authority's own has not. */
  static Optional<Identity> identity(X509Certificate certificate) {
    String label = part(certificate, 2);
    return Stream.of(Role.values())
        .filter(role -> role.label().equals(label))
        .findFirst()
        .map(role -> identity(certificate, role));
  }

  static Identity identity(X509Certificate certificate, Role role) {
    return new Identity(
        role,
        certificate.getSerialNumber().longValue(),
        certificate.getNotAfter().toInstant().getEpochSecond(),
        name(certificate));
  }

  static String name(X509Certificate certificate) {
    return part(certificate, 1);
  }

  private static String part(X509Certificate certificate, int group) {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    return subject.matches() ? subject.group(group) : "";
  }
}
