package tessera.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.ClusterKey;
import tessera.net.ClusterTrust;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ControllerPorts;
import tessera.net.cluster.Credentials;
import tessera.protocol.Role;
import tessera.server.Keepers.Keeper;

/** The metadata store in real processes that are killed, paused, and given back old disks. */
class EmbeddedEnsembleIT {
  private static final String WAITING = "waiting for the other controllers";

  @TempDir Path directory;

  @Test
  void aPausedLeaderIsReplacedAndRecordsNothingWhenItWakes() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper first = keepers.leader();
      first.write("before", 10);
      first.pause();
      first.tell("write stale 10");
      Keeper second = keepers.leader();
      assertThat(second.term()).isGreaterThan(first.term());
      assertThat(second.keys()).containsExactly("before");
      second.write("after", 300_000);

      first.resume();
      assertThat(keepers.leader()).isSameAs(second);
      second.kill();
      assertThat(keepers.leader().keys()).containsExactly("after", "before");
      assertThat(first.said("written stale")).isFalse();
    }
  }

  @Test
  void anOldDiskFormsNoMajorityWithALaggingMember() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      Keeper lagging = keepers.except(leader).get(0);
      Keeper forgetful = keepers.except(leader).get(1);
      leader.write("early", 10);
      Path old = forgetful.backUp();
      lagging.pause();
      // More than the paused member's socket holds, so that it never hears of the next write.
      leader.write("filler", 16 << 20);
      leader.write("late", 10);
      leader.kill();
      forgetful.kill();
      forgetful.restore(old);

      lagging.resume();
      forgetful.start();
      expectNoQuorum(keepers, forgetful, lagging);
      leader.start();
      assertThat(keepers.leader().keys()).containsExactly("early", "filler", "late");
    }
  }

  @Test
  void emptyDisksFormNoEnsembleButCatchUpFromTheOneThatIsLeft() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      leader.write("kept", 10);
      keepers.all.forEach(Keeper::kill);
      List<Keeper> emptied = keepers.except(leader);
      emptied.forEach(Keeper::wipe);

      emptied.forEach(Keeper::start);
      expectNoQuorum(keepers, emptied.get(0), emptied.get(1));
      leader.start();
      assertThat(keepers.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void withOneMemberDeadEitherOfTheOthersCanRestartEvenWithAnOldDisk() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      Keeper follower = keepers.except(leader).get(0);
      Path leadersOld = leader.backUp();
      Path followersOld = follower.backUp();
      keepers.except(leader).get(1).kill();
      leader.write("first", 10);

      keepers.await(() -> follower.said("vouching for controller-" + leader.id));
      leader.kill();
      leader.restore(leadersOld);
      leader.start();
      assertThat(keepers.leader().keys()).containsExactly("first");
      keepers.leader().write("second", 10);

      keepers.await(() -> leader.said("vouching for controller-" + follower.id));
      follower.kill();
      follower.restore(followersOld);
      follower.start();
      assertThat(keepers.leader().keys()).containsExactly("first", "second");
    }
  }

  @Test
  void allMembersRestartUnaidedAndADamagedDiskIsReplaced() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      keepers.leader().write("kept", 10);
      keepers.all.forEach(Keeper::kill);
      keepers.all.forEach(Keeper::start);
      Keeper leader = keepers.leader();
      assertThat(leader.keys()).containsExactly("kept");

      Keeper damaged = keepers.except(leader).get(0);
      damaged.kill();
      damaged.corrupt();
      damaged.start();
      keepers.leader().kill();
      assertThat(keepers.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void aDamagedDiskDoesNotHoldUpARestartOfAll() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      leader.write("kept", 10);
      keepers.all.forEach(Keeper::kill);
      leader.corrupt();
      keepers.all.forEach(Keeper::start);
      assertThat(keepers.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void damagedEpochsDoNotLetAStaleHistoryWin() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      Keeper stale = keepers.except(leader).get(0);
      stale.kill();
      leader.write("kept", 10);
      keepers.all.forEach(Keeper::kill);
      for (String name : List.of("currentEpoch", "acceptedEpoch")) {
        Path file = stale.disk.resolve("version-2").resolve(name);
        Files.writeString(file, "9" + Files.readString(file).substring(1));
      }
      keepers.all.forEach(Keeper::start);
      assertThat(keepers.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void catchingUpReplacesAMembersHistoryAndSurvivesACrashAtItsEnd() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper first = keepers.leader();
      first.write("early", 10);
      first.kill();
      Path files = first.disk.resolve("version-2");
      String oldEpoch = Files.readString(files.resolve("currentEpoch"));
      keepers.leader().write("missed", 10);
      first.start();
      keepers.leader();
      // A log from before the snapshot would lack "missed", and could be passed on as whole.
      assertThat(files.resolve("log.100000001")).doesNotExist();

      keepers.all.forEach(Keeper::kill);
      Files.writeString(files.resolve("currentEpoch"), oldEpoch);
      keepers.all.forEach(Keeper::start);
      assertThat(keepers.leader().keys()).containsExactly("early", "missed");
    }
  }

  @Test
  void ofFiveMembersOneRejoinsWhileAnotherIsDown() throws IOException {
    try (Keepers keepers = new Keepers(directory, 5)) {
      Keeper leader = keepers.leader();
      leader.write("kept", 10);
      keepers.except(leader).get(0).kill();
      Keeper emptied = keepers.except(leader).get(1);
      emptied.kill();
      emptied.wipe();
      emptied.start();
      keepers.leader().kill();
      assertThat(keepers.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void aLoneControllerOutlastsAFullDiskAndKeepsItsOwnBounded() throws IOException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/prlimit")));
    try (Keepers keepers = new Keepers(directory, 1)) {
      Keeper lone = keepers.leader();
      lone.write("before", 10);
      lone.limitFileSize("1");
      lone.tell("write refused 10");
      keepers.await(() -> lone.said("standby"));
      assertThat(lone.said("written refused")).isFalse();
      lone.limitFileSize("unlimited");
      assertThat(keepers.leader().keys()).contains("before");

      for (int i = 0; i < 99; i++) {
        lone.tell("write large 4000000");
        lone.write("mark-" + i, 1);
      }
      keepers.await(() -> bytesIn(lone.disk) < 280_000_000);
      lone.kill();
      lone.start();
      assertThat(keepers.leader().keys()).contains("before", "large", "mark-98");
    }
  }

  @Test
  void aMemberWithAFullDiskStaysOutOfElectionsUntilItHasRoom() throws IOException {
    try (Keepers keepers = new Keepers(directory, 3)) {
      keepers.leader().write("before", 10);
      // Of members with equal logs, ZooKeeper elects the one with the highest id.
      Keeper full = keepers.all.getLast();
      List<Keeper> others = keepers.except(full);
      keepers.leader();
      full.limitFileSize("1");
      others.forEach(Keeper::kill);
      others.forEach(Keeper::start);
      keepers.await(() -> others.stream().anyMatch(Keeper::leads));
      keepers.await(() -> full.said("cannot write to its disk"));

      full.limitFileSize("unlimited");
      Keeper next = keepers.leader();
      assertThat(next.keys()).contains("before");
      next.limitFileSize("1");
      next.tell("write refused 10");
      keepers.await(() -> keepers.except(next).stream().anyMatch(Keeper::leads));
    }
  }

  @Test
  void everyPortRefusesAPeerWithoutTheClustersKey() throws Exception {
    Credentials strangers =
        ClusterDirectory.createLocal(directory.resolve("other"), 1, "").credentials();
    try (Keepers keepers = new Keepers(directory, 3)) {
      Keeper leader = keepers.leader();
      Credentials ours = keepers.cluster.credentials();
      keepers.cluster.grant("client", Role.SUBMIT, Duration.ofDays(1), directory.resolve("client"));
      Credentials client = ClusterDirectory.open(directory.resolve("client")).credentials();
      ControllerPorts ports = keepers.cluster.ports().get(leader.id);
      for (Address port : List.of(ports.quorum(), ports.election(), ports.recovery())) {
        assertThat(admits(port, ours, new ClusterKey(ours))).as("a member at " + port).isTrue();
        assertThat(admits(port, ours, new ClusterKey(strangers))).as("a stranger").isFalse();
        assertThat(admits(port, ours, new ClusterKey(client))).as("a client").isFalse();
        assertThat(admits(port, ours)).as("a peer with no key").isFalse();
        assertThat(answerToPlainText(port)).doesNotContain("Zookeeper");
      }
      leader.write("unharmed", 10);
    }
  }

  /** The first member must say that it waits, rather than either of them leading. */
  private static void expectNoQuorum(Keepers keepers, Keeper restarted, Keeper other) {
    keepers.await(() -> restarted.said(WAITING) || restarted.leads() || other.leads());
    assertThat(restarted.leads() || other.leads()).isFalse();
  }

  /** In TLS 1.3 a client learns that it was refused only from the alert that it then reads. */
  private static boolean admits(Address port, Credentials server, KeyManager... keys)
      throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys, new TrustManager[] {ClusterTrust.ofNodes(server)}, null);
    try (SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(port.host(), port.port())) {
      socket.startHandshake();
      socket.shutdownOutput();
      socket.getInputStream().read();
      return true;
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }

  private static String answerToPlainText(Address port) {
    try (Socket socket = new Socket(port.host(), port.port())) {
      socket.getOutputStream().write("srvr\r\n".getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException refused) {
      return "";
    }
  }

  private static long bytesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("version-2"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
