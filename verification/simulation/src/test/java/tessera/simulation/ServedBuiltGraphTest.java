package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.GraphInput;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

/** A serving job keeps a graph that it has built, and the updates to a table on its vertices. */
class ServedBuiltGraphTest extends ServingCluster {
  private static final int PAGES = 100;

  private boolean holdsReplay;

  ServedBuiltGraphTest() {
    super(5, _ -> {});
  }

  @Test
  void graphAndUpdatesSurviveTwoLostDisksAndARestart() {
    serve(this::onRing, List.of());

    for (Machine worker : cluster.workers().subList(0, 2)) {
      worker.kill();
      worker.disk().erase();
    }
    requireIntact("job");
    restart();
    requireIntact("job");
  }

  /** Until the replay has reached the build, the table is only segments that wait for its keys. */
  @Test
  void filesThatAreLostBeforeTheGraphIsAttachedAreSavedAgain() {
    Submission job = serve(this::onRing, List.of());
    holdsReplay = true;
    restart();
    await(() -> job.events().stream().anyMatch(event -> event.kind().equals("recovery")));

    List<String> lost = savedFiles();
    cluster.workers().forEach(each -> lost.forEach(each.disk()::lose));
    world.eventQueue().runFor(20 * SECOND);

    assertThat(savedFiles()).isNotEmpty().doesNotContainAnyElementsOf(lost);
    cluster.machines().forEach(Machine::cutPower);
    holdsReplay = false;
    cluster.machines().forEach(cluster::start);
    requireIntact("job");
  }

  private List<String> savedFiles() {
    return cluster.workers().stream()
        .flatMap(each -> each.disk().filesUnder(Cluster.STATE + "/checkpoint-files").stream())
        .distinct()
        .toList();
  }

  @Test
  void backupHasGraphAndUpdates() {
    serve(this::onRing, List.of());
    terminal.backUp();

    terminal.restore(Optional.empty());

    requireIntact("copy");
  }

  /** The job looks at its graph between any two calls. */
  private void requireIntact(String job) {
    assertThat(valueOf(job, 1)).isEqualTo(100);
    assertThat(valueOf(job, 2)).isZero();
    assertThat(valueOf(job, 1)).isEqualTo(100);
  }

  private Program onRing(Tables tables, Options options) {
    var ring = BuiltGraph.declare(tables, "ring", BuiltGraph.Edges.of(GraphInput.Use.FOLLOW));
    LongTable counts = tables.longs("counts", ring.graph().vertices(), Merge.sum());
    ServedTable.declare(tables, counts);
    var hash = tables.longAggregate("hash", Merge.sum());
    var add =
        tables.kernel(
            "add",
            partition -> {
              for (int page = 0; partition.index() == 0 && page < PAGES; page++) {
                ring.builder(partition).addEdge(page, (page + 1) % PAGES);
              }
            });
    var look =
        tables.kernel(
            "look",
            partition ->
                partition
                    .of(ring.graph())
                    .forEachVertex(
                        page ->
                            page.forEachEdge(
                                (target, _) -> partition.update(hash, hashOf(page.id(), target)))));
    long whole = LongStream.range(0, PAGES).map(page -> hashOf(page, (page + 1) % PAGES)).sum();
    return controller -> {
      while (holdsReplay) {
        world.compute();
      }
      controller.round(add);
      ring.build(controller);
      controller.loop(
          Codec.NOTHING,
          Codec.Nothing.NOTHING,
          _ -> true,
          nothing -> {
            controller.serve();
            controller.round(look);
            assertThat(controller.get(hash)).isEqualTo(whole);
            return nothing;
          });
    };
  }

  private static long hashOf(long source, long target) {
    return Partitioner.mix(source * PAGES + target) >>> 24;
  }
}
