package tessera.cli.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tessera.net.cluster.ClusterDirectory;

/** What a dashboard asks for when it listens beyond loopback. */
public final class Token {
  private static final String ALGORITHM = "HmacSHA256";

  private Token() {}

  /** The same on every node, and it gives away nothing of their secret. */
  public static String of(ClusterDirectory cluster) throws IOException {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(cluster.credentials().secret(), ALGORITHM));
      return HexFormat.of()
          .formatHex(mac.doFinal("dashboard".getBytes(StandardCharsets.UTF_8)), 0, 16);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
