package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import org.junit.jupiter.api.Test;

class MachineAddressesTest {
  @Test
  void aNameAndItsNumberAreOneMachine() {
    MachineAddresses machines = new MachineAddresses();

    await().until(() -> machines.areOneMachine("localhost", "127.0.0.1"));
    assertThat(machines.areOneMachine("localhost", "192.0.2.77")).isFalse();
  }
}
