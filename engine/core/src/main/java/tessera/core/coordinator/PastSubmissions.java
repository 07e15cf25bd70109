package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.List;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;

/**
 * The last submissions that have ended in one way, in the metadata store. A copy of a request may
 * come after that, and must not be carried out again. Runs on the event loop.
 */
final class PastSubmissions {
  private static final int MAX_LISTED = 1000;

  private record Erased(String name, long submission) {}

  private record ErasedJobs(List<Erased> oldestFirst) {}

  private final MetadataEntry<ErasedJobs> entry;

  PastSubmissions(Term term, String key) {
    entry = new MetadataEntry<>(term, key, ErasedJobs.class);
  }

  boolean has(String name, long submission) {
    return listed().contains(new Erased(name, submission));
  }

  boolean hasAnyNamed(String name) {
    return listed().stream().anyMatch(each -> each.name.equals(name));
  }

  void add(String name, long submission, Term.Changes changes) {
    List<Erased> all = new ArrayList<>(listed());
    all.add(new Erased(name, submission));
    all.subList(0, Math.max(0, all.size() - MAX_LISTED)).clear();
    entry.set(new ErasedJobs(all), changes);
  }

  private List<Erased> listed() {
    return entry.get().map(ErasedJobs::oldestFirst).orElse(List.of());
  }
}
