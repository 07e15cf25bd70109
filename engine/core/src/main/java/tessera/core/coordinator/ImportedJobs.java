package tessera.core.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.records.RecordImport.Imported;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.StoreCopy;
import tessera.protocol.spi.Scheduler;

/**
 * Adapts imported records to the workers that there are. Those of another cluster are gone, and
 * this cluster's may have deleted a checkpoint for a later one whose record is lost. It may be
 * repeated. Runs on the event loop.
 */
final class ImportedJobs {
  private ImportedJobs() {}

  static void turnToStore(Term term, Scheduler scheduler) {
    term.inherited(Imported.KEY, Imported.class)
        .ifPresent(each -> turnToStore(term, scheduler, each));
  }

  private static void turnToStore(Term term, Scheduler scheduler, Imported imported) {
    Map<Long, StoreCopy.Recorded> copies = new HashMap<>();
    term.inheritedUnder(StoreCopy.KEY, StoreCopy.Recorded.class)
        .values()
        .forEach(each -> copies.put(each.dataset(), each));
    for (JobMetadata job : JobMetadata.inherited(term, scheduler)) {
      StoreCopy.Recorded recorded = copies.get(job.id);
      if (job.checkpoint.get().isEmpty() || recorded == null) {
        continue;
      }
      Optional<Manifest> copy = recorded.copy();
      // Only an operator gives up what a read has seen. A job that has failed has said what to do.
      boolean needsOperator =
          (job.job().serves() && !recorded.complete()) || job.ending.get().isPresent();
      if (copy.isPresent() && imported.ofOtherCluster() && !needsOperator) {
        term.convert(job.checkpoint.changeTo(copy.get()));
      } else if (copy.isEmpty()
          && job.savesInput()
          && job.fromBackup.get().isEmpty()
          && job.givenStore.get().isEmpty()
          && Term.of(job.id) >= imported.sinceTerm()) {
        // It has confirmed nothing, so it begins again, as a batch job would by itself.
        Term.Changes changes = new Term.Changes();
        job.checkpoint.clear(changes);
        job.historyPages.retain(List.of(), changes);
        job.inputs.clear(changes);
        job.listing.erase(changes);
        term.convert(changes);
      }
    }
    Term.Changes last = new Term.Changes().delete(Imported.KEY);
    term.convert(imported.ofOtherCluster() ? last.delete(Membership.KEY).delete(Drains.KEY) : last);
  }
}
