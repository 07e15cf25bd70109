package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;

/**
 * Finds the header of an export that keeps it in a file of its own, as those for Neo4j do. It names
 * the columns of the files beside it whose names start as its own does: {@code links_header.csv}
 * those of {@code links_0.csv}. Of several, the one that shares the longest start wins.
 */
final class HeaderFiles {
  private static final Pattern NAME =
      Pattern.compile("(?is)((?:.*/)?(?:[^/]*?(?=[-_.]))?)[-_.]?headers?(\\.(csv|tsv|txt))?");

  /** One line, which is no comment and no JSON. */
  private static final Pattern LINE = Pattern.compile("(?![#{])(.+)\\s*");

  private static final Pattern NUMBER_OR_URL = Pattern.compile("[-0-9]|.*://");
  private static final int LONGEST_BYTES = 1 << 14;

  private HeaderFiles() {}

  /** The splits of the other files, each with its header. */
  static List<Split> apply(FileStore files, List<Split> splits) throws IOException {
    List<Split> result = splits;
    List<String> headers =
        splits.stream()
            .filter(
                split -> split.start() == 0 && split.settings().header() == FileInput.Header.ABSENT)
            .map(Split::location)
            .filter(location -> location.toLowerCase(Locale.ROOT).contains("header"))
            .filter(NAME.asMatchPredicate())
            .sorted(Comparator.comparingInt(location -> prefixOf(location).length()))
            .toList();
    for (String location : headers) {
      String prefix = prefixOf(location);
      Predicate<Split> isBeside =
          split ->
              split.location().startsWith(prefix)
                  && split.location().indexOf('/', prefix.length()) < 0
                  && !NAME.matcher(split.location()).matches();
      byte[] head = files.read(location, 0, LONGEST_BYTES);
      Matcher line = LINE.matcher(new String(head, UTF_8).replaceFirst("^\ufeff", ""));
      if (head.length < LONGEST_BYTES && line.matches() && result.stream().anyMatch(isBeside)) {
        if (NUMBER_OR_URL.matcher(line.group(1)).lookingAt()) {
          throw new BadInputException(
              "%s: its one line may be the header of the files beside it, or a record; add --no-header if it is a record, or else name its columns, as in source,target"
                  .formatted(location));
        }
        result =
            result.stream()
                .filter(split -> !split.location().equals(location))
                .map(split -> isBeside.test(split) ? withHeader(split, line.group(1)) : split)
                .toList();
      }
    }
    return result;
  }

  private static String prefixOf(String header) {
    Matcher name = NAME.matcher(header);
    return name.matches() ? name.group(1) : header;
  }

  private static Split withHeader(Split split, String line) {
    FileInput.Syntax syntax = split.settings().syntax();
    FileInput settings =
        split
            .settings()
            .withSyntax(
                new FileInput.Syntax(
                    syntax.separator(), syntax.comment(), line, syntax.listSeparator()));
    return split.withSettings(settings);
  }
}
