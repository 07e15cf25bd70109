package tessera.core.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.protocol.Event;
import tessera.protocol.Since;
import tessera.protocol.Status;
import tessera.protocol.spi.Scheduler;

/**
 * A job's events. They are written to the metadata store in pages soon after they happen, so that
 * they survive a change of leader. Old pages are deleted, but their rarer events are kept much
 * longer.
 */
public final class EventLog {
  private static final int PAGE_EVENTS = 200;
  private static final int PAGE_CHARS = 64 << 10;
  private static final int MAX_PAGES = 100;
  private static final int TRIMMED_PAGES = 5;
  private static final int MAX_OLD_EVENTS = 1000;
  private static final int MAX_PER_ANSWER = 5000;
  private static final int MAX_TEXT = 2000;
  private static final Set<String> ROUTINE = Set.of("round", "pass", "checkpoint", "note", "stall");

  /** The page of rarer events from pages that have gone. */
  private static final long OLD = 0;

  /**
   * Its date is set back by any outage that is not yet counted, so the next leader inherits that.
   */
  private record Page(List<Event> events, @Since(10) long writtenUnixMillis) {}

  /** Shares the events' clock, and is written with them. */
  public final Phases phases;

  /** Shares the events' clock too, and is written only in the last of them. */
  public final Usage usage;

  private final Term term;
  private final Scheduler scheduler;
  private final String prefix;
  private final NavigableMap<Long, List<Event>> pages = new TreeMap<>();
  private final Set<Long> unwritten = new TreeSet<>();
  private final Map<String, Status.EventCount> counts = new TreeMap<>();
  private final Consumer<Event> listener;
  private final JobClock clock;
  private long uncountedMillis;
  private int lastPageChars;

  /** The serials of the events that are not shown until their writes are done. */
  private final Set<Long> withheld = new TreeSet<>();

  EventLog(Term term, Scheduler scheduler, String prefix, Consumer<Event> listener) {
    this.listener = listener;
    this.term = term;
    this.scheduler = scheduler;
    this.prefix = prefix;
    long written = 0;
    for (var page : term.inheritedUnder(prefix, Page.class).entrySet()) {
      long number = Long.parseLong(page.getKey().substring(prefix.length()));
      pages.put(number, new ArrayList<>(page.getValue().events));
      written = Math.max(written, page.getValue().writtenUnixMillis);
    }
    pages.values().forEach(page -> page.forEach(this::count));
    clock = new JobClock(term, scheduler, "clock-of-" + prefix, lastEventNanos());
    uncountedMillis = written == 0 ? 0 : Math.max(0, scheduler.unixMillis() - written);
    phases = new Phases(term, "phases-of-" + prefix, this::elapsedNanos);
    usage = new Usage(phases::present, this::elapsedNanos);
  }

  /** Lets the job's age go on from its last event, so that the time since then does not count. */
  public void restartClock(Term.Changes changes) {
    clock.set(lastEventNanos());
    clock.flush(changes);
    forgetOutages();
  }

  private long lastEventNanos() {
    double seconds =
        last(_ -> true).flatMap(event -> event.get("at")).map(Double::parseDouble).orElse(0.0);
    return (long) (seconds * 1e9);
  }

  /** The time between leaders since the job last ran, by their machines' clocks. */
  public long outageNanos() {
    return uncountedMillis * 1_000_000;
  }

  public void forgetOutages() {
    uncountedMillis = 0;
  }

  /** The first later term in which the job had an event, or the greatest long. */
  public long firstTermAfter(long earlier) {
    return pages.values().stream()
        .flatMap(List::stream)
        .mapToLong(event -> Term.of(event.serial()))
        .filter(each -> each > earlier)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The job's age, without the time until a resume. */
  public long elapsedNanos() {
    return clock.nanos();
  }

  public void add(String kind, Event.Field... fields) {
    add(kind, List.of(fields));
  }

  /** Adds an event, with the job's age in seconds as {@code at}. */
  public void add(String kind, List<Event.Field> fields) {
    if (pages.isEmpty()
        || pages.lastEntry().getValue().size() >= PAGE_EVENTS
        || lastPageChars >= PAGE_CHARS) {
      lastPageChars = 0;
      pages.put(pages.isEmpty() ? OLD + 1 : pages.lastKey() + 1, new ArrayList<>());
    }
    List<Event.Field> all = new ArrayList<>();
    fields.forEach(field -> all.add(shortened(field)));
    all.add(Event.Field.seconds("at", elapsedNanos()));
    all.forEach(field -> lastPageChars += field.name().length() + field.value().length());
    Event event = new Event(term.nextStamp(), kind, all);
    pages.lastEntry().getValue().add(event);
    count(event);
    listener.accept(event);
    unwritten.add(pages.lastKey());
    if (pages.size() > MAX_PAGES) {
      dropOldestPage();
    }
  }

  /**
   * Adds an event that clients see only once it is recorded. Otherwise it could go with this
   * leader, and they would be told the same again by the next.
   */
  public void record(String kind, List<Event.Field> fields) {
    add(kind, fields);
    long serial = pages.lastEntry().getValue().getLast().serial();
    withheld.add(serial);
    term.write(flush(new Term.Changes()), () -> withheld.remove(serial));
  }

  /** Keeps only the latest routine events. The rarer ones stay. */
  public void trim() {
    while (pages.size() > TRIMMED_PAGES) {
      dropOldestPage();
    }
    if (hasUnwritten()) {
      term.write(flush(new Term.Changes()));
    }
  }

  /** The first few thousand events after a serial. */
  public List<Event> after(long serial) {
    return pages.values().stream()
        .filter(page -> !page.isEmpty() && page.getLast().serial() > serial)
        .flatMap(List::stream)
        .filter(event -> event.serial() > serial)
        .takeWhile(event -> !withheld.contains(event.serial()))
        .limit(MAX_PER_ANSWER)
        .toList();
  }

  public Optional<Event> last(Predicate<Event> wanted) {
    return pages.reversed().values().stream()
        .flatMap(page -> page.reversed().stream())
        .filter(wanted)
        .findFirst();
  }

  /** By kind. After a change of leader, routine events whose pages have gone no longer count. */
  public List<Status.EventCount> counts() {
    return List.copyOf(counts.values());
  }

  public boolean hasUnwritten() {
    return !unwritten.isEmpty() || phases.hasChanged();
  }

  /** Adds to a write the pages that have changed. */
  public Term.Changes flush(Term.Changes changes) {
    for (long number : unwritten) {
      List<Event> page = pages.get(number);
      if (page == null) {
        changes.delete(prefix + number);
      } else {
        changes.put(
            prefix + number, Page.class, new Page(page, scheduler.unixMillis() - uncountedMillis));
      }
    }
    unwritten.clear();
    phases.flush(changes);
    clock.flush(changes);
    return changes;
  }

  void erase(Term.Changes changes) {
    unwritten.addAll(pages.keySet());
    pages.clear();
    phases.erase(changes);
    clock.erase(changes);
    flush(changes);
  }

  private void count(Event event) {
    counts.merge(
        event.kind(),
        new Status.EventCount(1, event),
        (before, _) -> new Status.EventCount(before.count() + 1, event));
  }

  private void dropOldestPage() {
    Map.Entry<Long, List<Event>> oldest = pages.higherEntry(OLD);
    pages.remove(oldest.getKey());
    unwritten.add(oldest.getKey());
    List<Event> old = pages.computeIfAbsent(OLD, _ -> new ArrayList<>());
    if (old.addAll(
        oldest.getValue().stream().filter(event -> !ROUTINE.contains(event.kind())).toList())) {
      old.subList(0, Math.max(0, old.size() - MAX_OLD_EVENTS)).clear();
      unwritten.add(OLD);
    }
  }

  private static Event.Field shortened(Event.Field field) {
    return field.value().length() <= MAX_TEXT
        ? field
        : Event.Field.of(field.name(), field.value().substring(0, MAX_TEXT) + "...");
  }
}
