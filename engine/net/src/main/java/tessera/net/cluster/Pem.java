package tessera.net.cluster;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import tessera.api.BadInputException;

/** Files of keys, certificates and secrets, in the text form of RFC 7468. */
final class Pem {
  static final String KEY = "PRIVATE KEY";
  static final String CERTIFICATE = "CERTIFICATE";

  private static final Pattern BLOCK = Pattern.compile("-----BEGIN [^-]+-----([^-]+)-----END");

  private Pem() {}

  static void write(Path file, String label, byte[] encoded) throws IOException {
    writeAll(file, label, List.of(encoded));
  }

  static void writeAll(Path file, String label, List<byte[]> blocks) throws IOException {
    StringBuilder text = new StringBuilder();
    for (byte[] encoded : blocks) {
      String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
      text.append("-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
    }
    DurableFiles.write(file, text.toString());
  }

  static byte[] read(Path file) throws IOException {
    return readAll(file).get(0);
  }

  /** The file's whole blocks, of which there is at least one. */
  static List<byte[]> readAll(Path file) throws IOException {
    try {
      List<byte[]> blocks =
          BLOCK
              .matcher(Files.readString(file))
              .results()
              .map(block -> Base64.getDecoder().decode(block.group(1).replaceAll("\\s", "")))
              .toList();
      if (blocks.isEmpty()) {
        throw damaged(file);
      }
      return blocks;
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + " is missing; copy the whole cluster directory");
    } catch (AccessDeniedException e) {
      throw new BadInputException(file + " is not readable; run as its owner");
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw damaged(file);
    }
  }

  static PrivateKey readKey(Path file) throws IOException {
    try {
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(read(file)));
    } catch (GeneralSecurityException e) {
      throw damaged(file);
    }
  }

  static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(read(file)));
    } catch (GeneralSecurityException e) {
      throw damaged(file);
    }
  }

  static BadInputException damaged(Path file) {
    return new BadInputException(file + " is damaged; copy the cluster directory again");
  }
}
