package tessera.net.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import tessera.api.BadInputException;
import tessera.net.cluster.CertificateSigner.Content;
import tessera.net.cluster.CertificateSigner.Usage;
import tessera.protocol.Identity;
import tessera.protocol.Role;

/**
 * A cluster's certificate authority: a folder with its key, its certificate, and a copy of each
 * certificate that it has issued. Only the commands that issue credentials read its key.
 */
public record Authority(Path folder, String clusterId) {
  /** Of credentials for which none is given. */
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

  private static final Duration OWN_VALIDITY = Duration.ofDays(7305);
  private static final String ISSUED = "issued";

  /** Credentials that were issued, by the name that they were given. */
  public record Grant(String name, Identity identity) {}

  boolean exists() {
    return Files.exists(folder.resolve(KeyMaterial.CERTIFICATE_FILE));
  }

  void create() throws IOException {
    DurableFiles.createPrivateDirectory(folder);
    KeyPair keys = KeyMaterial.newKeys();
    X500Principal name = Certificates.subject("authority", "authority", clusterId);
    Instant expiry = Instant.now().plus(OWN_VALIDITY);
    Content content = new Content(name, keys.getPublic(), newSerial(), expiry, Usage.AUTHORITY);
    byte[] certificate = SignerLoader.signer().sign(content, name, keys.getPrivate());
    Pem.write(folder.resolve(KeyMaterial.KEY_FILE), Pem.KEY, keys.getPrivate().getEncoded());
    Pem.write(folder.resolve(KeyMaterial.CERTIFICATE_FILE), Pem.CERTIFICATE, certificate);
  }

  /** Makes a new key and its certificate, and writes them over any in the folder given. */
  Grant issue(String name, Role role, Duration validity, Path credentials) throws IOException {
    return issue(name, role, validity, credentials, SignerLoader.signer(), InstantSource.system());
  }

  Grant issue(
      String name,
      Role role,
      Duration validity,
      Path credentials,
      CertificateSigner signer,
      InstantSource clock)
      throws IOException {
    if (!name.matches(Certificates.NAME)) {
      throw new BadInputException(
          "--name takes up to 64 letters, digits, dots, dashes and underscores, not \"%s\""
              .formatted(name));
    }
    Path ownFile = folder.resolve(KeyMaterial.CERTIFICATE_FILE);
    X509Certificate own = Pem.readCertificate(ownFile);
    PrivateKey ownKey = Pem.readKey(folder.resolve(KeyMaterial.KEY_FILE));
    X500Principal issuer = own.getSubjectX500Principal();
    X500Principal subject = Certificates.subject(name, role.label(), clusterId);
    KeyPair keys = KeyMaterial.newKeys();
    long serial = newSerial();
    Usage usage = role == Role.NODE ? Usage.CLIENT_AND_SERVER : Usage.CLIENT;
    // A first signature loads the library, which on a busy machine would take seconds from the
    // validity. So it is spent on a certificate that has expired, and that is thrown away.
    var unused =
        signer.sign(
            new Content(subject, keys.getPublic(), serial, Instant.EPOCH, usage), issuer, ownKey);

    Instant expiry = clock.instant().plus(validity);
    if (expiry.isAfter(own.getNotAfter().toInstant())) {
      throw new BadInputException(
          "the cluster's authority expires at %s; give a shorter --valid-for"
              .formatted(own.getNotAfter().toInstant()));
    }
    Content content = new Content(subject, keys.getPublic(), serial, expiry, usage);
    byte[] certificate = signer.sign(content, issuer, ownKey);

    // The copy comes first, so that there is no certificate that cannot be found and revoked.
    DurableFiles.createPrivateDirectory(folder.resolve(ISSUED));
    Pem.write(copyOf(content.serial()), Pem.CERTIFICATE, certificate);
    DurableFiles.createPrivateDirectory(credentials);
    Pem.write(credentials.resolve(KeyMaterial.AUTHORITY_FILE), Pem.CERTIFICATE, Pem.read(ownFile));
    Pem.write(credentials.resolve(KeyMaterial.KEY_FILE), Pem.KEY, keys.getPrivate().getEncoded());
    Pem.write(credentials.resolve(KeyMaterial.CERTIFICATE_FILE), Pem.CERTIFICATE, certificate);
    return new Grant(name, new Identity(role, content.serial(), expiry.getEpochSecond(), name));
  }

  /** Everything that was issued from this copy of the folder, in order of expiry. */
  public List<Grant> issued() throws IOException {
    List<Grant> grants = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder.resolve(ISSUED), "*.pem")) {
      for (Path file : files) {
        X509Certificate certificate = Pem.readCertificate(file);
        Identity identity = Certificates.identity(certificate).orElseThrow(() -> Pem.damaged(file));
        grants.add(new Grant(Certificates.name(certificate), identity));
      }
    }
    grants.sort(Comparator.comparing(grant -> grant.identity().expiry()));
    return grants;
  }

  /** What may have been issued under a certificate's name before it. */
  List<Identity> earlierNamesakes(X509Certificate certificate) throws IOException {
    Path own = copyOf(certificate.getSerialNumber().longValue());
    List<Identity> earlier = new ArrayList<>();
    for (Grant grant : issued()) {
      Path copy = copyOf(grant.identity().serial());
      if (grant.name().equals(Certificates.name(certificate)) && !copy.equals(own)) {
        // No certificate says when it was issued, and copying the folder may change files' times.
        boolean later =
            Files.exists(own)
                && Files.getLastModifiedTime(copy).compareTo(Files.getLastModifiedTime(own)) > 0
                && !grant.identity().expiry().isBefore(certificate.getNotAfter().toInstant());
        if (!later) {
          earlier.add(grant.identity());
        }
      }
    }
    return earlier;
  }

  /** Whether others have been granted in the directory that held these credentials. */
  public boolean wasReplaced(Identity identity) {
    return Files.exists(noteOfReplacing(identity));
  }

  void noteReplaced(Identity identity) throws IOException {
    DurableFiles.write(noteOfReplacing(identity), "");
  }

  private Path noteOfReplacing(Identity identity) {
    return folder.resolve(ISSUED).resolve(identity.serialText() + ".replaced");
  }

  private Path copyOf(long serial) {
    return folder.resolve(ISSUED).resolve(HexFormat.of().toHexDigits(serial) + ".pem");
  }

  private static long newSerial() {
    return new SecureRandom().nextLong(1L << 60, Long.MAX_VALUE);
  }
}
