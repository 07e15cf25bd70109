package tessera.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Every kind of input that a serving job saves, as files and options for an {@link InputProbe}. */
public enum ProbedInput {
  NUMBERS("--input @/numbers --weighted --values @/number-values --listed @/number-list"),
  TEXT(
      "--input @/urls --csv --ids text --undirected --max-bad-records 5 --values @/url-values"
          + " --listed @/url-list"),
  HOSTS("--input @/urls --csv --max-bad-records 5 --by host"),
  CHANGED_HOSTS(
      "--input @/urls --csv --max-bad-records 5 --by host --changes @/changes --removed @/url-list"),
  /** Its changes leave gaps between the numbers of its names. */
  CHANGED_TEXT(
      "--input @/urls --csv --max-bad-records 5 --ids text --changes @/changes --removed @/url-list"),
  NAMED_NUMBERS("--input @/named"),
  GENERATED("--input generated:crawl?links=300&seed=1"),
  RECORDS("--kind records --input @/records --header --max-bad-records 2"),
  VECTORS("--kind vectors --input @/vectors");

  private static final int ROWS = 40;

  private final String options;

  ProbedInput(String options) {
    this.options = options;
  }

  /** For the {@link #files} in a directory. */
  public List<String> options(String directory) {
    return List.of(options.replace("@", directory).split(" "));
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Those of all kinds, by their locations. */
  public static Map<String, byte[]> files(String directory) {
    Map<String, byte[]> files = new TreeMap<>();
    for (int part = 0; part < 3; part++) {
      int first = part * ROWS;
      files.put("/numbers/" + part, lines(first, i -> i * 7 % 50 + " " + 1000 * i + " " + i / 4.0));
      files.put(
          "/urls/" + part,
          lines(first, i -> i == 5 ? "alone" : quoted(i % 30) + "," + quoted(3 * i + 1)));
      files.put(
          "/records/" + part + ".csv",
          lines(
              first,
              i ->
                  i == first
                      ? "name,count"
                      : (i % 9 == 0 ? "" : "\"a, " + i + "\"") + "," + (i == 7 ? "many" : i)));
      files.put("/vectors/" + part + ".fvecs", vectors(first));
    }
    files.put("/number-values", lines(0, i -> 1000 * i + " " + i / 8.0));
    files.put("/number-list", lines(0, i -> Integer.toString(7 * i)));
    files.put("/url-values", lines(0, i -> url(2 * i) + "\t" + i / 8.0));
    files.put("/url-list", lines(0, i -> url(i % 4 + 26)));
    files.put("/changes", lines(0, i -> quoted(i % 6) + "," + quoted(i + 500)));
    files.put("/named/edges.txt", lines(0, i -> i + " " + i * i % ROWS));
    files.put("/named/vertices.txt", lines(0, i -> i + "\tcom.site" + i));
    Map<String, byte[]> located = new TreeMap<>();
    files.forEach((name, content) -> located.put(directory + name, content));
    return located;
  }

  /** Later pages have sites of their own, and some hosts have two spellings. */
  private static String url(int page) {
    int site = page < 100 ? page % 11 : page;
    return "http://site" + site + (page % 5 == 0 ? ".example./" : ".example/") + page;
  }

  private static String quoted(int page) {
    return '"' + url(page) + '"';
  }

  private static byte[] lines(int first, IntFunction<String> line) {
    return IntStream.range(first, first + ROWS)
        .mapToObj(line)
        .collect(Collectors.joining("\n", "", "\n"))
        .getBytes(UTF_8);
  }

  private static byte[] vectors(int first) {
    ByteBuffer bytes = ByteBuffer.allocate(ROWS * 4 * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = first; i < first + ROWS; i++) {
      bytes.putInt(3).putFloat(i).putFloat(-i / 3f).putFloat(i % 7);
    }
    return bytes.array();
  }
}
