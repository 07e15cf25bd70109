package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.StoreCopy;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.invariant.DurableCopies.Place;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * Whatever a serving job has acknowledged survives the loss of any two disks, once the cluster has
 * had three workers. Each file that it needs was written to three disks when the reply is sent, and
 * no later manifest makes do with fewer than are left of those. A store that has the update is one
 * disk. Only an operator's drain lowers the number, by one for each worker.
 */
final class AcknowledgedSurvivesTwoDisks extends Invariant implements Observer {
  private static final String CHECKPOINT = "checkpoint-";

  private record Saved(long job, JobSpec spec, Manifest manifest) {}

  private final Cluster cluster;
  private final DurableCopies copies;
  private final Map<String, Saved> byName = new HashMap<>();

  /** For each job, a checkpoint that lacks an update which has been acknowledged. */
  private final Map<Long, Long> acknowledgedAfter = new HashMap<>();

  private final Set<String> drained = new HashSet<>();
  private int mostCopies;
  private int recordedCopies;

  AcknowledgedSurvivesTwoDisks(Cluster cluster, DurableCopies copies) {
    super(cluster.world());
    this.cluster = cluster;
    this.copies = copies;
  }

  /** An update is acknowledged that was sent after this checkpoint had been recorded. */
  void acknowledged(String job, long afterCheckpoint) {
    Saved saved = byName.get(job);
    if (saved != null) {
      acknowledgedAfter.merge(saved.job, afterCheckpoint, Math::max);
      require(saved, Integer.MAX_VALUE, "acknowledged an update");
      world.reach(
          "an update was acknowledged while a worker was gone",
          cluster.workers().stream().filter(each -> each.process().isPresent()).count() < due()
              ? 1
              : 0);
    }
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (!cluster.isWorker(from)
        && !cluster.isWorker(to)
        && Frames.decode(frame).message()
            instanceof Message.ClientRequest(long _, Request.Drain(String name))) {
      drained.add(name);
    }
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    recordedCopies =
        read(Membership.Recorded.class, Membership.KEY).map(Membership.Recorded::copies).orElse(0);
    mostCopies = recordedCopies == 0 ? 0 : Math.max(mostCopies, recordedCopies);
    byName.values().removeIf(saved -> deletes.contains(CHECKPOINT + saved.job));
    puts.forEach(
        (key, value) -> {
          if (key.startsWith(CHECKPOINT)) {
            saved(Long.parseLong(key.substring(CHECKPOINT.length())), value);
          }
        });
  }

  private void saved(long job, byte[] manifest) {
    JobMetadata.Submitted submitted = read(JobMetadata.Submitted.class, "job-" + job).orElseThrow();
    if (!submitted.serves() || !submitted.spec().savesOnWorkers()) {
      return;
    }
    Saved next = new Saved(job, submitted.spec(), Wire.decode(Manifest.class, manifest));
    Saved before = byName.put(next.spec.name(), next);
    if (before != null && acknowledgedAfter.containsKey(job) && !isCopiedBack(before, next)) {
      int left =
          fewestCopies(before, at -> copies.isIntact(at) && !copies.mayHaveBeenUnreadable(at));
      require(next, left, "recorded a checkpoint");
    }
  }

  /** A repair from the store, which keeps its copy. Those files had none on any disk before. */
  private static boolean isCopiedBack(Saved before, Saved next) {
    return before.manifest.id() == next.manifest.id()
        && !next.manifest
            .files()
            .containsAll(
                before.manifest.files().stream().filter(Manifest.SavedFile::isShared).toList());
  }

  private void require(Saved saved, int atMost, String deed) {
    boolean inStore =
        read(StoreCopy.Recorded.class, StoreCopy.KEY + saved.job)
            .flatMap(StoreCopy.Recorded::copy)
            .filter(copy -> copy.id() > acknowledgedAfter.getOrDefault(saved.job, 0L))
            .isPresent();
    int due = Math.min(atMost, due() - (inStore ? 1 : 0));
    int disks = fewestCopies(saved, copies::wasCommitted);
    if (disks < due) {
      broken(
          "%s %s with a file on %d disks, where %d are due", saved.spec.name(), deed, disks, due);
    }
  }

  private int due() {
    return Math.max(recordedCopies, mostCopies - drained.size());
  }

  private static int fewestCopies(Saved saved, Predicate<Place> counts) {
    return saved.manifest.files().stream()
        .filter(file -> !file.isShared())
        .map(file -> DurableCopies.placesOf(saved.job, saved.spec, file))
        .mapToInt(places -> (int) places.stream().distinct().filter(counts).count())
        .min()
        .orElse(SavedMeansDurable.COPIES);
  }

  private <T> Optional<T> read(Class<T> type, String key) {
    return Optional.ofNullable(cluster.ensemble().metadata().get(key))
        .map(value -> Wire.decode(type, value));
  }
}
