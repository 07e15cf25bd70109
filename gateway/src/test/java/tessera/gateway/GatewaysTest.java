package tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.engine.wire.JobSpec;
import tessera.jobs.frontier.Endpoint;

class GatewaysTest {
  @Test
  void onlyTheBundledFrontierIsServed() {
    assertThat(Gateways.endpointOf(spec("frontier", new byte[0], "--port=7071")))
        .contains(new Endpoint(7071, Optional.empty()));
    assertThat(Gateways.endpointOf(spec("frontier", new byte[1]))).isEmpty();
    assertThat(Gateways.endpointOf(spec("counters", new byte[0]))).isEmpty();
  }

  private static JobSpec spec(String code, byte[] jar, String... arguments) {
    return new JobSpec("frontier", 1, code, jar, List.of(arguments), "/", 1, 0, "", 0);
  }
}
