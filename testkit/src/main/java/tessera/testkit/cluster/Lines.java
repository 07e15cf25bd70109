package tessera.testkit.cluster;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Text output, whose lines come in no particular order. */
public final class Lines {
  private Lines() {}

  /** The lines of all the {@code part-} files, sorted. */
  public static List<String> ofParts(Map<String, byte[]> files) {
    return ofParts(files, "part-");
  }

  /** The lines of all the files whose names begin so, sorted. */
  public static List<String> ofParts(Map<String, byte[]> files, String prefix) {
    return files.entrySet().stream()
        .filter(file -> file.getKey().startsWith(prefix))
        .flatMap(file -> new String(file.getValue(), StandardCharsets.UTF_8).lines())
        .sorted()
        .toList();
  }

  /** Where two lists that are not equal first differ. */
  public static String difference(List<String> lines, List<String> due) {
    for (int i = 0; i < Math.min(lines.size(), due.size()); i++) {
      if (!lines.get(i).equals(due.get(i))) {
        return "found \"%s\" in place of \"%s\"".formatted(lines.get(i), due.get(i));
      }
    }
    return "found %d lines in place of %d".formatted(lines.size(), due.size());
  }
}
