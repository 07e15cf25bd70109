import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the crawlers of one crawl sent and got back, and the check of it against the frontier's
 * promises. All times are nanoseconds of one monotonic clock; dates are the API's.
 */
final class History {
  record Lease(long asked, long received, long receivedDate, long term) {}

  /** From when it was first sent until any try was acknowledged. */
  record Completion(long sent, long acknowledged, long date) {}

  private record Page(List<Lease> leases, List<Completion> completions) {}

  private final Map<String, Page> pages = new ConcurrentHashMap<>();
  private final List<String> strangers = new ArrayList<>();

  /** Every URL is sent until it is acknowledged, before the check. */
  void sending(String url) {
    pages.computeIfAbsent(url, _ -> new Page(new ArrayList<>(), new ArrayList<>()));
  }

  synchronized void leased(String url, Lease lease) {
    if (pages.containsKey(url)) {
      pages.get(url).leases.add(lease);
    } else {
      strangers.add("leased but never put: " + url);
    }
  }

  synchronized void completed(String url, Completion completion) {
    pages.get(url).completions.add(completion);
  }

  int urls() {
    return pages.size();
  }

  synchronized long leases() {
    return pages.values().stream().mapToLong(page -> page.leases.size()).sum();
  }

  /** Call it once the frontier says that nothing is left, and every crawler has stopped. */
  synchronized List<String> violations() {
    List<String> found = new ArrayList<>(strangers);
    pages.forEach(
        (url, page) -> {
          if (page.completions.stream().noneMatch(completion -> completion.date == 0)) {
            found.add("lost: " + url + " " + page);
          }
          if (page.leases.stream().anyMatch(lease -> early(page, lease))) {
            found.add("back early: " + url + " " + page);
          }
          if (page.leases.stream().anyMatch(lease -> overlapsAnother(page, lease))) {
            found.add("two live leases: " + url + " " + page);
          }
        });
    return found;
  }

  /** Whether each completion that can have been the last before the lease forbids it. */
  private static boolean early(Page page, Lease lease) {
    long lastSent =
        page.completions.stream()
            .filter(completion -> completion.acknowledged < lease.asked)
            .mapToLong(Completion::sent)
            .max()
            .orElse(Long.MIN_VALUE);
    return lastSent != Long.MIN_VALUE
        && page.completions.stream()
            .filter(last -> last.acknowledged >= lastSent && last.sent < lease.received)
            .allMatch(last -> last.date == 0 || last.date > lease.receivedDate);
  }

  /**
   * A lease is surely live from when it is received until a term after it was asked for, unless a
   * completion can have come between the two grants.
   */
  private static boolean overlapsAnother(Page page, Lease first) {
    for (Lease second : page.leases) {
      long from = Math.min(first.asked, second.asked);
      if (second != first
          && second.received >= first.received
          && second.received < from + first.term
          && page.completions.stream()
              .noneMatch(
                  between -> between.acknowledged > from && between.sent < second.received)) {
        return true;
      }
    }
    return false;
  }

  /** Plants one breach of each promise, so that a check that finds none means something. */
  static void proveThatChecksCanFail() {
    History history = new History();
    List.of("lost", "early", "twice").forEach(history::sending);
    history.completed("early", new Completion(1, 2, 0));
    history.leased("early", new Lease(3, 4, 9, 10));
    history.leased("twice", new Lease(1, 2, 9, 10));
    history.leased("twice", new Lease(3, 4, 9, 10));
    history.completed("twice", new Completion(5, 6, 0));
    if (history.violations().size() != 3) {
      throw new AssertionError("the planted breaches gave " + history.violations());
    }
  }
}
