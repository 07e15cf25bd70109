package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.core.store.Manifest;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.SavedMeansDurable;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** An update is acknowledged on three disks, whichever workers are silent or leaving. */
public class ThreeDisksTest extends ServingCluster {
  private static final long JOB_BYTES = 2L << 30;
  private static final String FILES = Cluster.STATE + "/checkpoint-files";

  private final List<Reply> replies = new ArrayList<>();
  private int updates;

  public ThreeDisksTest() {
    super(1, _ -> {});
  }

  @Test
  public void updateThatIsAcknowledgedWhileAWorkerIsCutOffSurvivesBothOtherDisks() {
    var _ = new SavedMeansDurable(cluster, new Damage());
    serve(spec(3));
    Runnable heal = world.cut((from, to) -> from.equals(worker(2)) != to.equals(worker(2)));
    world.eventQueue().runFor(60 * SECOND);
    update();

    replaceDisks(worker(0), worker(1));
    heal.run();

    assertThat(get("job")).isEqualTo(updates);
  }

  @Test
  void storeTakesTheThirdCopyAtOnce() {
    serve(spec(3).withStore(World.SHARED + "/store"));
    worker(2).kill();

    sendUpdate();
    world.eventQueue().runFor(8 * SECOND);

    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
    assertThat(cluster.controllers().getFirst().disk().filesUnder(FILES)).isEmpty();
    replaceDisks(worker(0), worker(1));
    assertThat(get("job")).isEqualTo(updates);
  }

  @Test
  void jobDoesNotTurnToItsStoreWhileTheLastHolderMayBeDiallingARestartedController() {
    serve(spec(3).withStore(World.SHARED + "/store"));
    world.eventQueue().runFor(2 * SECOND);
    List<Manifest.SavedFile> recorded = new ArrayList<>();
    onCheckpoint(manifest -> recorded.addAll(manifest.files()));
    cluster.machines().forEach(Machine::kill);
    replaceDisks(worker(0), worker(2));
    cluster.controllers().forEach(cluster::start);
    world.eventQueue().runFor(25 * SECOND);

    cluster.start(worker(1));

    assertThat(get("job")).isEqualTo(updates);
    assertThat(recorded).isNotEmpty().noneMatch(Manifest.SavedFile::isShared);
  }

  @Test
  void deadWorkerCountsUnderAnyLeaderUntilItIsDrained() {
    serve(spec(3));
    worker(2).kill();
    world.eventQueue().runFor(60 * SECOND);
    cluster.controllers().forEach(Machine::kill);
    cluster.controllers().forEach(cluster::start);
    update();
    assertThat(newestHolders()).hasSize(3);

    assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);

    update();
    assertThat(newestHolders()).containsExactlyInAnyOrder("worker-0", "worker-1");
  }

  @Test
  void drainOfADeadWorkerCanBeRepeatedUnderAnyLeader() {
    serve(spec(3));
    worker(2).kill();
    world.eventQueue().runFor(60 * SECOND);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);
    }
    restart();
    assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);
    assertThat(ask(new Request.Drain("worker-3"))).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void jobThatWaitsForTheOnlyHolderReportsEachBadCopyOnce() {
    serve(spec(3));
    worker(2).kill();
    replaceDisks(worker(0), worker(1));
    world.eventQueue().runFor(120 * SECOND);

    assertThat(watch("job").events())
        .filteredOn(event -> event.kind().equals("bad_copy"))
        .map(event -> List.of(event.get("file"), event.get("holder")))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void drainOfASilentWorkerWaitsWhileItMayHaveAnOnlyCopy() {
    serve(spec(3));
    List<Machine> holders = List.copyOf(cluster.workers());
    holders.forEach(Machine::kill);
    cluster.addWorker();
    world.eventQueue().runFor(60 * SECOND);

    client.ask(new Request.Drain("worker-2"), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();

    holders.subList(0, 2).forEach(cluster::start);
    assertThat(get("job")).isEqualTo(updates);
  }

  @Test
  void copyOnAWorkerWhoseDrainHasJustReturnedDoesNotCount() {
    cluster.addWorker(JOB_BYTES / 2);
    start(spec(1));
    List<String> holders = new ArrayList<>();
    List<Reply> drains = new ArrayList<>();
    world.addObserver(
        new Observer() {
          private boolean asked;

          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (machine.equals(worker(1)) && location.startsWith(FILES) && !asked) {
              asked = true;
              disk.health().stall(SECOND);
              client.ask(new Request.Drain(cluster.nameOf(machine)), drains::add);
            }
          }
        });
    onCheckpoint(
        manifest ->
            manifest.files().stream()
                .filter(_ -> !drains.isEmpty())
                .forEach(file -> holders.addAll(file.holders())));
    // The writer then puts its file on the worker outside the job.
    Runnable freeSpace = worker(0).disk().health().fill();

    sendUpdate();
    await(() -> !drains.isEmpty());
    world.eventQueue().runFor(5 * SECOND);
    freeSpace.run();
    await(() -> !replies.isEmpty());

    assertThat(drains).containsExactly(new Reply.Accepted());
    assertThat(holders).isNotEmpty().doesNotContain("worker-1");
  }

  private static JobSpec spec(int workers) {
    return new JobSpec(
        "job", 1, "job", new byte[0], List.of(), World.SHARED, workers, 1, "", 3, JOB_BYTES);
  }

  private void serve(JobSpec spec) {
    start(spec);
    update();
  }

  private void start(JobSpec spec) {
    IntStream.range(1, spec.minWorkers()).forEach(_ -> cluster.addWorker());
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    world.eventQueue().runFor(2 * SECOND);
    submit(spec);
  }

  private void update() {
    assertThat(ask(nextUpdate())).isInstanceOf(Reply.Served.class);
  }

  private void sendUpdate() {
    client.ask(nextUpdate(), replies::add);
  }

  private Request nextUpdate() {
    return callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("id" + updates++)));
  }

  private void onCheckpoint(Consumer<Manifest> action) {
    world.addObserver(
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            puts.forEach(
                (key, value) -> {
                  if (key.startsWith("checkpoint-")) {
                    action.accept(Wire.decode(Manifest.class, value));
                  }
                });
          }
        });
  }

  private List<String> newestHolders() {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("checkpoint-"))
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
        .max(Comparator.comparingLong(file -> file.name().checkpoint()))
        .orElseThrow()
        .holders();
  }

  private void replaceDisks(Machine... workers) {
    for (Machine worker : workers) {
      worker.kill();
      worker.disk().erase();
      cluster.start(worker);
    }
  }

  private Machine worker(int number) {
    return cluster.workers().get(number);
  }
}
