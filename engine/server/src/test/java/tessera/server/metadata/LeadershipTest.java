package tessera.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.SASLAuthenticationProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.spi.MetadataStore;
import tessera.net.LoopScheduler;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Role;

/** Terms on a ZooKeeper that stands in for the user's own. */
@Timeout(120)
@Tag("slow")
class LeadershipTest {
  private static final Logger ZOOKEEPER_LOG = Logger.getLogger("org.apache.zookeeper");
  private static final String SASL_PROVIDER = "zookeeper.authProvider.sasl";
  private static final Id SHARED_IDENTITY = new Id("sasl", "site");

  @TempDir Path directory;
  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  private final LoopScheduler scheduler = new LoopScheduler(broken::add);
  private final List<Thread> running = new ArrayList<>();
  private final NIOServerCnxnFactory clients = new NIOServerCnxnFactory();
  private ZooKeeperServer server;
  private String servers;
  private Ensemble ensemble;
  private ZnodeLayout layout;

  @BeforeEach
  void startZooKeeper() throws Exception {
    ZOOKEEPER_LOG.setLevel(Level.OFF);
    // Every client has one identity besides its password, as if all had one certificate.
    System.setProperty(SASL_PROVIDER, SASLAuthenticationProvider.class.getName());
    ProviderRegistry.addOrUpdateProvider(SASL_PROVIDER);
    server =
        new ZooKeeperServer(directory.toFile(), directory.toFile(), 500) {
          @Override
          public void finishSessionInit(ServerCnxn connection, boolean valid) {
            connection.addAuthInfo(SHARED_IDENTITY);
            super.finishSessionInit(connection, valid);
          }
        };
    clients.configure(new InetSocketAddress("127.0.0.1", 0), 0);
    clients.startup(server);
    servers = "127.0.0.1:" + clients.getLocalPort();
    ensemble = ensembleOf(ClusterDirectory.createLocal(directory.resolve("one"), 1, servers));
    layout = new ZnodeLayout(ensemble.root());
  }

  @AfterEach
  void stop() throws InterruptedException {
    stopControllers();
    clients.shutdown();
    scheduler.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void theNextTermReadsExactlyWhatWasWritten() throws Exception {
    MetadataStore first = lead(ensemble).take();
    byte[] large = random(3_000_001);
    write(first, Map.of("large", random(900_000), "gone", random(500_000)), Set.of());
    write(first, Map.of("large", large, "empty", new byte[0]), Set.of("gone", "never"));
    stopControllers();

    MetadataStore second = lead(ensemble).take();
    assertThat(List.of(first.term(), second.term())).containsExactly(1L, 2L);
    assertThat(second.initial()).containsOnlyKeys("large", "empty");
    assertThat(second.initial().get("large")).isEqualTo(large);
    write(second, Map.of(), Set.of("large"));
    awaitChunks(0);
  }

  @Test
  void manyValuesThatAreEachSmallStillFitOneWrite() throws Exception {
    Map<String, byte[]> values = new TreeMap<>();
    IntStream.range(0, 30).forEach(i -> values.put("key-" + i, random(100_000 + i)));
    write(lead(ensemble).take(), values, Set.of());
    stopControllers();
    assertThat(lead(ensemble).take().initial()).containsExactlyInAnyOrderEntriesOf(values);
  }

  @Test
  void nextTermBeginsThoughAListingTakesOverAMegabyte() throws Exception {
    MetadataStore first = lead(ensemble).take();
    for (int batch = 0; batch < 6; batch++) {
      Map<String, byte[]> values = new TreeMap<>();
      for (int key = 0; key < 1000; key++) {
        values.put(batch + "-" + key + "-" + "k".repeat(190), new byte[1]);
      }
      write(first, values, Set.of());
    }
    stopControllers();

    BlockingQueue<MetadataStore> terms = lead(ensemble);
    await().atMost(Duration.ofSeconds(60)).until(() -> !terms.isEmpty());
    assertThat(terms.take().initial()).hasSize(6000);
  }

  @Test
  void aLaterClaimStopsEveryWriteOfTheEarlierTerm() throws Exception {
    try (Session session = ensemble.connect()) {
      Fence earlier = Fence.claim(session, layout);
      Fence.claim(session, layout);
      List<Op> write = List.of(Session.create(layout.value("stale"), new byte[1]));
      assertThatThrownBy(() -> earlier.apply(session, write)).isInstanceOf(Fence.Superseded.class);
      assertThat(session.children(layout.values())).isEmpty();
    }
  }

  @Test
  void aHalfWrittenValueIsNeverSeenAndItsChunksAreCollected() throws Exception {
    try (Session session = ensemble.connect()) {
      Fence fence = Fence.claim(session, layout);
      List<List<Op>> requests =
          new KeyIndex(layout, fence.term).plan(Map.of("torn", Optional.of(random(400_000))));
      for (List<Op> request : requests.subList(0, requests.size() - 1)) {
        fence.apply(session, request);
      }
    }
    awaitChunks(4);
    assertThat(lead(ensemble).take().initial()).isEmpty();
    awaitChunks(0);
  }

  @Test
  void writesAreAppliedOnceAndInOrderAlthoughTheirAnswersAreLost() throws Exception {
    MetadataStore metadata = lead(ensemble).take();
    List<Integer> done = new CopyOnWriteArrayList<>();
    for (int i = 0; i < 30; i++) {
      int index = i;
      long before = server.getZxid();
      // Creating and deleting fail if they are repeated, which would end the term.
      metadata.write(
          Map.of("key-" + i, new byte[1]), Set.of("key-" + (i - 1)), () -> done.add(index));
      while (server.getZxid() == before) {
        Thread.onSpinWait();
      }
      clients.closeAll(ServerCnxn.DisconnectReason.CONNECTION_CLOSE_FORCED);
      await()
          .atMost(Duration.ofSeconds(60))
          .pollInterval(Duration.ofMillis(5))
          .until(() -> done.contains(index));
    }
    assertThat(done).isSorted().hasSize(30);
    stopControllers();
    assertThat(lead(ensemble).take().initial()).containsOnlyKeys("key-29");
  }

  @Test
  void anotherControllerLeadsWhenTheLeadersSessionEnds() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble holder = ensembleOf(cluster);
    write(lead(holder).take(), Map.of("kept", new byte[1]), Set.of());
    Ensemble other = ensembleOf(cluster);
    BlockingQueue<MetadataStore> terms = lead(other);
    await().until(() -> other.role() == Ensemble.Role.FOLLOWER);
    assertThat(terms).isEmpty();

    server.expire(server.getZKDatabase().getNode(holder.root() + "/seat").stat.getEphemeralOwner());
    assertThat(terms.take().initial()).containsOnlyKeys("kept");
  }

  @Test
  void leaderThatStepsDownLeadsAgainOnlyIfThereIsNoOtherCandidate() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble holder = ensembleOf(cluster);
    BlockingQueue<MetadataStore> holdersTerms = lead(holder);
    write(holdersTerms.take(), Map.of("kept", new byte[1]), Set.of());
    holder.standAside();
    assertThat(holdersTerms.take().initial()).containsOnlyKeys("kept");

    Ensemble other = ensembleOf(cluster);
    BlockingQueue<MetadataStore> othersTerms = lead(other);
    await().until(() -> other.role() == Ensemble.Role.FOLLOWER);
    holder.standAside();
    assertThat(othersTerms.take().initial()).containsOnlyKeys("kept");
    await().until(() -> holder.role() == Ensemble.Role.FOLLOWER);
  }

  @Test
  void otherUsersOfTheEnsembleCannotAccessTheMetadata() throws Exception {
    write(lead(ensemble).take(), Map.of("jar", new byte[1]), Set.of());
    ZooKeeper outsider = new ZooKeeper(servers, 10_000, _ -> {});
    try {
      assertThatThrownBy(() -> outsider.setData(layout.value("jar"), new byte[2], -1))
          .isInstanceOf(KeeperException.NoAuthException.class);
    } finally {
      outsider.close();
    }
  }

  @Test
  void rootThatAnotherUserMadeIsRefused() throws Exception {
    ZooKeeper outsider = new ZooKeeper(servers, 10_000, _ -> {});
    try {
      for (String path : List.of(layout.root(), layout.values(), layout.chunks(), layout.term())) {
        outsider.create(path, new byte[16], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      }
      BlockingQueue<MetadataStore> terms = lead(ensemble);
      await().until(() -> !terms.isEmpty() || !ensemble.problem().isEmpty());

      assertThat(terms).isEmpty();
      assertThat(ensemble.problem()).contains(layout.root(), "others made");
    } finally {
      outsider.close();
    }
  }

  @Test
  void otherUsersOfTheEnsembleCanRemoveNeitherTheSeatNorTheRoot() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble holder = ensembleOf(cluster);
    await().until(() -> holder.role() == Ensemble.Role.LEADER);
    ZooKeeper outsider = new ZooKeeper(servers, 10_000, _ -> {});
    try {
      assertThat(outsider.getChildren("/", false))
          .filteredOn(name -> name.startsWith("tessera"))
          .isNotEmpty()
          .allSatisfy(
              name ->
                  assertThatThrownBy(() -> outsider.delete("/" + name, -1))
                      .isInstanceOf(KeeperException.class));
    } finally {
      outsider.close();
    }
  }

  @Test
  void neighbourWithTheSameIdentityCanTouchNothingOldOrNew() throws Exception {
    BlockingQueue<MetadataStore> terms = lead(ensemble);
    CountDownLatch written = new CountDownLatch(1);
    terms.take().write(Map.of("large", new byte[200_000]), Set.of(), written::countDown);
    written.await();
    DataTree tree = server.getZKDatabase().getDataTree();
    List<String> paths = subtree(tree, layout.root());
    assertRefusesNeighbour(paths);

    // As an earlier release left them.
    for (String path : paths) {
      List<ACL> access = new ArrayList<>(tree.getACL(path, new Stat()));
      access.add(new ACL(ZooDefs.Perms.ALL, SHARED_IDENTITY));
      tree.setACL(path, access, 0);
    }
    ensemble.connect().close();
    assertRefusesNeighbour(paths);
  }

  @Test
  void controllerThatAbstainsLeavesTheSeatToAnother() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble full = ensembleOf(cluster);
    await().until(() -> full.role() == Ensemble.Role.LEADER);

    full.setAbstaining(true);
    Ensemble other = ensembleOf(cluster);
    await()
        .until(() -> other.role() == Ensemble.Role.LEADER && full.role() == Ensemble.Role.FOLLOWER);

    full.setAbstaining(false);
    other.setAbstaining(true);
    await().until(() -> full.role() == Ensemble.Role.LEADER);
  }

  @Test
  void revokedControllerLeavesTheSeatToAnother() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble revoked = ensembleOf(cluster);
    await().until(() -> revoked.role() == Ensemble.Role.LEADER);

    cluster.credentials().revoked().addAll(List.of(cluster.credentials().identity().serial()));

    Ensemble other = ensembleOf(ClusterDirectory.open(cluster.path()));
    await()
        .until(
            () -> other.role() == Ensemble.Role.LEADER && revoked.role() == Ensemble.Role.FOLLOWER);
  }

  @Test
  void newSecretShutsOutTheOldPasswordAndControllersGoOnOnceTheyHaveIt() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Path machine = directory.resolve("machine");
    cluster.grant("machine", Role.NODE, Duration.ofDays(1), machine);
    Ensemble behind = ensembleOf(ClusterDirectory.open(machine));
    BlockingQueue<MetadataStore> termsOfBehind = lead(behind);
    write(termsOfBehind.take(), Map.of("kept", new byte[200_000]), Set.of());
    Ensemble ahead = ensembleOf(cluster);
    BlockingQueue<MetadataStore> termsOfAhead = lead(ahead);

    try (Session revoked = behind.connect()) {
      cluster.addSecret();

      await().atMost(Duration.ofMinutes(1)).until(() -> !termsOfAhead.isEmpty());
      write(termsOfAhead.take(), Map.of("later", new byte[1]), Set.of());
      for (String path : subtree(server.getZKDatabase().getDataTree(), ahead.root())) {
        assertThatThrownBy(() -> revoked.read(path), path)
            .isInstanceOf(KeeperException.NoAuthException.class);
      }
    }
    await().until(() -> behind.problem().contains("secret.pem"));

    cluster.grant("machine", Role.NODE, Duration.ofDays(1), machine);
    ahead.setAbstaining(true);
    assertThat(termsOfBehind.take().initial()).containsKey("kept");
  }

  @Test
  void onlyControllerLeadsAgainUnderANewSecret() throws Exception {
    BlockingQueue<MetadataStore> terms = lead(ensemble);
    write(terms.take(), Map.of("kept", new byte[1]), Set.of());

    ClusterDirectory.open(directory.resolve("one")).addSecret();

    assertThat(terms.take().initial()).containsOnlyKeys("kept");
  }

  @Test
  void seatIsTakenAgainOnAnEnsembleThatWasErased() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("two"), 2, servers);
    Ensemble holder = ensembleOf(cluster);
    await().until(() -> holder.role() == Ensemble.Role.LEADER);
    int port = clients.getLocalPort();
    clients.shutdown();

    File empty = directory.resolve("empty").toFile();
    ZooKeeperServer erased = new ZooKeeperServer(empty, empty, 500);
    NIOServerCnxnFactory listener = new NIOServerCnxnFactory();
    listener.configure(new InetSocketAddress("127.0.0.1", port), 0);
    listener.startup(erased);
    try {
      String seat = new ZnodeLayout(holder.root()).seat();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> erased.getZKDatabase().getNode(seat) != null);
    } finally {
      listener.shutdown();
    }
  }

  private static List<String> subtree(DataTree tree, String path) {
    List<String> paths = new ArrayList<>(List.of(path));
    tree.getNode(path)
        .getChildren()
        .forEach(child -> paths.addAll(subtree(tree, path + "/" + child)));
    return paths;
  }

  private void assertRefusesNeighbour(List<String> paths) throws Exception {
    ZooKeeper neighbour = new ZooKeeper(servers, 10_000, _ -> {});
    try {
      for (String path : paths) {
        assertThatThrownBy(() -> neighbour.getData(path, false, null), path)
            .isInstanceOf(KeeperException.NoAuthException.class);
      }
    } finally {
      neighbour.close();
    }
  }

  private Ensemble ensembleOf(ClusterDirectory cluster) throws IOException {
    return ExistingEnsemble.start(cluster, broken::add);
  }

  private BlockingQueue<MetadataStore> lead(Ensemble where) {
    BlockingQueue<MetadataStore> terms = new LinkedBlockingQueue<>();
    Leadership.Candidate candidate =
        new Leadership.Candidate() {
          @Override
          public void lead(MetadataStore metadata) {
            terms.add(metadata);
          }

          @Override
          public void standBy() {}
        };
    running.add(new Leadership(where, scheduler, candidate).start(broken::add));
    return terms;
  }

  private void stopControllers() throws InterruptedException {
    for (Thread thread : running) {
      thread.interrupt();
      thread.join();
    }
  }

  private void awaitChunks(int count) throws IOException {
    try (Session session = ensemble.connect()) {
      await().until(() -> session.children(layout.chunks()).size() == count);
    }
  }

  private static void write(MetadataStore metadata, Map<String, byte[]> puts, Set<String> deletes)
      throws Exception {
    CompletableFuture<Void> done = new CompletableFuture<>();
    metadata.write(puts, deletes, () -> done.complete(null));
    done.get();
  }

  private static byte[] random(int bytes) {
    byte[] value = new byte[bytes];
    new Random(bytes).nextBytes(value);
    return value;
  }
}
