package tessera.net.cluster;

import java.io.IOException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.time.Instant;
import javax.security.auth.x500.X500Principal;

/** Makes X.509 certificates, which the JDK can read and check but not make. */
public interface CertificateSigner {
  String ALGORITHM = "SHA256withECDSA";

  /** What a certificate's key may be used for. */
  enum Usage {
    AUTHORITY,
    CLIENT_AND_SERVER,
    CLIENT
  }

  /** What a certificate is to say. */
  record Content(X500Principal subject, PublicKey key, long serial, Instant expiry, Usage usage) {}

  /** Returns the certificate's DER encoding. */
  byte[] sign(Content content, X500Principal issuer, PrivateKey issuerKey) throws IOException;
}
