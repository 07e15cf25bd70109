package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.frontier.Endpoint;

class EndpointTest {
  private static final String SERVER = "--port 1 --tls-certificate c.pem --tls-key k.pem";

  @Test
  void listeningOnEveryInterfaceWithoutClientCertificatesTakesAnOption() {
    assertThatThrownBy(() -> parse(SERVER))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("--tls-clients", "--allow-any-client");
    assertThat(parse(SERVER + " --allow-any-client").tls().orElseThrow().clients()).isEmpty();
    assertThat(parse(SERVER + " --tls-clients a.pem").tls().orElseThrow().clients()).isPresent();
  }

  @Test
  void optionsThatContradictEachOtherAreRefused() {
    assertThatThrownBy(() -> parse(SERVER + " --tls-clients a.pem --allow-any-client"))
        .hasMessageContaining("not both");
    assertThatThrownBy(() -> parse("--port 1 --allow-any-client"))
        .hasMessageContaining("--tls-certificate");
  }

  private static Endpoint parse(String options) {
    return Endpoint.from(new Arguments(List.of(options.split(" ")), "/"));
  }
}
