package tessera.node.cluster;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import tessera.api.BadInputException;

/**
 * The one key that every member and client of a cluster holds. Whoever can submit a job can run
 * code on every node, so there is nothing for separate keys to separate.
 */
public record Credentials(PrivateKey key, X509Certificate certificate) {
  private static final String KEY_FILE = "key.pem";
  private static final String CERTIFICATE_FILE = "certificate.pem";

  static void create(Path directory, String name) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    try {
      KeyPair keys = newKeys();
      writePem(directory.resolve(KEY_FILE), "PRIVATE KEY", keys.getPrivate().getEncoded());
      writePem(
          directory.resolve(CERTIFICATE_FILE),
          "CERTIFICATE",
          SelfSignedCertificate.make(keys, name));
    } catch (GeneralSecurityException e) {
      throw new IOException("this JDK cannot make a P-256 key", e);
    }
  }

  /** Has the JDK compute its tables for the curve, which is most of the cost of a first key. */
  public static void warm() {
    try {
      newKeys();
    } catch (GeneralSecurityException _) {
      // Reported if a key is really needed.
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  static Credentials read(Path directory) throws IOException {
    try {
      byte[] key = readPem(directory.resolve(KEY_FILE));
      byte[] certificate = readPem(directory.resolve(CERTIFICATE_FILE));
      return new Credentials(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(certificate)));
    } catch (NoSuchFileException e) {
      throw new BadInputException(e.getFile() + " is missing; copy the whole cluster directory");
    } catch (AccessDeniedException e) {
      throw new BadInputException(e.getFile() + " is not readable; run as the cluster's owner");
    } catch (GeneralSecurityException | IllegalArgumentException | CharacterCodingException e) {
      throw new BadInputException(
          "the credentials in " + directory + " are damaged; copy the cluster directory again");
    }
  }

  private static void writePem(Path file, String label, byte[] encoded) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    DurableFiles.write(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }

  private static byte[] readPem(Path file) throws IOException {
    StringBuilder body = new StringBuilder();
    for (String line : Files.readAllLines(file)) {
      if (!line.startsWith("-----")) {
        body.append(line.strip());
      }
    }
    return Base64.getDecoder().decode(body.toString());
  }

  @Override
  public String toString() {
    return "credentials of " + certificate.getSubjectX500Principal();
  }
}
