package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;

/**
 * Finds the header of an export that keeps it in a file of its own, as those for Neo4j do. It names
 * the columns of the files beside it whose names start as its own does: {@code links_header.csv}
 * those of {@code links_0.csv}.
 */
final class HeaderFiles {
  private static final Pattern NAME =
      Pattern.compile("(?is)((?:.*/)?(?:[^/]*?(?=[-_.]))?)[-_.]?headers?(\\.(csv|tsv|txt))?");
  private static final Pattern NAMES = Pattern.compile("(?![-0-9#{]|.*://)(.+)\\R?");
  private static final int LONGEST_BYTES = 1 << 14;

  private HeaderFiles() {}

  /** The splits of the other files, each with its header. */
  static List<Split> apply(FileStore files, List<Split> splits) throws IOException {
    List<Split> result = splits;
    for (Split first : splits) {
      String location = first.location();
      if (first.start() > 0 || !location.toLowerCase(Locale.ROOT).contains("header")) {
        continue;
      }
      Matcher name = NAME.matcher(location);
      if (!name.matches() || first.settings().header() != FileInput.Header.ABSENT) {
        continue;
      }
      Predicate<Split> isBeside =
          split ->
              split.location().startsWith(name.group(1))
                  && split.location().indexOf('/', name.group(1).length()) < 0
                  && !NAME.matcher(split.location()).matches();
      byte[] head = files.read(location, 0, LONGEST_BYTES);
      Matcher line = NAMES.matcher(new String(head, UTF_8).replaceFirst("^\ufeff", ""));
      if (head.length < LONGEST_BYTES && line.matches() && result.stream().anyMatch(isBeside)) {
        result =
            result.stream()
                .filter(split -> !split.location().equals(location))
                .map(split -> isBeside.test(split) ? withHeader(split, line.group(1)) : split)
                .toList();
      }
    }
    return result;
  }

  private static Split withHeader(Split split, String line) {
    FileInput.Syntax syntax = split.settings().syntax();
    FileInput settings =
        split
            .settings()
            .withSyntax(new FileInput.Syntax(syntax.separator(), syntax.comment(), line));
    return new Split(
        split.location(),
        split.start(),
        split.end(),
        split.bytes(),
        split.version(),
        split.hosts(),
        settings);
  }
}
