package tessera.frontier;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** All that the tables hold about one URL. See {@link Queue} for its states. */
record UrlState(StoredUrl url, Optional<Leases.Saved> lease, Optional<Long> due) {
  static UrlState of(RoundWrites round, Queue queue, int slot) {
    long key = queue.key(slot);
    return new UrlState(queue.stored(round, slot), round.leases().get(key), round.dates().get(key));
  }

  boolean isFresh() {
    return url.neverCompleted() && lease.isEmpty() && due.isEmpty();
  }

  /** The state of a URL that two queues held: it is handed out no sooner than either would have. */
  UrlState merge(UrlState other) {
    StoredUrl merged = url.merge(other.url);
    if (merged.finished() || (isFresh() && other.isFresh())) {
      return new UrlState(merged, Optional.empty(), Optional.empty());
    }
    long date = Math.max(date(), other.date());
    Optional<Leases.Saved> longer =
        Stream.concat(lease.stream(), other.lease.stream())
            .max(Comparator.comparingLong(Leases.Saved::millis))
            .map(held -> new Leases.Saved(held.token(), held.millis(), date));
    return new UrlState(merged, longer, longer.isEmpty() ? Optional.of(date) : Optional.empty());
  }

  private long date() {
    return due.or(() -> lease.map(Leases.Saved::date)).orElse(0L);
  }
}
