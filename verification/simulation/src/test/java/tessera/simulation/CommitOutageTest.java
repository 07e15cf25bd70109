package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessera.testkit.world.EventQueue.SECOND;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.World;

class CommitOutageTest extends CountingCluster {
  @Tag("known-bug")
  @Test
  void commitWaitsForAnOutageAsLongAsARoundWould() {
    Submission job = submit(counting(0));
    await(() -> world.shared().read(World.SHARED + "/out/part-00000").isPresent());
    world.eventQueue().after(60 * SECOND, world.shared().health().takeDown());
    await(() -> job.state().stopped());

    assertThrows(AssertionError.class, () -> assertThat(job.state()).isEqualTo(JobState.DONE));
    world.eventQueue().runFor(60 * SECOND);
    job.resume();
    requireExact(job);
  }
}
