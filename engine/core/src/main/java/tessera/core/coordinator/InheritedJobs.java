package tessera.core.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.records.RecordImport;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.StoreCopy;
import tessera.protocol.spi.Scheduler;

/**
 * Writes off the workers of the cluster whose records this one was started from. It may be
 * repeated. Runs on the event loop.
 */
final class InheritedJobs {
  private InheritedJobs() {}

  static void turnToStore(Term term, Scheduler scheduler) {
    Optional<Long> sinceTerm = term.inherited(RecordImport.INHERITED, Long.class);
    if (sinceTerm.isEmpty()) {
      return;
    }
    Map<Long, Optional<Manifest>> copies = new HashMap<>();
    term.inheritedUnder(StoreCopy.KEY, StoreCopy.Recorded.class)
        .values()
        .forEach(each -> copies.put(each.dataset(), each.copy()));
    for (JobMetadata job : JobMetadata.inherited(term, scheduler)) {
      if (job.checkpoint.get().isEmpty() || !copies.containsKey(job.id)) {
        continue;
      }
      Term.Changes changes = new Term.Changes();
      Optional<Manifest> copy = copies.getOrDefault(job.id, Optional.empty());
      if (copy.isPresent()) {
        job.checkpoint.set(copy.get(), changes);
      } else if (Term.of(job.id) >= sinceTerm.get() && job.fromBackup.get().isEmpty()) {
        // It has confirmed nothing, so it begins again.
        job.checkpoint.clear(changes);
        job.historyPages.retain(List.of(), changes);
        if (job.savesInput()) {
          job.inputs.clear(changes);
          job.listing.erase(changes);
        }
      }
      term.convert(changes);
    }
    term.convert(
        new Term.Changes()
            .delete(Membership.KEY)
            .delete(Drains.KEY)
            .delete(RecordImport.INHERITED));
  }
}
