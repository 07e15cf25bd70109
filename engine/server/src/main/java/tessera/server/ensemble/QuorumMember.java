package tessera.server.ensemble;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.Address;
import tessera.net.cluster.ControllerPorts;
import tessera.server.metadata.Ensemble;

/**
 * One of three or five ZooKeeper servers, which acts on an election only if its {@link VoteGuard}
 * allows that. The controller of the leading server is Tessera's leader: one election serves both,
 * and the writer sits beside the server that orders its writes.
 */
final class QuorumMember extends QuorumPeer implements EnsembleMember {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumMember.class);
  private static final int FAST_LEADER_ELECTION = 3;

  /** A leader that has resigned would win again, so the others get this long to elect one. */
  private static final Duration ABSTAINING = Duration.ofSeconds(5);

  private static final Duration GUARD_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_REPORT = Duration.ofSeconds(3);
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(30);

  /** After a long cut TCP retries only every minute or two, so a stuck election dials afresh. */
  private static final Duration REDIAL_PERIOD = Duration.ofSeconds(3);

  private final VoteGuard guard;
  private final Acknowledgements acknowledgements;
  private final PortReservation quorumPort;
  private final Handshakes electionHandshakes = new Handshakes(System::nanoTime);
  private final Handshakes quorumHandshakes = new Handshakes(System::nanoTime);
  private volatile @Nullable Leader resigned;
  private volatile @Nullable EpochFile current;
  private volatile @Nullable EpochFile accepted;
  private volatile boolean yielding;
  private volatile boolean writeFailed;
  private volatile boolean portLost;
  private volatile LogPosition settled = LogPosition.START;
  private volatile Ensemble.Role role = Ensemble.Role.UNKNOWN;
  private volatile long lookingSinceNanos = System.nanoTime();

  QuorumMember(
      int id,
      List<ControllerPorts> ports,
      String listenHost,
      VoteGuard guard,
      Acknowledgements acknowledgements)
      throws IOException {
    this.guard = guard;
    this.acknowledgements = acknowledgements;
    Map<Long, QuorumServer> servers = new HashMap<>();
    boolean everyInterface = listenHost.equals(Address.EVERY_INTERFACE);
    for (int i = 0; i < ports.size(); i++) {
      ControllerPorts member = ports.get(i);
      String host = i == id && !everyInterface ? listenHost : member.rpc().host();
      var quorum = new InetSocketAddress(host, member.quorum().port());
      var election = new InetSocketAddress(host, member.election().port());
      servers.put((long) i, new QuorumServer(i, quorum, election));
    }
    quorumPort =
        new PortReservation(new InetSocketAddress(listenHost, ports.get(id).quorum().port()));
    setMyid(id);
    setQuorumVerifier(new ConstrainedMajority(servers), false);
    setQuorumListenOnAllIPs(everyInterface);
    setSslQuorum(true);
    setElectionType(FAST_LEADER_ELECTION);
    setTickTime(ZooKeeperSettings.TICK_MILLIS);
    setSyncLimit(ZooKeeperSettings.SILENCE_TICKS);
    setInitLimit(ZooKeeperSettings.CATCH_UP_TICKS);
    setMultiAddressEnabled(false);
    setMultiAddressReachabilityCheckEnabled(false);
  }

  @Override
  public void begin(DataDirectory data) throws IOException, InterruptedException {
    setTxnFactory(data.open());
    ObservedDatabase database = new ObservedDatabase(getTxnFactory());
    setZKDatabase(database);
    long zxid = database.loadDataBase();
    data.requireNewestSnapshot(getTxnFactory());
    noteEpochs(ZxidUtils.getEpochFromZxid(zxid));
    guard.ancestry = database.ancestry();
    data.startedAt = guard.ancestry.version();
    settle();
    // It would win every election in which it has the best log or id, and then fail to lead. The
    // others can hear its log position meanwhile, which they need if they restart.
    data.awaitWritable();
    quorumPort.awaitReserved();
    for (Duration wait = FIRST_REPORT; !guard.awaitRecoveryReplies(wait); wait = REPORT_PERIOD) {
      LOG.warn("this controller is {}", guard.awaited());
    }
    if (guard.mustStop()) {
      throw new IOException("the ensemble has grown, or another member has better records");
    }
    // Starting reads the disk again, and must not replay it over what has been read.
    setZKDatabase(new ObservedDatabase(getTxnFactory()));
    initConfigInZKDatabase();
    start();
  }

  /**
   * A crash can fall between saving a leader's snapshot and noting its epoch, which ZooKeeper takes
   * for damage. An empty disk has no epochs yet, and gets them here too.
   */
  private void noteEpochs(long epoch) throws IOException {
    Path directory = getTxnFactory().getSnapDir().toPath();
    EpochFile followed = new EpochFile(directory.resolve(CURRENT_EPOCH_FILENAME), epoch);
    accepted = new EpochFile(directory.resolve(ACCEPTED_EPOCH_FILENAME), followed.get());
    current = followed;
  }

  @Override
  public long getCurrentEpoch() {
    return Objects.requireNonNull(current).get();
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    write(current, epoch);
  }

  @Override
  public long getAcceptedEpoch() {
    return Objects.requireNonNull(accepted).get();
  }

  /** ZooKeeper answers a failure by holding another election, so the member must be stopped. */
  private void write(@Nullable EpochFile file, long epoch) throws IOException {
    try {
      Objects.requireNonNull(file).set(epoch);
    } catch (IOException e) {
      writeFailed = true;
      throw e;
    }
  }

  private void settle() {
    long zxid = getLastLoggedZxid();
    settled = new LogPosition(getCurrentEpoch(), zxid);
    guard.setState(MemberState.atRest(getAcceptedEpoch(), settled));
  }

  /** ZooKeeper would take each handshake on the one thread that accepts connections. */
  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        getTickTime() * getSyncLimit(),
        getQuorumListenOnAllIPs(),
        quorumCnxnThreadsSize,
        /* quorumSaslAuthEnabled= */ false) {
      @Override
      public void initiateConnection(MultipleAddresses address, Long member) {
        if (!isWithdrawn()) {
          super.initiateConnection(address, member);
        }
      }

      @Override
      public void receiveConnection(Socket socket) {
        electionHandshakes.begin(socket);
        Thread.startVirtualThread(
            () -> {
              try {
                if (isWithdrawn()) {
                  socket.close();
                } else {
                  super.receiveConnection(socket);
                }
              } catch (IOException e) {
                LOG.debug("could not close an election's connection: {}", e.toString());
              } finally {
                electionHandshakes.end(socket);
              }
            });
      }
    };
  }

  /**
   * Whether this member is cut off from elections. While ZooKeeper's main thread waits for the
   * disk, another thread answers votes with its last state. If that is "leading", each of the
   * others that hears it, and hears one that still follows, follows again. A member that serves
   * must go on answering, or none could join its quorum.
   */
  private boolean isWithdrawn() {
    return guard.diskHung && role == Ensemble.Role.UNKNOWN;
  }

  /** ZooKeeper takes the server away as it leaves a quorum, before it waits for its log. */
  @Override
  public void setZooKeeperServer(@Nullable ZooKeeperServer server) {
    super.setZooKeeperServer(server);
    if (server == null) {
      role = Ensemble.Role.UNKNOWN;
    }
  }

  /** Only a would-be leader's waits for a quorum ask this. Sockets time out by the field. */
  @Override
  public int getInitLimit() {
    return ZooKeeperSettings.CATCH_UP_TICKS;
  }

  /** A member is silent while it writes a snapshot, for longer the more there is. */
  private void allowForSnapshots() {
    long bytes = getZkDb().getDataTree().cachedApproximateDataSize();
    initLimit = getInitLimit() + (int) (bytes / ZooKeeperSettings.SNAPSHOT_BYTES_PER_TICK);
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public Vote lookForLeader() throws InterruptedException {
        try {
          return elect(election);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  /** ZooKeeper holds another election if this throws. */
  private Vote elect(Election election) throws IOException, InterruptedException {
    boolean hasResigned = resigned != null;
    if (hasResigned) {
      resigned = null;
      Thread.sleep(ABSTAINING);
    }
    lookingSinceNanos = System.nanoTime();
    settle();
    allowForSnapshots();
    try {
      quorumPort.reserveAfterListener();
    } catch (IOException e) {
      portLost = true;
      throw e;
    }
    Vote vote;
    try {
      yielding = hasResigned;
      vote = election.lookForLeader();
    } finally {
      yielding = false;
    }
    if (vote == null) {
      return vote;
    }
    if (hasResigned
        && vote.getId() != getMyId()
        && vote.getPeerEpoch() == getCurrentEpoch()
        && vote.getZxid() < getLastLoggedZxid()) {
      throw new IOException("the winner's log is shorter than this one, so it was no tie");
    }
    setCurrentVote(vote);
    if (!guard.mayAccept((int) vote.getId(), GUARD_TIMEOUT)) {
      LOG.info("controller-{} won an election, but may lack writes; voting again", vote.getId());
      throw new IOException("the guard refused the leader");
    }
    long promise = guard.forgottenPromise();
    if (promise > getAcceptedEpoch()) {
      setAcceptedEpoch(promise);
    }
    return vote;
  }

  /**
   * If the others need the vote of a leader that has resigned, it must lose the tie, which would go
   * to the higher id. So in that one election it claims a write less than it has.
   */
  @Override
  public long getLastLoggedZxid() {
    boolean understates = yielding && Thread.currentThread().equals(this);
    return super.getLastLoggedZxid() - (understates ? 1 : 0);
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException, X509Exception {
    quorumPort.release();
    return new ObservedLeader(log);
  }

  /** A would-be leader sets this before it asks for promises, which their givers may forget. */
  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    write(accepted, epoch);
    guard.setState(MemberState.atRest(epoch, settled));
  }

  /** ZooKeeper's own thread calls this before the history starts to grow, and as it serves. */
  @Override
  public void setZabState(ZabState phase) {
    super.setZabState(phase);
    role = Ensemble.Role.UNKNOWN;
    if (phase != ZabState.SYNCHRONIZATION && phase != ZabState.BROADCAST) {
      return;
    }
    boolean leading = getPeerState() == ServerState.LEADING;
    boolean serving = phase == ZabState.BROADCAST;
    long epoch = getAcceptedEpoch();
    guard.watchProposals(getActiveServer()::getZxid);
    if (serving) {
      guard.ancestry = ((ObservedDatabase) getZkDb()).ancestry();
    }
    LogPosition all = LogPosition.allOf(epoch);
    guard.setState(new MemberState(epoch, leading ? all : settled, all, serving));
    if (serving) {
      role = leading ? Ensemble.Role.LEADER : Ensemble.Role.FOLLOWER;
      LOG.info("ZooKeeper is {} in epoch {}", leading ? "leading" : "following", epoch);
    }
  }

  @Override
  public Ensemble.Role role() {
    return role;
  }

  @Override
  public Optional<ZooKeeperServer> leadingServer() {
    return Optional.ofNullable(getActiveServer())
        .filter(server -> server instanceof LeaderZooKeeperServer && server.isRunning());
  }

  /** Is called often, on a thread that never waits for the disk. */
  void dropUnwantedConnections() {
    QuorumCnxManager elections = getQuorumCnxManager();
    if (elections != null && isWithdrawn()) {
      elections.softHalt();
    }
    electionHandshakes.dropOverdue();
    quorumHandshakes.dropOverdue();
  }

  @Override
  public boolean tend() {
    long now = System.nanoTime();
    if (getPeerState() == ServerState.LOOKING
        && now - lookingSinceNanos > REDIAL_PERIOD.toNanos()) {
      lookingSinceNanos = now;
      getQuorumCnxManager().softHalt();
    }
    if (role != Ensemble.Role.UNKNOWN) {
      allowForSnapshots();
    }
    return isAlive() && !writeFailed && !portLost;
  }

  /**
   * Has the leader find itself without a quorum, so that an ordinary election follows. Stopping the
   * member would make it distrust its disk, and then need both of the others.
   */
  void resign() {
    LOG.warn("giving up the leadership");
    resigned = leader;
    role = Ensemble.Role.UNKNOWN;
  }

  @Override
  public void end() {
    role = Ensemble.Role.UNKNOWN;
    if (getState() != Thread.State.NEW) {
      shutdown();
    }
    while (isAlive()) {
      try {
        join();
      } catch (InterruptedException e) {
        LOG.debug("still waiting for ZooKeeper to let go of its disk");
      }
    }
    electionHandshakes.dropAll();
    quorumHandshakes.dropAll();
    quorumPort.release();
    guard.restart();
  }

  /** ZooKeeper's leader, with an eye on its followers' acknowledgements and connections. */
  private final class ObservedLeader extends Leader {
    private final Candidacy candidacy = new Candidacy();

    /** The member at the other end of each connection, whose handler is a thread. */
    private final Map<Thread, Integer> connected = new ConcurrentHashMap<>();

    ObservedLeader(FileTxnSnapLog log) throws IOException {
      super(QuorumMember.this, new LeaderZooKeeperServer(log, QuorumMember.this, getZkDb()));
    }

    /** The first call to return is the one that picked the epoch, and has held the lock since. */
    @Override
    public long getEpochToPropose(long member, long promised)
        throws InterruptedException, IOException {
      synchronized (connectingFollowers) {
        connected.put(Thread.currentThread(), (int) member);
        candidacy.connected(Thread.currentThread());
        long epoch = super.getEpochToPropose(member, promised);
        candidacy.pickedEpoch();
        return epoch;
      }
    }

    /** ZooKeeper does not count a promise that comes without a history. */
    @Override
    public void waitForEpochAck(long member, StateSummary history)
        throws IOException, InterruptedException {
      boolean counts = candidacy.countsPromiseOf(Thread.currentThread());
      super.waitForEpochAck(member, counts ? history : new StateSummary(-1, -1));
    }

    @Override
    public synchronized void processAck(long member, long zxid, SocketAddress from) {
      acknowledgements.logged((int) member, zxid);
      super.processAck(member, zxid, from);
    }

    /** Sees each connection as it is accepted. Its handshake follows on a thread of its own. */
    @Override
    public QuorumAuthServer getQuorumAuthServer() {
      return new NullQuorumAuthServer() {
        @Override
        public void authenticate(Socket socket, DataInputStream unread) {
          quorumHandshakes.begin(socket);
        }
      };
    }

    /** Is called once a first message has come through TLS. */
    @Override
    public void registerLearnerHandlerBean(LearnerHandler handler, Socket socket) {
      quorumHandshakes.end(socket);
      super.registerLearnerHandlerBean(handler, socket);
    }

    @Override
    public void removeLearnerHandler(LearnerHandler handler) {
      quorumHandshakes.end(handler.getSocket());
      super.removeLearnerHandler(handler);
      Optional.ofNullable(connected.remove(handler)).ifPresent(acknowledgements::disconnected);
    }

    /** Waits for as long as followers are taking their snapshots, however slow the network is. */
    @Override
    public void waitForNewLeaderAck(long member, long zxid) throws InterruptedException {
      while (true) {
        long began = System.nanoTime();
        try {
          super.waitForNewLeaderAck(member, zxid);
          return;
        } catch (InterruptedException e) {
          // ZooKeeper reports a timeout in this way too, but only after the whole wait.
          long now = System.nanoTime();
          long tickNanos = Duration.ofMillis(getTickTime()).toNanos();
          if (now - began < (getInitLimit() - 1) * tickNanos
              || now - ((ObservedDatabase) getZkDb()).sentNanos > initLimit * tickNanos
              || getLearners().isEmpty()
              || !QuorumMember.this.isRunning()) {
            throw e;
          }
        }
      }
    }
  }

  /** A majority, which includes a partner while a quorum constraint lasts. */
  private final class ConstrainedMajority extends QuorumMaj {
    ConstrainedMajority(Map<Long, QuorumServer> servers) {
      super(servers);
    }

    @Override
    public boolean containsQuorum(Set<Long> members) {
      Leader leaving = resigned;
      return super.containsQuorum(members)
          && (leaving == null || !leaving.equals(leader))
          && guard.constraint().stream()
              .allMatch(
                  given ->
                      given.partners().stream()
                          .map(Integer::longValue)
                          .anyMatch(members::contains));
    }
  }
}
