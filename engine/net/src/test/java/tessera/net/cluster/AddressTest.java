package tessera.net.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;

class AddressTest {
  @ParameterizedTest
  @ValueSource(strings = {"a-1.example", "10.0.0.3", "::", "[::1]", "fe80::1%eth0"})
  void aHostThatIsAcceptedMakesAnAddressThatOthersCanRead(String host) {
    Address address = new Address(Address.parseHost(host), 7400);

    assertThat(Address.parse(address.toString())).isEqualTo(address);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a:7400", "[::1]:7400", "http://a", "a b", "[]"})
  void whatIsMoreOrLessThanAHostIsRefused(String text) {
    assertThatThrownBy(() -> Address.parseHost(text)).isInstanceOf(BadInputException.class);
  }
}
