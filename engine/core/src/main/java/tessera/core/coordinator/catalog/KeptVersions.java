package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.core.job.Publishing;

/**
 * The versions that one table keeps. Those that are not set aside form a stack, whose top is the
 * live version, and which a rollback pops.
 *
 * @param limit a publication leaves the last so many entries, and the top so many of the stack. So
 *     backfills never push out a version that a rollback would need
 * @param entries in the order in which they were published or last promoted
 */
record KeptVersions(int limit, List<Entry> entries) {
  static final KeptVersions NONE = new KeptVersions(3, List.of());

  /** A version is set aside if it has never been live, or has been rolled back. */
  record Entry(long version, boolean aside) {}

  long live() {
    return stack().getLast();
  }

  /** Where a rollback leads. */
  Optional<Long> earlier() {
    return stack().reversed().stream().skip(1).findFirst();
  }

  List<Long> versions() {
    return entries.stream().map(Entry::version).toList();
  }

  List<Long> stack() {
    return entries.stream().filter(entry -> !entry.aside).map(Entry::version).toList();
  }

  /** A table's first version is always live. */
  KeptVersions published(long version, Publishing how) {
    int nextLimit = how.keptVersions() > 0 ? how.keptVersions() : limit;
    List<Entry> all = new ArrayList<>(entries);
    all.add(new Entry(version, !how.promotes() && !entries.isEmpty()));
    List<Entry> kept = new ArrayList<>();
    int later = 0;
    int laterOnStack = 0;
    for (Entry entry : all.reversed()) {
      if ((entry.aside ? later : laterOnStack) < nextLimit) {
        kept.addFirst(entry);
      }
      later++;
      laterOnStack += entry.aside ? 0 : 1;
    }
    return new KeptVersions(nextLimit, kept);
  }

  KeptVersions without(long version) {
    return new KeptVersions(
        limit, entries.stream().filter(entry -> entry.version != version).toList());
  }

  /** Makes a kept version live under a new number. Nothing is given up, so it can be undone. */
  KeptVersions promoted(long version, long number) {
    List<Entry> next = new ArrayList<>();
    boolean popped = false;
    for (Entry entry : entries) {
      if (entry.version == version) {
        popped = !entry.aside;
      } else {
        next.add(new Entry(entry.version, entry.aside || popped));
      }
    }
    next.add(new Entry(number, false));
    return new KeptVersions(limit, next);
  }
}
