package tessera.net.cluster;

import tessera.api.BadInputException;

/** A host and a port. The host is a name or a literal, and is not resolved here. */
public record Address(String host, int port) {
  public static final String LOOPBACK = "127.0.0.1";
  public static final String EVERY_INTERFACE = "0.0.0.0";
  static final int HIGHEST_PORT = 65_535;

  /** Reads {@code HOST:PORT}, with brackets around an IPv6 literal. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(0, colon));
    boolean bracketed = host.startsWith("[") && host.endsWith("]");
    String bare = bracketed ? host.substring(1, host.length() - 1) : host;
    int port = parsePort(text.substring(colon + 1));
    if (port < 0 || bare.isEmpty() || !bare.chars().allMatch(c -> fitsHost(c, bracketed))) {
      throw new BadInputException("expected HOST:PORT, found \"" + text + "\"");
    }
    return new Address(bare, port);
  }

  /** Reads a host that has no port. An IPv6 literal may have brackets, which are dropped. */
  public static String parseHost(String text) {
    boolean bracketed = text.startsWith("[") && text.endsWith("]");
    String bare = bracketed ? text.substring(1, text.length() - 1) : text;
    boolean ipv6 = bare.indexOf(':') != bare.lastIndexOf(':');
    if (bare.isEmpty() || !bare.chars().allMatch(c -> fitsHost(c, ipv6))) {
      throw new BadInputException("expected a HOST with no port, found \"" + text + "\"");
    }
    return bare;
  }

  private static boolean fitsHost(int character, boolean ipv6) {
    return Character.isLetterOrDigit(character) || (ipv6 ? ".:%" : ".-_").indexOf(character) >= 0;
  }

  private static int parsePort(String text) {
    try {
      int port = Integer.parseInt(text);
      return port <= HIGHEST_PORT ? port : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  public Address withHost(String other) {
    return new Address(other, port);
  }

  public Address withPort(int other) {
    return new Address(host, other);
  }

  /** Whether the host plainly names the loopback interface. */
  public boolean loopback() {
    return host.equals("localhost") || host.equals("::1") || host.matches("127(\\.[0-9]+){1,3}");
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
