package tessera.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** One of the repository's documents. */
record Markdown(Path file) {
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  static Markdown at(String path) {
    return new Markdown(ROOT.resolve(path));
  }

  List<String> blocks(String language) {
    return matches("(?ms)^```" + language + "\n(.*?)^```$");
  }

  /** The files that it links to. */
  List<Path> links() {
    return matches("]\\(([^):#]+)[)#]").stream().map(file::resolveSibling).toList();
  }

  private String text() {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> matches(String pattern) {
    return Pattern.compile(pattern).matcher(text()).results().map(match -> match.group(1)).toList();
  }
}
