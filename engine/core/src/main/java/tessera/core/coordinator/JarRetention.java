package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.jar.JarStore;
import tessera.core.jar.PartialJar;
import tessera.core.metadata.Term;
import tessera.core.spi.MetadataStore.Copies;
import tessera.core.task.Ticks;
import tessera.protocol.Frames;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.protocol.Reply;

/**
 * The leader's list of the jars in use, and the uploads of new ones. {@link tessera.core.jar} has
 * the protocol. Runs on the event loop.
 */
final class JarRetention {
  private static final long MAX_TOTAL_BYTES = 2L << 30;
  private static final int MAX_JARS = 512;
  private static final int MAX_UPLOADS = 2;

  /** How long a jar is kept for a client that has stopped asking about it. */
  private static final int IDLE_TICKS = 10 * Ticks.PER_SECOND;

  private static final int REPLICATION_TICKS = 45 * Ticks.PER_SECOND;

  /** How long a controller that answers has to fetch a jar, if a majority will do without it. */
  private static final int THIRD_COPY_TICKS = 15 * Ticks.PER_SECOND;

  private final class Jar {
    final long since = term.nextStamp();
    long usedTick = tick;

    /** The last at which a job had it. */
    long jobTick = -1;

    @Nullable PartialJar upload;
    long uploadTick;
    int unreplicatedTicks;
  }

  private final Term term;
  private final JarStore store;
  private final Controllers controllers;
  private final Map<String, Jar> byDigest = new TreeMap<>();
  private long stamp;
  private long tick;

  JarRetention(Term term, JarStore store, Controllers controllers) {
    this.term = term;
    this.store = store;
    this.controllers = controllers;
    stamp = term.nextStamp();
  }

  /** Keeps the jars of these jobs, and forgets those that nobody has used for a while. */
  void tick(Stream<JobSpec> jobs) {
    tick++;
    jobs.forEach(
        job -> {
          job.jarDigest().ifPresent(digest -> use(digest).jobTick = tick);
          store.recover(job);
        });
    if (byDigest.values().removeIf(jar -> tick - jar.usedTick > IDLE_TICKS)) {
      stamp = term.nextStamp();
    }
    byDigest.forEach(
        (digest, jar) -> {
          jar.unreplicatedTicks = isOnEnough(digest) ? 0 : jar.unreplicatedTicks + 1;
          if (tick - jar.uploadTick > IDLE_TICKS) {
            jar.upload = null;
          }
        });
  }

  private List<String> offered() {
    return byDigest.entrySet().stream()
        .filter(each -> each.getValue().jobTick < tick)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Complete only after the first {@link #tick}. */
  Message.JarsInUse inUse() {
    Map<String, Long> since = new TreeMap<>();
    byDigest.forEach((digest, jar) -> since.put(digest, jar.since));
    return new Message.JarsInUse(stamp, since, offered());
  }

  /** The answer to a submission, unless the job has no jar or that is replicated. */
  Optional<Reply> check(JobSpec job) {
    if (job.jarDigest().isEmpty()) {
      return Optional.empty();
    }
    String digest = job.jarDigest().get();
    if (!store.held().containsKey(digest)) {
      return Optional.of(new Reply.JarMissing(0));
    }
    Jar jar = use(digest);
    if (isReplicated(digest)) {
      // The job may be accepted, and status asked for, before the next tick.
      jar.jobTick = tick;
      return Optional.empty();
    }
    String why =
        "a majority of the controllers must store the job's jar; see status and their logs";
    return Optional.of(
        jar.unreplicatedTicks > REPLICATION_TICKS ? Reply.error(why) : new Reply.Busy());
  }

  /** Whether the jar is as safe as a record: on three controllers, or on all that are up. */
  boolean isReplicated(String digest) {
    return isOnEnough(digest) || isOnAllThatCanHaveIt(digest, copiesOf(digest));
  }

  /**
   * The same for the jar of a job that has been accepted. No leader removes that, so a copy counts
   * whatever its stamp, and a new leader need not wait for the copies to get its own.
   */
  boolean isStillReplicated(String digest) {
    return disksOf(digest) >= controllers.enoughDisks()
        || isOnAllThatCanHaveIt(digest, disksOf(digest));
  }

  private boolean isOnAllThatCanHaveIt(String digest, int copies) {
    Jar jar = byDigest.get(digest);
    return jar != null
        && copies >= controllers.majority()
        && (copies >= controllers.answering() || jar.unreplicatedTicks > THIRD_COPY_TICKS);
  }

  private int disksOf(String digest) {
    return controllers.holdersOf(digest, 0).size() + (store.held().containsKey(digest) ? 1 : 0);
  }

  List<String> digestsOfJobs() {
    return byDigest.entrySet().stream()
        .filter(each -> each.getValue().jobTick == tick)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** How many controllers' disks could be lost with no record and no job's jar lost. */
  Optional<Integer> survivableDiskLosses() {
    int disksOfJars =
        digestsOfJobs().stream().mapToInt(this::disksOf).reduce(Copies.ENOUGH, Math::min);
    return term.copies().map(records -> Math.clamp(disksOfJars, 1, records.disks()) - 1);
  }

  boolean isAllOnEnoughDisks() {
    return survivableDiskLosses().equals(Optional.of(Copies.ENOUGH - 1));
  }

  private boolean isOnEnough(String digest) {
    return copiesOf(digest) >= Math.max(controllers.enoughDisks(), controllers.majority());
  }

  /** None count until this controller has one. */
  private int copiesOf(String digest) {
    Jar jar = byDigest.get(digest);
    return jar == null || store.held().getOrDefault(digest, -1L) < jar.since
        ? 0
        : 1 + controllers.holdersOf(digest, jar.since).size();
  }

  void put(JarPart part, Consumer<Reply> client) {
    Jar known = byDigest.get(part.digest());
    boolean begins = known == null || known.upload == null;
    if (store.held().containsKey(part.digest())) {
      client.accept(new Reply.Accepted());
    } else if (part.size() <= 0
        || part.size() > Frames.MAX_VALUE_BYTES
        || !part.digest().matches("[0-9a-f]{64}")) {
      client.accept(Reply.badInput("a jar may have at most " + Frames.MAX_VALUE_BYTES + " bytes"));
    } else if (known == null
        && (byDigest.size() >= MAX_JARS || store.bytes() + part.size() > MAX_TOTAL_BYTES)) {
      client.accept(
          Reply.badInput(
              "the controllers have no room for another jar: they keep %d, of %d MiB; cancel some failed or running jobs"
                  .formatted(byDigest.size(), store.bytes() >> 20)));
    } else if (begins
        && byDigest.values().stream().filter(jar -> jar.upload != null).count() >= MAX_UPLOADS) {
      client.accept(new Reply.Busy());
    } else {
      receive(use(part.digest()), part, client);
    }
  }

  private void receive(Jar jar, JarPart part, Consumer<Reply> client) {
    PartialJar upload = jar.upload == null ? new PartialJar(part.digest()) : jar.upload;
    jar.upload = upload;
    jar.uploadTick = tick;
    if (upload.isComplete()) {
      client.accept(new Reply.Busy());
      return;
    }
    upload.add(part);
    if (!upload.isComplete()) {
      client.accept(new Reply.JarMissing(upload.received()));
      return;
    }
    store.write(
        upload,
        jar.since,
        reply -> {
          jar.upload = null;
          jar.unreplicatedTicks = 0;
          client.accept(reply);
        });
  }

  private Jar use(String digest) {
    Jar jar = byDigest.get(digest);
    if (jar == null) {
      jar = new Jar();
      byDigest.put(digest, jar);
      stamp = term.nextStamp();
    }
    jar.usedTick = tick;
    return jar;
  }
}
