package tessera.frontier;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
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
 * version of a published table. Nothing here is saved: a queue's URLs are looked up when it is
 * first leased from, and again after a recovery or a new version.
 */
final class RankOrder {
  /**
   * A partition examines about this many URLs in a round, so that a large queue delays nobody much.
   */
  private static final int URLS_EACH_ROUND = 1 << 15;

  /** A queue that is being leased from gets this many even once those are used up. */
  private static final int LEAST_URLS_EACH_QUEUE = 256;

  /** Crawling goes on without a table that cannot be read, and tries it again after this long. */
  private static final Duration PAUSE = Duration.ofMinutes(1);

  private record Candidate(RankHeap heap, int position, String url) {}

  private final Optional<PublishedInput> input;
  private PublishedInput.@Nullable View table;
  private long failedVersion;
  private long failedNanos;
  private long rounds;
  private int budget;

  RankOrder(Optional<PublishedInput> input) {
    this.input = input;
  }

  static Optional<PublishedInput> declare(Tables tables, Options options) {
    // Hands out the best-ranked pages first; the gain to a crawl was not measured. Off because it
    // needs a published table, and 8 bytes for each new URL of a queue in use. Turn it on if the
    // crawl cannot fetch all that it finds. See journal/decisions/published-tables.md.
    options.describe("--order-by", "A published table of ranks, by which URLs are ordered.");
    return options
        .optionalText("--order-by")
        .map(name -> PublishedInput.declare(tables, "ranks", name, PublishedInput.Mode.LATEST));
  }

  void beginRound(Partition partition) {
    rounds++;
    budget = URLS_EACH_ROUND;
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
    RankHeap heap = queue.ranked;
    if (heap == null || heap.version != table.version()) {
      heap = new RankHeap(table.version(), queue.cursor());
      queue.ranked = heap;
    }
    if (heap.examinedInRound != rounds || budget > 0) {
      heap.examinedInRound = rounds;
      lookUp(round, unexamined(round, queue, heap, Math.max(budget, LEAST_URLS_EACH_QUEUE)));
    }
    for (; heap.size() > 0; heap.pop()) {
      int slot = queue.members.slot(round, heap.bestPosition());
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
      RankHeap heap = queue.ranked;
      if (table != null && heap != null && heap.version == table.version() && !queue.deleted) {
        candidates.addAll(unexamined(round, queue, heap, budget));
      }
    }
    lookUp(round, candidates);
  }

  private List<Candidate> unexamined(RoundWrites round, Queue queue, RankHeap heap, int most) {
    List<Candidate> candidates = new ArrayList<>();
    for (int left = most; left > 0 && heap.examined < queue.members.count(); left--, budget--) {
      int position = heap.examined++;
      int slot = queue.members.slot(round, position);
      StoredUrl url = queue.stored(round, slot);
      if (queue.isFresh(round, slot, url)) {
        candidates.add(new Candidate(heap, position, url.in(queue.name).text()));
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
        candidates.get(i).heap.add(rank, candidates.get(i).position);
      }
    } catch (PublishedInput.Unavailable _) {
      candidates.forEach(each -> each.heap.examined = Math.min(each.heap.examined, each.position));
      failedVersion = table.version();
      failedNanos = round.nanos();
      table = null;
    }
  }
}
