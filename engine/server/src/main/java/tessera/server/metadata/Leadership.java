package tessera.server.metadata;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.KnownDisks;
import tessera.core.spi.MetadataStore;
import tessera.protocol.spi.Scheduler;

/**
 * One controller's terms, on a thread of their own.
 *
 * <pre>
 * standby --this controller is elected--> claiming --the last term is fenced, the store is read--> leading
 *    ^------- a later term, another controller is elected, or the role is long unknown ------------'
 * </pre>
 *
 * A term outlasts lost connections, and elections that this controller wins again with a majority
 * of the disks that it had before. Other disks may have lost a later term.
 */
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final Duration ROLE_POLL = Duration.ofMillis(10);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final Duration IDLE_CHECK = Duration.ofMillis(250);

  /** A leader that is cut off steps down, so that workers and clients look for the next. */
  private static final Duration LONGEST_UNKNOWN_ROLE = Duration.ofSeconds(2);

  private final Ensemble ensemble;
  private final ZnodeLayout layout;
  private final Scheduler scheduler;
  private final Candidate candidate;
  private final Map<String, Long> disks = new HashMap<>();
  private @Nullable Session session;
  private String lastProblem = "";

  /** {@code lead} and {@code standBy} are called alternately, on the event loop. */
  public interface Candidate {
    void lead(MetadataStore metadata);

    void standBy();

    /**
     * Sees each entry as a term reads the store, off the event loop, and may return a smaller one.
     */
    default byte[] upgrade(String key, byte[] value) {
      return value;
    }
  }

  private interface Request {
    void run(Session session) throws Fence.Superseded, KeeperException, InterruptedException;
  }

  public Leadership(Ensemble ensemble, Scheduler scheduler, Candidate candidate) {
    this.ensemble = ensemble;
    this.layout = new ZnodeLayout(ensemble.root());
    this.scheduler = scheduler;
    this.candidate = candidate;
  }

  /** Runs until the thread that it returns is interrupted. */
  public Thread start(Consumer<Throwable> broken) {
    return Ensemble.startThread("leadership", this::run, broken);
  }

  private void run() {
    try {
      while (true) {
        while (ensemble.role() != Ensemble.Role.LEADER) {
          Thread.sleep(ROLE_POLL);
        }
        try {
          claimAndLead();
        } catch (IOException | KeeperException | Fence.Superseded e) {
          discardSession(e);
        }
        Thread.sleep(RETRY);
      }
    } catch (InterruptedException e) {
      discardSession(e);
    }
  }

  private void claimAndLead()
      throws IOException, KeeperException, Fence.Superseded, InterruptedException {
    // All in one session, whose reads see at least its own claim and so every earlier write.
    Session claiming = session();
    Fence fence = Fence.claim(claiming, layout);
    KeyIndex keyIndex = new KeyIndex(layout, fence.term);
    Map<String, byte[]> initial = keyIndex.load(claiming, candidate::upgrade);
    // If no later term had begun by now, none changed the metadata store while it was read.
    fence.check(claiming);

    QueuedMetadataStore store = new QueuedMetadataStore(fence.term, initial, ensemble);
    LOG.info("leading in term {}", fence.term);
    scheduler.post(() -> candidate.lead(store));
    try {
      serve(fence, keyIndex, store);
    } catch (Fence.Superseded e) {
      LOG.info("standing by: term {} is over", fence.term);
    } finally {
      store.end();
      scheduler.post(candidate::standBy);
    }
  }

  /** Writes what the core asks for, and between writes deletes the chunks that they replaced. */
  private void serve(Fence fence, KeyIndex keyIndex, QueuedMetadataStore store)
      throws Fence.Superseded, InterruptedException {
    while (true) {
      Optional<QueuedMetadataStore.Batch> batch = store.take(IDLE_CHECK);
      if (batch.isPresent()) {
        for (List<Op> request : keyIndex.plan(batch.get().changes())) {
          persist(current -> fence.apply(current, request));
        }
        batch.get().done().forEach(scheduler::post);
      } else {
        persist(fence::check);
      }
      while (keyIndex.hasOrphans()) {
        List<Op> request = keyIndex.planCollection();
        persist(current -> fence.apply(current, request));
      }
    }
  }

  /** Repeats a request until it succeeds, or this controller should no longer lead. */
  private void persist(Request request) throws Fence.Superseded, InterruptedException {
    for (long unknown = 0; unknown < LONGEST_UNKNOWN_ROLE.dividedBy(RETRY); Thread.sleep(RETRY)) {
      switch (roleInTerm()) {
        case FOLLOWER -> throw new Fence.Superseded();
        case UNKNOWN -> unknown++;
        case LEADER -> {
          try {
            request.run(session());
            disks.putAll(ensemble.disks());
            lastProblem = "";
            return;
          } catch (KeeperException.ConnectionLossException
              | KeeperException.SessionExpiredException
              | KeeperException.SessionMovedException
              | IOException e) {
            discardSession(e);
          } catch (KeeperException e) {
            // The metadata store is not as this term left it, so it has to be read afresh.
            discardSession(e);
            throw new Fence.Superseded();
          }
        }
      }
    }
    throw new Fence.Superseded();
  }

  private Ensemble.Role roleInTerm() {
    Ensemble.Role role = ensemble.role();
    boolean inDoubt =
        role == Ensemble.Role.LEADER
            && session == null
            && new KnownDisks(disks, Map.of())
                .mayLackWrites(ensemble.disks(), ensemble.controllers().size());
    return inDoubt ? Ensemble.Role.UNKNOWN : role;
  }

  private Session session() throws IOException {
    if (session == null) {
      session = ensemble.connect();
    }
    return session;
  }

  private void discardSession(Exception cause) {
    String problem = cause.getClass().getSimpleName();
    if (!problem.equals(lastProblem) && !(cause instanceof InterruptedException)) {
      LOG.warn("the metadata store is out of reach for now: {}", cause.toString());
    }
    lastProblem = problem;
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
