package tessera.net.x509;

import java.io.IOException;
import java.math.BigInteger;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import tessera.net.cluster.CertificateSigner;

/** Bouncy Castle lays out the certificate, and the JDK's own provider signs it. */
public final class BouncyCastleSigner implements CertificateSigner {
  /** Nodes ignore host names, but HTTP clients insist on one. This is the same for all nodes. */
  private static final String NODE_HOST_NAME = "tessera";

  @Override
  public byte[] sign(Content content, X500Principal issuer, PrivateKey issuerKey)
      throws IOException {
    // Valid from the epoch, so that a clock which is behind locks no machine out.
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            issuer,
            BigInteger.valueOf(content.serial()),
            Date.from(Instant.EPOCH),
            Date.from(content.expiry()),
            content.subject(),
            content.key());
    if (content.usage() == Usage.AUTHORITY) {
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    } else {
      KeyPurposeId[] purposes =
          content.usage() == Usage.CLIENT
              ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
              : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
      builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false));
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
      builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }
    if (content.usage() == Usage.CLIENT_AND_SERVER) {
      GeneralName name = new GeneralName(GeneralName.dNSName, NODE_HOST_NAME);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name));
    }
    try {
      return builder.build(new JcaContentSignerBuilder(ALGORITHM).build(issuerKey)).getEncoded();
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the authority's key", e);
    }
  }
}
