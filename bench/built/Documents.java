import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * {@code write DIR COUNT SEED} writes documents in families of edited copies, whose sizes and
 * lengths are very uneven. {@code check OUTPUT COUNT SEED} compares their groups with the exact
 * Jaccard similarity of five-word shingles.
 */
public final class Documents {
  private static final int FILES = 32;
  private static final int MAX_FAMILY = 20_000;

  /** Larger families are left out of the check, which compares all pairs. */
  private static final int MAX_CHECKED = 100;

  private static final double SIMILARITY = 0.8;

  private final int count;
  private final long seed;

  /** The first document of each one's family. */
  private final int[] heads;

  private Documents(int count, long seed) {
    this.count = count;
    this.seed = seed << 32;
    heads = new int[count];
    SplittableRandom random = new SplittableRandom(seed);
    for (int head = 0, end; head < count; head = end) {
      int size = (int) Math.min(MAX_FAMILY, Math.pow(random.nextDouble(), -0.7));
      end = Math.min(count, head + (random.nextInt(5) == 0 ? size : 1));
      Arrays.fill(heads, head, end, head);
    }
  }

  public static void main(String[] args) throws IOException {
    Documents all = new Documents(Integer.parseInt(args[2]), Long.parseLong(args[3]));
    if (args[0].equals("write")) {
      Path directory = Files.createDirectories(Path.of(args[1]));
      IntStream.range(0, FILES).parallel().forEach(file -> all.write(directory, file));
    } else {
      all.check(Path.of(args[1]));
    }
  }

  private List<String> wordsOf(int document) {
    SplittableRandom family = new SplittableRandom(seed + heads[document]);
    SplittableRandom own = new SplittableRandom(~(seed + document));
    double edits = own.nextInt(4) == 0 ? 0 : 0.05 * Math.pow(own.nextDouble(), 2);
    List<String> words = new ArrayList<>();
    for (int left = 10 + (int) Math.exp(family.nextGaussian(4.6, 0.8)); left > 0; left--) {
      double chance = family.nextDouble();
      words.add(
          Integer.toString(
              (int) (40 * Math.pow(1e6, own.nextDouble() < edits ? own.nextDouble() : chance)),
              36));
    }
    return words;
  }

  private void write(Path directory, int file) {
    try (Writer out = Files.newBufferedWriter(directory.resolve("part-" + file + ".csv"))) {
      out.write("id,text\n");
      for (int document = file; document < count; document += FILES) {
        out.write(document + "," + String.join(" ", wordsOf(document)) + "\n");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void check(Path output) throws IOException {
    int[] groups = new int[count];
    Arrays.fill(groups, -1);
    try (var parts = Files.newDirectoryStream(output, "part-*")) {
      for (Path part : parts) {
        try (var lines = Files.lines(part)) {
          lines
              .map(line -> line.split(" "))
              .forEach(each -> groups[Integer.parseInt(each[0])] = Integer.parseInt(each[1]));
        }
      }
    }
    long strangers =
        IntStream.range(0, count).filter(each -> heads[groups[each]] != heads[each]).count();
    // Pairs by three bits: whether they are similar, joined by similar pairs, and in one group.
    AtomicLongArray pairs = new AtomicLongArray(8);
    IntStream.range(0, count)
        .parallel()
        .filter(each -> heads[each] == each)
        .forEach(head -> checkFamily(head, groups, pairs));
    double right = pairs.get(3) + pairs.get(7);
    System.out.printf(
        "recall=%.4f precision=%.4f grouped_with_another_family=%d%n",
        (double) pairs.get(7) / (pairs.get(6) + pairs.get(7)),
        right / (right + pairs.get(1)),
        strangers);
  }

  private void checkFamily(int head, int[] groups, AtomicLongArray pairs) {
    int size = (int) IntStream.range(head, count).takeWhile(each -> heads[each] == head).count();
    if (size == 1 || size > MAX_CHECKED) {
      return;
    }
    List<Set<List<String>>> shingles = new ArrayList<>();
    boolean[][] similar = new boolean[size][size];
    int[] components = IntStream.range(0, size).toArray();
    for (int one = 0; one < size; one++) {
      List<String> words = wordsOf(head + one);
      Set<List<String>> own = new HashSet<>();
      IntStream.rangeClosed(5, words.size()).forEach(end -> own.add(words.subList(end - 5, end)));
      shingles.add(own);
      for (int other = 0; other < one; other++) {
        long common = own.stream().filter(shingles.get(other)::contains).count();
        similar[one][other] =
            common >= SIMILARITY * (own.size() + shingles.get(other).size() - common);
        int from = components[one];
        int to = components[similar[one][other] ? other : one];
        Arrays.setAll(components, each -> components[each] == from ? to : components[each]);
      }
    }
    for (int one = 0; one < size; one++) {
      for (int other = 0; other < one; other++) {
        pairs.incrementAndGet(
            (similar[one][other] ? 4 : 0)
                + (components[one] == components[other] ? 2 : 0)
                + (groups[head + one] == groups[head + other] ? 1 : 0));
      }
    }
  }
}
