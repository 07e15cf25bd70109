package tessera.frontier;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.Codec;
import tessera.internal.Varints;

/**
 * A sorted set that lies in the table {@code nodes}, as a B+ tree. Its owner saves the {@link
 * #root}. A node is freed when it is empty, and is never merged with a neighbour (Johnson and
 * Shasha, 1993).
 */
final class BTree {
  /** The root of an empty tree. */
  static final long EMPTY = 0;

  /** A change writes its whole node again, so nodes are small. */
  private static final int MAX_CELLS = 32;

  /** Ordered by both fields. The id is unsigned. */
  record Entry(long order, int id) implements Comparable<Entry> {
    static final Entry LEAST = new Entry(Long.MIN_VALUE, 0);

    /** The least entry that is greater. */
    Entry next() {
      return new Entry(id == -1 ? order + 1 : order, id + 1);
    }

    @Override
    public int compareTo(Entry other) {
      return order != other.order
          ? Long.compare(order, other.order)
          : Integer.compareUnsigned(id, other.id);
    }
  }

  /**
   * In a leaf, an entry. In a branch, a child and a lower bound of its entries, which does not hold
   * for the first child.
   *
   * @param count how many entries it stands for; right only in a leaf or a counted tree
   */
  record Cell(Entry entry, long child, long count) {}

  /** Never empty, and never changed. */
  record Node(List<Cell> cells) {
    /** Saved trees depend on it, so it must not change. */
    static final Codec<Node> CODEC = Codec.of(Node::write, Node::read);

    boolean isLeaf() {
      return cells.getFirst().child == EMPTY;
    }

    /** The last cell that is no greater than the entry; -1 if there is none. */
    private int floor(Entry entry) {
      int low = isLeaf() ? -1 : 0;
      for (int high = cells.size() - 1; low < high; ) {
        int middle = (low + high + 1) >> 1;
        if (cells.get(middle).entry.compareTo(entry) <= 0) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }

    private void write(DataOutput out) throws IOException {
      out.writeByte(cells.size());
      out.writeBoolean(isLeaf());
      Entry before = new Entry(0, 0);
      for (Cell cell : cells) {
        Varints.write(Varints.zigzag(cell.entry.order - before.order), out);
        Varints.write(Varints.zigzag(cell.entry.id - before.id), out);
        before = cell.entry;
        if (cell.child != EMPTY) {
          Varints.write(cell.child, out);
          Varints.write(cell.count, out);
        }
      }
    }

    private static Node read(DataInput in) throws IOException {
      int size = in.readUnsignedByte();
      boolean isLeaf = in.readBoolean();
      List<Cell> cells = new ArrayList<>(size);
      for (Entry entry = new Entry(0, 0); cells.size() < size; ) {
        entry =
            new Entry(
                entry.order + Varints.unzigzag(Varints.read(in)),
                entry.id + (int) Varints.unzigzag(Varints.read(in)));
        cells.add(
            isLeaf
                ? new Cell(entry, EMPTY, 1)
                : new Cell(entry, Varints.read(in), Varints.read(in)));
      }
      return new Node(cells);
    }
  }

  private final Nodes nodes;
  private final boolean counted;
  private long root;

  BTree(Nodes nodes, long root) {
    this(nodes, root, /* counted= */ false);
  }

  /** A counted tree can find entries by their rank, but a change writes its whole path again. */
  BTree(Nodes nodes, long root, boolean counted) {
    this.nodes = nodes;
    this.root = root;
    this.counted = counted;
  }

  long root() {
    return root;
  }

  boolean isEmpty() {
    return root == EMPTY;
  }

  /** Adds an entry that it lacks. */
  void add(RoundWrites round, Entry entry) {
    if (isEmpty()) {
      root = nodes.create(round, new Node(List.of(new Cell(entry, EMPTY, 1))));
      return;
    }
    List<Cell> halves = add(round, root, entry, /* isLast= */ true);
    if (halves.size() > 1) {
      root = nodes.create(round, new Node(halves));
    }
  }

  /**
   * Returns the cells that now stand for the node: two if it was split, none if it is as it was.
   */
  private List<Cell> add(RoundWrites round, long id, Entry entry, boolean isLast) {
    Node node = nodes.get(round, id);
    int at = node.floor(entry);
    boolean atEnd = isLast && at == node.cells.size() - 1;
    List<Cell> cells = new ArrayList<>(node.cells);
    if (node.isLeaf()) {
      if (at >= 0 && cells.get(at).entry.equals(entry)) {
        throw new IllegalStateException("a tree has " + entry + " already");
      }
      cells.add(at + 1, new Cell(entry, EMPTY, 1));
    } else {
      Cell before = cells.get(at);
      List<Cell> below = add(round, before.child, entry, atEnd);
      if (below.isEmpty()) {
        return below;
      }
      cells.set(at, new Cell(before.entry, before.child, below.getFirst().count));
      cells.addAll(at + 1, below.subList(1, below.size()));
    }
    if (cells.size() <= MAX_CELLS) {
      nodes.replace(round, id, new Node(cells));
      return counted ? List.of(cellOf(id, cells)) : List.of();
    }
    // A tree that grows at its end keeps its nodes full.
    int cut = atEnd ? MAX_CELLS : MAX_CELLS / 2;
    List<Cell> lower = List.copyOf(cells.subList(0, cut));
    List<Cell> upper = List.copyOf(cells.subList(cut, cells.size()));
    nodes.replace(round, id, new Node(lower));
    return List.of(cellOf(id, lower), cellOf(nodes.create(round, new Node(upper)), upper));
  }

  private static Cell cellOf(long id, List<Cell> cells) {
    return new Cell(cells.getFirst().entry, id, countOf(cells));
  }

  private static long countOf(List<Cell> cells) {
    long count = 0;
    for (Cell cell : cells) {
      count += cell.count;
    }
    return count;
  }

  /** Removes an entry that it has. */
  void remove(RoundWrites round, Entry entry) {
    if (!remove(round, root, entry)) {
      root = EMPTY;
      return;
    }
    Node top = nodes.get(round, root);
    while (!top.isLeaf() && top.cells.size() == 1) {
      nodes.remove(round, root);
      root = top.cells.getFirst().child;
      top = nodes.get(round, root);
    }
  }

  /** Returns whether the node is still there. */
  private boolean remove(RoundWrites round, long id, Entry entry) {
    Node node = nodes.get(round, id);
    int at = node.floor(entry);
    if (node.isLeaf() && (at < 0 || !node.cells.get(at).entry.equals(entry))) {
      throw new IllegalStateException("a tree lacks " + entry);
    }
    Cell cell = node.cells.get(at);
    boolean stays = !node.isLeaf() && remove(round, cell.child, entry);
    if (stays && !counted) {
      return true;
    } else if (!stays && node.cells.size() == 1) {
      nodes.remove(round, id);
      return false;
    }
    List<Cell> cells = new ArrayList<>(node.cells);
    if (stays) {
      cells.set(at, new Cell(cell.entry, cell.child, cell.count - 1));
    } else {
      cells.remove(at);
    }
    nodes.replace(round, id, new Node(cells));
    return true;
  }

  /** Empties it at once. Its nodes are freed over later rounds. */
  void clear(RoundWrites round) {
    if (!isEmpty()) {
      nodes.discard(round, root);
      root = EMPTY;
    }
  }

  Optional<Entry> first(RoundWrites round) {
    return range(round, Entry.LEAST, 1).stream().findFirst();
  }

  /** The least entries from this one on, up to so many. */
  List<Entry> range(RoundWrites round, Entry from, int most) {
    List<Entry> found = new ArrayList<>();
    if (!isEmpty()) {
      collect(round, root, from, most, found);
    }
    return found;
  }

  private void collect(RoundWrites round, long id, Entry from, int most, List<Entry> found) {
    Node node = nodes.get(round, id);
    for (int at = Math.max(0, node.floor(from)); at < node.cells.size() && found.size() < most; ) {
      Cell cell = node.cells.get(at++);
      if (cell.child != EMPTY) {
        collect(round, cell.child, from, most, found);
      } else if (cell.entry.compareTo(from) >= 0) {
        found.add(cell.entry);
      }
    }
  }

  /** Has the nodes on these paths read together, a level at a time. */
  static void prefetch(RoundWrites round, Stream<Path> wanted) {
    List<Path> paths = wanted.filter(path -> !path.tree.isEmpty()).toList();
    List<Long> level = new ArrayList<>(paths.stream().map(path -> path.tree.root).toList());
    while (Collections.frequency(level, EMPTY) < level.size()) {
      Nodes nodes = paths.getFirst().tree.nodes;
      nodes.prefetch(round, level.stream().filter(id -> id != EMPTY));
      for (int at = 0; at < paths.size(); at++) {
        if (level.get(at) != EMPTY) {
          Node node = nodes.get(round, level.get(at));
          level.set(at, node.cells.get(Math.max(0, node.floor(paths.get(at).to))).child);
        }
      }
    }
  }

  /** The nodes of a tree from its root to where an entry would be. */
  record Path(BTree tree, Entry to) {}

  // Only in a counted tree.

  long size(RoundWrites round) {
    return isEmpty() ? 0 : countOf(nodes.get(round, root).cells);
  }

  /** How many entries are no greater than this one. */
  long countUpTo(RoundWrites round, Entry entry) {
    long count = 0;
    for (long id = root; id != EMPTY; ) {
      Node node = nodes.get(round, id);
      int at = node.floor(entry);
      count += countOf(node.cells.subList(0, node.isLeaf() ? at + 1 : at));
      id = node.isLeaf() ? EMPTY : node.cells.get(at).child;
    }
    return count;
  }

  /** The entry that has so many before it. */
  Entry select(RoundWrites round, long rank) {
    long left = rank;
    for (long id = root; ; ) {
      List<Cell> cells = nodes.get(round, id).cells;
      int at = 0;
      while (left >= cells.get(at).count) {
        left -= cells.get(at++).count;
      }
      id = cells.get(at).child;
      if (id == EMPTY) {
        return cells.get(at).entry;
      }
    }
  }
}
