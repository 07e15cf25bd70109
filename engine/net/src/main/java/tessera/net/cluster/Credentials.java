package tessera.net.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.protocol.Identity;
import tessera.protocol.encoding.Bytes;

/**
 * Who this process is, and whom it trusts: its key, its certificate, the cluster's authority, and
 * the certificates that it knows to be revoked. The key and certificate can be replaced on disk
 * while the process runs; see {@link #reload}. Safe for any thread.
 */
public final class Credentials {
  static final String REVOKED_FILE = "revoked.txt";

  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);

  private final Path folder;
  private final RevocationList revoked = new RevocationList();

  /** A signature takes milliseconds to check. Only certificates that passed are kept. */
  private final Map<X509Certificate, Identity> verified = new ConcurrentHashMap<>();

  private final AtomicBoolean noting = new AtomicBoolean();
  private volatile KeyMaterial current;
  private String lastComplaint = "";

  /** The text of files that proved to hold {@link #current}. Parsing them every second is dear. */
  private Optional<String> textInUse = Optional.empty();

  Credentials(Path folder) throws IOException {
    this.folder = folder;
    current = KeyMaterial.read(folder);
    verified.put(current.certificate(), current.identity());
    revoked.readNotes(folder.resolve(REVOKED_FILE));
  }

  /** Has the JDK compute its tables for the curve, which is most of the cost of a first key. */
  public static void warm() {
    var unused = KeyMaterial.newKeys();
  }

  public KeyMaterial current() {
    return current;
  }

  public Identity identity() {
    return current.identity();
  }

  public RevocationList revoked() {
    return revoked;
  }

  /**
   * Notes beside these credentials what is revoked from now on. A client has no state directory,
   * and its next process would otherwise take a revoked node for a controller.
   */
  public void noteRevocations() {
    if (noting.compareAndSet(false, true)) {
      revoked.noteIn(folder.resolve(REVOKED_FILE));
    }
  }

  /** What a certificate says, if the cluster's authority signed it. It may since have lapsed. */
  public Identity verify(X509Certificate certificate) throws CertificateException {
    Identity known = verified.get(certificate);
    if (known != null) {
      return known;
    }
    try {
      // With no authority there is only this process's own certificate, which is known.
      certificate.verify(current.authority().orElseThrow(CertificateException::new).getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("the peer has the credentials of another cluster", e);
    }
    Identity identity =
        Certificates.identity(certificate)
            .orElseThrow(() -> new CertificateException("the peer's certificate has no role"));
    verified.put(certificate, identity);
    return identity;
  }

  /** Whether a certificate that was once good has expired or been revoked. */
  public boolean hasLapsed(Identity identity) {
    return revoked.contains(identity.serial()) || identity.hasExpired(Instant.now());
  }

  /** Why the cluster no longer accepts this process's own certificate, if it does not. */
  public Optional<String> refusal() {
    Identity own = identity();
    if (!hasLapsed(own)) {
      return Optional.empty();
    }
    return Optional.of(
        "the credentials in %s %s; get new ones with \"tessera cluster %s\""
            .formatted(
                folder,
                revoked.contains(own.serial()) ? "were revoked" : "expired at " + own.expiry(),
                own.isNode() ? "renew" : "grant"));
  }

  /** Refuses credentials with which a node could not join. */
  public void requireNode() {
    requireNodeRole("run a node");
    if (identity().hasExpired(Instant.now())) {
      throw new BadInputException(refusal().orElseThrow());
    }
  }

  /** The first of {@link #secrets}, which outlasts every change of keys. */
  public byte[] secret() throws IOException {
    return secrets().get(0);
  }

  /** Those for an outside ZooKeeper, one for each of the {@link #secrets}. */
  public List<String> passwords() throws IOException {
    return secrets().stream().map(secret -> "tessera:" + Bytes.sha256(secret)).toList();
  }

  /** Tells lists of {@link #passwords} apart, and gives none of them away. */
  public static long hashOf(List<String> passwords) {
    byte[] all = String.join(" ", passwords).getBytes(StandardCharsets.US_ASCII);
    return HexFormat.fromHexDigitsToLong(Bytes.sha256(all), 0, 16);
  }

  /** What the {@link SecretFile} holds now, the oldest first. */
  public List<byte[]> secrets() throws IOException {
    requireNodeRole("read the nodes' secret");
    SecretFile file = new SecretFile(folder);
    return current.authority().isEmpty() && !file.exists()
        ? List.of(current.key().getEncoded())
        : file.read();
  }

  private void requireNodeRole(String action) {
    if (!identity().isNode()) {
      throw new BadInputException(
          "the credentials in %s have the role %s, and it takes the role node to %s"
              .formatted(folder, identity().role().label(), action));
    }
  }

  /**
   * Uses the folder's key and certificate for new connections, if they have been replaced. Files
   * that are half copied, or that are no replacement for the present ones, are ignored.
   */
  public synchronized void reload() {
    try {
      Path file = folder.resolve(KeyMaterial.CERTIFICATE_FILE);
      if (!Files.exists(file)) {
        return;
      }
      Optional<String> text = text();
      if (text.isPresent() && text.equals(textInUse)) {
        return;
      }
      textInUse = Optional.empty();
      KeyMaterial found = KeyMaterial.read(folder);
      if (found.certificate().equals(current.certificate()) && found.key().equals(current.key())) {
        textInUse = text.equals(text()) ? text : Optional.empty();
        return;
      }
      Identity next = verify(found.certificate());
      if (!found.keyMatches()) {
        complain("the key is not the certificate's");
      } else if (next.isNode() != identity().isNode()) {
        complain("the new ones have the role " + next.role().label());
      } else if (hasLapsed(next)) {
        complain("the new ones have expired or were revoked");
      } else {
        current = new KeyMaterial(found.key(), found.certificate(), current.authority(), next);
        lastComplaint = "";
        LOG.info("now using the credentials {}, valid until {}", next.serialText(), next.expiry());
      }
    } catch (CertificateException e) {
      complain("the new ones are not from this cluster's authority");
    } catch (IOException | BadInputException e) {
      complain(String.valueOf(e.getMessage()));
    }
  }

  private Optional<String> text() {
    try {
      return Optional.of(
          Files.readString(folder.resolve(KeyMaterial.KEY_FILE))
              + Files.readString(folder.resolve(KeyMaterial.CERTIFICATE_FILE)));
    } catch (IOException e) {
      // Parsing them will say what is wrong.
      return Optional.empty();
    }
  }

  private void complain(String reason) {
    if (!reason.equals(lastComplaint)) {
      lastComplaint = reason;
      LOG.warn("{} has changed, but the credentials in use are kept: {}", folder, reason);
    }
  }
}
