import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Plain loops on one thread, from files of dense "source target" lines to a file: {@code
 * leiden|kcore|walks INPUT OUTPUT}. They have the bundled jobs' default settings.
 */
public final class PlainGraphs {
  private static final int ITERATIONS = 2;
  private static final int STEPS = 10;

  /** The weights are null if all are 1. */
  private record Csr(int[] starts, int[] targets, int[] weights) {
    int size() {
      return starts.length - 1;
    }

    int weight(int edge) {
      return weights == null ? 1 : weights[edge];
    }
  }

  /** Weights by label, and the labels that have any. */
  private static final class Sums {
    final int[] of;
    final int[] labels;
    int count;

    Sums(int size) {
      of = new int[size];
      labels = new int[size];
    }

    void add(int label, int weight) {
      if (of[label] == 0) {
        labels[count++] = label;
      }
      of[label] += weight;
    }

    /** Also clears the sums. The vertex is in none of the volumes. */
    int best(int own, double share, long[] volumes) {
      int best = own;
      double most = of[own] - share * volumes[own];
      for (; count > 0; of[labels[count]] = 0) {
        int label = labels[--count];
        double score = of[label] - share * volumes[label];
        best = score > most ? label : best;
        most = Math.max(most, score);
      }
      return best;
    }
  }

  private static final byte[] DIGITS = new byte[12];

  private PlainGraphs() {}

  public static void main(String[] args) throws IOException {
    Csr graph = read(Path.of(args[1]), !args[0].equals("walks"));
    try (var out = new BufferedOutputStream(Files.newOutputStream(Path.of(args[2])), 1 << 16)) {
      if (args[0].equals("walks")) {
        walk(graph, out);
        return;
      }
      int[] values = args[0].equals("kcore") ? cores(graph) : leiden(graph);
      for (int vertex = 0; vertex < values.length; vertex++) {
        if (graph.starts[vertex + 1] > graph.starts[vertex]) {
          write(vertex, ' ', out);
          write(values[vertex], '\n', out);
        }
      }
    }
  }

  private static int[] leiden(Csr original) {
    int[] tops = identity(original.size());
    for (int iteration = 0; iteration < ITERATIONS; iteration++) {
      int[] communities = tops;
      tops = identity(tops.length);
      for (Csr graph = original; ; ) {
        long[] volumes = new long[graph.size()];
        for (int vertex = 0; vertex < volumes.length; vertex++) {
          for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; edge++) {
            volumes[vertex] += graph.weight(edge);
          }
        }
        move(graph, volumes, original.targets.length, communities);
        int[] groups = refine(graph, volumes, original.targets.length, communities);
        int count = renumber(groups);
        if (count == graph.size()) {
          break;
        }
        renumber(communities);
        int[] next = new int[count];
        for (int vertex = 0; vertex < groups.length; vertex++) {
          next[groups[vertex]] = communities[vertex];
        }
        for (int vertex = 0; vertex < tops.length; vertex++) {
          tops[vertex] = groups[tops[vertex]];
        }
        communities = next;
        graph = contract(graph, groups, count);
      }
    }
    return tops;
  }

  private static void move(Csr graph, long[] volumes, double total, int[] labels) {
    long[] totals = new long[labels.length];
    for (int vertex = 0; vertex < labels.length; vertex++) {
      totals[labels[vertex]] += volumes[vertex];
    }
    Sums sums = new Sums(labels.length);
    boolean[] settled = new boolean[labels.length];
    for (int sweep = 0, moves = labels.length;
        sweep < 16 && moves > labels.length / 1000;
        sweep++) {
      moves = 0;
      for (int vertex = 0; vertex < labels.length; vertex++) {
        if (settled[vertex]) {
          continue;
        }
        settled[vertex] = true;
        int end = graph.starts[vertex + 1];
        for (int edge = graph.starts[vertex]; edge < end; edge++) {
          if (graph.targets[edge] != vertex) {
            sums.add(labels[graph.targets[edge]], graph.weight(edge));
          }
        }
        totals[labels[vertex]] -= volumes[vertex];
        int best = sums.best(labels[vertex], volumes[vertex] / total, totals);
        totals[best] += volumes[vertex];
        if (best != labels[vertex]) {
          labels[vertex] = best;
          moves++;
          for (int edge = graph.starts[vertex]; edge < end; edge++) {
            settled[graph.targets[edge]] &= labels[graph.targets[edge]] == best;
          }
        }
      }
    }
  }

  private static int[] refine(Csr graph, long[] volumes, double total, int[] communities) {
    int[] groups = identity(volumes.length);
    long[] totals = volumes.clone();
    Sums sums = new Sums(groups.length);
    for (int vertex = 0; vertex < groups.length; vertex++) {
      if (totals[vertex] == volumes[vertex]) {
        for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; edge++) {
          int target = graph.targets[edge];
          if (target != vertex && communities[target] == communities[vertex]) {
            sums.add(groups[target], graph.weight(edge));
          }
        }
        totals[vertex] = 0;
        groups[vertex] = sums.best(vertex, volumes[vertex] / total, totals);
        totals[groups[vertex]] += volumes[vertex];
      }
    }
    return groups;
  }

  private static Csr contract(Csr graph, int[] groups, int count) {
    int[] first = new int[count];
    int[] next = new int[groups.length];
    Arrays.fill(first, -1);
    for (int vertex = groups.length - 1; vertex >= 0; vertex--) {
      next[vertex] = first[groups[vertex]];
      first[groups[vertex]] = vertex;
    }
    int[] starts = new int[count + 1];
    int[] targets = {};
    int[] weights = {};
    Sums sums = new Sums(count);
    for (int group = 0, at = 0; group < count; starts[++group] = at) {
      for (int vertex = first[group]; vertex >= 0; vertex = next[vertex]) {
        for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; edge++) {
          sums.add(groups[graph.targets[edge]], graph.weight(edge));
        }
      }
      if (at + sums.count > targets.length) {
        targets = Arrays.copyOf(targets, 2 * (at + sums.count));
        weights = Arrays.copyOf(weights, targets.length);
      }
      for (; sums.count > 0; sums.of[targets[at++]] = 0) {
        targets[at] = sums.labels[--sums.count];
        weights[at] = sums.of[targets[at]];
      }
    }
    return new Csr(starts, targets, weights);
  }

  /** Batagelj and Zaversnik's, after dropping loops and repeats. */
  private static int[] cores(Csr graph) {
    int size = graph.size();
    int[] degrees = new int[size];
    int[] places = new int[size];
    int[] bins = new int[size + 1];
    for (int vertex = 0; vertex < size; vertex++) {
      places[vertex] = vertex + 1;
      for (int edge = graph.starts[vertex]; edge < graph.starts[vertex + 1]; edge++) {
        if (places[graph.targets[edge]] != vertex + 1) {
          places[graph.targets[edge]] = vertex + 1;
          graph.targets[graph.starts[vertex] + degrees[vertex]++] = graph.targets[edge];
        }
      }
      bins[degrees[vertex]]++;
    }
    int[] simple = degrees.clone();
    int[] order = new int[size];
    for (int degree = 0; degree < size; degree++) {
      bins[degree + 1] += bins[degree];
    }
    for (int vertex = 0; vertex < size; vertex++) {
      places[vertex] = --bins[degrees[vertex]];
      order[places[vertex]] = vertex;
    }
    for (int vertex : order) {
      for (int edge = graph.starts[vertex]; edge < graph.starts[vertex] + simple[vertex]; edge++) {
        int target = graph.targets[edge];
        if (degrees[target] > degrees[vertex]) {
          int front = bins[degrees[target]--]++;
          order[places[target]] = order[front];
          places[order[front]] = places[target];
          order[front] = target;
          places[target] = front;
        }
      }
    }
    return degrees;
  }

  private static void walk(Csr graph, OutputStream out) throws IOException {
    SplittableRandom random = new SplittableRandom(0);
    for (int start = 0; start < graph.size(); start++) {
      int at = start;
      for (int step = 0; step < STEPS && graph.starts[at + 1] > graph.starts[at]; step++) {
        write(at, ' ', out);
        at = graph.targets[random.nextInt(graph.starts[at], graph.starts[at + 1])];
      }
      write(at, '\n', out);
    }
  }

  private static int[] identity(int size) {
    int[] all = new int[size];
    Arrays.setAll(all, index -> index);
    return all;
  }

  private static int renumber(int[] labels) {
    int[] numbers = new int[labels.length];
    int count = 0;
    for (int i = 0; i < labels.length; i++) {
      if (numbers[labels[i]] == 0) {
        numbers[labels[i]] = ++count;
      }
      labels[i] = numbers[labels[i]] - 1;
    }
    return count;
  }

  private static Csr read(Path directory, boolean bothWays) throws IOException {
    int[] ends = new int[1 << 20];
    int count = 0;
    int size = 0;
    byte[] buffer = new byte[1 << 18];
    try (var files = Files.newDirectoryStream(directory, "part-*")) {
      for (Path file : files) {
        try (InputStream in = Files.newInputStream(file)) {
          for (int length, id = 0; (length = in.read(buffer)) > 0; ) {
            ends = count + length > ends.length ? Arrays.copyOf(ends, 2 * ends.length) : ends;
            for (int at = 0; at < length; at++) {
              if (buffer[at] >= '0') {
                id = 10 * id + buffer[at] - '0';
              } else {
                size = Math.max(size, id + 1);
                ends[count++] = id;
                id = 0;
              }
            }
          }
        }
      }
    }
    int step = bothWays ? 1 : 2;
    int[] starts = new int[size + 1];
    int[] targets = new int[count / step];
    for (int end = 0; end < count; end += step) {
      starts[ends[end]]++;
    }
    for (int vertex = 0; vertex < size; vertex++) {
      starts[vertex + 1] += starts[vertex];
    }
    for (int end = 0; end < count; end += step) {
      targets[--starts[ends[end]]] = ends[end ^ 1];
    }
    return new Csr(starts, targets, null);
  }

  private static void write(int number, char after, OutputStream out) throws IOException {
    int at = DIGITS.length;
    DIGITS[--at] = (byte) after;
    for (int rest = number; rest > 0 || at == DIGITS.length - 1; rest /= 10) {
      DIGITS[--at] = (byte) ('0' + rest % 10);
    }
    out.write(DIGITS, at, DIGITS.length - at);
  }
}
