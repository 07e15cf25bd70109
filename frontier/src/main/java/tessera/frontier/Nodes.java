package tessera.frontier;

import java.util.List;
import java.util.stream.Stream;
import tessera.frontier.BTree.Entry;
import tessera.frontier.BTree.Node;

/** The nodes of all of one partition's {@link BTree}s. An id is never used twice. */
final class Nodes {
  private static final int FREED_EACH_ROUND = 256;

  /** The next id, and the root of a tree that has the nodes which are yet to be freed. */
  record Saved(long nextId, long discarded) {
    static final Saved INITIAL = new Saved(BTree.EMPTY + 1, BTree.EMPTY);
  }

  private final KeySpace keys;
  private final BTree discarded;
  private long nextId;

  Nodes(KeySpace keys, Saved saved) {
    this.keys = keys;
    nextId = saved.nextId;
    discarded = new BTree(this, saved.discarded);
  }

  Saved saved() {
    return new Saved(nextId, discarded.root());
  }

  long newId() {
    return nextId++;
  }

  long create(RoundWrites round, Node node) {
    long id = newId();
    round.nodes().add(keys.of(id), node);
    return id;
  }

  Node get(RoundWrites round, long id) {
    return round.nodes().getAndKeep(keys.of(id)).orElseThrow();
  }

  void prefetch(RoundWrites round, Stream<Long> ids) {
    round.nodes().prefetch(ids.map(keys::of));
  }

  void replace(RoundWrites round, long id, Node node) {
    round.nodes().replace(keys.of(id), node);
  }

  void remove(RoundWrites round, long id) {
    round.nodes().remove(keys.of(id));
  }

  /** Has a node and all below it freed by {@link #sweep}. */
  void discard(RoundWrites round, long id) {
    discarded.add(round, new Entry(id, 0));
  }

  /**
   * Frees some discarded nodes, and says whether there were any.
   *
   * @param extra how many more than usual, so that it keeps up with rounds that make many
   */
  boolean sweep(RoundWrites round, long extra) {
    boolean any = !discarded.isEmpty();
    for (long left = FREED_EACH_ROUND + extra; left > 0 && !discarded.isEmpty(); ) {
      List<Entry> batch = discarded.range(round, Entry.LEAST, FREED_EACH_ROUND);
      prefetch(round, batch.stream().map(Entry::order));
      for (Entry entry : batch) {
        Node node = get(round, entry.order());
        remove(round, entry.order());
        discarded.remove(round, entry);
        if (!node.isLeaf()) {
          node.cells().forEach(cell -> discard(round, cell.child()));
        }
      }
      left -= batch.size();
    }
    return any;
  }
}
