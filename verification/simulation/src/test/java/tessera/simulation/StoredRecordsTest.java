package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.Tables;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** The leader keeps the records in the store readable, and shows nothing that they lack. */
class StoredRecordsTest extends ServingCluster {
  private static final String STORE = World.SHARED + "/store";
  private static final String RECORDS = STORE + "/records";
  private static final byte[] JAR = {1, 2, 3, 4, 5, 6, 7, 8};

  private final List<Reply> replies = new ArrayList<>();
  private final List<Long> versionsRead = new ArrayList<>();

  @BeforeEach
  void giveStore() {
    cluster.setDefaultStore(STORE);
    cluster.offer("job", Counters::new);
    cluster.offer("publisher", () -> (tables, _) -> publisher(tables));
    cluster.offer("follower", () -> (tables, _) -> follower(tables));
    cluster.offer("reader", () -> (tables, _) -> reader(tables));
    world.eventQueue().runFor(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jarThatIsLostOrDamagedIsWrittenAgain(boolean damaged) {
    serveCounters();
    String jar = only(".*/jars/.*");
    if (damaged) {
      flipABit(jar);
    } else {
      world.shared().lose(jar);
    }

    world.eventQueue().runFor(15 * SECOND);

    assertThat(world.shared().read(only(".*/jars/.*")).orElseThrow()).isEqualTo(JAR);
  }

  @Test
  void largeJarIsReadBackWithoutHoldingUpUpdates() {
    byte[] large = new byte[200_000];
    submit(spec(List.of()).withStore(STORE).withJar(large));
    add(-1);
    String jar = only(".*/jars/.*");
    flipABit(jar);
    world.shared().health().stallUnder(jar, 40 * SECOND);

    for (int second = 0; second < 25; second++) {
      client.ask(adding(second), replies::add);
      world.eventQueue().runFor(SECOND);
    }

    assertThat(replies).hasSize(25);
    world.eventQueue().runFor(40 * SECOND);
    assertThat(world.shared().read(jar).orElseThrow()).isEqualTo(large);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 100})
  void logWithADamagedFileIsReplaced(int index) {
    serveCounters();
    for (int update = 0; update < index; update++) {
      add(update);
    }
    String file = only(".*/\\w{16}/%016x-\\w{16}".formatted(index));
    flipABit(file);

    world.eventQueue().runFor((15 + index) * SECOND);

    assertThat(world.shared().exists(file)).isFalse();
    assertThat(only(".*/0{16}-\\w{16}")).isNotEmpty();
  }

  @Test
  void intactLogIsKept() {
    serveCounters();
    String snapshot = only(".*/0{16}-\\w{16}");

    world.eventQueue().runFor(600 * SECOND);

    assertThat(only(".*/0{16}-\\w{16}")).isEqualTo(snapshot);
  }

  @Test
  void requestThatNeverReturnsIsGivenUp() {
    serveCounters();
    world.shared().health().stallUnder(RECORDS, 100_000 * SECOND);
    client.ask(adding(1), replies::add);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(replies).isEmpty();

    world.shared().health().stallUnder(RECORDS, 0);

    await(() -> !replies.isEmpty());
    assertThat(get("job")).isEqualTo(2);
  }

  @Test
  void followerReadsNoVersionThatTheStoreHasReplaced() {
    awaitDone(publish());
    submit(specOf("follower", "follower"));
    assertThat(followedVersion()).isEqualTo(1);
    awaitDone(publish());
    awaitDone(publish());

    rollBackWhileTheStoreIsReadOnly(3);
    client.ask(askingTheFollower(), replies::add);
    world.eventQueue().runFor(5 * SECOND);
    leader().allowSharedWrites();

    await(() -> !replies.isEmpty());
    assertThat(versionIn(replies.getFirst())).isGreaterThanOrEqualTo(3);
  }

  @Test
  void followerThatHasTheStoresLastVersionGoesOnWhileAChangeWaits() {
    awaitDone(publish());
    awaitDone(publish());
    submit(specOf("follower", "follower"));
    assertThat(followedVersion()).isEqualTo(2);

    rollBackWhileTheStoreIsReadOnly(2);

    assertThat(call("follower", new TableRequest.Get(1))).isEqualTo(new TableReply.Absent());
    leader().allowSharedWrites();
    ask(new Request.DescribeTable("table"));
    assertThat(followedVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobIsNotListedAsDoneBeforeTheStoreHasItsPublication(boolean newLeader) {
    awaitDone(publish());
    byte[] names = cluster.ensemble().metadata().get("table-names");
    var _ = publish();
    await(() -> !Arrays.equals(names, cluster.ensemble().metadata().get("table-names")));
    leader().refuseSharedWrites();
    world.eventQueue().runFor(25 * SECOND);
    if (newLeader) {
      cluster.ensemble().depose(0);
    }

    assertThat(states()).containsExactlyInAnyOrder(JobState.DONE, JobState.RUNNING);

    leader().allowSharedWrites();
    ask(new Request.DescribeTable("table"));
    assertThat(states()).containsExactly(JobState.DONE, JobState.DONE);
  }

  @Test
  void jobWithAnotherStoreReadsNoVersionThatTheClustersStoreLacks() {
    awaitDone(publish());
    awaitDone(publish());
    rollBackWhileTheStoreIsReadOnly(2);

    Submission reader = submit(specOf("reader", "reader").withStore(""));
    world.eventQueue().runFor(20 * SECOND);
    assertThat(versionsRead).isEmpty();

    leader().allowSharedWrites();
    awaitDone(reader);
    assertThat(versionsRead).containsOnly(3L);
  }

  @Test
  void clusterThatMayHaveBeenReplacedGivesANewJobNoVersion() {
    awaitDone(publish());
    Runnable back = world.shared().health().takeDown();
    world.eventQueue().runFor(40 * SECOND);

    client.ask(new Request.Submit(specOf("reader", "reader").withStore("")), replies::add);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(versionsRead).isEmpty();

    back.run();
    await(() -> !versionsRead.isEmpty());
  }

  @Test
  void submitterIsToldIfTheStoreFailsJustAsItsJobIsRecorded() {
    awaitDone(publish());
    int before = jobsRecorded();
    var patient = new SimulatedClient(cluster, "patient", 1000 * SECOND);
    patient.ask(new Request.Submit(spec(List.of()).withStore(STORE)), replies::add);
    await(() -> jobsRecorded() > before);
    leader().refuseSharedWrites();

    await(() -> !replies.isEmpty());

    assertThat(replies.getFirst())
        .isInstanceOf(Reply.OutcomeUnknown.class)
        .asString()
        .contains("job runs", "cannot keep its records");
  }

  private int jobsRecorded() {
    return (int)
        cluster.ensemble().metadata().keySet().stream()
            .filter(key -> key.matches("job-\\d+"))
            .count();
  }

  private void serveCounters() {
    submit(spec(List.of()).withStore(STORE).withJar(JAR));
    add(-1);
  }

  private void add(int id) {
    assertThat(ask(adding(id))).isInstanceOf(Reply.Served.class);
  }

  private static Request.Call adding(int id) {
    return callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("id" + id)));
  }

  private String only(String pattern) {
    List<String> files =
        world.shared().filesUnder(RECORDS).stream().filter(it -> it.matches(pattern)).toList();
    assertThat(files).hasSize(1);
    return files.getFirst();
  }

  private void flipABit(String file) {
    byte[] bytes = world.shared().read(file).orElseThrow().clone();
    bytes[bytes.length / 2] ^= 1;
    world.shared().editKeepingVersion(file, bytes);
  }

  private void rollBackWhileTheStoreIsReadOnly(long live) {
    leader().refuseSharedWrites();
    client.ask(new Request.PromoteVersion("table", live, Optional.empty()), _ -> {});
    world.eventQueue().runFor(4 * SECOND);
  }

  private Machine leader() {
    return cluster.controllers().getFirst();
  }

  private List<JobState> states() {
    List<Status.Job> listed = ((Reply.Listed) ask(new Request.ListJobs())).jobs();
    List<JobState> states = listed.stream().map(Status.Job::state).toList();
    assertThat(((Reply.Described) ask(new Request.Describe())).status().jobs())
        .extracting(Status.Job::state)
        .isEqualTo(states);
    return states;
  }

  private Submission publish() {
    String name = "publisher" + Long.toHexString(world.random().bits());
    return submit(specOf(name, "publisher", "--publish", "table"));
  }

  private void awaitDone(Submission job) {
    await(() -> job.state() == JobState.DONE);
  }

  private static JobSpec specOf(String name, String code, String... options) {
    return new JobSpec(
            name, name.hashCode(), code, new byte[0], List.of(options), "/", 1, 1, "", 4, 0)
        .withStore(STORE);
  }

  private long followedVersion() {
    return versionIn(ask(askingTheFollower()));
  }

  private static Request.Call askingTheFollower() {
    return new Request.Call("follower", "version", List.of(Codec.LONG.encode(0L)));
  }

  private static long versionIn(Reply reply) {
    return Codec.LONG.decode(((Reply.Served) reply).replies().getFirst());
  }

  private static Program publisher(Tables tables) {
    var output = tables.output();
    var write = tables.kernel("write", it -> it.of(output).add(it.index()).add(1).endLine());
    return controller -> controller.pass(write);
  }

  private static Program follower(Tables tables) {
    var table = PublishedInput.declare(tables, "table", "table", PublishedInput.Mode.LATEST);
    serveCounts(tables);
    tables.service(
        "version",
        Codec.LONG,
        Codec.LONG,
        key -> key,
        Partitioner.hash(),
        (partition, keys) -> keys.stream().map(_ -> partition.of(table).version()).toList());
    return Controller::serveForever;
  }

  private Program reader(Tables tables) {
    var table = PublishedInput.declare(tables, "table", "table", PublishedInput.Mode.REQUIRED);
    var read = tables.kernel("read", it -> versionsRead.add(it.of(table).version()));
    return controller -> controller.round(read);
  }
}
