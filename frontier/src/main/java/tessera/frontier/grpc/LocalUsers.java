package tessera.frontier.grpc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Who may use a frontier without TLS: the gateway's own user, root, and those whose numeric ids a
 * file lists. Every user of a machine can reach loopback, but Linux says whose each socket is.
 *
 * @param proc where Linux describes this process. Other systems have no such place, and admit all
 */
record LocalUsers(Path listed, Path proc) implements FrontierServer.Gate {
  private static final String ESTABLISHED = "01";

  static LocalUsers of(Path clusterDirectory) {
    return new LocalUsers(clusterDirectory.resolve("frontier-users"), Path.of("/proc/self"));
  }

  @Override
  public Optional<String> refusal(InetSocketAddress crawler, InetSocketAddress gateway)
      throws IOException {
    if (!Files.exists(proc.resolve("net/tcp"))) {
      return Optional.empty();
    }
    String user = ownerOf(crawler, gateway);
    if (user.equals("0")
        || user.equals(Files.getAttribute(proc, "unix:uid").toString())
        || isListed(user)) {
      return Optional.empty();
    }
    return Optional.of(
        "this frontier is another user's; to admit you, they add the line %s to %s"
            .formatted(user, listed));
  }

  private boolean isListed(String user) throws IOException {
    return linesOf(listed).stream().map(String::strip).anyMatch(user::equals);
  }

  private String ownerOf(InetSocketAddress crawler, InetSocketAddress gateway) throws IOException {
    String port = ":%04X ".formatted(crawler.getPort());
    // A table that changes while it is read may leave out a line.
    for (int attempt = 0; attempt < 5; attempt++) {
      for (String table : List.of("net/tcp6", "net/tcp")) {
        for (String line : linesOf(proc.resolve(table))) {
          if (line.contains(port)) {
            String[] fields = line.strip().split(" +", -1);
            // A socket that has been closed is listed as root's.
            if (fields[3].equals(ESTABLISHED)
                && parse(fields[1]).equals(crawler)
                && parse(fields[2]).equals(gateway)) {
              return fields[7];
            }
          }
        }
      }
    }
    throw new IOException("no user of this machine has a connection from " + crawler);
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
