package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;

/** Plays the connections of a would-be leader, against ZooKeeper's own count of promises. */
class CandidacyTest {
  private static final StateSummary HISTORY = new StateSummary(0, 0);

  @TempDir Path directory;

  @Test
  void promiseOnALaterConnectionCompletesNoQuorum() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("cluster"), 5, "");
    ZooKeeperSettings.apply(new QuorumTls(cluster.credentials()));
    VoteGuard guard = new VoteGuard(0, 5);
    for (int other = 1; other < 5; other++) {
      guard.hear(other, MemberState.atRest(0, LogPosition.START));
    }
    var member =
        new QuorumMember(0, cluster.ports(), Address.LOOPBACK, guard, new Acknowledgements(5));
    member.begin(new DataDirectory(directory));
    try {
      // The member's own thread reserves the leader's port as it begins to look for a leader.
      await().until(() -> member.getState() == Thread.State.TIMED_WAITING);
      // Long enough that no wait for a quorum ends by itself.
      member.setTickTime(10_000);
      Leader leader = member.makeLeader(member.getTxnFactory());
      Field history = Leader.class.getDeclaredField("leaderStateSummary");
      history.setAccessible(true);
      history.set(leader, HISTORY);

      List<Connection> early = List.of(new Connection(leader, 0), new Connection(leader, 1));
      Connection slow = new Connection(leader, 2);
      early.forEach(Connection::promise);
      Connection late = new Connection(leader, 3);
      late.promise();
      assertThat(late.established).isNotDone();

      slow.promise();
      assertThat(late.established.get()).isEqualTo(1);
    } finally {
      member.end();
    }
  }

  private static final class Connection {
    final FutureTask<Long> established;
    private final CountDownLatch mayPromise = new CountDownLatch(1);
    private final Thread thread;
    private volatile boolean promising;

    Connection(Leader leader, long member) {
      established =
          new FutureTask<>(
              () -> {
                long epoch = leader.getEpochToPropose(member, 0);
                mayPromise.await();
                promising = true;
                leader.waitForEpochAck(member, HISTORY);
                return epoch;
              });
      thread = Thread.ofPlatform().daemon().start(established);
      await().until(() -> thread.getState().name().endsWith("WAITING"));
    }

    /** Returns once ZooKeeper has taken the promise. */
    void promise() {
      mayPromise.countDown();
      await()
          .until(
              () ->
                  established.isDone()
                      || (promising && thread.getState() == Thread.State.TIMED_WAITING));
    }
  }
}
