package tessera.core.jar;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.jar.JarDirectory.JarFile;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.Environment;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;
import tessera.protocol.Message.JarsInUse;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Makes a controller's disk hold the jars that the leader lists, and no others. Runs on the event
 * loop.
 *
 * <p>A list may be late, or a deposed leader's. So a file's name holds the stamp since which its
 * jar has been in use, and only a list with a higher stamp can remove it. The leader counts a copy
 * only once it has that stamp.
 */
public final class JarStore {
  private static final Logger LOG = LoggerFactory.getLogger(JarStore.class);
  private static final String RECEIVING = "receiving";

  /** Each attempt to write a jar that does not fit fills the disk for a moment. */
  private static final int REWRITE_TICKS = 10 * Ticks.PER_SECOND;

  private final JarDirectory directory;
  private final RequestClient requests;
  private final Function<String, List<String>> holders;
  private final Scope scope;
  private final TaskQueue changes;

  /** The digests that this process has checked. Only {@link #changes} uses it. */
  private final Set<String> verified = new HashSet<>();

  /**
   * The jars to check again, since somebody has begun to download them. One that has been damaged
   * would otherwise be sent for ever. However many ask, a jar is checked at most once an update.
   */
  private final Set<String> doubted = ConcurrentHashMap.newKeySet();

  /** The jobs whose jars are being copied from their checkpoints. */
  private final Set<String> recovering = new HashSet<>();

  /**
   * The jar whose write failed, or empty. Its part stays while a job has the jar, since a disk that
   * is seen to be full keeps its controller from leading without it. That of a jar which is only
   * offered goes at once: if it filled most controllers' disks, no leader could withdraw it.
   */
  private volatile String unfinished = "";

  /** The offered jars that could not be written, and when to try each again. */
  private final Map<String, Long> rewriteTicks = new TreeMap<>();

  private JarsInUse inUse = new JarsInUse(0, Map.of(), List.of());
  private Map<String, Long> held = Map.of();
  private long bytes;
  private boolean updating;

  /** When each jar's download last began. They take turns, as one may never be read. */
  private final Map<String, Long> triedTicks = new TreeMap<>();

  /** Whether an offered jar went first and was not found. It may still be on its way. */
  private boolean awaitedInVain;

  private boolean downloading;
  private boolean outdated;
  private long tick;

  /** {@code holders} gives the addresses of the other nodes that have a jar. */
  public JarStore(
      Environment environment,
      String stateDirectory,
      RequestClient requests,
      Function<String, List<String>> holders) {
    directory = new JarDirectory(environment.files(), stateDirectory);
    this.requests = requests;
    this.holders = holders;
    scope = new Scope(environment.scheduler(), failure -> LOG.warn(failure.message()));
    changes = new TaskQueue(scope, "jars", 1);
  }

  public void follow(JarsInUse latest) {
    outdated |= latest.stamp() != inUse.stamp();
    inUse = latest;
  }

  /** The stamp of each jar that is on the disk, by digest. */
  public Map<String, Long> held() {
    return held;
  }

  public long bytes() {
    return bytes;
  }

  /** The jars that are in use, and that another controller has while this one does not. */
  public List<String> missing() {
    return inUse.since().keySet().stream()
        .filter(digest -> !held.containsKey(digest) && !holders.apply(digest).isEmpty())
        .sorted()
        .toList();
  }

  public void tick() {
    // A file may also be lost, or be written by JarDirectory.extractJar.
    outdated |=
        ++tick % Ticks.PER_SECOND == 0
            && !(inUse.since().isEmpty() && held.isEmpty() && unfinished.isEmpty());
    if (outdated && !updating) {
      outdated = false;
      updating = true;
      JarsInUse list = inUse;
      change(() -> update(list), _ -> updating = false);
    }
    rewriteTicks
        .entrySet()
        .removeIf(each -> each.getValue() <= tick || !inUse.offered().contains(each.getKey()));
    List<String> missing =
        missing().stream().filter(digest -> !rewriteTicks.containsKey(digest)).toList();
    if (!downloading && !updating && !missing.isEmpty()) {
      List<String> awaited = missing.stream().filter(inUse.offered()::contains).toList();
      boolean awaitedFirst = !awaited.isEmpty() && !awaitedInVain;
      awaitedInVain = awaitedFirst;
      triedTicks.keySet().retainAll(inUse.since().keySet());
      download(
          Collections.min(
              awaitedFirst ? awaited : missing,
              Comparator.comparing(digest -> triedTicks.getOrDefault(digest, 0L))));
    }
  }

  /** On the leader, at every tick: copies a job's jar from its checkpoints, if it is not here. */
  public void recover(JobSpec job) {
    String digest = job.jarDigest().orElse("");
    boolean lacking =
        !digest.isEmpty() && !held.containsKey(digest) && !job.checkpoints().isEmpty();
    if (lacking && tick % Ticks.PER_SECOND == 0 && recovering.add(job.name())) {
      scope.start(
          "recover-jar",
          () -> {
            if (directory.read(digest).isEmpty()) {
              directory.copyFromCheckpoints(job, digest);
            }
          },
          () -> recovering.remove(job.name()));
    }
  }

  /** Writes a jar that has all its parts, and answers once it is durable. */
  public void write(PartialJar jar, long stamp, Consumer<Reply> onWritten) {
    String mismatch = "the job's jar is not a jar, or was damaged on its way";
    boolean needed = isNeeded(jar.digest, inUse);
    change(
        () -> {
          byte[] content = jar.verified().orElseThrow(() -> new IOException(mismatch));
          unfinished = jar.digest;
          try {
            directory.write(jar.digest, stamp, content, RECEIVING);
          } catch (IOException | UncheckedIOException e) {
            if (!needed) {
              scope.post(() -> rewriteTicks.put(jar.digest, tick + REWRITE_TICKS));
              directory.deleteTemporary(RECEIVING);
            }
            throw e;
          }
          unfinished = "";
          verified.add(jar.digest);
        },
        onWritten);
  }

  private static boolean isNeeded(String digest, JarsInUse list) {
    return list.since().containsKey(digest) && !list.offered().contains(digest);
  }

  public void answer(Request.ReadJar read, Consumer<Reply> asker) {
    if (read.offset() == 0 && held.containsKey(read.digest())) {
      doubted.add(read.digest());
    }
    scope.start(
        "read-jar",
        () -> {
          Reply reply = new Reply.JarMissing(0);
          try {
            reply = directory.answer(read);
          } finally {
            scope.post(asker, reply);
          }
        });
  }

  private void download(String digest) {
    downloading = true;
    triedTicks.put(digest, tick);
    long stamp = inUse.since().getOrDefault(digest, 0L);
    List<String> sources = holders.apply(digest);
    PartialJar jar = new PartialJar(digest);
    scope.start(
        "download-jar",
        () -> {
          if (jar.download(sources, requests, scope).isPresent()) {
            scope.post(() -> awaitedInVain = false);
            scope.call(written -> write(jar, stamp, written::complete));
          }
        },
        () -> downloading = false);
  }

  private void update(JarsInUse list) throws IOException {
    if (!unfinished.isEmpty() && !isNeeded(unfinished, list)) {
      directory.deleteTemporary(RECEIVING);
      unfinished = "";
    }
    for (JarFile file : directory.list()) {
      Long since = list.since().get(file.digest());
      boolean trusted = !doubted.remove(file.digest()) && verified.contains(file.digest());
      if (since == null && file.stamp() < list.stamp()) {
        directory.delete(file);
        verified.remove(file.digest());
      } else if (trusted || directory.read(file.digest()).isPresent()) {
        verified.add(file.digest());
        if (since != null && file.stamp() < since) {
          directory.restamp(file, since);
        }
      }
    }
  }

  /** Changes the directory after all earlier changes, and notes what it then holds. */
  private void change(Scope.Body body, Consumer<Reply> onDone) {
    changes.add(
        _ -> {
          try {
            body.run();
            List<JarFile> now =
                directory.list().stream().filter(file -> verified.contains(file.digest())).toList();
            scope.post(
                () -> {
                  held =
                      now.stream()
                          .collect(toMap(JarFile::digest, JarFile::stamp, Math::max, TreeMap::new));
                  bytes = now.stream().mapToLong(file -> file.entry().bytes()).sum();
                  onDone.accept(new Reply.Accepted());
                });
          } catch (IOException | UncheckedIOException e) {
            String why = "the node cannot keep a jar: " + e.getMessage();
            LOG.warn(why);
            scope.post(onDone, Reply.error(why));
          }
        });
  }
}
