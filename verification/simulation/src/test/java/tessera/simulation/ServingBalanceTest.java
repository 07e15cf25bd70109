package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.ServedTable;
import tessera.api.Service;
import tessera.api.TableRequest;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.World;

/** A serving job gives a slow worker less, if its clients wait for that one. */
class ServingBalanceTest extends ServingCluster {
  private static final int WORKERS = 6;
  private static final int KEYS = 400;

  private double slowness = 1;
  private int calls;

  ServingBalanceTest() {
    super(WORKERS, _ -> {});
  }

  @Test
  void workerAtHalfSpeedGetsLessAndKeepsItAndNoUpdateIsLost() {
    Submission job = start();
    double even = secondsACall(20, 0);
    slowness = 2;
    secondsACall(100, 0);
    List<Event> moves = movesOf(job);

    assertThat(secondsACall(400, 0)).isLessThan(1.3 * even);
    assertThat(moves).hasSizeBetween(1, 2);
    assertThat(movesOf(job)).isEqualTo(moves);
    assertThat(List.of(valueOf("job", 0), valueOf("job", KEYS - 1))).containsOnly((long) calls);
  }

  @Test
  void nothingMovesOnEvenWorkersOrWhileCallsAreFew() {
    Submission job = start();
    secondsACall(200, 0);
    slowness = 2;
    secondsACall(50, 5 * SECOND);

    assertThat(movesOf(job)).isEmpty();
  }

  private Submission start() {
    Job counting =
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        };
    cluster.offer(
        "job",
        () ->
            Interception.of(
                counting,
                (method, arguments) -> {
                  if (method.equals("service")) {
                    arguments[5] = slowed((Service.Handler<?, ?>) arguments[5]);
                  }
                }));
    return submit(
        new JobSpec(
            "job", 1, "job", new byte[0], List.of(), World.SHARED, WORKERS, 1, "", 8 * WORKERS, 0));
  }

  /** The slow machine has a slow clock, so only its rounds show it. */
  private <Q, R> Service.Handler<Q, R> slowed(Service.Handler<Q, R> handler) {
    return (partition, requests) -> {
      boolean slow = world.currentMachine().equals(cluster.workers().get(2));
      world.compute((long) (30 * MILLISECOND * (slow ? slowness : 1)));
      return handler.handle(partition, requests);
    };
  }

  /** Each call adds 1 to every key. */
  private double secondsACall(int count, long pauseNanos) {
    long began = world.eventQueue().now();
    for (int end = calls + count; calls < end; calls++) {
      List<byte[]> updates =
          LongStream.range(0, KEYS)
              .mapToObj(
                  key ->
                      new TableRequest.Update(key, 1, new TableRequest.NamedId(calls + "/" + key)))
              .map(TableRequest.CODEC::encode)
              .toList();
      assertThat(ask(new Request.Call("job", ServedTable.serviceName("counts"), updates)))
          .isInstanceOf(Reply.Served.class);
      world.eventQueue().runFor(pauseNanos);
    }
    return (double) (world.eventQueue().now() - began) / SECOND / count;
  }

  private static List<Event> movesOf(Submission job) {
    return job.events().stream().filter(event -> event.kind().equals("moved")).toList();
  }
}
