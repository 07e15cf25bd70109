package tessera.core.upgrade;

import java.util.Map;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.protocol.JobState;
import tessera.protocol.Volumes;
import tessera.protocol.spi.Scheduler;

/**
 * Gives the cluster's store to the jobs, tables and kept graphs that an earlier release left
 * without one, as 0.2.0 did with all that it restored. Like {@link StoreUpgrade}, which follows, it
 * may be repeated. Runs on the event loop.
 */
public final class MissingStoreCopies {
  /**
   * With a job's id, the key of the store that it was given. Its own entry must not be written yet,
   * since that may hold the only safe copy of its jar.
   */
  private static final String GIVEN = "given-store-";

  private MissingStoreCopies() {}

  public static void add(Term term, Scheduler scheduler, String store) {
    if (!term.isConverted() && !store.isEmpty()) {
      give(term, scheduler, store);
    }
    Map<String, String> given = term.inheritedUnder(GIVEN, String.class);
    if (given.isEmpty()) {
      return;
    }
    for (JobMetadata job : JobMetadata.inherited(term, scheduler)) {
      String its = lacksStore(job) ? given.remove(GIVEN + job.id) : null;
      if (its != null) {
        term.amend(job.submitted.changeTo(job.job().mapSpec(spec -> spec.withStore(its))));
      }
    }
    given.keySet().forEach(needless -> term.convert(new Term.Changes().delete(needless)));
  }

  private static void give(Term term, Scheduler scheduler, String store) {
    for (JobMetadata job : JobMetadata.inherited(term, scheduler)) {
      if (lacksStore(job) && !term.inherits(GIVEN + job.id)) {
        Term.Changes mark = job.givenStore.changeTo(new JobMetadata.GivenStore());
        term.convert(mark.put(GIVEN + job.id, String.class, store));
      }
    }
    var layout = new StoreLayout(store, "upgrade-" + Long.toHexString(term.version().author()));
    for (Manifest version : term.inheritedUnder("table-manifest-", Manifest.class).values()) {
      long dataset = version.id();
      String key = StoreCopy.KEY + dataset;
      if (!term.inherits(key)) {
        var copy = StoreCopy.Recorded.empty(dataset, layout.kept(dataset), Volumes.NONE);
        term.convert(new Term.Changes().put(key, StoreCopy.Recorded.class, copy));
      }
    }
  }

  private static boolean lacksStore(JobMetadata job) {
    return job.spec().store().isEmpty()
        && job.ending.get().stream().allMatch(end -> end.state() == JobState.FAILED);
  }
}
