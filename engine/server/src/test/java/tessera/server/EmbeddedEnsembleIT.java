package tessera.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.net.ClusterKey;
import tessera.net.ClusterTrust;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.ControllerPorts;
import tessera.net.cluster.Credentials;
import tessera.protocol.Role;
import tessera.server.EnsembleProcesses.Member;

/** The metadata store in real processes that are killed, paused, and given back old disks. */
class EmbeddedEnsembleIT {
  private static final String WAITING = "waiting for the other controllers";

  @TempDir Path directory;

  @Test
  void pausedLeaderIsReplacedAndWritesNothingWhenItResumes() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member first = ensemble.leader();
      first.write("before", 10);
      first.pause();
      first.tell("write stale 10");
      Member second = ensemble.leader();
      assertThat(second.term()).isGreaterThan(first.term());
      assertThat(second.keys()).containsExactly("before");
      second.write("after", 300_000);

      first.resume();
      assertThat(ensemble.leader()).isSameAs(second);
      second.kill();
      assertThat(ensemble.leader().keys()).containsExactly("after", "before");
      assertThat(first.said("written stale")).isFalse();
    }
  }

  @Test
  void aWriteIsOnEveryMemberThatIsUpAndSaysOnHowMany() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      Member lagging = ensemble.except(leader).getFirst();
      ensemble.await(() -> leader.writeAndCountDisks() == 3);
      for (int i = 0; i < 200; i++) {
        assertThat(leader.writeAndCountDisks()).isEqualTo(3);
      }

      lagging.pause();
      assertThat(leader.writeAndCountDisks()).isEqualTo(2);
      lagging.resume();
      ensemble.await(() -> leader.writeAndCountDisks() == 3);

      leader.write("last", 4 << 20);
      ensemble.all.forEach(Member::kill);
      ensemble.except(lagging).forEach(Member::wipe);
      ensemble.all.forEach(Member::start);
      assertThat(ensemble.leader().keys()).contains("last");
    }
  }

  @Test
  void ofFiveMembersTwoThatHaveAWriteMayLoseItThoughTwoOthersNeverHadIt() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 5)) {
      Member leader = ensemble.leader();
      List<Member> others = ensemble.except(leader);
      Path old = leader.backUp();
      others.subList(0, 2).forEach(Member::kill);
      leader.write("kept", 10);
      ensemble.all.forEach(Member::kill);
      leader.restore(old);
      others.get(2).wipe();

      Member last = others.get(3);
      ensemble.except(last).forEach(Member::start);
      ensemble.await(() -> ensemble.except(last).stream().allMatch(each -> each.said(WAITING)));
      last.start();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void aLeaderWaitsForSnapshotsThatAreSlowButAdvance() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      leader.write("large", 20 << 20);
      ensemble.all.forEach(Member::kill);
      Address quorumPort = ensemble.cluster.ports().get(leader.id).quorum();
      try (SlowLink link = new SlowLink(quorumPort)) {
        for (Member follower : ensemble.except(leader)) {
          follower.wipe();
          follower.divert(Map.of(quorumPort, link.address()));
        }
        ensemble.all.forEach(Member::start);
        assertThat(ensemble.leader().keys()).containsExactly("large");
      }
    }
  }

  @Test
  void leaderThatResignsCausesAnElectionAndLosesNothing() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member first = ensemble.leader();
      first.write("kept", 10);
      long epochs = first.timesSaid(" in epoch ");
      first.tell("resign");
      ensemble.await(() -> first.timesSaid(" in epoch ") > epochs);
      ensemble.leader().kill();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  /** Whether its stale votes mislead the others is a race, so the test asks for one itself. */
  @ParameterizedTest
  @CsvSource({"3, true", "5, true", "3, false"})
  void leaderWhoseDiskHangsAnswersNoVoteOnceItHasStopped(int members, boolean resigns)
      throws Exception {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, members)) {
      Member hung = ensemble.leader();
      List<Member> others = ensemble.except(hung);
      hung.tell("hang");
      ensemble.await(() -> hung.said("hung"));
      hung.write("kept", 10);
      assertThat(stateInElections(ensemble.cluster, hung)).contains(ServerState.LEADING);

      if (resigns) {
        hung.tell("resign");
      } else {
        others.forEach(Member::pause);
      }
      ensemble.await(() -> stateInElections(ensemble.cluster, hung).isEmpty());
      others.forEach(Member::resume);

      ensemble.await(() -> others.stream().anyMatch(Member::leads));
      assertThat(stateInElections(ensemble.cluster, hung)).isEmpty();
      hung.tell("thaw");
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  /** Sends a vote as a member with a higher id than any, and reads the start of the answer. */
  private static Optional<ServerState> stateInElections(ClusterDirectory cluster, Member asked)
      throws Exception {
    Credentials ours = cluster.credentials();
    try (Socket socket =
        dial(cluster.ports().get(asked.id).election(), ours, new ClusterKey(ours))) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(ByteBuffer.allocate(52).putLong(99).putInt(40).array());
      DataInputStream answer = new DataInputStream(socket.getInputStream());
      answer.skipNBytes(Integer.BYTES);
      return Optional.of(ServerState.values()[answer.readInt()]);
    } catch (EOFException | SSLException | SocketException closed) {
      return Optional.empty();
    }
  }

  @Test
  void leaderThatResignsAgainAndAgainIsReplaced() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member unfit = ensemble.leader();
      long followed = unfit.timesSaid("following in epoch ");
      // A controller does the same for as long as it is unfit and leads.
      ensemble.await(
          () -> {
            unfit.tell("resign");
            return unfit.timesSaid("following in epoch ") > followed;
          });
      ensemble.await(() -> !ensemble.leader().equals(unfit));
    }
  }

  @Test
  void leaderThatResignsStillMakesAMajorityWithOneOther() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member first = ensemble.leader();
      ensemble.except(first).getFirst().pause();
      long epochs = first.timesSaid(" in epoch ");
      first.tell("resign");
      ensemble.await(() -> first.timesSaid(" in epoch ") > epochs);
      ensemble.leader().write("after", 10);
    }
  }

  @Test
  void leaderThatResignsBesideOneOtherLosesTheTieWhateverItsId() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      ensemble.leader().write("kept", 10);
      ensemble.except(ensemble.leader()).getFirst().kill();
      for (int turn = 0; turn < 2; turn++) {
        Member unfit = ensemble.leader();
        long followed = unfit.timesSaid("following in epoch ");
        ensemble.await(
            () -> {
              unfit.tell("resign");
              return unfit.timesSaid("following in epoch ") > followed;
            });
        assertThat(ensemble.leader().keys()).containsExactly("kept");
      }
    }
  }

  @Test
  void strangersHoldUpNoPortAndAreDroppedInTime() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      ControllerPorts leaders = ensemble.cluster.ports().get(leader.id);
      List<Address> ports = new ArrayList<>(List.of(leaders.quorum(), leaders.recovery()));
      ensemble.cluster.ports().forEach(each -> ports.add(each.election()));
      AtomicBoolean over = new AtomicBoolean();
      Set<Address> dropped = ConcurrentHashMap.newKeySet();
      ports.forEach(port -> Thread.startVirtualThread(() -> dribble(port, dropped, over)));
      try {
        Member restarted = ensemble.except(leader).getFirst();
        restarted.kill();
        restarted.start();
        ensemble.leader().write("after", 10);
        ensemble.await(() -> dropped.containsAll(ports));
      } finally {
        over.set(true);
      }
      for (Address port : ports) {
        assertThat(bytesTakenOfEndlessHello(port))
            .as("%s of %s", port, leaders)
            .isLessThan(1 << 20);
      }
    }
  }

  /** Begins a TLS record and sends it too slowly ever to end, again whenever it is dropped. */
  private static void dribble(Address port, Set<Address> dropped, AtomicBoolean over) {
    while (!over.get()) {
      try (Socket socket = new Socket(port.host(), port.port())) {
        socket.setSoTimeout(300);
        socket.getOutputStream().write(new byte[] {0x16, 3, 1, 0x3F, -1});
        while (!over.get() && staysOpenAfter(new byte[1], socket)) {}
        dropped.add(port);
      } catch (IOException _) {
        // The member is restarting.
      }
    }
  }

  private static boolean staysOpenAfter(byte[] bytes, Socket socket) {
    try {
      socket.getOutputStream().write(bytes);
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  /** Announces a hello of 16 MiB, and sends it a record at a time. */
  private static long bytesTakenOfEndlessHello(Address port) {
    byte[] record = new byte[5 + (1 << 14)];
    System.arraycopy(new byte[] {0x16, 3, 1, 0x40, 0, 1, -1, -1, -1}, 0, record, 0, 9);
    long sent = 0;
    try (Socket socket = new Socket(port.host(), port.port())) {
      socket.setSoTimeout(100);
      while (sent < 1 << 20 && staysOpenAfter(record, socket)) {
        sent += record.length;
      }
    } catch (IOException _) {
      // Dropped.
    }
    return sent;
  }

  @Test
  void anOldDiskFormsNoMajorityWithALaggingMember() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      Member lagging = ensemble.except(leader).get(0);
      Member forgetful = ensemble.except(leader).get(1);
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
      expectNoQuorum(ensemble, forgetful, lagging);
      leader.start();
      assertThat(ensemble.leader().keys()).containsExactly("early", "filler", "late");
    }
  }

  @Test
  void emptyDisksFormNoEnsembleButCatchUpFromTheOneThatIsLeft() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      leader.write("kept", 10);
      ensemble.all.forEach(Member::kill);
      List<Member> emptied = ensemble.except(leader);
      emptied.forEach(Member::wipe);

      emptied.forEach(Member::start);
      expectNoQuorum(ensemble, emptied.get(0), emptied.get(1));
      leader.start();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void pausedLeaderBeginsANewTermIfTheOthersComeBackEmpty() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member paused = ensemble.leader();
      paused.write("kept", 10);
      long term = paused.term();
      paused.pause();
      List<Member> emptied = ensemble.except(paused);
      emptied.forEach(Member::kill);
      emptied.forEach(Member::wipe);
      emptied.forEach(Member::start);
      ensemble.await(() -> emptied.stream().allMatch(each -> each.said(WAITING)));

      paused.resume();

      ensemble.await(() -> paused.term() > term);
    }
  }

  @Test
  void withOneMemberDeadEitherOfTheOthersCanRestartEvenWithAnOldDisk() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      Member follower = ensemble.except(leader).get(0);
      Path leadersOld = leader.backUp();
      Path followersOld = follower.backUp();
      ensemble.except(leader).get(1).kill();
      leader.write("first", 10);

      ensemble.await(() -> follower.said("vouching for controller-" + leader.id));
      leader.kill();
      leader.restore(leadersOld);
      leader.start();
      assertThat(ensemble.leader().keys()).containsExactly("first");
      ensemble.leader().write("second", 10);

      ensemble.await(() -> leader.said("vouching for controller-" + follower.id));
      follower.kill();
      follower.restore(followersOld);
      follower.start();
      assertThat(ensemble.leader().keys()).containsExactly("first", "second");
    }
  }

  @Test
  void withTwoOfFiveDeadAThirdCanRestartEvenWithAnOldDisk() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 5)) {
      Member leader = ensemble.leader();
      Path old = leader.backUp();
      ensemble.except(leader).subList(2, 4).forEach(Member::kill);
      leader.write("kept", 10);

      for (Member partner : ensemble.except(leader).subList(0, 2)) {
        ensemble.await(() -> partner.said("vouching for controller-" + leader.id));
      }
      leader.kill();
      leader.restore(old);
      leader.start();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void allMembersRestartUnaidedAndADamagedDiskIsReplaced() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      ensemble.leader().write("kept", 10);
      ensemble.all.forEach(Member::kill);
      ensemble.all.forEach(Member::start);
      Member leader = ensemble.leader();
      assertThat(leader.keys()).containsExactly("kept");

      Member damaged = ensemble.except(leader).get(0);
      damaged.kill();
      damaged.corrupt();
      damaged.start();
      ensemble.leader().kill();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void aDamagedDiskDoesNotHoldUpARestartOfAll() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      leader.write("kept", 10);
      ensemble.all.forEach(Member::kill);
      leader.corrupt();
      ensemble.all.forEach(Member::start);
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void damagedEpochsDoNotLetAStaleHistoryWin() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      Member stale = ensemble.except(leader).get(0);
      stale.kill();
      leader.write("kept", 10);
      ensemble.all.forEach(Member::kill);
      for (String name : List.of("currentEpoch", "acceptedEpoch")) {
        Path file = stale.disk.resolve("version-2").resolve(name);
        Files.writeString(file, "9" + Files.readString(file).substring(1));
      }
      ensemble.all.forEach(Member::start);
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void catchingUpReplacesAMembersHistoryAndSurvivesACrashAtItsEnd() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member first = ensemble.leader();
      first.write("early", 10);
      first.kill();
      Path files = first.disk.resolve("version-2");
      String oldEpoch = Files.readString(files.resolve("currentEpoch"));
      ensemble.leader().write("missed", 10);
      first.start();
      ensemble.leader();
      // A log from before the snapshot would lack "missed", and could be passed on as whole.
      assertThat(files.resolve("log.100000001")).doesNotExist();

      ensemble.all.forEach(Member::kill);
      Files.writeString(files.resolve("currentEpoch"), oldEpoch);
      ensemble.all.forEach(Member::start);
      assertThat(ensemble.leader().keys()).containsExactly("early", "missed");
    }
  }

  @Test
  void ofFiveMembersOneRejoinsWhileAnotherIsDown() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 5)) {
      Member leader = ensemble.leader();
      leader.write("kept", 10);
      ensemble.except(leader).get(0).kill();
      Member emptied = ensemble.except(leader).get(1);
      emptied.kill();
      emptied.wipe();
      emptied.start();
      ensemble.leader().kill();
      assertThat(ensemble.leader().keys()).containsExactly("kept");
    }
  }

  @Test
  void singleControllerSurvivesAFullDiskAndBoundsItsDiskUse() throws IOException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/prlimit")), "needs prlimit, from util-linux");
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 1)) {
      Member lone = ensemble.leader();
      lone.write("before", 10);
      lone.limitFileSize("1");
      lone.tell("write refused 10");
      ensemble.await(() -> lone.said("standby"));
      assertThat(lone.said("written refused")).isFalse();
      lone.limitFileSize("unlimited");
      assertThat(ensemble.leader().keys()).contains("before");

      for (int i = 0; i < 99; i++) {
        lone.tell("write large 4000000");
        lone.write("mark-" + i, 1);
      }
      ensemble.await(() -> bytesIn(lone.disk) < 280_000_000);
      lone.kill();
      lone.start();
      assertThat(ensemble.leader().keys()).contains("before", "large", "mark-98");
    }
  }

  @Test
  void aMemberWithAFullDiskStaysOutOfElectionsUntilItHasRoom() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      ensemble.leader().write("before", 10);
      // Of members with equal logs, ZooKeeper elects the one with the highest id.
      Member full = ensemble.all.getLast();
      List<Member> others = ensemble.except(full);
      ensemble.leader();
      full.limitFileSize("1");
      others.forEach(Member::kill);
      others.forEach(Member::start);
      ensemble.await(() -> others.stream().anyMatch(Member::leads));
      ensemble.await(() -> full.said("cannot write to its disk"));

      full.limitFileSize("unlimited");
      Member next = ensemble.leader();
      assertThat(next.keys()).contains("before");
      next.limitFileSize("1");
      next.tell("write refused 10");
      ensemble.await(() -> ensemble.except(next).stream().anyMatch(Member::leads));
    }
  }

  @Test
  void memberWhoseQuorumPortIsTakenStaysOutOfElectionsAndThenKeepsThatPort() throws IOException {
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      ensemble.leader().write("before", 10);
      Member blocked = ensemble.all.getLast();
      List<Member> others = ensemble.except(blocked);
      Address port = ensemble.cluster.ports().get(blocked.id).quorum();
      blocked.kill();
      ensemble.leader().write("without", 10);

      try (ServerSocket _ = listen(port)) {
        blocked.start();
        ensemble.await(() -> blocked.said("until it can bind port"));
        others.forEach(Member::kill);
        others.forEach(Member::start);
        ensemble.await(() -> others.stream().anyMatch(Member::leads));
      }

      ensemble.await(() -> blocked.said("ZooKeeper is following"));
      assertThatThrownBy(() -> listen(port).close()).isInstanceOf(BindException.class);
      assertThat(ensemble.leader().keys()).contains("before", "without");
    }
  }

  @Test
  void everyPortRefusesAPeerWithoutTheClustersKey() throws Exception {
    Credentials strangers =
        ClusterDirectory.createLocal(directory.resolve("other"), 1, "").credentials();
    try (EnsembleProcesses ensemble = new EnsembleProcesses(directory, 3)) {
      Member leader = ensemble.leader();
      Credentials ours = ensemble.cluster.credentials();
      ensemble.cluster.grant(
          "client", Role.SUBMIT, Duration.ofDays(1), directory.resolve("client"));
      Credentials client = ClusterDirectory.open(directory.resolve("client")).credentials();
      ControllerPorts ports = ensemble.cluster.ports().get(leader.id);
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

  private static ServerSocket listen(Address port) throws IOException {
    return new ServerSocket(port.port(), 1, InetAddress.getByName(port.host()));
  }

  /** The first member must say that it waits, rather than either of them leading. */
  private static void expectNoQuorum(EnsembleProcesses ensemble, Member restarted, Member other) {
    ensemble.await(() -> restarted.said(WAITING) || restarted.leads() || other.leads());
    assertThat(restarted.leads() || other.leads()).isFalse();
  }

  /** In TLS 1.3 a client learns that it was refused only from the alert that it then reads. */
  private static boolean admits(Address port, Credentials server, KeyManager... keys)
      throws Exception {
    try (SSLSocket socket = dial(port, server, keys)) {
      socket.startHandshake();
      socket.shutdownOutput();
      socket.getInputStream().read();
      return true;
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }

  private static SSLSocket dial(Address port, Credentials server, KeyManager... keys)
      throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys, new TrustManager[] {ClusterTrust.ofNodes(server)}, null);
    return (SSLSocket) context.getSocketFactory().createSocket(port.host(), port.port());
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
