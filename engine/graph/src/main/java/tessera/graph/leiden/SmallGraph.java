package tessera.graph.leiden;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A level that one thread holds whole, and takes through the three phases a vertex at a time. */
final class SmallGraph {
  /** Rounding could otherwise make a vertex move for ever. */
  private static final int MAX_SWEEPS = 64;

  private final Objective objective;
  private final int[] starts;
  private final long[] volumes;
  private int[] targets = new int[16];
  private double[] units = new double[targets.length];
  private int edges;
  private int rows;
  private long loops;

  // Weights by label, and the labels that have any.
  private final double[] sums;
  private final int[] summed;
  private int count;

  SmallGraph(Objective objective, int size) {
    this.objective = objective;
    starts = new int[size + 1];
    volumes = new long[size];
    sums = new double[size];
    summed = new int[size];
  }

  /** Adds an edge that weighs something to the first row that has not ended. */
  void add(int target, double weight) {
    volumes[rows] += (long) weight;
    loops += target == rows ? (long) weight : 0;
    if (edges == targets.length) {
      targets = Arrays.copyOf(targets, 2 * edges);
      units = Arrays.copyOf(units, targets.length);
    }
    targets[edges] = target;
    units[edges++] = weight;
  }

  void endRow() {
    starts[++rows] = edges;
  }

  /**
   * Runs all remaining levels.
   *
   * @param labels each vertex's community, as a number below the size: at first, and then finally
   */
  Communities.Result finish(int[] labels) {
    int[] communities = labels.clone();
    Arrays.setAll(labels, vertex -> vertex);
    for (SmallGraph level = this; ; ) {
      level.move(communities);
      int[] groups = level.join(communities);
      int size = renumber(groups);
      if (size == groups.length) {
        double squares = Arrays.stream(level.volumes).mapToDouble(objective::squaredShareOf).sum();
        return new Communities.Result(size, objective.modularity(level.loops, squares));
      }
      renumber(communities);
      int[] next = new int[size];
      for (int vertex = 0; vertex < groups.length; vertex++) {
        next[groups[vertex]] = communities[vertex];
      }
      communities = next;
      Arrays.setAll(labels, vertex -> groups[labels[vertex]]);
      level = level.contract(groups, size);
    }
  }

  private void move(int[] labels) {
    long[] totals = new long[rows];
    for (int vertex = 0; vertex < rows; vertex++) {
      totals[labels[vertex]] += volumes[vertex];
    }
    BitSet used = new BitSet();
    Arrays.stream(labels).forEach(used::set);
    BitSet due = new BitSet();
    due.set(0, rows);
    int unused = 0;
    for (int sweep = 0; sweep < MAX_SWEEPS; sweep++) {
      for (int vertex = due.nextSetBit(0); vertex >= 0; vertex = due.nextSetBit(vertex + 1)) {
        sumEdges(vertex, labels, labels, -1);
        int own = labels[vertex];
        unused = used.nextClearBit(unused);
        moveToBest(vertex, labels, totals, unused < rows ? unused : own);
        if (labels[vertex] != own) {
          used.set(own, totals[own] > 0);
          used.set(labels[vertex]);
          unused = totals[own] > 0 ? unused : Math.min(unused, own);
          Arrays.stream(targets, starts[vertex], starts[vertex + 1]).forEach(due::set);
        }
        due.clear(vertex);
      }
    }
  }

  private int[] join(int[] communities) {
    int[] groups = IntStream.range(0, rows).toArray();
    long[] totals = volumes.clone();
    for (int vertex = 0; vertex < rows; vertex++) {
      if (totals[vertex] == volumes[vertex]) {
        sumEdges(vertex, groups, communities, communities[vertex]);
        moveToBest(vertex, groups, totals, vertex);
      }
    }
    return groups;
  }

  private SmallGraph contract(int[] groups, int size) {
    int[] first = new int[size];
    int[] after = new int[rows];
    Arrays.fill(first, -1);
    for (int vertex = rows - 1; vertex >= 0; vertex--) {
      after[vertex] = first[groups[vertex]];
      first[groups[vertex]] = vertex;
    }
    SmallGraph next = new SmallGraph(objective, size);
    for (int member : first) {
      for (int vertex = member; vertex >= 0; vertex = after[vertex]) {
        for (int edge = starts[vertex]; edge < starts[vertex + 1]; edge++) {
          sum(groups[targets[edge]], units[edge]);
        }
      }
      for (; count > 0; sums[summed[count]] = 0) {
        int group = summed[--count];
        next.add(group, sums[group]);
      }
      next.endRow();
    }
    return next;
  }

  /** Sums by label the edges to other vertices of one community, or of all if it is -1. */
  private void sumEdges(int vertex, int[] labels, int[] communities, int community) {
    for (int edge = starts[vertex]; edge < starts[vertex + 1]; edge++) {
      int target = targets[edge];
      if (target != vertex && (community < 0 || communities[target] == community)) {
        sum(labels[target], units[edge]);
      }
    }
  }

  private void sum(int label, double weight) {
    if (sums[label] == 0) {
      summed[count++] = label;
    }
    sums[label] += weight;
  }

  /** Also clears the sums. The spare label lets it be alone, if that is best. */
  private void moveToBest(int vertex, int[] labels, long[] totals, int spare) {
    int own = labels[vertex];
    totals[own] -= volumes[vertex];
    double best = objective.score(sums[own], volumes[vertex], totals[own]);
    if (best < 0) {
      best = 0;
      labels[vertex] = spare;
    }
    for (; count > 0; sums[summed[count]] = 0) {
      int label = summed[--count];
      double score = objective.score(sums[label], volumes[vertex], totals[label]);
      if (score > best) {
        best = score;
        labels[vertex] = label;
      }
    }
    totals[labels[vertex]] += volumes[vertex];
  }

  /** Numbers the distinct labels from 0, and counts them. */
  private static int renumber(int[] labels) {
    int[] numbers = new int[labels.length];
    int distinct = 0;
    for (int i = 0; i < labels.length; i++) {
      if (numbers[labels[i]] == 0) {
        numbers[labels[i]] = ++distinct;
      }
      labels[i] = numbers[labels[i]] - 1;
    }
    return distinct;
  }
}
