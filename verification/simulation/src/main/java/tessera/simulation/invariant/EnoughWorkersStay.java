package tessera.simulation.invariant;

import java.util.Map;
import java.util.Set;
import tessera.core.metadata.JobMetadata;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * While every worker is alive, leaving out a slow one never takes a job below three workers if it
 * holds outside updates, or below two if it can be recomputed.
 */
public final class EnoughWorkersStay extends Invariant implements Observer {
  private static final String OWNERS = "owners-";

  private final Cluster cluster;

  public EnoughWorkersStay(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    puts.forEach(
        (key, value) -> {
          byte[] submitted = cluster.ensemble().metadata().get(key.replace(OWNERS, "job-"));
          if (key.startsWith(OWNERS) && submitted != null) {
            check(
                Wire.decode(JobMetadata.Submitted.class, submitted),
                Wire.decode(JobMetadata.Owners.class, value));
          }
        });
  }

  private void check(JobMetadata.Submitted job, JobMetadata.Owners owners) {
    int fewest = Math.min(owners.mostWorkers(), SavedMeansDurable.COPIES - (job.serves() ? 0 : 1));
    if (owners.members().size() < fewest) {
      broken("%s went down to %d workers", job.spec().name(), owners.members().size());
    }
  }
}
