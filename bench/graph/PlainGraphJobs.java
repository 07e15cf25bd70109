import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The graph jobs as plain loops on one thread, with their default options: {@code JOB EDGES OUTPUT
 * [SOURCE]}. Ids must be small, because they index arrays. A vertex's topic is its id modulo 16.
 */
public final class PlainGraphJobs {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private record Rows(int[] starts, int[] ends) {}

  private int[] sources = new int[1 << 20];
  private int[] targets = new int[1 << 20];
  private int edges;
  private final BitSet present = new BitSet();
  private final int n;

  public static void main(String[] arguments) throws IOException {
    PlainGraphJobs graph = new PlainGraphJobs(Path.of(arguments[1]));
    IntFunction<String> value =
        switch (arguments[0]) {
          case "bfs" -> graph.bfs(Integer.parseInt(arguments[3]));
          case "cdlp" -> graph.cdlp();
          case "lcc" -> graph.lcc();
          case "harmonic" -> graph.harmonic();
          case "Hits" -> graph.hits();
          case "TopicRank" -> graph.topicRank();
          default -> throw new IllegalArgumentException(arguments[0]);
        };
    try (BufferedWriter out = Files.newBufferedWriter(Path.of(arguments[2]))) {
      for (int v : graph.present.stream().toArray()) {
        out.write(v + " " + value.apply(v) + "\n");
      }
    }
  }

  private PlainGraphJobs(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(f -> f.toString().contains("/part-")).sorted().toList()) {
        read(file);
      }
    }
    n = present.length();
  }

  private void read(Path file) throws IOException {
    byte[] buffer = new byte[1 << 16];
    int number = 0;
    try (InputStream in = Files.newInputStream(file)) {
      for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
        for (int i = 0; i < count; i++) {
          if (buffer[i] >= '0') {
            number = 10 * number + buffer[i] - '0';
            continue;
          }
          present.set(number);
          if (buffer[i] != '\n') {
            sources[edges] = number;
          } else {
            targets[edges++] = number;
            if (edges == sources.length) {
              sources = Arrays.copyOf(sources, 2 * edges);
              targets = Arrays.copyOf(targets, 2 * edges);
            }
          }
          number = 0;
        }
      }
    }
  }

  private Rows rows(int[] from, int[] to, boolean bothWays) {
    int[] starts = new int[n + 2];
    for (int e = 0; e < edges; e++) {
      starts[from[e] + 2]++;
      if (bothWays) {
        starts[to[e] + 2]++;
      }
    }
    Arrays.setAll(starts, v -> v == 0 ? 0 : starts[v - 1] + starts[v]);
    int[] ends = new int[starts[n + 1]];
    for (int e = 0; e < edges; e++) {
      ends[starts[from[e] + 1]++] = to[e];
      if (bothWays) {
        ends[starts[to[e] + 1]++] = from[e];
      }
    }
    return new Rows(starts, ends);
  }

  private IntFunction<String> bfs(int source) {
    Rows out = rows(sources, targets, false);
    int[] depths = new int[n];
    Arrays.fill(depths, -1);
    depths[source] = 0;
    int[] queue = new int[n];
    queue[0] = source;
    for (int head = 0, tail = 1; head < tail; head++) {
      int v = queue[head];
      for (int e = out.starts[v]; e < out.starts[v + 1]; e++) {
        if (depths[out.ends[e]] < 0) {
          depths[out.ends[e]] = depths[v] + 1;
          queue[tail++] = out.ends[e];
        }
      }
    }
    return v -> Long.toString(depths[v] < 0 ? Long.MAX_VALUE : depths[v]);
  }

  private IntFunction<String> cdlp() {
    Rows all = rows(sources, targets, true);
    int[] labels = new int[n];
    Arrays.setAll(labels, v -> v);
    int[] votes = new int[n];
    for (int round = 0; round < 10; round++) {
      int[] old = labels.clone();
      for (int v = 0; v < n; v++) {
        int most = 0;
        for (int e = all.starts[v]; e < all.starts[v + 1]; e++) {
          int label = old[all.ends[e]];
          if (++votes[label] > most || (votes[label] == most && label < labels[v])) {
            most = votes[label];
            labels[v] = label;
          }
        }
        for (int e = all.starts[v]; e < all.starts[v + 1]; e++) {
          votes[old[all.ends[e]]] = 0;
        }
      }
    }
    return v -> Integer.toString(labels[v]);
  }

  private IntFunction<String> lcc() {
    int[] degrees = new int[n];
    for (int e = 0; e < edges; e++) {
      degrees[sources[e]]++;
      degrees[targets[e]]++;
    }
    // Each edge goes to its end of lower degree, with its direction in the low two bits.
    for (int e = 0; e < edges; e++) {
      int a = sources[e];
      int b = targets[e];
      boolean up = degrees[a] < degrees[b] || (degrees[a] == degrees[b] && a < b);
      sources[e] = up ? a : b;
      targets[e] = up ? b << 2 | 1 : a << 2 | 2;
    }
    Rows higher = rows(sources, targets, false);
    int[] links = higher.ends;
    int[] limits = Arrays.copyOf(higher.starts, n);
    int[] neighbours = new int[n];
    for (int v = 0; v < n; v++) {
      Arrays.sort(links, higher.starts[v], higher.starts[v + 1]);
      for (int e = higher.starts[v]; e < higher.starts[v + 1]; e++) {
        if (limits[v] > higher.starts[v] && links[limits[v] - 1] >> 2 == links[e] >> 2) {
          links[limits[v] - 1] |= links[e];
        } else if (links[e] >> 2 != v) {
          neighbours[v]++;
          neighbours[links[e] >> 2]++;
          links[limits[v]++] = links[e];
        }
      }
    }
    long[] among = new long[n];
    byte[] marks = new byte[n];
    for (int v = 0; v < n; v++) {
      for (int e = higher.starts[v]; e < limits[v]; e++) {
        marks[links[e] >> 2] = (byte) Integer.bitCount(links[e] & 3);
      }
      for (int e = higher.starts[v]; e < limits[v]; e++) {
        int u = links[e] >> 2;
        for (int f = higher.starts[u]; f < limits[u]; f++) {
          int w = links[f] >> 2;
          if (marks[w] != 0) {
            among[v] += Integer.bitCount(links[f] & 3);
            among[u] += marks[w];
            among[w] += marks[u];
          }
        }
      }
      for (int e = higher.starts[v]; e < limits[v]; e++) {
        marks[links[e] >> 2] = 0;
      }
    }
    return v -> Double.toString(among[v] / Math.max(1, neighbours[v] * (neighbours[v] - 1.0)));
  }

  private IntFunction<String> harmonic() {
    Rows in = rows(targets, sources, false);
    byte[] counters = new byte[64 * n];
    double[] sizes = new double[n];
    double[] sums = new double[n];
    for (int v = 0; v < n; v++) {
      long hash = v + 0x9e3779b97f4a7c15L;
      hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
      hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
      hash ^= hash >>> 31;
      counters[64 * v + (int) (hash & 63)] = (byte) (Long.numberOfLeadingZeros(hash | 63) + 1);
      sizes[v] = 64 * Math.log(64 / 63.0);
    }
    byte[] old = counters.clone();
    byte[] ball = new byte[64];
    BitSet changed = present;
    for (int radius = 1; !changed.isEmpty(); radius++) {
      BitSet next = new BitSet(n);
      for (int v = 0; v < n; v++) {
        System.arraycopy(old, 64 * v, ball, 0, 64);
        for (int e = in.starts[v]; e < in.starts[v + 1]; e++) {
          if (changed.get(in.ends[e])) {
            unite(ball, old, 64 * in.ends[e]);
          }
        }
        if (!Arrays.equals(ball, 0, 64, old, 64 * v, 64 * v + 64)) {
          next.set(v);
          System.arraycopy(ball, 0, counters, 64 * v, 64);
          double size = Math.max(sizes[v], estimate(ball));
          sums[v] += (size - sizes[v]) / radius;
          sizes[v] = size;
        }
      }
      next.stream().forEach(v -> System.arraycopy(counters, 64 * v, old, 64 * v, 64));
      changed = next;
    }
    return v -> Double.toString(sums[v]);
  }

  /** Takes the greater of each pair of registers, eight at a time. */
  private static void unite(byte[] ball, byte[] counters, int from) {
    for (int i = 0; i < 64; i += 8) {
      long a = (long) LONGS.get(ball, i);
      long b = (long) LONGS.get(counters, from + i);
      long mask = ((((a | 0x8080808080808080L) - b) >>> 7) & 0x0101010101010101L) * 0xff;
      LONGS.set(ball, i, (a & mask) | (b & ~mask));
    }
  }

  private static double estimate(byte[] registers) {
    double sum = 0;
    int empty = 0;
    for (byte register : registers) {
      sum += Math.scalb(1.0, -register);
      empty += register == 0 ? 1 : 0;
    }
    double raw = 0.709 * 64 * 64 / sum;
    return raw <= 160 && empty > 0 ? 64 * Math.log(64.0 / empty) : raw;
  }

  private IntFunction<String> hits() {
    double[] hubs = new double[n];
    double[] authorities = new double[n];
    Arrays.fill(hubs, 1);
    for (int round = 0; round < 20; round++) {
      spread(hubs, sources, authorities, targets);
      spread(authorities, targets, hubs, sources);
    }
    return v -> hubs[v] + " " + authorities[v];
  }

  private void spread(double[] scores, int[] from, double[] sums, int[] to) {
    Arrays.fill(sums, 0);
    for (int e = 0; e < edges; e++) {
      sums[to[e]] += scores[from[e]];
    }
    double best = Arrays.stream(sums).max().orElseThrow();
    Arrays.setAll(sums, v -> sums[v] / best);
  }

  private IntFunction<String> topicRank() {
    Rows out = rows(sources, targets, false);
    int[] vertices = present.stream().toArray();
    int[] members = new int[16];
    Arrays.stream(vertices).forEach(v -> members[v % 16]++);
    double[] ranks = new double[16 * n];
    double[] next = new double[16 * n];
    double[] share = new double[16];
    Arrays.stream(vertices).forEach(v -> ranks[16 * v + v % 16] = 1.0 / members[v % 16]);
    for (int round = 0; round < 30; round++) {
      double[] dangling = new double[16];
      for (int v : vertices) {
        int degree = out.starts[v + 1] - out.starts[v];
        for (int t = 0; t < 16; t++) {
          share[t] = 0.85 * ranks[16 * v + t] / degree;
          dangling[t] += degree == 0 ? ranks[16 * v + t] : 0;
        }
        for (int e = out.starts[v]; e < out.starts[v + 1]; e++) {
          for (int t = 0, row = 16 * out.ends[e]; t < 16; t++) {
            next[row + t] += share[t];
          }
        }
      }
      for (int v : vertices) {
        next[16 * v + v % 16] += (0.15 + 0.85 * dangling[v % 16]) / members[v % 16];
      }
      System.arraycopy(next, 0, ranks, 0, next.length);
      Arrays.fill(next, 0);
    }
    return v -> {
      StringBuilder line = new StringBuilder().append(ranks[16 * v]);
      for (int t = 1; t < 16; t++) {
        line.append(' ').append(ranks[16 * v + t]);
      }
      return line.toString();
    };
  }
}
