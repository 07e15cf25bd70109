package tessera.core.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.job.Origin;
import tessera.core.job.Schemas;
import tessera.core.output.Publication;
import tessera.core.spi.JobLoader;
import tessera.core.step.InputTable;
import tessera.core.step.SavedInput;
import tessera.core.store.Manifest;
import tessera.protocol.ArgumentRules;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Since;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.spi.Scheduler;

/** All that the metadata store holds of one job: enough for another leader to carry on with it. */
public final class JobMetadata {
  private static final Logger LOG = LoggerFactory.getLogger(JobMetadata.class);

  private static final String SUBMITTED = "job-";
  private static final String ENDING = "ending-";

  /** Has no content: see {@link #hadAllCopies}. */
  private static final String ALL_COPIES = "all-copies-";

  /**
   * A job that was accepted.
   *
   * @param output its output directory, or empty
   * @param staging the number of its claim on that directory
   * @param serves whether it takes outside updates, which nothing could make again
   */
  public record Submitted(
      JobSpec spec, String output, long staging, boolean serves, JobLoader.Needs needs) {
    public Submitted mapSpec(UnaryOperator<JobSpec> function) {
      return new Submitted(function.apply(spec), output, staging, serves, needs);
    }
  }

  /**
   * What a job's first admission found.
   *
   * @param hasRelativePaths whether the job takes any of its arguments for a relative path
   * @param replacedOutput identifies the output that the job is to overwrite, or is empty
   * @param listsInput whether a job that has finished without a listing read no files
   */
  public record Context(
      boolean hasRelativePaths, String replacedOutput, @Since(9) boolean listsInput) {}

  /**
   * Who had the partitions last, so that a new leader can leave them there.
   *
   * @param mostWorkers the most that the job has ever had
   */
  public record Owners(List<Member> members, int[] owners, int mostWorkers) {}

  /**
   * The workers with which the job had the most memory, and the most that it has had. It is
   * recorded only once one of them has been drained: see {@link tessera.core.health.Room}.
   */
  public record MostRoom(List<Member> members, int mostWorkers) {}

  /**
   * How the inputs were cut, and in which epoch.
   *
   * @param saved the inputs that a serving job saves. They count only once a checkpoint {@linkplain
   *     Manifest#hasInput holds them}, and from then on never change
   * @param earlier until then, what an earlier release recorded of the input on which the job's
   *     checkpoint was made; or empty
   */
  public record Inputs(
      long epoch,
      List<InputTable.Loaded> loaded,
      @Since(9) Optional<Origin> origin,
      @Since(9) List<SavedInput> saved,
      @Since(9) byte[] earlier) {
    /** For a serving job: those under which it began. */
    public ArgumentRules argumentRules() {
      return new ArgumentRules(
          origin.map(Origin::pathsByName).orElse(!loaded.isEmpty()),
          earlier.length > 0 || origin.filter(Origin::ownsAddedOptions).isPresent());
    }

    public Inputs inEpoch(long other) {
      return new Inputs(other, loaded, origin, saved, earlier);
    }

    public Inputs withEarlier(byte[] other) {
      return new Inputs(epoch, loaded, origin, saved, other);
    }

    private boolean areToBeSaved() {
      return !saved.isEmpty() || earlier.length > 0;
    }
  }

  /**
   * The versions of published tables that are kept for the job; 0 for one that did not exist.
   *
   * @param followedOffset is added to the version that the job sees of a table that it follows. A
   *     restore sets it to the greatest that the job may have seen, perhaps on another cluster
   */
  public record Pins(Map<String, Long> versions, @Since(9) long followedOffset) {
    public static final Pins NONE = new Pins(Map.of(), 0);

    /** In the key of a kept input's piece, between their names. No table's name has it. */
    public static final String PIECE = "/";

    private static final String FOLLOWED = " latest";

    /** A job may open one table both at one version and as whichever is latest. */
    public static String keyOf(String table, boolean follows) {
      return follows ? table + FOLLOWED : table;
    }

    public Pins withVersions(Map<String, Long> others) {
      return new Pins(others, followedOffset);
    }

    /** The versions of a kept input's pieces, by their names. */
    public Map<String, Long> piecesOf(String input) {
      Map<String, Long> pieces = new TreeMap<>();
      versions.forEach(
          (key, version) -> {
            if (key.startsWith(input + PIECE)) {
              pieces.put(key.substring((input + PIECE).length()), version);
            }
          });
      return pieces;
    }

    /** The tables' names, each with a version. */
    public List<Map.Entry<String, Long>> tables() {
      return new TreeMap<>(versions)
          .entrySet().stream()
              .filter(pin -> !pin.getKey().contains(PIECE))
              .map(pin -> Map.entry(pin.getKey().replace(FOLLOWED, ""), pin.getValue()))
              .toList();
    }

    /** The tables that the job reads at one version. */
    public Map<String, Long> fixed() {
      Map<String, Long> fixed = new TreeMap<>(versions);
      fixed.keySet().removeIf(key -> key.endsWith(FOLLOWED) || key.contains(PIECE));
      return fixed;
    }
  }

  /** How many partitions something has. */
  public record Partitions(int count) {}

  /** The job began with the backup of one that served, whatever its own code does. */
  public record FromBackup() {}

  /** Marks a job that got its store only later, and so may have confirmed what is not there. */
  public record GivenStore() {}

  /**
   * The encoded attempts that count against the job until it gets beyond this round, this much of
   * its load or so many parts of its output. Another build gives it a fresh start.
   */
  public record FailedAttempts(
      int build, List<byte[]> attempts, long round, long load, long parts) {}

  /**
   * When that checkpoint was recorded, a cluster that started from the store would have had the
   * same values but for these keys of served tables.
   */
  public record UnstoredKeys(long checkpoint, List<Long> hashes) {}

  /** How the job stopped. */
  public record Ending(JobState state, Optional<Failure> failure) {}

  public final long id;

  /** Writes the changes to these entries. */
  public final Term term;

  public final MetadataEntry<Submitted> submitted;
  public final MetadataEntry<Context> context;
  public final MetadataEntry<Schemas> schemas;
  public final MetadataEntry<Owners> owners;
  public final MetadataEntry<MostRoom> mostRoom;
  public final MetadataEntry<Inputs> inputs;
  public final MetadataEntry<Manifest> checkpoint;
  public final MetadataEntry<UnstoredKeys> unstoredKeys;
  public final MetadataEntry<Publication> publication;
  public final MetadataEntry<Ending> ending;
  public final MetadataEntry<Pins> pins;

  /** Once its program has returned, the tables that it read and the pieces that it read or left. */
  public final MetadataEntry<Pins> used;

  private final MetadataEntry<Writes> writes;
  private final MetadataEntry<Requester> submitter;

  /**
   * The partitions of a kept input that it reads. With as many, it may not have to build that
   * again.
   */
  public final MetadataEntry<Partitions> keptPartitions;

  public final MetadataEntry<FromBackup> fromBackup;
  public final MetadataEntry<GivenStore> givenStore;
  public final MetadataEntry<FailedAttempts> failedAttempts;

  public final EventLog events;
  public final HistoryPages historyPages;
  public final RecordedListing listing;

  private boolean hadAllCopies;

  /** Reads what the term inherited of a job, which is nothing if the job is new. */
  public JobMetadata(Term term, Scheduler scheduler, long id) {
    this.id = id;
    this.term = term;

    submitted = new MetadataEntry<>(term, SUBMITTED + id, Submitted.class);
    context = new MetadataEntry<>(term, "context-" + id, Context.class);
    schemas = new MetadataEntry<>(term, "schemas-" + id, Schemas.class);
    owners = new MetadataEntry<>(term, "owners-" + id, Owners.class);
    inputs = new MetadataEntry<>(term, "inputs-" + id, Inputs.class);
    checkpoint = new MetadataEntry<>(term, "checkpoint-" + id, Manifest.class);
    unstoredKeys = new MetadataEntry<>(term, "unstored-keys-" + id, UnstoredKeys.class);
    publication = new MetadataEntry<>(term, "publication-" + id, Publication.class);
    ending = new MetadataEntry<>(term, ENDING + id, Ending.class);
    pins = new MetadataEntry<>(term, "pins-" + id, Pins.class);
    keptPartitions = new MetadataEntry<>(term, "kept-partitions-" + id, Partitions.class);
    used = new MetadataEntry<>(term, "kept-pieces-" + id, Pins.class);
    writes = new MetadataEntry<>(term, "writes-" + id, Writes.class);
    submitter = new MetadataEntry<>(term, "submitter-" + id, Requester.class);
    hadAllCopies = term.inherited(ALL_COPIES + id, byte[].class).isPresent();
    mostRoom = new MetadataEntry<>(term, "room-" + id, MostRoom.class);
    fromBackup = new MetadataEntry<>(term, "from-backup-" + id, FromBackup.class);
    givenStore = new MetadataEntry<>(term, "late-store-" + id, GivenStore.class);
    failedAttempts = new MetadataEntry<>(term, "attempts-" + id, FailedAttempts.class);
    historyPages = new HistoryPages(term, "history-" + id + "-");
    listing = new RecordedListing(term, id);
    events = new EventLog(term, scheduler, "events-" + id + "-", this::log);
  }

  /** Rounds and checkpoints may come many times a second, and would crowd all else out. */
  private void log(Event event) {
    if (!Set.of("round", "pass", "checkpoint").contains(event.kind())) {
      LOG.info("{}: {}", spec().name(), event);
    }
  }

  /** Every job that the term inherited, oldest first. */
  public static List<JobMetadata> inherited(Term term, Scheduler scheduler) {
    return term.inheritedUnder(SUBMITTED, Submitted.class).keySet().stream()
        .map(key -> Long.parseLong(key.substring(SUBMITTED.length())))
        .sorted()
        .map(id -> new JobMetadata(term, scheduler, id))
        .toList();
  }

  /** The claims of those jobs on their outputs. */
  static List<Long> inheritedClaims(Term term) {
    return term.inheritedUnder(SUBMITTED, Submitted.class).values().stream()
        .filter(job -> !job.output.isEmpty())
        .map(Submitted::staging)
        .toList();
  }

  /** The jobs among the entries that may run again. */
  public static List<JobSpec> unfinishedIn(Map<String, byte[]> entries) {
    List<JobSpec> jobs = new ArrayList<>();
    entries.forEach(
        (key, value) -> {
          if (key.startsWith(SUBMITTED)) {
            byte[] ending = entries.get(ENDING + key.substring(SUBMITTED.length()));
            if (ending == null || Wire.decode(Ending.class, ending).state == JobState.FAILED) {
              jobs.add(Wire.decode(Submitted.class, value).spec);
            }
          }
        });
    return jobs;
  }

  /** Whether a change to this entry can change {@link #unfinishedIn}. */
  public static boolean beginsOrEndsJob(String key) {
    return key.startsWith(SUBMITTED) || key.startsWith(ENDING);
  }

  /** An encoded entry, with the function applied to the job if it is the entry that holds one. */
  public static byte[] mapSpec(String key, byte[] value, UnaryOperator<JobSpec> function) {
    try {
      return key.startsWith(SUBMITTED)
          ? Wire.encode(Submitted.class, Wire.decode(Submitted.class, value).mapSpec(function))
          : value;
    } catch (WireException _) {
      // The store has another format, which the leader will report.
      return value;
    }
  }

  public Submitted job() {
    return submitted.get().orElseThrow();
  }

  public JobSpec spec() {
    return job().spec();
  }

  public Writes writes() {
    return writes
        .get()
        .orElseGet(
            () ->
                Writes.guess(
                    spec(), Optional.of(used.get().orElse(Pins.NONE)).filter(_ -> hasResult())));
  }

  /** The job's owner, with whose rights it saves its results whoever resumes it. */
  public Requester submitter() {
    return submitter.get().orElse(Requester.NOBODY);
  }

  public void setSubmitter(Requester who, Term.Changes changes) {
    if (!who.equals(Requester.NOBODY)) {
      submitter.set(who, changes);
    }
  }

  /** The stamp by which its results are older or newer than those of other jobs. */
  public long firstSubmitted() {
    return writes.get().flatMap(Writes::restartOf).orElse(id);
  }

  public void setWrites(Writes next, Term.Changes changes) {
    writes.set(next, changes);
  }

  /** Whether its program has returned, and what it publishes or keeps has been committed. */
  public boolean hasResult() {
    return publication.get().isPresent()
        || ending.get().filter(end -> end.state == JobState.DONE).isPresent();
  }

  /** What a client needs to tell whether this is the job that it means. */
  public Reply.Specified specified() {
    return new Reply.Specified(
        spec(), context.get().orElseThrow().hasRelativePaths(), job().serves());
  }

  /** Whether its tables hold outside updates, which nothing could make again. */
  public boolean isIrreplaceable() {
    return savesInput() || fromBackup.get().isPresent();
  }

  /** Whether a checkpoint of this serving job is known to have had three copies. */
  public boolean hadAllCopies() {
    return hadAllCopies;
  }

  public void noteAllCopies(Term.Changes changes) {
    if (!hadAllCopies) {
      hadAllCopies = true;
      changes.put(ALL_COPIES + id, byte[].class, new byte[0]);
    }
  }

  /** Writes {@link #mostRoom}, if it has changed. */
  public void noteMostRoom(List<Member> workers, int count) {
    MostRoom most = new MostRoom(workers, count);
    if (!mostRoom.get().equals(Optional.of(most))) {
      term.write(mostRoom.changeTo(most));
    }
  }

  /**
   * Whether the job saves its input. One that has begun to goes on, though its code no longer
   * serves.
   */
  public boolean savesInput() {
    return job().serves() || inputs.get().filter(Inputs::areToBeSaved).isPresent();
  }

  /** Whether the job's checkpoint holds its input, so that nothing may look at the files again. */
  public boolean hasSavedInput() {
    return checkpoint.get().filter(Manifest::hasInput).isPresent();
  }

  /** Whether the job has parsed an input that it is to save, and no checkpoint holds that. */
  public boolean hasUnsavedInput() {
    return inputs.get().filter(Inputs::areToBeSaved).isPresent() && !hasSavedInput();
  }

  /** The epoch whose load the next one builds on. An input that is not yet saved is read anew. */
  public Optional<Long> loadEpoch() {
    return inputs.get().filter(_ -> !hasUnsavedInput()).map(Inputs::epoch);
  }

  public ArgumentRules argumentRules() {
    return inputs
        .get()
        .filter(_ -> job().serves())
        .map(Inputs::argumentRules)
        .orElse(ArgumentRules.CURRENT);
  }

  public boolean hasPinned(long version) {
    return pins.get().filter(each -> each.versions.containsValue(version)).isPresent();
  }

  /** The latest round that the job's events tell of, or 0. */
  public long lastRound() {
    return events
        .last(event -> event.kind().equals("round"))
        .flatMap(event -> event.get("round"))
        .map(Long::parseLong)
        .orElse(0L);
  }

  /** Drops what only running the job again would need. */
  public void strip(Term.Changes changes) {
    Stream.of(
            schemas,
            owners,
            mostRoom,
            inputs,
            pins,
            keptPartitions,
            checkpoint,
            unstoredKeys,
            publication,
            fromBackup,
            givenStore,
            failedAttempts)
        .forEach(entry -> entry.clear(changes));
    historyPages.retain(List.of(), changes);
    listing.strip(changes);
    if (hadAllCopies) {
      hadAllCopies = false;
      changes.delete(ALL_COPIES + id);
    }
    submitted.set(job().mapSpec(JobSpec::withJarDigest), changes);
  }

  /** Drops everything. The job can still be described afterwards. */
  public void erase(Term.Changes changes) {
    strip(changes);
    context.clear(changes);
    used.clear(changes);
    writes.clear(changes);
    submitter.clear(changes);
    listing.erase(changes);
    events.erase(changes);
    changes.delete(SUBMITTED + id).delete(ENDING + id);
  }
}
