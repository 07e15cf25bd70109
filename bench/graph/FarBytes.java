import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.core.input.Split;
import tessera.core.shuffle.Grid;
import tessera.core.shuffle.ShuffleSettings;
import tessera.formats.edges.EdgeReader;
import tessera.formats.generate.GeneratedEdges;
import tessera.formats.generate.GraphRecipe;
import tessera.graph.exchange.BitPacking;
import tessera.graph.exchange.ExpGolomb;
import tessera.graph.layout.KeyBlock;
import tessera.internal.Varints;
import tessera.jobs.pagerank.Rounding;

/**
 * Counts the bytes that one machine of many sends in PageRank's rounds. See {@code far-bytes}.
 *
 * <p>The links, the distinct far targets, the size of the values and the codes are the real ones.
 * The other machines are not there, so what is sent to a far page comes back to a page of this
 * machine, which also decides whether the far page has links.
 */
public final class FarBytes {
  private static final double DAMPING = 0.85;
  private static final int HEADER_BYTES = 33;

  /** Whether a page of {@code crawl} has links depends on its id modulo this. */
  private static final int PERIOD = 4096;

  /** Some of the far targets, by their indexes. */
  private record Message(int[] keys, boolean toSinks, int hops) {}

  private final long allLinks;
  private final Grid grid;
  private final int pages;
  private final int[] sources;

  /** An own page, or the number of those plus the index of a far target. */
  private final int[] targets;

  private final int[] degrees;
  private final int[] standIns;
  private final List<Message> messages = new ArrayList<>();

  public static void main(String[] args) throws IOException {
    FarBytes share = new FarBytes(args[0], Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    System.out.printf("%,d links, %,d far targets%n", share.sources.length, share.standIns.length);
    share.run(0, 30);
    share.run(1e-6, 1000);
  }

  private FarBytes(String recipe, int machines, int self) throws IOException {
    allLinks = GraphRecipe.parse(recipe).links();
    int links = Math.toIntExact(allLinks / machines);
    long[] from = new long[links];
    long[] to = new long[links];
    int[] read = {0};
    new GeneratedEdges(recipe)
        .read(
            new Split(recipe, (long) self * links, (self + 1L) * links, 0, "1", List.of()),
            EdgeReader.Columns.LINKS,
            (someFrom, someTo, _, count) -> {
              System.arraycopy(someFrom, 0, from, read[0], count);
              System.arraycopy(someTo, 0, to, read[0], count);
              read[0] += count;
            });
    long first = from[0];
    pages = Math.toIntExact(from[links - 1] + 1 - first);
    long[] sorted = LongStream.of(to).filter(id -> !isOwn(id - first)).sorted().toArray();
    long[] far =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray();
    sources = LongStream.of(from).mapToInt(id -> (int) (id - first)).toArray();
    targets =
        LongStream.of(to)
            .parallel()
            .mapToInt(
                id -> isOwn(id - first) ? (int) (id - first) : pages + Arrays.binarySearch(far, id))
            .toArray();
    degrees = new int[pages];
    IntStream.of(sources).forEach(source -> degrees[source]++);
    int span = pages - pages % PERIOD;
    standIns = LongStream.of(far).mapToInt(id -> Math.floorMod(id - first, span)).toArray();
    grid = new Grid(machines, ShuffleSettings.DEFAULT.columns(machines, machines));
    long pagesEach = far[far.length - 1] / machines + 1;
    for (int owner = 0, start = 0, end = 0; owner < machines; owner++, start = end) {
      while (end < far.length && far[end] / pagesEach == owner) {
        end++;
      }
      int hops = grid.next(self, owner) == owner ? 1 : 2;
      addMessages(start, end, false, hops);
      addMessages(start, end, true, hops);
    }
  }

  private boolean isOwn(long page) {
    return page >= 0 && page < pages;
  }

  private void addMessages(int start, int end, boolean toSinks, int hops) {
    for (int from = start; from < end; from += KeyBlock.MAX_KEYS) {
      int[] keys =
          IntStream.range(from, Math.min(end, from + KeyBlock.MAX_KEYS))
              .filter(key -> toSinks == (degrees[standIns[key]] == 0))
              .toArray();
      if (keys.length > 0) {
        messages.add(new Message(keys, toSinks, hops));
      }
    }
  }

  private void run(double tolerance, int maxRounds) {
    Count before = count(tolerance, maxRounds, false);
    Count now = count(tolerance, maxRounds, true);
    System.out.printf(
        "tolerance %s: 0.1.0 %d MB in %d rounds; changes in %d rounds: relayed %d MB (%+.1f%%),"
            + " direct %d MB (%+.1f%%)%n",
        tolerance,
        before.relayed / 1_000_000,
        before.rounds,
        now.rounds,
        now.relayed / 1_000_000,
        100.0 * now.relayed / before.relayed - 100,
        now.direct / 1_000_000,
        100.0 * now.direct / before.relayed - 100);
  }

  private record Count(int rounds, long relayed, long direct) {}

  private Count count(double tolerance, int maxRounds, boolean asChanges) {
    // Ranks add up to 1 over all machines.
    double part = (double) sources.length / allLinks;
    Rounding rounding = new Rounding(asChanges ? tolerance : 0, DAMPING, maxRounds, allLinks);
    double[] ranks = new double[pages];
    Arrays.fill(ranks, part / pages);
    long[] last = new long[standIns.length];
    Count count = new Count(0, 0, 0);
    for (double change = 1; ; ) {
      Rounding.Rounder rounder = new Rounding.Rounder(rounding.nextStep());
      long[] values = new long[pages];
      Arrays.setAll(
          values,
          page -> Math.round(rounder.round(ranks[page] / degrees[page], degrees[page]) * 0x1p60));
      long[] totals = new long[pages + standIns.length];
      for (int link = 0; link < sources.length; link++) {
        totals[targets[link]] += values[sources[link]];
      }
      boolean isLast = count.rounds + 1 == maxRounds;
      if (asChanges && tolerance == 0 && isLast) {
        // Another scope begins another series.
        Arrays.fill(last, 0);
      }
      long relayed = count.relayed;
      long direct = count.direct;
      for (Message message : messages) {
        if (!message.toSinks || tolerance > 0 || isLast) {
          int bytes = HEADER_BYTES + bytesOf(message.keys, totals, last, asChanges);
          direct += bytes;
          relayed += (long) bytes * message.hops;
        }
      }
      count = new Count(count.rounds + 1, relayed, direct);
      Rounding.Errors own = rounder.errors();
      rounding.measured(
          change, new Rounding.Errors((long) (own.up() / part), (long) (own.down() / part)));
      if (isLast || (change < tolerance && rounding.isWithinBound())) {
        return count;
      }
      change = advance(ranks, totals, part) / part;
    }
  }

  /** Release 0.1.0 packed the differences from the 11 leading bits of the last totals. */
  private int bytesOf(int[] keys, long[] totals, long[] last, boolean asChanges) {
    long[] values = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      long total = totals[pages + keys[i]];
      values[i] = asChanges ? total - last[keys[i]] : Varints.zigzag(total - last[keys[i]]);
      int leading = Float.floatToRawIntBits((float) (total | 1)) & -(1 << 13);
      last[keys[i]] = asChanges ? total : (long) Float.intBitsToFloat(leading + (1 << 12));
    }
    return asChanges
        ? ExpGolomb.prepare(values, 0, keys.length).orElseThrow().bytes()
        : BitPacking.pack(values, 0, keys.length, new byte[BitPacking.maxBytes(keys.length)], 0);
  }

  /** Replaces the ranks by those of the next round, and returns by how much they changed. */
  private double advance(double[] ranks, long[] totals, double part) {
    double dangling = part - LongStream.of(totals).sum() / 0x1p60;
    for (int key = 0; key < standIns.length; key++) {
      totals[standIns[key]] += totals[pages + key];
    }
    double base = ((1 - DAMPING) * part + DAMPING * dangling) / pages;
    double change = 0;
    for (int page = 0; page < pages; page++) {
      double rank = base + DAMPING * totals[page] / 0x1p60;
      change += Math.abs(rank - ranks[page]);
      ranks[page] = rank;
    }
    return change;
  }
}
