package tessera.simulation.invariant;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * A controller's disk holds only a serving job's files, and none once three workers can have them.
 * A file has a fourth full copy only if it is such a job's, and only on workers.
 */
public final class ControllersOnlyStandIn extends Invariant implements Observer {
  private static final String CHECKPOINT = "checkpoint-";

  private final Cluster cluster;

  public ControllersOnlyStandIn(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
    world.addObserver(this);
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    puts.forEach(
        (key, value) -> {
          if (key.startsWith(CHECKPOINT)) {
            check(key.substring(CHECKPOINT.length()), Wire.decode(Manifest.class, value));
          }
        });
  }

  private void check(String job, Manifest manifest) {
    byte[] submitted = cluster.ensemble().metadata().getOrDefault("job-" + job, new byte[0]);
    boolean serves = Wire.decode(JobMetadata.Submitted.class, submitted).serves();
    for (Manifest.SavedFile file : manifest.files()) {
      boolean isOnController = file.holders().stream().anyMatch(Holders::isController);
      boolean hasSpare = !file.isStriped() && file.holders().size() > SavedMeansDurable.COPIES;
      if ((isOnController && hasSpare) || (!serves && (isOnController || hasSpare))) {
        broken("job %s saved a file on %s", job, file.holders());
      }
      world.reach("a recorded file was on a controller", isOnController ? 1 : 0);
      world.reach("a recorded file had a spare copy", hasSpare ? 1 : 0);
    }
  }

  /** Once the faults are over: lets time pass until the controllers' disks are free of them. */
  public void await(int workers, BooleanSupplier isExempt) {
    if (workers >= SavedMeansDurable.COPIES
        && !world
            .eventQueue()
            .poll(() -> held().isEmpty() || isExempt.getAsBoolean(), JobsFinish.PATIENCE)) {
      broken("beside %d workers, controllers still hold %s", workers, held());
    }
  }

  private List<String> held() {
    return cluster.controllers().stream()
        .filter(controller -> controller.process().isPresent())
        .flatMap(it -> it.disk().filesUnder(Cluster.STATE + "/" + WorkerStore.DIRECTORY).stream())
        .toList();
  }
}
