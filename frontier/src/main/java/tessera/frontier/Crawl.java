package tessera.frontier;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.frontier.BTree.Entry;
import tessera.frontier.QueueScheduler.Place;
import tessera.frontier.protocol.Answer;

/**
 * One partition's share of a crawl: what its queues add up to, and the trees that find them. A
 * deleted crawl stays until its queues have been swept, and a new one of its name has another id.
 */
final class Crawl {
  /** Where a queue whose URLs are all finished is listed: after every date. */
  static final long INACTIVE = Long.MAX_VALUE;

  /** Stands for the order of a queue that has no URLs, and is not listed. */
  static final long UNLISTED = -1;

  /** The trees are given by their roots, those of the places in the order of {@link #PLACES}. */
  record Saved(
      long id,
      String name,
      boolean deleted,
      int unsweptQueues,
      long open,
      long finished,
      long queues,
      long activeQueues,
      long members,
      long listed,
      long[] places) {
    static Saved empty(long id, String name) {
      return new Saved(
          id, name, false, 0, 0, 0, 0, 0, BTree.EMPTY, BTree.EMPTY, new long[PLACES.size()]);
    }
  }

  static final List<Place> PLACES = List.of(Place.OWN_DELAY, Place.DEFAULT_DELAY, Place.WAITING);

  final long id;
  final String name;
  boolean deleted;

  /** How many of its queues were deleted by themselves, and still have to be swept. */
  int unsweptQueues;

  /** All its queues that are not deleted by themselves, by number. */
  final BTree members;

  /** Those that have URLs, by the date from which they are active. */
  final BTree listed;

  private final Map<Place, BTree> places = new EnumMap<>(Place.class);

  /** The first entry of each place, where known. Every call for any crawl looks at these. */
  private final Map<Place, Optional<Entry>> firsts = new EnumMap<>(Place.class);

  /** Without the leases. */
  private Answer.Totals totals;

  /** Not saved: a recovery counts leases again. */
  long leased;

  Crawl(Saved saved, Nodes nodes) {
    id = saved.id;
    name = saved.name;
    deleted = saved.deleted;
    unsweptQueues = saved.unsweptQueues;
    totals = new Answer.Totals(saved.open, 0, saved.finished, saved.queues, saved.activeQueues);
    members = new BTree(nodes, saved.members);
    listed = new BTree(nodes, saved.listed, /* counted= */ true);
    for (int at = 0; at < PLACES.size(); at++) {
      places.put(PLACES.get(at), new BTree(nodes, saved.places[at]));
    }
  }

  Saved saved() {
    return new Saved(
        id,
        name,
        deleted,
        unsweptQueues,
        totals.open(),
        totals.completed(),
        totals.queues(),
        totals.activeQueues(),
        members.root(),
        listed.root(),
        PLACES.stream().mapToLong(place -> at(place).root()).toArray());
  }

  Answer.Totals totals() {
    return totals.plus(new Answer.Totals(0, leased, 0, 0, 0));
  }

  /** Takes account of a change in one of its queues. */
  void recount(RoundWrites round, int number, Queue.Counted before, Queue.Counted now) {
    totals =
        totals.plus(
            new Answer.Totals(
                now.open() - before.open(),
                0,
                now.finished() - before.finished(),
                Integer.signum(now.open() + now.finished())
                    - Integer.signum(before.open() + before.finished()),
                Integer.signum(now.open()) - Integer.signum(before.open())));
    if (before.listedAs() != now.listedAs()) {
      if (before.listedAs() != UNLISTED) {
        listed.remove(round, new Entry(before.listedAs(), number));
      }
      if (now.listedAs() != UNLISTED) {
        listed.add(round, new Entry(now.listedAs(), number));
      }
    }
  }

  /** To be read only. */
  BTree at(Place place) {
    return Objects.requireNonNull(places.get(place));
  }

  Optional<Entry> first(RoundWrites round, Place place) {
    return firsts.computeIfAbsent(place, _ -> at(place).first(round));
  }

  void enter(RoundWrites round, Place place, Entry entry) {
    at(place).add(round, entry);
    firsts.remove(place);
  }

  void leave(RoundWrites round, Place place, Entry entry) {
    at(place).remove(round, entry);
    firsts.remove(place);
  }

  /** Only {@link #members} is left, by which its queues are swept. */
  void delete(RoundWrites round) {
    deleted = true;
    listed.clear(round);
    places.values().forEach(tree -> tree.clear(round));
    firsts.clear();
  }
}
