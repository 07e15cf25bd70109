package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.protocol.Reply;
import tessera.testkit.world.Machine;

/** A serving job without a store, which is being updated while too many workers leave to go on. */
class ServingUnderNoticeTest extends ServingCluster {
  private static final int WORKERS = 7;
  private static final int KEYS = 8;

  private long sent;
  private long acknowledged;
  private int gone;

  ServingUnderNoticeTest() {
    super(WORKERS, _ -> {});
  }

  /** The last of them is a replacement. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, WORKERS})
  void oneWorkerThatStaysOrComesInTimeHasEveryUpdate(int staying) {
    world.eventQueue().runFor(SECOND);
    serve(
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
    keepUpdating();
    await(() -> acknowledged >= KEYS);

    // So that the leader learns of all at once.
    var leader = cluster.controllers().getFirst().process().orElseThrow();
    leader.pause();
    world.eventQueue().after(SECOND / 2, leader::resume);
    List<Machine> leavers =
        IntStream.range(0, WORKERS)
            .filter(each -> each != staying)
            .mapToObj(cluster.workers()::get)
            .toList();
    for (Machine worker : leavers) {
      cluster.giveNotice(
          worker,
          Duration.ofSeconds(10),
          _ -> {
            gone++;
            CountingCluster.takeAway(worker);
          });
    }
    if (staying == WORKERS) {
      world.eventQueue().after(3 * SECOND, cluster::addWorker);
    }
    await(() -> gone == leavers.size());
    cluster.addWorker();
    cluster.addWorker();

    await(() -> acknowledged == sent);
    assertThat(LongStream.range(0, KEYS).map(key -> valueOf("job", key)).sum())
        .isEqualTo(100 + sent);
  }

  private void keepUpdating() {
    sent++;
    var update = new TableRequest.Update(sent % KEYS, 1, new TableRequest.NamedId("u" + sent));
    client.ask(
        callOf("job", update),
        reply -> {
          acknowledged += reply instanceof Reply.Served ? 1 : 0;
          if (gone < WORKERS - 1) {
            keepUpdating();
          }
        });
  }
}
