package tessera.net;

import io.netty.util.NetUtil;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells which user of this machine has made a connection, since all of them can reach loopback.
 * Methods block.
 *
 * @param proc where Linux describes this process
 * @param lsof the program that is asked on a system without such a place
 */
public record SocketOwners(Path proc, String lsof) {
  public static final Path OWN_PROC = Path.of("/proc/self");

  private static final String ESTABLISHED = "01";
  private static final String ROOT = "0";

  public static SocketOwners under(Path proc) {
    return new SocketOwners(proc, "lsof");
  }

  /** The peer's numeric id, unless it is this process's user or root. Throws if it is unknown. */
  public Optional<String> strangerAt(InetSocketAddress peer, InetSocketAddress local)
      throws IOException {
    if (Files.exists(proc.resolve("net/tcp"))) {
      return unlessTrusted(ownerOf(peer, local), Files.getAttribute(proc, "unix:uid").toString());
    }
    Map<String, String> owners = askLsof(peer.getPort());
    String user = owners.get(nameOf(peer, local));
    if (user == null) {
      throw new IOException("this system does not show who has the connection from " + peer);
    }
    return unlessTrusted(user, owners.getOrDefault(nameOf(local, peer), ROOT));
  }

  private static Optional<String> unlessTrusted(String user, String own) {
    return user.equals(own) || user.equals(ROOT) ? Optional.empty() : Optional.of(user);
  }

  /** By the sockets' names. Only root is shown those of other users. */
  private Map<String, String> askLsof(int port) throws IOException {
    Process process =
        new ProcessBuilder(lsof, "-nP", "-iTCP:" + port, "-sTCP:ESTABLISHED", "-Fun")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    Map<String, String> owners = new HashMap<>();
    try (BufferedReader output = process.inputReader()) {
      String user = "";
      for (String line : output.lines().toList()) {
        if (line.startsWith("u")) {
          user = line.substring(1);
        } else if (line.startsWith("n")) {
          owners.put(line.substring(1), user);
        }
      }
    }
    return owners;
  }

  private static String nameOf(InetSocketAddress from, InetSocketAddress to) {
    return NetUtil.toSocketAddressString(from) + "->" + NetUtil.toSocketAddressString(to);
  }

  private String ownerOf(InetSocketAddress peer, InetSocketAddress local) throws IOException {
    String port = ":%04X ".formatted(peer.getPort());
    // A table that changes while it is read may leave out a line.
    for (int attempt = 0; attempt < 5; attempt++) {
      for (String table : List.of("net/tcp6", "net/tcp")) {
        for (String line : linesOf(proc.resolve(table))) {
          if (line.contains(port)) {
            String[] fields = line.strip().split(" +", -1);
            // A socket that has been closed is listed as root's.
            if (fields[3].equals(ESTABLISHED)
                && parse(fields[1]).equals(peer)
                && parse(fields[2]).equals(local)) {
              return fields[7];
            }
          }
        }
      }
    }
    throw new IOException("no user of this machine has a connection from " + peer);
  }

  /** The address is in words of 32 bits, each in the processor's byte order. */
  private static InetSocketAddress parse(String field) throws IOException {
    int colon = field.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      address.putInt(HexFormat.fromHexDigits(field, at, at + 8));
    }
    int port = HexFormat.fromHexDigits(field, colon + 1, field.length());
    return new InetSocketAddress(InetAddress.getByAddress(address.array()), port);
  }

  private static List<String> linesOf(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }
}
