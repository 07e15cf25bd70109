package tessera.core.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.health.HealthLedger;
import tessera.core.store.CopyScheduler.Copy;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.FileCopier.Source;
import tessera.core.store.FileCopies.Presence;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.SavedFileName;

/**
 * The re-replication protocol. It keeps the files of one dataset fully replicated, and moves them
 * off workers that are being drained or have given notice, and spreads them out again when a rack
 * or a machine returns. It runs no job code, and goes on whether or not a job does. Runs on the
 * event loop. Each file goes through these states:
 *
 * <pre>
 * sound --a holder is absent, damaged or drained--> degraded --waiting cannot help--> copying
 *   ^--------------------the owner records the new file in its place--------------------'
 * </pre>
 *
 * <p>A repair never lowers a file's copies, unless a drain has made the {@link Membership} too
 * small for them. So it waits while a holder is absent and no other disk can take its place.
 *
 * <p>Notice is short, so a file that only leavers hold is first <em>rescued</em>: one copy goes to
 * a worker that stays, and the leavers write the others from their own disks. No other hand-over
 * uses the network meanwhile.
 *
 * <p>A file is copied without its dead segments. The old file is deleted only once the recorded
 * manifest no longer names it. {@code verification/faults/model/repair.pml} checks this.
 *
 * <p>A file that has no copy left is made again from the dataset's {@link StoreCopy}, if that is
 * current.
 *
 * <p>A worker that restarts may have an empty, old or corrupt disk, so each process is asked to
 * verify its copies, and again every day. A copy that a reader or its holder has missed is verified
 * at once. The bad copies of a file that has no good one are tried again, since a mount may return.
 * {@link Safety} says how many copies are enough.
 */
final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

  private static final int RECHECK_TICKS = 60 * Ticks.PER_SECOND;

  private record Replica(Member holder, SavedFileName file) {}

  private enum Condition {
    /** It is being verified, though nothing speaks against it. */
    SCRUBBING,
    SUSPECTED,
    VERIFYING,
    /** A stripe that has been read, and is yet to be compared with the full copy. */
    SUMMED,
    INTACT,
    /** Its holder did not finish the check. */
    UNANSWERED,
    BAD
  }

  private final Store store;
  private final HealthLedger health;
  private final Dataset dataset;
  private final Map<Replica, Condition> conditions = new HashMap<>();

  /** The {@link StripeSums} that holders have reported. */
  private final Map<Replica, String> stripeSums = new HashMap<>();

  /** When to look again at the bad copies of lost files. */
  private final Map<Replica, Long> recheckTicks = new HashMap<>();

  private final Set<SavedFileName> missingShared = new HashSet<>();

  /** By the name of their source. */
  private final Map<SavedFileName, Copy> copies = new LinkedHashMap<>();

  /** Those of them whose source only leavers hold. */
  private final Set<SavedFileName> rescues = new HashSet<>();

  /** Where a copy reads in a store, and the segments that it stands in for. */
  private record FromStore(String directory, List<Segment> replaced) {
    static final FromStore NOTHING = new FromStore("", List.of());
  }

  private final Map<SavedFileName, FromStore> fromStore = new HashMap<>();

  /** For each degraded file, when to stop waiting for its absent holders. */
  private Map<SavedFileName, Long> dueTicks = new HashMap<>();

  private long lastWrittenTick;
  private boolean waitsForHolders = true;
  private boolean changed;

  Repair(Store store, Dataset dataset) {
    this.store = store;
    this.dataset = dataset;
    health = store.health;
    lastWrittenTick = store.clock.now();
  }

  /** The copies that a worker must keep, although no manifest names them yet. */
  List<SavedFileName> unfinishedOn(String holder) {
    return namesOn(holder, copies.values());
  }

  static List<SavedFileName> namesOn(String holder, Collection<Copy> copies) {
    return copies.stream()
        .filter(copy -> copy.targets().stream().anyMatch(each -> each.name().equals(holder)))
        .map(Copy::name)
        .toList();
  }

  private boolean isBad(Member holder, SavedFileName file) {
    Condition known = conditions.get(new Replica(holder, file));
    return known == Condition.BAD || known == Condition.UNANSWERED;
  }

  Presence presence(Member holder, SavedFileName file) {
    boolean isOwn = !store.mayHaveRestartedSince(holder, file);
    return switch (conditions.getOrDefault(new Replica(holder, file), Condition.SCRUBBING)) {
      case SCRUBBING ->
          isOwn ? Presence.INTACT : store.hasListed(holder) ? Presence.FOUND : Presence.UNKNOWN;
      // A listing misses the files that were still being written.
      case SUSPECTED, VERIFYING -> isOwn ? Presence.FOUND : Presence.UNKNOWN;
      case SUMMED -> Presence.FOUND;
      case INTACT -> Presence.INTACT;
      case BAD -> Presence.ABSENT;
      case UNANSWERED -> Presence.UNANSWERED;
    };
  }

  /** Whether the last review found no file degraded. */
  boolean isIdle() {
    return dueTicks.isEmpty();
  }

  boolean isRescuing() {
    return rescues.stream().map(copies::get).anyMatch(copy -> copy != null && !copy.isWaiting());
  }

  boolean isMissingFromSharedStorage(SavedFileName file) {
    return missingShared.contains(file);
  }

  void missingFromSharedStorage(List<SavedFileName> files) {
    changed |= missingShared.addAll(files);
  }

  void missingFrom(Member holder, SavedFileName file) {
    conditions.put(new Replica(holder, file), Condition.BAD);
    changed = true;
  }

  void reviewSoon() {
    changed = true;
  }

  void suspect(Member holder, SavedFileName file) {
    Replica replica = new Replica(holder, file);
    conditions.replace(replica, Condition.SCRUBBING, Condition.VERIFYING);
    Condition known = conditions.getOrDefault(replica, Condition.INTACT);
    if (known == Condition.INTACT || known == Condition.SUMMED) {
      conditions.put(replica, Condition.SUSPECTED);
      changed = true;
    }
  }

  void forgetIntactCopies() {
    conditions.values().removeIf(condition -> condition == Condition.INTACT);
  }

  /** Applies to the files that are degraded now. */
  void stopWaiting(List<SegmentSearch.BadCopy> bad) {
    for (SegmentSearch.BadCopy copy : bad) {
      store.holders.live().stream()
          .filter(each -> each.name().equals(copy.holder()))
          .forEach(member -> conditions.put(new Replica(member, copy.file()), Condition.BAD));
    }
    waitsForHolders = false;
    changed = true;
  }

  void tick() {
    Optional<Dataset.Owner> owner = dataset.ownerForRepair();
    boolean running = owner.flatMap(Dataset.Owner::writers).isPresent();
    if (owner.isEmpty() || running) {
      lastWrittenTick = store.clock.now();
    }
    // A running job's files are mostly new, and a look at all of them would delay its light rounds.
    int intervalTicks = running && dueTicks.isEmpty() ? Store.GRACE_TICKS : Ticks.PER_SECOND;
    if (owner.isEmpty()) {
      copies.values().forEach(Copy::abandon);
      copies.clear();
    } else if (changed || store.clock.now() % intervalTicks == 0) {
      changed = false;
      new Review(owner.get(), dataset.latest().orElseThrow()).run();
    }
    waitsForHolders = true;
  }

  /** One pass over the manifest, with the workers as they are at that instant. */
  private final class Review {
    private final Dataset.Owner owner;
    private final Manifest manifest;
    private final Census census = dataset.census();
    private final Safety safety = census.safety;
    private final Optional<StoreCopy> storeCopy = dataset.storeCopy();
    private final List<Member> candidates = store.staying();
    private final int possibleCopies = safety.wanted();
    private final int possibleSpread =
        spreadOf(candidates.stream().filter(store::isGoodTarget).toList());
    private Map<SavedFileName, List<Segment>> segments = Map.of();

    Review(Dataset.Owner owner, Manifest manifest) {
      this.owner = owner;
      this.manifest = manifest;
    }

    void run() {
      List<Manifest.Relocation> trimmed = SpareCopies.withoutLeavers(manifest, census);
      if (!trimmed.isEmpty()) {
        owner.relocate(trimmed);
        changed = true;
        return;
      }
      List<SavedFile> due = dueFiles();
      Set<SavedFileName> dueNames = namesOf(due);
      for (SavedFileName source : List.copyOf(copies.keySet())) {
        if (!dueNames.contains(source)) {
          Objects.requireNonNull(copies.remove(source)).abandon();
        }
      }
      fromStore.keySet().retainAll(dueNames);
      rescues.retainAll(dueNames);
      // A checkpoint that was refused is built on too, although it is not recorded.
      missingShared.removeIf(file -> !dataset.keeps(file));
      conditions
          .keySet()
          .removeIf(each -> !dataset.keeps(each.file) || !store.holders.isAlive(each.holder));
      stripeSums.keySet().retainAll(conditions.keySet());
      recheckTicks.keySet().retainAll(conditions.keySet());
      List<Manifest.Relocation> finished = new ArrayList<>();
      due.forEach(file -> advanceCopy(file).ifPresent(finished::add));
      if (finished.isEmpty()) {
        manifest.files().forEach(this::verify);
      } else {
        LOG.info("re-replicated {} files of {}", finished.size(), owner.name());
        owner.relocate(finished);
        changed = true;
      }
      if (dataset.hasLostFiles()) {
        owner.filesAreLost();
      }
    }

    /** The files to copy, first those that have fewest copies. */
    private List<SavedFile> dueFiles() {
      long now = store.clock.now();
      Map<SavedFileName, Long> degraded = new HashMap<>();
      List<SavedFile> due = new ArrayList<>();
      for (SavedFile file : manifest.files()) {
        if (census.of(file).isLost()
            || lacksCopies(file)
            || safety.awaitsHandOver(census.of(file))
            || isCrowded(file)) {
          boolean mayReturn =
              waitsForHolders
                  && !isOnDrainedWorker(file)
                  && census.liveHolders(file).size() < file.holders().size();
          // A rack that has just returned may not stay.
          boolean waits = !isUrgent(file) && (mayReturn || !lacksCopies(file));
          long dueTick = waits ? dueTicks.getOrDefault(file.name(), now + Store.GRACE_TICKS) : now;
          degraded.put(file.name(), dueTick);
          Copy copy = copies.get(file.name());
          boolean begun = copy != null && !copy.isWaiting();
          if (begun
              || (now >= dueTick
                  && (census.of(file).isWithinReach() || inStore(file).isPresent()))) {
            due.add(file);
          }
        }
      }
      dueTicks = degraded;
      due.sort(
          Comparator.comparing(
              census::of,
              Comparator.comparingInt(FileCopies::remaining).thenComparingInt(FileCopies::sound)));
      return due;
    }

    private boolean lacksCopies(SavedFile file) {
      return isOnDrainedWorker(file)
          || (file.isShared() ? inStore(file).isPresent() : safety.lacksCopies(census.of(file)));
    }

    /** A running batch job soon saves again without the leavers, so it needs only one copy left. */
    private boolean isUrgent(SavedFile file) {
      return safety.awaitsHandOver(census.of(file))
          && (!dataset.isRecomputable() || census.of(file).remaining() == 0);
    }

    private boolean isOnDrainedWorker(SavedFile file) {
      return census.liveHolders(file).stream().anyMatch(health::isDrained);
    }

    /** Whether its copies could be on more racks or machines. */
    private boolean isCrowded(SavedFile file) {
      return !file.holders().isEmpty() && spreadOf(census.liveHolders(file)) < possibleSpread;
    }

    private static int spreadOf(List<Member> workers) {
      return ReplicaSet.spread(workers, ReplicaSet.COPIES);
    }

    /** Returns the file's replacement, once that is durable. */
    private Optional<Manifest.Relocation> advanceCopy(SavedFile file) {
      Optional<List<Source>> stored = inStore(file);
      FromStore origin =
          stored.isPresent()
              ? new FromStore(storeCopy.orElseThrow().directory(), sourceOf(file).segments())
              : FromStore.NOTHING;
      if (stored.isPresent() && dataset.storeCopies.size() > 1) {
        // If this store has gone, another takes its place.
        dataset.storeCopies.forEach(StoreCopy::listSoon);
      }
      var kind =
          safety.awaitsHandOver(census.of(file))
              ? CopyScheduler.Kind.HAND_OVER
              : CopyScheduler.Kind.REPAIR;
      Copy earlier = copies.get(file.name());
      boolean turnsUrgent =
          earlier != null
              && earlier.kind != kind
              && kind == CopyScheduler.Kind.HAND_OVER
              && !earlier.isDurable();
      if (turnsUrgent || !origin.equals(fromStore.getOrDefault(file.name(), FromStore.NOTHING))) {
        fromStore.put(file.name(), origin);
        Optional.ofNullable(copies.remove(file.name())).ifPresent(Copy::abandon);
      }
      Copy copy = copies.computeIfAbsent(file.name(), _ -> newCopy(kind, file, stored));
      boolean handsOver = !lacksCopies(file) && safety.awaitsHandOver(census.of(file));
      boolean isRescue = safety.awaitsHandOver(census.of(file)) && census.of(file).remaining() == 0;
      if (!isRescue) {
        rescues.remove(file.name());
      }
      boolean yields = handsOver && !isRescue && store.isRescuing();
      if (!copy.isDurable() && (yields || (isRescue && rescues.add(file.name())))) {
        copy.abandon();
      }
      if (yields && copy.isWaiting()) {
        return Optional.empty();
      }
      int remaining = census.of(file).remaining();
      int leastRemaining = handsOver || isRescue ? remaining + 1 : Math.min(remaining, 1);
      int leastSpread = lacksCopies(file) || handsOver ? 0 : spreadOf(census.liveHolders(file)) + 1;
      copy.advance(
          copy.withStandIns(
              isRescue ? copy.cheapestRescue(candidates, ReplicaSet.COPIES) : candidates, safety),
          possibleCopies,
          targets ->
              safety.mayMoveTo(census.of(file), targets)
                  && spreadOf(targets) >= leastSpread
                  && targets.stream().filter(each -> !health.isLeaving(each)).count()
                      >= leastRemaining);
      if (!copy.isDurable()) {
        return Optional.empty();
      }
      copies.remove(file.name());
      copy.targets()
          .forEach(each -> conditions.put(new Replica(each, copy.name()), Condition.INTACT));
      return Optional.of(copy.relocationOf(stored.isPresent() ? origin.replaced : copy.segments()));
    }

    /**
     * Where the store has a file that no worker can read. A batch job does not wait for this: it
     * reads from the store itself, and soon saves again.
     */
    private Optional<List<Source>> inStore(SavedFile file) {
      if (storeCopy.isEmpty()
          || dataset.isRecomputable()
          || census.of(file).readable(_ -> true) > 0) {
        return Optional.empty();
      } else if (!file.isShared() && !storeCopy.get().lacksNothing()) {
        // The rest can come only from disks that are put back, and those would delete this file.
        return Optional.empty();
      }
      List<Source> sources = new ArrayList<>();
      for (Segment segment : sourceOf(file).segments()) {
        Optional<Segment> found =
            file.isShared() ? Optional.of(segment) : storeCopy.get().find(segment);
        if (found.isEmpty()) {
          return Optional.empty();
        }
        var shared = new SavedFile(found.get().file(), List.of(), 0, found.get().end());
        sources.add(new Source(shared, List.of(found.get())));
      }
      return Optional.of(sources);
    }

    private Copy newCopy(CopyScheduler.Kind kind, SavedFile file, Optional<List<Source>> stored) {
      Place disks = new Place(dataset.id(), "");
      Copy copy =
          store.scheduler
          .new Copy(
              kind,
              stored.flatMap(_ -> storeCopy).map(it -> new Place(0, it.directory())).orElse(disks),
              stored.orElseGet(() -> List.of(sourceOf(file))),
              disks,
              Repair.this::copyChanged);
      // A disk that has lost one copy may take the next without complaint, and lose that too.
      census.liveHolders(file).stream()
          .filter(each -> isBad(each, file.name()))
          .forEach(copy::distrust);
      return copy;
    }

    /** What a running job has just written is not read again. */
    private void verify(SavedFile file) {
      boolean atRest = store.clock.now() - lastWrittenTick >= Store.GRACE_TICKS;
      for (Member holder : census.liveHolders(file)) {
        Replica replica = new Replica(holder, file.name());
        Condition known = conditions.get(replica);
        if (known == Condition.SUMMED) {
          compareWithFullCopy(file, replica);
        } else if (isBad(holder, file.name())
            && file.stripeOf(holder.name()) < 0
            && census.of(file).isLost()) {
          recheck(file, replica);
        }
        boolean due =
            known == null
                ? atRest
                    || (store.checksRestartedHolders()
                        && store.mayHaveRestartedSince(holder, file.name()))
                : known == Condition.SUSPECTED;
        if (due
            && store.scheduler.verify(
                holder,
                dataset.id(),
                sourceOf(file),
                report -> verified(replica, file.stripeOf(holder.name()) >= 0, report),
                () -> conditions.remove(replica))) {
          conditions.put(replica, known == null ? Condition.SCRUBBING : Condition.VERIFYING);
        }
      }
    }

    /** The copy stays bad meanwhile. */
    private void recheck(SavedFile file, Replica replica) {
      long next = store.clock.now() + RECHECK_TICKS;
      Consumer<ReplicaReport> done =
          report -> {
            if (report.outcome() == ReplicaReport.Outcome.DONE) {
              conditions.replace(replica, Condition.VERIFYING);
              verified(replica, false, report);
            }
          };
      if (store.clock.now() >= recheckTicks.computeIfAbsent(replica, _ -> next)
          && store.scheduler.verify(replica.holder, dataset.id(), sourceOf(file), done, () -> {})) {
        recheckTicks.put(replica, next);
      }
    }

    /** Without a full copy the file is repaired, which reads the stripes against its checksums. */
    private void compareWithFullCopy(SavedFile file, Replica stripe) {
      Replica full = new Replica(census.liveHolders(file).getFirst(), file.name());
      if (file.stripeOf(full.holder.name()) >= 0) {
        return;
      }
      String expected = stripeSums.get(full);
      if (expected == null) {
        suspect(full.holder, file.name());
      } else if (StripeSums.agree(
          expected, file.stripeOf(stripe.holder.name()), stripeSums.getOrDefault(stripe, ""))) {
        conditions.put(stripe, Condition.INTACT);
      } else {
        LOG.warn("{} has a corrupt stripe of {}", stripe.holder.name(), file.name().fileName());
        missingFrom(stripe.holder, file.name());
      }
    }

    private Source sourceOf(SavedFile file) {
      if (segments.isEmpty()) {
        segments = manifest.segmentsByFile();
      }
      return new Source(file, segments.getOrDefault(file.name(), List.of()));
    }

    private static Set<SavedFileName> namesOf(List<SavedFile> files) {
      return files.stream().map(SavedFile::name).collect(Collectors.toSet());
    }
  }

  private void copyChanged(Copy copy) {
    changed = true;
    if (copy.isWaiting()) {
      dataset.releaseUnneeded();
    }
  }

  private void verified(Replica replica, boolean isStripe, ReplicaReport report) {
    changed = true;
    Condition found =
        switch (report.outcome()) {
          case DONE -> isStripe ? Condition.SUMMED : Condition.INTACT;
          case UNREADABLE, MISSING -> Condition.BAD;
          case FAILED, ADVANCED, UNLISTED, DISK_UNREADABLE -> Condition.UNANSWERED;
        };
    conditions.replace(replica, Condition.SCRUBBING, found);
    conditions.replace(replica, Condition.VERIFYING, found);
    if (report.outcome() == ReplicaReport.Outcome.DONE) {
      stripeSums.put(replica, report.problem());
    } else {
      String file = replica.file.fileName();
      LOG.warn("{} cannot read the file {}: {}", replica.holder.name(), file, report.problem());
    }
  }
}
