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

  /** How long the third controller has to fetch a jar, before the metadata store takes it. */
  private static final int THIRD_COPY_TICKS = 3 * Ticks.PER_SECOND;

  /** The rest is left for the jobs' records. */
  private static final long MAX_METADATA_BYTES = Submissions.MAX_METADATA_BYTES / 2;

  private static final String KEY = "jar-";

  /** Whether the metadata store has a jar, which it does only while a controller lacks it. */
  private enum Stored {
    NO,
    READING,
    WRITING,
    YES
  }

  private final class Jar {
    Stored stored = Stored.NO;

    final long since = term.nextStamp();
    long usedTick = tick;

    /** The last at which a job had it. */
    long jobTick = -1;

    @Nullable PartialJar upload;
    long uploadTick;
    int unreplicatedTicks;

    /** Known once it has been read. */
    int bytes;
  }

  private final Term term;
  private final JarStore store;
  private final Controllers controllers;
  final JarKeepers keepers;
  private final Map<String, Jar> byDigest = new TreeMap<>();

  /** Inherited jars that this controller's disk lacks. */
  private final Map<String, byte[]> unwritten = new TreeMap<>();

  private boolean writing;
  private long stamp;
  private long tick;

  JarRetention(Term term, JarStore store, Controllers controllers, JarKeepers keepers) {
    this.keepers = keepers;
    this.term = term;
    this.store = store;
    this.controllers = controllers;
    stamp = term.nextStamp();
  }

  /** Takes over the jars in the metadata store, and on workers. */
  void inherit() {
    keepers.inherit();
    term.inheritedUnder(KEY, byte[].class)
        .forEach(
            (key, content) -> {
              String digest = key.substring(KEY.length());
              use(digest).stored = Stored.YES;
              if (!store.held().containsKey(digest)) {
                unwritten.put(digest, content);
              }
            });
  }

  /** Keeps the jars of these jobs, and forgets those that nobody has used for a while. */
  void tick(Stream<JobSpec> jobs) {
    tick++;
    jobs.forEach(
        job -> {
          job.jarDigest().ifPresent(digest -> use(digest).jobTick = tick);
          store.recover(job);
        });
    byDigest.forEach(
        (digest, jar) -> {
          if (jar.stored == Stored.YES
              && (tick - jar.usedTick > IDLE_TICKS || isOnEnough(digest))) {
            jar.stored = Stored.NO;
            term.write(new Term.Changes().delete(KEY + digest));
          }
        });
    writeInherited();
    if (byDigest
        .values()
        .removeIf(jar -> tick - jar.usedTick > IDLE_TICKS && jar.stored == Stored.NO)) {
      stamp = term.nextStamp();
    }
    byDigest.forEach(
        (digest, jar) -> {
          jar.unreplicatedTicks = isReplicated(digest) ? 0 : jar.unreplicatedTicks + 1;
          if (tick - jar.uploadTick > IDLE_TICKS) {
            jar.upload = null;
          }
        });
    keepers.tick(
        byDigest.keySet().stream().filter(each -> !isWithControllers(each)).toList(), offered());
  }

  private List<String> offered() {
    return byDigest.entrySet().stream()
        .filter(each -> each.getValue().jobTick < tick)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void writeInherited() {
    unwritten
        .keySet()
        .removeIf(digest -> store.held().containsKey(digest) || !byDigest.containsKey(digest));
    if (!writing && !unwritten.isEmpty()) {
      Map.Entry<String, byte[]> next = unwritten.entrySet().iterator().next();
      byte[] content = next.getValue();
      PartialJar whole = new PartialJar(next.getKey());
      whole.add(new JarPart(next.getKey(), content.length, 0, content));
      writing = true;
      store.write(whole, 0, _ -> writing = false);
    }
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
      return Optional.empty();
    }
    boolean overdue =
        jar.unreplicatedTicks > THIRD_COPY_TICKS
            || controllers.answering() < controllers.enoughDisks();
    if (overdue && jar.stored == Stored.NO && copiesOf(digest) >= controllers.majority()) {
      if (fitsInMetadata(jar)) {
        putInMetadata(digest, jar);
      } else if (!keepers.enlist()) {
        return Optional.of(
            Reply.error(
                "only two controllers have the job's jar, and neither their metadata nor a worker has room for a third copy; bring the other controller back, or cancel jobs with large jars"));
      }
    }
    if (jar.stored == Stored.READING || jar.stored == Stored.WRITING) {
      return Optional.of(new Reply.Busy());
    }
    String why =
        "a majority of the controllers must store the job's jar; see status and their logs";
    return Optional.of(
        jar.unreplicatedTicks > REPLICATION_TICKS ? Reply.error(why) : new Reply.Busy());
  }

  private boolean fitsInMetadata(Jar jar) {
    return term.storedBytes() + jar.bytes <= MAX_METADATA_BYTES;
  }

  /** The metadata store finds a third disk for it, as for any record. */
  private void putInMetadata(String digest, Jar jar) {
    jar.stored = Stored.READING;
    store.read(
        digest,
        content -> {
          jar.bytes = content.map(bytes -> bytes.length).orElse(0);
          if (content.isEmpty() || term.isOver() || !fitsInMetadata(jar)) {
            jar.stored = Stored.NO;
          } else {
            jar.stored = Stored.WRITING;
            term.write(
                new Term.Changes().put(KEY + digest, byte[].class, content.get()),
                () -> jar.stored = Stored.YES);
          }
        });
  }

  /** Whether the jar would survive the loss of any two disks, given three controllers. */
  boolean isReplicated(String digest) {
    return isWithControllers(digest)
        || (keepers.hasCopy(digest) && copiesOf(digest) >= controllers.majority());
  }

  private boolean isWithControllers(String digest) {
    Jar jar = byDigest.get(digest);
    return jar != null && (jar.stored == Stored.YES || isOnEnough(digest));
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
