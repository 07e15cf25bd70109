package tessera.core.upgrade;

import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.protocol.JobState;
import tessera.protocol.Volumes;
import tessera.protocol.spi.Scheduler;

/**
 * Gives the cluster's store to the serving jobs, tables and kept graphs that an earlier release
 * left without one, as 0.2.0 did with all that it restored. Like {@link StoreUpgrade}, which
 * follows, it may be repeated. Runs on the event loop.
 */
public final class MissingStoreCopies {
  private MissingStoreCopies() {}

  public static void add(Term term, Scheduler scheduler, String store) {
    if (term.isConverted() || store.isEmpty()) {
      return;
    }
    for (JobMetadata job : JobMetadata.inherited(term, scheduler)) {
      if (lacksStore(job)) {
        term.convert(job.submitted.changeTo(job.job().mapSpec(spec -> spec.withStore(store))));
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

  /** Not a job of 0.1.0: that knew no stores, and its entry may hold the only copy of its jar. */
  private static boolean lacksStore(JobMetadata job) {
    return job.job().serves()
        && job.spec().store().isEmpty()
        && job.ending.get().stream().allMatch(end -> end.state() == JobState.FAILED)
        && job.context.get().filter(JobMetadata.Context::listsInput).isPresent();
  }
}
