package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

/** One of three workers reaches the leader, but not the other two. */
class ServingAfterCutsTest extends ServingCluster {
  private final Machine alone = cluster.workers().getLast();

  @Test
  void tryingTheWorkerAgainDoesNotThrowAwayTheCopyThatItIsMaking() {
    Submission job = serveAndCut();
    // Its suspension ends meanwhile.
    alone.disk().health().stallUnder("/state/checkpoint-files", 15 * SECOND);

    updateAllPartitions();

    assertThat(job.events()).filteredOn(event -> event.kind().equals("fault")).hasSize(1);
  }

  @Test
  void onlyTheFirstCopyWaitsForHoldersThatAreOutOfReach() {
    serveAndCut();
    long began = world.eventQueue().now();

    updateAllPartitions();

    assertThat(world.eventQueue().now() - began)
        .as("the manual's 8 s to leave it out, and 15 s for its first copy")
        .isLessThan(25 * SECOND);
  }

  private Submission serveAndCut() {
    Submission job =
        serve(
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            },
            List.of());
    var _ =
        world.cut(
            (a, b) ->
                cluster.isWorker(a) && cluster.isWorker(b) && a.equals(alone) != b.equals(alone));
    return job;
  }

  private void updateAllPartitions() {
    List<byte[]> updates =
        IntStream.range(0, 30)
            .mapToObj(
                key -> new TableRequest.Update(key, 1, new TableRequest.NamedId("key " + key)))
            .map(TableRequest.CODEC::encode)
            .toList();
    assertThat(ask(new Request.Call("job", ServedTable.serviceName("counts"), updates)))
        .isInstanceOf(Reply.Served.class);
  }
}
