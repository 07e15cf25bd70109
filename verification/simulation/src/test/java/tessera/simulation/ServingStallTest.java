package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.protocol.Event;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.world.World;

/** What a serving job reports of the time for which its clients waited. */
class ServingStallTest extends ServingCluster {
  ServingStallTest() {
    super(4, _ -> {});
  }

  @Test
  void lostSecondsIncludeTheWaitForARepair() {
    serve(
        (tables, _) -> {
          serveCounts(tables);
          return Controller::serveForever;
        },
        List.of());
    ask(
        new Request.Call(
            "job",
            ServedTable.serviceName("counts"),
            LongStream.range(2, 60_000).mapToObj(ServingStallTest::updateOf).toList()));
    cluster.workers().forEach(worker -> worker.setBandwidth(250_000));
    long killed = world.eventQueue().now();

    // It holds copies but owns no partition, so there is more to repair than to restore.
    cluster.workers().getLast().kill();
    call("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("later")));

    double stall = (world.eventQueue().now() - killed) / (double) SECOND;
    world.eventQueue().runFor(SECOND);
    Event recovery =
        watch("job").events().stream()
            .filter(event -> event.kind().equals("recovery"))
            .findFirst()
            .orElseThrow();
    assertThat(secondsOf(recovery, "seconds")).as("until rounds ran").isLessThan(stall - 2);
    assertThat(secondsOf(recovery, "lost_seconds")).isCloseTo(stall, within(1.0));
  }

  @Test
  void lostSecondsIncludeAllOfALongRepairThatAdvances() {
    try (var counters = new CountersCluster(1, 1, 4, 24_000)) {
      // Too little room for fourth copies.
      counters.cluster.workers().forEach(it -> it.disk().health().setFreeBytes(200 << 20));
      counters.bePatient();
      counters.update(90);
      counters.cluster.workers().forEach(it -> it.setBandwidth(200_000));

      counters.worker(3).kill();
      double stall = counters.secondsOf(() -> counters.update(1));

      counters.runFor(1);
      Event recovery =
          ((Reply.Progress) counters.ask(new Request.Watch("job", 0)))
              .events().stream()
                  .filter(it -> it.kind().equals("recovery"))
                  .findFirst()
                  .orElseThrow();
      assertThat(secondsOf(recovery, "seconds")).as("until rounds ran").isLessThan(stall - 25);
      assertThat(secondsOf(recovery, "lost_seconds")).isCloseTo(stall, within(2.0));
    }
  }

  @Test
  void lostSecondsIncludeTheWaitForTheFirstUpdateToBeSaved() {
    String store = World.SHARED + "/store";
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    submit(spec(List.of()).withStore(store));
    call("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("first")));
    long killed = world.eventQueue().now();

    cluster.workers().getFirst().kill();
    world.shared().health().stallUnder(store, 7 * SECOND);
    call("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("later")));

    double stall = (world.eventQueue().now() - killed) / (double) SECOND;
    world.eventQueue().runFor(SECOND);
    assertThat(watch("job").events())
        .filteredOn(event -> event.kind().equals("recovery"))
        .map(event -> secondsOf(event, "lost_seconds"))
        .singleElement()
        .satisfies(lost -> assertThat(lost).isGreaterThan(5).isCloseTo(stall, within(1.0)));
  }

  private static byte[] updateOf(long key) {
    var id = new TableRequest.NamedId("id-" + key);
    return TableRequest.CODEC.encode(new TableRequest.Update(key, Partitioner.mix(key), id));
  }

  private static double secondsOf(Event event, String field) {
    return Double.parseDouble(event.get(field).orElseThrow());
  }
}
