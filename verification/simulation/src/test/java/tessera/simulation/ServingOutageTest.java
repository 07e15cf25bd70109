package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.testkit.world.Machine;

/** Passes only while its bug shows. */
@Tag("known-bug")
class ServingOutageTest extends ServingCluster {
  @Test
  void outageInWhichEveryMachineRestartedCountsAsLost() {
    serveWithInput(ServingCluster::onGraph);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(60 * SECOND);
    cluster.machines().forEach(cluster::start);

    assertThat(get("job")).isEqualTo(100);
    assertThat(watch("job").events())
        .filteredOn(event -> event.kind().equals("recovery"))
        .map(event -> Double.parseDouble(event.get("lost_seconds").orElseThrow()))
        .singleElement()
        .satisfies(seconds -> assertThat(seconds).as("the bug shows").isLessThan(60));
  }
}
