package tessera.frontier;

import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Options;

/** Where crawlers reach a frontier: on loopback, or with TLS on every interface. */
public record Endpoint(int port, Optional<Tls> tls) {
  /**
   * PEM files, at the same paths on every controller.
   *
   * @param clients the authority that crawlers' certificates must come from, or empty to admit
   *     anyone
   */
  public record Tls(String certificate, String key, Optional<String> clients) {}

  public static Endpoint from(Options options) {
    options.describe("--port", "The gRPC port, on loopback unless TLS is set up.");
    options.describe("--tls-certificate", "The server's certificate chain, in PEM.");
    options.describe("--tls-key", "Its private key, in PEM.");
    options.describe("--tls-clients", "The authorities of clients' certificates, in PEM.");
    options.describe("--allow-any-client", "With TLS, requires no certificate of clients.");
    int port = (int) options.integer("--port", 1, 65_535);
    Optional<String> certificate = options.optionalLocation("--tls-certificate");
    Optional<String> key = options.optionalLocation("--tls-key");
    Optional<String> clients = options.optionalLocation("--tls-clients");
    // Admits crawlers that have no certificate; no gain in speed was measured. Off because anyone
    // who reaches the port can then read and delete URLs. Turn it on only behind a firewall. It has
    // no journal entry of its own; journal/decisions/client-limits.md says what any admitted client
    // can do.
    boolean anyClient = options.flag("--allow-any-client");
    if (certificate.isEmpty() && key.isEmpty() && clients.isEmpty() && !anyClient) {
      return new Endpoint(port, Optional.empty());
    }
    if (certificate.isEmpty() || key.isEmpty()) {
      throw new BadInputException("TLS needs both --tls-certificate and --tls-key");
    }
    if (clients.isEmpty() && !anyClient) {
      throw new BadInputException(
          "with TLS the frontier listens on every interface; give --tls-clients FILE to require client"
              + " certificates, or --allow-any-client to let anyone read and change it");
    }
    if (clients.isPresent() && anyClient) {
      throw new BadInputException("give either --tls-clients or --allow-any-client, not both");
    }
    return new Endpoint(port, Optional.of(new Tls(certificate.get(), key.get(), clients)));
  }
}
