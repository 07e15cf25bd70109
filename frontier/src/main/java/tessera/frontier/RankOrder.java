package tessera.frontier;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.api.Tables;
import tessera.formats.urls.NormalUrls;

/**
 * With {@code --order-by TABLE}, chooses among a queue's fresh URLs by their values in the latest
 * version of a published table. A queue's URLs are looked up when it is first leased from, and
 * again after a new version or a recovery, which may be in a cluster with another such table.
 */
final class RankOrder {
  /** A shorter URL costs as much to examine as one of this length. */
  private static final int LEAST_URL_BYTES = 128;

  /**
   * A partition examines URLs of about so many bytes in a round, so that a large queue delays
   * nobody much, and long URLs fit in memory.
   */
  private static final int BYTES_EACH_ROUND = LEAST_URL_BYTES << 15;

  /** A queue that is being leased from gets so many even once those are used up. */
  private static final int LEAST_BYTES_EACH_QUEUE = LEAST_URL_BYTES << 8;

  private static final int URLS_READ_TOGETHER = 1024;

  /** Crawling goes on without a table that cannot be read, and tries it again after this long. */
  private static final Duration PAUSE = Duration.ofMinutes(1);

  private record Candidate(RankedUrls ranked, int position, String url) {}

  private final Optional<PublishedInput> input;
  private final Nodes nodes;
  private final long recoveries;
  private PublishedInput.@Nullable View table;
  private long failedVersion;
  private long failedNanos;
  private final Set<Queue> examinedThisRound = new HashSet<>();
  private long budget;

  RankOrder(Optional<PublishedInput> input, Nodes nodes, long recoveries) {
    this.nodes = nodes;
    this.recoveries = recoveries;
    this.input = input;
  }

  static Optional<PublishedInput> declare(Tables tables, Options options) {
    // Hands out the best-ranked pages first; the gain to a crawl was not measured. Off because it
    // needs a published table, and reads each new URL of a queue in use once more. Turn it on if
    // the
    // crawl cannot fetch all that it finds. See journal/decisions/published-tables.md.
    options.describe("--order-by", "A published table of ranks, by which URLs are ordered.");
    return options
        .optionalText("--order-by")
        .map(name -> PublishedInput.declare(tables, "ranks", name, PublishedInput.Mode.LATEST));
  }

  void beginRound(Partition partition) {
    budget = BYTES_EACH_ROUND;
    table =
        input
            .map(partition::of)
            .filter(view -> view.columns().size() > 1 && view.columns().get(1) != Row.Type.TEXT)
            .filter(
                view ->
                    view.version() != failedVersion
                        || partition.nanoTime() - failedNanos > PAUSE.toNanos())
            .orElse(null);
  }

  /** The slot of the queue's best fresh URL, if there is a table to choose by. */
  OptionalInt best(RoundWrites round, Queue queue) {
    if (table == null) {
      return OptionalInt.empty();
    }
    RankedUrls ranked = queue.ranked;
    if (ranked == null || !ranked.isFrom(table.version(), recoveries)) {
      queue.forgetRanks(round);
      ranked =
          new RankedUrls(
              new RankedUrls.Saved(table.version(), recoveries, queue.cursor(), BTree.EMPTY),
              nodes);
      queue.ranked = ranked;
    }
    if (examinedThisRound.add(queue) || budget > 0) {
      lookUp(round, unexamined(round, queue, ranked, Math.max(budget, LEAST_BYTES_EACH_QUEUE)));
    }
    for (; !ranked.byRank.isEmpty(); ranked.removeBest(round)) {
      int slot = queue.members.slot(round, ranked.bestPosition(round));
      if (queue.isFresh(round, slot, queue.stored(round, slot))) {
        return OptionalInt.of(slot);
      }
    }
    return OptionalInt.empty();
  }

  /**
   * Looks up the new URLs of queues that are in use together, which spares each a round trip later.
   */
  void endRound(RoundWrites round, List<Queue> changed) {
    List<Candidate> candidates = new ArrayList<>();
    for (Queue queue : changed) {
      RankedUrls ranked = queue.ranked;
      if (table != null
          && ranked != null
          && ranked.isFrom(table.version(), recoveries)
          && !queue.isDeleted()) {
        candidates.addAll(unexamined(round, queue, ranked, budget));
      }
    }
    lookUp(round, candidates);
    examinedThisRound.clear();
  }

  private List<Candidate> unexamined(
      RoundWrites round, Queue queue, RankedUrls ranked, long bytes) {
    List<Candidate> candidates = new ArrayList<>();
    for (long enough = budget - bytes;
        budget > enough && ranked.examined < queue.members.count(); ) {
      int count = Math.clamp((budget - enough) / LEAST_URL_BYTES, 1, URLS_READ_TOGETHER);
      int end = Math.min(queue.members.count(), ranked.examined + count);
      List<Long> keys =
          Queue.keysOf(round, List.of(new Queue.Stretch(queue, ranked.examined, end)));
      round.urls().prefetch(keys.stream());
      for (int at = 0; at < keys.size() && budget > enough; at++, ranked.examined++) {
        int slot = keys.get(at).intValue();
        StoredUrl url = queue.stored(round, slot);
        budget -= Math.max(LEAST_URL_BYTES, url.rest().length());
        if (queue.isFresh(round, slot, url)) {
          candidates.add(new Candidate(ranked, ranked.examined, url.in(queue.name).text()));
        }
      }
    }
    return candidates;
  }

  private void lookUp(RoundWrites round, List<Candidate> candidates) {
    if (table == null || candidates.isEmpty()) {
      return;
    }
    // A table that was ranked with --normalize has only the normal spellings.
    List<Optional<String>> normal =
        candidates.stream()
            .map(each -> NormalUrls.of(each.url).filter(url -> !url.equals(each.url)))
            .toList();
    List<String> urls =
        Stream.concat(
                candidates.stream().map(Candidate::url), normal.stream().flatMap(Optional::stream))
            .toList();
    try {
      List<Optional<Row>> rows = table.getAll(urls);
      for (int i = 0, other = candidates.size(); i < candidates.size(); i++) {
        Optional<Row> ofNormal = normal.get(i).isPresent() ? rows.get(other++) : Optional.empty();
        double rank =
            rows.get(i)
                .or(() -> ofNormal)
                .filter(row -> row.size() > 1)
                .map(row -> row.getDouble(1))
                .orElse(Double.NEGATIVE_INFINITY);
        candidates.get(i).ranked.add(round, rank, candidates.get(i).position);
      }
    } catch (PublishedInput.Unavailable _) {
      candidates.forEach(
          each -> each.ranked.examined = Math.min(each.ranked.examined, each.position));
      failedVersion = table.version();
      failedNanos = round.nanos();
      table = null;
    }
  }
}
