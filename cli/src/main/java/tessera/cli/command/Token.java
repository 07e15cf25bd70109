package tessera.cli.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * What a dashboard asks for when it listens beyond loopback. It comes from the nodes' secret, of
 * which it gives away nothing, and from a salt that the leader tells only to valid nodes.
 */
public final class Token {
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec secret;

  public Token(ClusterDirectory cluster) throws IOException {
    secret = new SecretKeySpec(cluster.credentials().secret(), ALGORITHM);
  }

  /** Returns once no dashboard shows anything for an earlier token. */
  public static void change(ProtocolClient leader, long salt) {
    Client.await(leader.send(new Request.ChangeToken(salt)));
  }

  /** Throws if no leader answers. */
  public String current(ProtocolClient leader) {
    return with(read(leader).salt());
  }

  public static Reply.TokenSalt read(ProtocolClient leader) {
    return (Reply.TokenSalt) Client.await(leader.send(new Request.ReadTokenSalt()));
  }

  /** The token until it is first changed. */
  public String initial() {
    return with(Optional.empty());
  }

  private String with(Optional<Long> salt) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(secret);
      String text = "dashboard" + salt.map(String::valueOf).orElse("");
      return HexFormat.of().formatHex(mac.doFinal(text.getBytes(StandardCharsets.UTF_8)), 0, 16);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
