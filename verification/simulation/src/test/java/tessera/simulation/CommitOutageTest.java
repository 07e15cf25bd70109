package tessera.simulation;

import static tessera.testkit.world.EventQueue.SECOND;

import org.junit.jupiter.api.Test;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.World;

class CommitOutageTest extends CountingCluster {

  @Test
  void commitWaitsForAnOutageAsLongAsARoundWould() {
    Submission job = submit(counting(0));
    await(() -> world.shared().read(World.SHARED + "/out/part-00000").isPresent());
    world.eventQueue().after(60 * SECOND, world.shared().health().takeDown());
    requireExact(job);
  }
}
