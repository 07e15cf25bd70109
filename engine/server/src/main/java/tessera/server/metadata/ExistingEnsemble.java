package tessera.server.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.Credentials;

/**
 * An ensemble that the user runs. The leader holds an ephemeral node, so a takeover waits for the
 * shortest session that the ensemble allows. Only holders of the nodes' newest secret can touch its
 * znodes. {@link ClusterDirectory#zooKeeperSettings} set up the client, TLS included.
 *
 * <p>Another user of the ensemble may have made the root first, so each session checks whose it is.
 * Our own is never empty, and so cannot be deleted and made again by anyone else.
 */
public final class ExistingEnsemble implements Ensemble {
  private static final Logger LOG = LoggerFactory.getLogger(ExistingEnsemble.class);
  private static final int ELECTION_TIMEOUT_MILLIS = 2_500;
  private static final int RECORD_TIMEOUT_MILLIS = 6_000;
  private static final Duration REFUSAL_PAUSE = Duration.ofSeconds(1);

  /** The digests that a server may be set to use for passwords. */
  private static final List<String> DIGESTS = List.of("SHA1", "SHA-256", "SHA3-256");

  /** A stored ACL may also list how else its creator had authenticated. */
  private static final Set<String> CREATORS_SCHEMES = Set.of("x509", "sasl");

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
  private static final Duration SECRET_POLL = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  /** How long the others have to take over after this controller has stepped down. */
  private static final Duration STEP_DOWN_PAUSE = Duration.ofSeconds(2);

  private final ClusterDirectory cluster;
  private final Credentials credentials;
  private final ZKClientConfig config = new ZKClientConfig();

  /** One for each of the nodes' secrets. A session gives all, and admits only the last. */
  private volatile List<String> passwords;

  private volatile String problem = "";
  private volatile Role role;
  private volatile boolean steppingDown;
  private volatile boolean abstaining;

  private ExistingEnsemble(ClusterDirectory cluster) throws IOException {
    this.cluster = cluster;
    credentials = cluster.credentials();
    role = cluster.ports().size() == 1 ? Role.LEADER : Role.UNKNOWN;
    passwords = credentials.passwords();
    // A listing of all keys or chunks is one answer. Only the client limits those, to 1 MiB.
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, String.valueOf(Integer.MAX_VALUE / 8));
    cluster
        .zooKeeperSettings()
        .forEach((name, value) -> config.setProperty((String) name, (String) value));
    if (config.getBoolean(ZKClientConfig.SECURE_CLIENT)) {
      checkKeyStores();
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET,
          "org.apache.zookeeper.ClientCnxnSocketNetty");
    } else {
      LOG.warn("talking to {} without TLS", cluster.zooKeeper());
    }
  }

  /** The client would find out only as it connects, and then try again for ever. */
  private void checkKeyStores() {
    try (ClientX509Util tls = new ClientX509Util()) {
      var _ = tls.createNettySslContextForClient(config);
    } catch (X509Exception | IOException | IllegalArgumentException e) {
      throw new BadInputException(
          "the key stores in %s/zookeeper.properties cannot be used: %s"
              .formatted(cluster.path(), e.getMessage()));
    }
  }

  public static ExistingEnsemble start(ClusterDirectory cluster, Consumer<Throwable> broken)
      throws IOException {
    ExistingEnsemble ensemble = new ExistingEnsemble(cluster);
    Ensemble.startThread("follow-secret", ensemble::followSecret, broken);
    if (cluster.ports().size() > 1) {
      Ensemble.startThread("leader-election", ensemble::contend, broken);
    }
    return ensemble;
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public void standAside() {
    steppingDown = true;
  }

  @Override
  public void setAbstaining(boolean abstaining) {
    this.abstaining = abstaining;
  }

  @Override
  public String root() {
    return "/tessera-" + cluster.id();
  }

  @Override
  public List<String> outsideServers() {
    var parsed = new ConnectStringParser(cluster.zooKeeper());
    String chroot = Objects.requireNonNullElse(parsed.getChrootPath(), "");
    return parsed.getServerAddresses().stream()
        .map(server -> server.getHostString() + ":" + server.getPort() + chroot)
        .toList();
  }

  @Override
  public Session connect() throws IOException {
    return open(RECORD_TIMEOUT_MILLIS);
  }

  private ClientSession open(int timeoutMillis) throws IOException {
    ZooKeeper client = new ZooKeeper(cluster.zooKeeper(), timeoutMillis, _ -> {}, config);
    List<String> known = passwords;
    known.forEach(password -> client.addAuthInfo("digest", password.getBytes(US_ASCII)));
    ClientSession session = new ClientSession(client, access(known.getLast()));
    try {
      problem = makeOrCheckRoot(session);
      if (problem.isEmpty()) {
        return session;
      }
      Thread.sleep(REFUSAL_PAUSE);
      throw new IOException("this controller " + problem);
    } catch (KeeperException | InterruptedException | IOException e) {
      session.close();
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Returns what is wrong with the root, or nothing. */
  private String makeOrCheckRoot(ClientSession session)
      throws KeeperException, InterruptedException {
    ZnodeLayout layout = new ZnodeLayout(root());
    try {
      session.client().getACL(root(), new Stat());
    } catch (KeeperException.NoNodeException _) {
      try {
        session.apply(layout.creation(Fence.unclaimed()));
      } catch (KeeperException.NodeExistsException _) {
        // Whoever was quicker is checked below.
      }
    } catch (KeeperException.NoAuthException _) {
      // Reported below.
    }
    for (String path : List.of(root(), layout.values(), layout.chunks(), layout.term())) {
      if (!isOurs(session.client(), path)) {
        return "will not use %s in ZooKeeper, which others made or can touch, or whose password has changed; give it the newest secret.pem, or have %s deleted if it is not this cluster's"
            .formatted(path, root());
      }
    }
    if (!session.access().containsAll(session.client().getACL(root(), new Stat()))) {
      // The root comes last, so that the next session goes on if this one is cut short.
      restrictBelow(session, root());
      session.client().setACL(root(), session.access(), -1);
      // Until then a session with the old password could still take the seat.
      restrictBelow(session, root());
    }
    return "";
  }

  /** Only the password, by whichever digest the server uses. The client takes no immutable list. */
  private static List<ACL> access(String password) {
    return DIGESTS.stream()
        .map(algorithm -> new ACL(ZooDefs.Perms.ALL, new Id("digest", digest(password, algorithm))))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** A parent comes before its children, so that nobody who is shut out can add one meanwhile. */
  private static void restrictBelow(ClientSession session, String parent)
      throws KeeperException, InterruptedException {
    for (String child : session.children(parent)) {
      try {
        session.client().setACL(parent + "/" + child, session.access(), -1);
        restrictBelow(session, parent + "/" + child);
      } catch (KeeperException.NoNodeException _) {
        // The leader has deleted it meanwhile.
      }
    }
  }

  private boolean isOurs(ZooKeeper client, String path)
      throws KeeperException, InterruptedException {
    try {
      List<Id> allowed = client.getACL(path, new Stat()).stream().map(ACL::getId).toList();
      return allowed.stream().anyMatch(this::isOwnDigest)
          && allowed.stream()
              .allMatch(id -> isOwnDigest(id) || CREATORS_SCHEMES.contains(id.getScheme()));
    } catch (KeeperException.NoAuthException | KeeperException.NoNodeException _) {
      return false;
    }
  }

  private boolean isOwnDigest(Id id) {
    return passwords.stream()
        .flatMap(password -> access(password).stream())
        .anyMatch(own -> own.getId().equals(id));
  }

  private static String digest(String password, String algorithm) {
    try {
      byte[] digest = MessageDigest.getInstance(algorithm).digest(password.getBytes(US_ASCII));
      return "tessera:" + Base64.getEncoder().encodeToString(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has " + algorithm, e);
    }
  }

  @Override
  public String problem() {
    return problem;
  }

  @Override
  public Optional<Long> secretsInUse() {
    return Optional.of(Credentials.hashOf(passwords));
  }

  /** A session with a new password shuts out all earlier ones, which are then opened again. */
  private void followSecret() {
    List<String> applied = passwords;
    while (true) {
      LockSupport.parkNanos(SECRET_POLL.toNanos());
      try {
        List<String> found = credentials.passwords();
        if (found.size() > applied.size() && found.containsAll(passwords)) {
          passwords = found;
          connect().close();
          applied = found;
          LOG.info("the password for {} has changed", cluster.zooKeeper());
        }
      } catch (IOException | BadInputException e) {
        LOG.debug("the password stays for now: {}", e.toString());
      }
    }
  }

  private void contend() {
    String reported = "";
    try {
      while (true) {
        try (ClientSession session = open(ELECTION_TIMEOUT_MILLIS)) {
          long answeredNanos = System.nanoTime();
          while (session.client().getState().isAlive() && !steppingDown) {
            observe(session);
            if (role != Role.UNKNOWN) {
              answeredNanos = System.nanoTime();
            } else if (System.nanoTime() - answeredNanos > LONGEST_SILENCE.toNanos()) {
              // An ensemble that was erased refuses a client that has seen more, for ever.
              throw new IOException("it no longer answers this session, so a new one is opened");
            }
            Thread.sleep(POLL);
          }
        } catch (IOException e) {
          role = Role.UNKNOWN;
          if (!String.valueOf(e.getMessage()).equals(reported)) {
            reported = String.valueOf(e.getMessage());
            LOG.warn("cannot use {}: {}", cluster.zooKeeper(), reported);
          }
          Thread.sleep(POLL);
        }
        if (steppingDown) {
          // Closing the session has removed the leader's node.
          LOG.warn(
              "stepping down as the leader: this controller is cut off, was revoked, or cannot write to its disk");
          role = Role.FOLLOWER;
          Thread.sleep(STEP_DOWN_PAUSE);
          steppingDown = false;
        }
      }
    } catch (InterruptedException e) {
      role = Role.UNKNOWN;
    }
  }

  /** The ensemble knows only the password, and would let it lead nodes that all refuse it. */
  private boolean isRevoked() {
    return credentials.revoked().contains(credentials.identity().serial());
  }

  private void observe(ClientSession session) throws InterruptedException, IOException {
    ZooKeeper client = session.client();
    String path = new ZnodeLayout(root()).seat();
    try {
      Stat holder = statOf(client, path);
      boolean abstains = abstaining || isRevoked();
      boolean takes = holder == null && !abstains;
      if (takes) {
        client.create(path, new byte[0], session.access(), CreateMode.EPHEMERAL);
      }
      boolean mine =
          takes || (holder != null && holder.getEphemeralOwner() == client.getSessionId());
      if (mine && abstains) {
        steppingDown = true;
      }
      role = mine ? Role.LEADER : Role.FOLLOWER;
    } catch (KeeperException.NoAuthException e) {
      throw new IOException("its password has changed", e);
    } catch (KeeperException e) {
      LOG.debug("cannot tell who leads: {}", e.toString());
      role = Role.UNKNOWN;
    }
  }

  /** Reads the node, because older servers answer {@code exists} whatever the password. */
  private static @Nullable Stat statOf(ZooKeeper client, String path)
      throws KeeperException, InterruptedException {
    try {
      Stat stat = new Stat();
      client.getData(path, false, stat);
      return stat;
    } catch (KeeperException.NoNodeException _) {
      return null;
    }
  }
}
