package tessera.core.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.core.listing.ListingSummary;

/**
 * The entries of the metadata store that hold the listing of a job's input. Its pages are written
 * one at a time, and count once the entry that names them follows.
 */
public final class RecordedListing {
  /** The summary outlasts the pages, which go when the job can no longer need them. */
  public record Head(ListingSummary summary, List<String> pages) {}

  private final Term term;
  private final MetadataEntry<Head> head;
  private final HistoryPages pages;
  private boolean doubted;

  RecordedListing(Term term, long job) {
    this.term = term;
    head = new MetadataEntry<>(term, "listing-" + job, Head.class);
    pages = new HistoryPages(term, "listed-" + job + "-");
  }

  /** Empty if the job has not listed any files. */
  public Optional<ListingSummary> summary() {
    return head.get().map(Head::summary);
  }

  /** None unless a whole listing is recorded. */
  public List<byte[]> pages() {
    return head.get().stream()
        .flatMap(each -> each.pages.stream())
        .map(key -> pages.read(List.of(key)))
        .toList();
  }

  long bytes() {
    return pages.bytes();
  }

  /** Writes are in order, so whatever is later recorded of the load implies this. */
  public void record(ListingSummary summary, List<byte[]> encoded) {
    List<String> keys = new ArrayList<>();
    for (byte[] page : encoded) {
      Term.Changes changes = new Term.Changes();
      keys.add(pages.newKey());
      pages.put(keys.getLast(), page, changes);
      term.write(changes);
    }
    Term.Changes changes = head.changeTo(new Head(summary, keys));
    pages.retain(keys, changes);
    term.write(changes);
  }

  /**
   * Whether a worker has missed something since an epoch last loaded the input. The driver then
   * looks whether listed files are gone.
   */
  public boolean isDoubted() {
    return doubted;
  }

  public void setDoubted(boolean doubted) {
    this.doubted = doubted;
  }

  /** Keeps only the summary. */
  public void strip(Term.Changes changes) {
    pages.retain(List.of(), changes);
    summary().ifPresent(summary -> head.set(new Head(summary, List.of()), changes));
  }

  /** The job will list its input anew, if it runs again. */
  public void erase(Term.Changes changes) {
    pages.retain(List.of(), changes);
    head.clear(changes);
  }
}
