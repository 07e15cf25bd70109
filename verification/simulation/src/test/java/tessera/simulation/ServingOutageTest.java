package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.testkit.world.Machine;

class ServingOutageTest extends ServingCluster {
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void outageInWhichEveryMachineRestartedCountsAsLostAndIdleTimeDoesNot(int idleSeconds) {
    serveWithInput(ServingCluster::onGraph);
    world.eventQueue().runFor(idleSeconds * SECOND);
    long began = world.eventQueue().now();
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(60 * SECOND);
    cluster.machines().forEach(cluster::start);

    assertThat(get("job")).isEqualTo(100);
    double stalled = (double) (world.eventQueue().now() - began) / SECOND;
    assertThat(watch("job").events())
        .filteredOn(event -> event.kind().equals("recovery"))
        .map(event -> Double.parseDouble(event.get("lost_seconds").orElseThrow()))
        .singleElement()
        .satisfies(seconds -> assertThat(seconds).isBetween(stalled - 2, stalled + 2));
  }
}
