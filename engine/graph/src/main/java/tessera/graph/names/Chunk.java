package tessera.graph.names;

import java.util.Arrays;
import java.util.function.Consumer;
import tessera.formats.edges.TextEdges;
import tessera.formats.records.ShortStrings;
import tessera.graph.rows.RowBatch;

/**
 * As much of the input as one thread holds in memory: each distinct name once, and rows of the
 * names' numbers. It ends as a sorted run of keys, and sorted rows in which a key's position in the
 * run stands for it. One thread uses an instance many times.
 */
final class Chunk {
  // What it takes to hold and to sort them, in arrays that may have just grown.
  private static final int BYTES_PER_ROW = 20;
  private static final int BYTES_PER_EDGE = 8;
  private static final int BYTES_PER_WEIGHT = 16;

  /** The most that one edge adds to its {@link #bytes}. */
  static final int MAX_EDGE_BYTES =
      2 * (TextEdges.LONGEST_ID_BYTES + NameTable.OVERHEAD_BYTES)
          + BYTES_PER_ROW
          + BYTES_PER_EDGE
          + BYTES_PER_WEIGHT;

  /** So much of a chunk is the text of its names, if those are usual URLs. */
  private static final int SIXTEENTHS_OF_NAMES = 9;

  private static final int PREFETCHED_ROWS = 64;
  private static final int LINES_OF_ROW = 5;
  private static final int INTS_PER_LINE = 16;

  static final int ROW_BLOCK_SIZE = 1 << 14;

  private final NameTable names;
  private final NameSorter sorter;
  private final boolean weighted;
  private long seed;

  // The rows, as in a RowBatch.
  private int rows;
  private int[] sources = {};
  private int[] starts = {0};
  private int[] targets = {};
  private double[] weights = {};

  /** By its number, each name's position among the sorted keys. */
  private int[] positions = {};

  /** The inverse. */
  private int[] sorted = {};

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  // For one batch of edges: the names to look up, and their numbers. Each row is its source and
  // then the targets that are not known to be repeats.
  private final int[] nameStarts = new int[2 * TextEdges.CAPACITY];
  private final int[] nameEnds = new int[2 * TextEdges.CAPACITY];
  private final int[] numbers = new int[2 * TextEdges.CAPACITY];

  // Where each of the batch's rows begins, among the names and among the edges.
  private final int[] firstNames = new int[TextEdges.CAPACITY + 1];
  private final int[] firstEdges = new int[TextEdges.CAPACITY];

  // How many first targets of each are copied from earlier edges of the chunk, and from where.
  private final int[] repeats = new int[TextEdges.CAPACITY];
  private final int[] origins = new int[TextEdges.CAPACITY];

  /** For each of the {@link TextEdges#menus}, the first edge of its last row here, or -1. */
  private final int[] menuStarts = new int[TextEdges.MENUS + 1];

  Chunk(int expectedBytes, boolean weighted) {
    names = new NameTable(expectedBytes / 16 * SIXTEENTHS_OF_NAMES);
    sorter = new NameSorter(expectedBytes / 16);
    this.weighted = weighted;
  }

  /** How many distinct names it has. */
  int names() {
    return names.size();
  }

  /** Holds the names, and later their keys. */
  byte[] text() {
    return names.text();
  }

  /** The memory that it needs. It depends only on the edges so far, and not on their batches. */
  long bytes() {
    long edgeBytes = BYTES_PER_EDGE + (weighted ? BYTES_PER_WEIGHT : 0L);
    return names.bytes() + (long) BYTES_PER_ROW * rows + edgeBytes * starts[rows];
  }

  void add(TextEdges edges, int from, int to) {
    int listed = listNames(edges, from, to);
    names.addAll(edges.bytes(), nameStarts, nameEnds, firstNames[listed], numbers);
    reserve(to - from);
    addRows(edges, listed);
  }

  /** Adds a name that has no row, and returns its number. */
  int addName(ByteString name) {
    nameStarts[0] = 0;
    nameEnds[0] = name.length();
    names.addAll(name.array(), nameStarts, nameEnds, 1, numbers);
    return numbers[0];
  }

  /**
   * Sorts the names, and hands over their keys.
   *
   * @param areKeys whether the names are keys already
   */
  void writeKeys(boolean areKeys, KeySorter.Visitor run) {
    byte[] text = names.text();
    if (positions.length < names.size()) {
      positions = new int[names.size() + names.size() / 8];
      sorted = new int[positions.length];
    }
    var numbering =
        new KeySorter.Visitor() {
          private int position;

          @Override
          public void visit(int start, int end, int shared) {
            sorted[position++] = NameTable.numberAt(text, end);
            run.visit(start, end, shared);
          }
        };
    if (areKeys) {
      sorter.sortKeys(names, seed, numbering);
    } else {
      sorter.sortNames(names, seed, numbering);
    }
    writePositions();
  }

  /** In a loop of its own, so that the cache misses overlap. */
  private void writePositions() {
    for (int position = 0, count = names.size(); position < count; position++) {
      positions[sorted[position]] = position;
    }
  }

  /** After {@link #writeKeys}, and before {@link #writeRows}: where the name of a number is. */
  int positionOf(int number) {
    return positions[number];
  }

  /** After {@link #writeKeys}: hands over the rows in the order of their sources. */
  void writeRows(Consumer<RowBatch> blocks) {
    replaceByPositions(sources, rows);
    replaceByPositions(targets, starts[rows]);
    int[] order = orderOfRows();
    RowBatch block = new RowBatch(weighted);
    block.reserve(Math.min(rows, ROW_BLOCK_SIZE), Math.min(starts[rows], ROW_BLOCK_SIZE));
    for (int place = 0; place < rows; place++) {
      if (place % PREFETCHED_ROWS == 0) {
        prefetch(order, place, Math.min(rows, place + PREFETCHED_ROWS));
      }
      int row = order[place];
      int edge = starts[row];
      do {
        if (block.size() + 1 >= ROW_BLOCK_SIZE) {
          blocks.accept(block);
          block.clear();
        }
        edge = copy(row, edge, block);
      } while (edge < starts[row + 1]);
    }
    if (block.rows > 0) {
      blocks.accept(block);
    }
  }

  /** Begins a chunk. See {@link NameTable#clear}. */
  void clear(long seed) {
    this.seed = seed;
    names.clear(seed);
    Arrays.fill(menuStarts, -1);
    rows = 0;
  }

  /** Returns how many rows the edges make. */
  private int listNames(TextEdges edges, int from, int to) {
    int listed = 0;
    int name = 0;
    int edge = starts[rows];
    for (int first = from, end; first < to; first = end) {
      firstNames[listed] = name;
      firstEdges[listed] = first;
      nameStarts[name] = edges.sourceStarts[first];
      nameEnds[name++] = edges.sourceEnds[first];
      end = first + 1;
      int known = 0;
      if (edges.hasTarget(first)) {
        int menu = edges.menus[first];
        if (menu > 0) {
          known = menuStarts[menu] < 0 ? 0 : Math.min(edges.repeats[first], to - first);
          origins[listed] = Math.max(0, menuStarts[menu]);
          menuStarts[menu] = edge;
        }
        end = endOfRow(edges, first + Math.max(0, known - 1), to);
        int others = end - first - known;
        System.arraycopy(edges.targetStarts, first + known, nameStarts, name, others);
        System.arraycopy(edges.targetEnds, first + known, nameEnds, name, others);
        name += others;
        edge += end - first;
      }
      repeats[listed++] = known;
    }
    firstNames[listed] = name;
    return listed;
  }

  private static int endOfRow(TextEdges edges, int first, int to) {
    int end = first + 1;
    // Rows repeat their source's very range, and pairs only its bytes.
    while (end < to && edges.hasTarget(end) && edges.repeatsSource(end)) {
      end++;
    }
    while (end < to
        && edges.hasTarget(end)
        && hasSourceOfLast(edges, end)
        && edges.menus[end] == 0) {
      end++;
    }
    return end;
  }

  private static boolean hasSourceOfLast(TextEdges edges, int i) {
    int start = edges.sourceStarts[i];
    int before = edges.sourceStarts[i - 1];
    int length = edges.sourceEnds[i] - start;
    return length == edges.sourceEnds[i - 1] - before
        && ShortStrings.areEqual(edges.bytes(), start, edges.bytes(), before, length);
  }

  private void addRows(TextEdges edges, int listed) {
    for (int row = 0; row < listed; row++) {
      int name = firstNames[row];
      int count = firstNames[row + 1] - name - 1;
      int edge = starts[rows];
      if (rows == 0 || sources[rows - 1] != numbers[name]) {
        sources[rows++] = numbers[name];
      }
      int known = repeats[row];
      System.arraycopy(targets, origins[row], targets, edge, known);
      System.arraycopy(numbers, name + 1, targets, edge + known, count);
      if (weighted) {
        System.arraycopy(edges.weights, firstEdges[row], weights, edge, known + count);
      }
      starts[rows] = edge + known + count;
    }
  }

  private void reserve(int more) {
    if (sources.length < rows + more) {
      sources = Arrays.copyOf(sources, 2 * rows + more);
      starts = Arrays.copyOf(starts, sources.length + 1);
    }
    if (targets.length <= starts[rows] + more) {
      targets = Arrays.copyOf(targets, 2 * starts[rows] + more + 1);
      weights = Arrays.copyOf(weights, weighted ? targets.length : 0);
    }
  }

  private void replaceByPositions(int[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      numbers[i] = positions[numbers[i]];
    }
  }

  /** Rows are taken out of their order. This reaches every cache line of a usual one. */
  private void prefetch(int[] order, int from, int to) {
    int sum = 0;
    for (int place = from; place < to; place++) {
      int row = order[place];
      sum += sources[row];
      for (int line = 0; line < LINES_OF_ROW; line++) {
        sum += targets[Math.min(starts[row] + INTS_PER_LINE * line, starts[row + 1])];
      }
    }
    touched = sum;
  }

  /** A counting sort, for which the positions' array is free by now. */
  private int[] orderOfRows() {
    int[] next = positions;
    Arrays.fill(next, 0, names.size(), 0);
    for (int row = 0; row < rows; row++) {
      next[sources[row]]++;
    }
    for (int source = 0, passed = 0; source < names.size(); source++) {
      int own = next[source];
      next[source] = passed;
      passed += own;
    }
    int[] order = new int[rows];
    for (int row = 0; row < rows; row++) {
      order[next[sources[row]]++] = row;
    }
    return order;
  }

  /** Appends as many of a row's edges as fit, from one on. Returns the first that is left. */
  private int copy(int row, int firstEdge, RowBatch block) {
    if (block.rows == 0 || block.sources[block.rows - 1] != sources[row]) {
      block.addVertex(sources[row]);
    }
    int count = Math.min(starts[row + 1] - firstEdge, ROW_BLOCK_SIZE - block.size());
    int at = block.edges();
    for (int i = 0; i < count; i++) {
      block.targets[at + i] = targets[firstEdge + i];
    }
    if (weighted) {
      System.arraycopy(weights, firstEdge, block.weights, at, count);
    }
    block.starts[block.rows] = at + count;
    return firstEdge + count;
  }
}
