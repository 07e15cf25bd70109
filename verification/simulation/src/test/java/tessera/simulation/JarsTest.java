package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.core.jar.JarStore;
import tessera.core.rpc.Peers;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.spi.Environment;
import tessera.core.task.Ticks;
import tessera.formats.Storage;
import tessera.jobs.counters.Counters;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.spi.Network;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.Socket;
import tessera.testkit.world.World;

/** Where a job's jar is kept, and how often it is sent. */
class JarsTest {
  private static final int WORKERS = 7;
  private static final String JARS = Cluster.STATE + "/jars";

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, WORKERS, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private final byte[] jar = new byte[1_200_000];
  private boolean failing;
  private String checkpoints = "";

  @BeforeEach
  void offer() {
    new Random(1).nextBytes(jar);
    cluster.offer("job", () -> this::declare);
  }

  @Test
  void eachNodeReceivesTheJarOnceAndTheMetadataStoreNever() {
    Map<Machine, Long> sent = new HashMap<>();
    Map<Machine, Long> received = new HashMap<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (frame.remaining() > 100_000) {
              sent.merge(from, (long) frame.remaining(), Long::sum);
              received.merge(to, (long) frame.remaining(), Long::sum);
            }
          }
        });
    Submission job = submit(3);
    job.onRound(5, () -> cluster.workers().get(1).kill());
    await(() -> job.state() == JobState.RUNNING);
    assertThat(cluster.ensemble().metadata().values()).allMatch(value -> value.length < 100_000);
    await(() -> job.state() == JobState.DONE);

    assertThat(job.events()).anyMatch(event -> event.kind().equals("recovery"));
    assertThat(received.values()).hasSize(10).allMatch(bytes -> bytes / jar.length == 1);
    // To the two other controllers, and to one worker.
    assertThat(sent.getOrDefault(leader(), 0L) / jar.length).isLessThanOrEqualTo(3);
    await(() -> holders().isEmpty());
  }

  @Test
  void anAcceptedJobSurvivesTheLossOfEachControllersDiskInTurn() {
    Submission job = submit(WORKERS + 1);
    await(job::accepted);
    List<Machine> order = new ArrayList<>(cluster.controllers());
    order.remove(leader());
    order.addFirst(leader());
    for (Machine controller : order) {
      restartWithEmptyDisk(controller);
      await(() -> holders().size() == 3);
    }
    cluster.addWorker();
    await(() -> job.state() == JobState.DONE);
  }

  @Test
  void aJobIsRefusedUnlessAMajorityCanStoreItsJar() {
    await(() -> cluster.ensemble().leader() != null);
    cluster.controllers().stream()
        .filter(controller -> !controller.equals(leader()))
        .forEach(controller -> controller.disk().health().fill());
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.accepted()).isFalse();
    assertThat(job.failure().orElseThrow().message()).contains("a majority of the controllers");
  }

  @Test
  void aRefusedJarLeavesNothingBehind() {
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (location.startsWith(JARS)) {
              world.eventQueue().after(SECOND / 2, disk.health().fill());
            }
          }
        });
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("No space left");

    await(() -> leader().disk().filesUnder(JARS).isEmpty());
  }

  /** With both full, nobody could lead and say that the jar is no longer in use. */
  @Test
  void aJarThatFitsOnlyOnTheLeadersDiskLeavesTheOthersFreeWhileItsClientWaits() {
    await(() -> cluster.ensemble().leader() != null);
    List<Machine> standbys = standbys();
    List<Machine> attempts = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (standbys.contains(machine) && location.startsWith(JARS)) {
              attempts.add(machine);
              world.eventQueue().after(SECOND / 20, disk.health().fill());
            }
          }
        });
    Submission job = submit(3);
    await(() -> attempts.containsAll(standbys));
    world.eventQueue().runFor(SECOND / 2);

    assertThat(standbys).allMatch(each -> each.disk().filesUnder(JARS).isEmpty());
    await(() -> job.state() == JobState.FAILED);
    assertThat(attempts).hasSizeLessThan(15);
  }

  @Test
  void aJarThatAClientWaitsForIsFetchedBeforeTheOthers() {
    int others = 60;
    world.eventQueue().runFor(5 * SECOND);
    for (int each = 1; each <= others; each++) {
      await(submit("old-" + each, new byte[100 + each], WORKERS + 1)::accepted);
    }
    List<Disk> disks = standbys().stream().map(Machine::disk).toList();
    for (Disk disk : disks) {
      disk.filesUnder(JARS).forEach(disk::lose);
      disk.health().setSlowness(100);
    }
    await(() -> disks.stream().allMatch(disk -> disk.filesUnder(JARS).size() > 1));

    for (int each = 1; each <= 3; each++) {
      await(submit("new-" + each, new byte[1000 + each], WORKERS + 1)::accepted);
    }

    assertThat(disks).allMatch(disk -> disk.filesUnder(JARS).size() < others / 2);
  }

  @Test
  void aStoreFetchesOtherJarsWhileAnOfferedOneIsStillBeingUploaded() {
    await(submit(WORKERS + 1)::accepted);
    String needed = Bytes.sha256(jar);
    String offered = Bytes.sha256(new byte[1]);
    var list = new Message.JarsInUse(1, Map.of(needed, 1L, offered, 1L), List.of(offered));

    Machine follower = startStore(list, leader().address());

    await(() -> follower.disk().filesUnder(JARS).stream().anyMatch(file -> file.contains(needed)));
  }

  @Test
  void aJarThatCannotBeReadDoesNotKeepAnotherFromBeingFetched() {
    assertThat(askedOfASourceThatFindsNothing(List.of("a", "b"), List.of()))
        .startsWith("a", "b", "a", "b");
  }

  @Test
  void anOfferedJarIsAskedForAgainAfterEachOtherThatCannotBeRead() {
    assertThat(askedOfASourceThatFindsNothing(List.of("a", "b", "c", "new"), List.of("new")))
        .startsWith("new", "a", "new", "b", "new", "c");
  }

  /** The digests that a store asks for, in order, if each download fails within two ticks. */
  private List<String> askedOfASourceThatFindsNothing(List<String> digests, List<String> offered) {
    world.eventQueue().runFor(5 * SECOND);
    List<String> asked = new ArrayList<>();
    Network.Receiver receiver =
        new Network.Receiver() {
          @Override
          public void received(Network.Connection from, ByteBuffer frame) {
            if (Frames.decode(frame).message()
                instanceof Message.ClientRequest(long id, Request.ReadJar read)) {
              asked.add(read.digest());
              ByteBuffer reply = Frames.head(new Message.ClientReply(id, new Reply.JarMissing(0)));
              world.eventQueue().after(SECOND / 7, () -> from.send(reply, ByteBuffer.allocate(0)));
            }
          }

          @Override
          public void closed(Network.Connection connection) {}
        };
    Network source = world.addMachine("source").boot().network();
    source.accept(receiver);
    Map<String, Long> since = new TreeMap<>();
    digests.forEach(digest -> since.put(digest, 1L));
    startStore(new Message.JarsInUse(1, since, offered), source.address());
    await(() -> asked.size() >= 6);
    return asked;
  }

  /** A machine with nothing but a jar store, which fetches the list from the source. */
  private Machine startStore(Message.JarsInUse list, String source) {
    Machine machine = world.addMachine("store");
    machine.disk().makeDirectory(Cluster.STATE);
    SimulatedProcess process = machine.boot();
    var environment =
        new Environment(
            process,
            process.network(),
            process.files(),
            process.localDisk(),
            Storage.output(),
            (_, _) -> this::declare);
    process.post(
        () -> {
          Peers peers = new Peers(process, process.network(), (_, _, _) -> {});
          var store =
              new JarStore(environment, Cluster.STATE, peers.requests, _ -> List.of(source));
          store.follow(list);
          Ticks.every(process, store::tick);
        });
    return machine;
  }

  @Test
  void aJarIsReplicatedThoughTheLeadersOwnConnectionsFellSilent() {
    world.eventQueue().runFor(5 * SECOND);
    leader().process().orElseThrow().network().sockets().stream()
        .filter(Socket::wasDialled)
        .forEach(Socket::silence);
    await(submit(3)::accepted);
  }

  @Test
  void aFailedJobKeepsItsJarAndADamagedCopyIsReplaced() {
    failing = true;
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(holders()).hasSize(3);

    leader().disk().corrupt(leader().disk().filesUnder(JARS).getFirst());
    failing = false;
    job.resume();
    await(() -> job.state() == JobState.DONE);
  }

  /** A backup can ask only the leader. */
  @Test
  void aDamagedCopyIsReplacedOnceAClientHasAskedForIt() {
    await(submit(WORKERS + 1)::accepted);
    world.eventQueue().runFor(30 * SECOND);
    String file = leader().disk().filesUnder(JARS).getFirst();
    leader().disk().corrupt(file);

    // The first request finds the leader.
    SimulatedClient client = new SimulatedClient(cluster, "backup", 10 * SECOND);
    client.ask(
        new Request.Describe(),
        _ -> client.ask(new Request.ReadJar(Bytes.sha256(jar), 0), _ -> {}));
    world.eventQueue().runFor(10 * SECOND);

    assertThat(leader().disk().filesUnder(JARS))
        .singleElement()
        .matches(copy -> Arrays.equals(leader().disk().read(copy).orElseThrow(), jar));
  }

  @Test
  void aJarThatEveryControllerHasLostIsRestoredBySubmittingIt() {
    Submission job = submit(WORKERS + 1);
    await(job::accepted);
    cluster.controllers().forEach(this::restartWithEmptyDisk);
    cluster.addWorker();
    await(() -> job.events().toString().contains("submit a job with that jar"));

    new Submission(cluster, job.spec()).submit();
    await(() -> job.state() == JobState.DONE);
  }

  @Test
  void aJarThatEveryControllerHasLostIsCopiedFromTheCheckpointsAndDeletedWithThem() {
    checkpoints = Cluster.CHECKPOINTS;
    Submission job = submit(WORKERS + 1);
    await(job::accepted);
    String incomplete = checkpoints + "/job-1/" + Bytes.sha256(jar) + "-0.jar";
    String foreign = checkpoints + "/job-1/mine.jar";
    world.shared().put(incomplete, new byte[100]);
    world.shared().put(foreign, new byte[100]);
    cluster.controllers().forEach(this::restartWithEmptyDisk);
    cluster.addWorker();
    await(() -> job.state() == JobState.DONE);
    assertThat(world.shared().filesUnder(checkpoints)).containsExactly(foreign);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJarThatTheCheckpointsHaveLostIsSavedThereAgain(boolean damaged) {
    checkpoints = Cluster.CHECKPOINTS;
    Submission job = submit(WORKERS + 1);
    await(job::accepted);
    Disk shared = world.shared();
    List<String> first = shared.filesUnder(checkpoints);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(shared.filesUnder(checkpoints)).hasSize(1).isEqualTo(first);

    first.forEach(damaged ? shared::corrupt : shared::lose);
    world.eventQueue().runFor(120 * SECOND);

    assertThat(shared.filesUnder(checkpoints))
        .singleElement()
        .matches(copy -> Arrays.equals(shared.read(copy).orElseThrow(), jar));
    cluster.controllers().forEach(this::restartWithEmptyDisk);
    cluster.addWorker();
    await(() -> job.state() == JobState.DONE);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(shared.filesUnder(checkpoints)).isEmpty();
  }

  @Test
  void aFailedJobsJarIsSavedInTheCheckpointsAgainToo() {
    checkpoints = Cluster.CHECKPOINTS;
    failing = true;
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    Disk shared = world.shared();
    shared.filesUnder(checkpoints).stream().filter(at -> at.endsWith(".jar")).forEach(shared::lose);
    world.eventQueue().runFor(30 * SECOND);

    cluster.controllers().forEach(this::restartWithEmptyDisk);

    await(() -> holders().size() == 3);
  }

  @Test
  void aFailedJobsJarIsCopiedFromTheCheckpointsToo() {
    checkpoints = Cluster.CHECKPOINTS;
    failing = true;
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    cluster.controllers().forEach(this::restartWithEmptyDisk);
    await(() -> holders().size() == 3);
  }

  @Test
  void aJobWhoseJarIsLostIsNotResumed() {
    failing = true;
    Submission job = submit(3);
    await(() -> job.state() == JobState.FAILED);
    cluster.controllers().forEach(this::restartWithEmptyDisk);
    job.resume();
    await(() -> job.failure().toString().contains("gave up waiting for a controller"));
  }

  @Test
  void aReplacedControllerAnnouncesItselfOnlyOnceItHasTheJar() {
    await(submit(WORKERS + 1)::accepted);
    Machine leader = leader();
    Machine replaced =
        cluster.controllers().stream().filter(each -> !each.equals(leader)).findFirst().get();
    List<Map<String, Long>> announced = new ArrayList<>();
    // The leader's list of jars comes late.
    leader.process().orElseThrow().pause();
    restartWithEmptyDisk(replaced);
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (from.equals(replaced)
                && cluster.controllers().contains(to)
                && Frames.decode(frame.duplicate()).message()
                    instanceof Message.ControllerHeartbeat heartbeat
                && heartbeat.listed()) {
              announced.add(heartbeat.jars());
            }
          }
        });
    world.eventQueue().runFor(SECOND);
    leader.process().orElseThrow().resume();
    await(() -> !announced.isEmpty());

    assertThat(announced.getFirst()).containsKey(Bytes.sha256(jar));
  }

  @Test
  void updatesWaitWhileTheJarIsOnOneControllerOfThree() {
    SimulatedClient client = serve();
    for (Machine standby : standbys()) {
      standby.kill();
      standby.disk().filesUnder(JARS).forEach(standby.disk()::lose);
      world.eventQueue().after(40 * SECOND, standby.disk().health().fill());
      cluster.start(standby);
      world.eventQueue().runFor(5 * SECOND);
    }

    update(client);

    assertThat(holders()).hasSizeGreaterThan(1);
  }

  @Test
  void updatesWaitWhileAJarThatTheCheckpointsHaveLostIsSavedThereAgain() {
    checkpoints = Cluster.CHECKPOINTS;
    SimulatedClient client = serve();
    Disk shared = world.shared();
    String copy =
        shared.filesUnder(checkpoints).stream().filter(at -> at.endsWith(".jar")).findAny().get();
    shared.lose(copy);
    shared.health().stallUnder(checkpoints + "/job-1/" + Bytes.sha256(jar), 30 * SECOND);
    world.eventQueue().runFor(15 * SECOND);

    update(client);

    assertThat(shared.filesUnder(checkpoints)).anyMatch(at -> at.endsWith(".jar"));
  }

  private SimulatedClient serve() {
    cluster.offer("job", Counters::new);
    await(submit(WORKERS)::accepted);
    SimulatedClient client = new SimulatedClient(cluster, "client", 2 * SECOND);
    update(client);
    return client;
  }

  private void update(SimulatedClient client) {
    List<Reply> replies = new ArrayList<>();
    var update =
        new TableRequest.Update(1, 1, new TableRequest.NamedId("id" + world.eventQueue().now()));
    client.ask(ServingCluster.callOf("job", update), replies::add);
    await(() -> !replies.isEmpty());
    assertThat(replies.getFirst()).isInstanceOf(Reply.Served.class);
  }

  private void restartWithEmptyDisk(Machine controller) {
    controller.kill();
    controller.disk().erase();
    cluster.start(controller);
  }

  private Machine leader() {
    return Objects.requireNonNull(cluster.ensemble().leader());
  }

  private List<Machine> standbys() {
    return cluster.controllers().stream().filter(each -> !each.equals(leader())).toList();
  }

  private List<Machine> holders() {
    return cluster.controllers().stream()
        .filter(each -> each.disk().filesUnder(JARS).stream().anyMatch(at -> at.contains("-")))
        .toList();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 120 * SECOND)).isTrue();
  }

  private Submission submit(int minWorkers) {
    world.eventQueue().runFor(5 * SECOND);
    return submit("job", jar, minWorkers);
  }

  private Submission submit(String name, byte[] content, int minWorkers) {
    Submission job =
        new Submission(
            cluster,
            new JobSpec(name, 1, "job", content, List.of(), "/", minWorkers, 1, checkpoints, 0, 0));
    job.submit();
    return job;
  }

  private Program declare(Tables tables, Options options) {
    Kernel<Codec.Nothing> idle = tables.kernel("idle", _ -> {});
    return controller -> {
      for (int round = 0; round < 50; round++) {
        controller.round(idle);
      }
      if (failing) {
        throw new IllegalStateException("a bug");
      }
    };
  }
}
