package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** THIRD-PARTY.md against the jars that the build packaged. */
class NoticesIT {
  private static final Path PACKAGE = Command.HOME;

  @Test
  void everyBundledLibraryIsListedAndEveryListedOneIsBundled() throws IOException {
    List<String> listed =
        Files.readAllLines(PACKAGE.resolve("THIRD-PARTY.md")).stream()
            .filter(line -> line.startsWith("| `"))
            .flatMap(
                line -> Stream.of(line.split("\\|", -1)[1].replace("`", "").strip().split(" ")))
            .map(pattern -> Pattern.quote(pattern).replace("*", "\\E.*\\Q"))
            .toList();
    List<String> bundled;
    try (Stream<Path> files = Files.walk(PACKAGE)) {
      bundled =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(".jar") && !name.startsWith("tessera-"))
              .map(name -> name.replaceFirst("(-\\d.*)?\\.jar$", ""))
              .toList();
    }

    assertThat(bundled.stream().filter(jar -> listed.stream().noneMatch(jar::matches)))
        .as("jars that need a line in THIRD-PARTY.md, with the licence from their POM")
        .isEmpty();
    assertThat(
            listed.stream()
                .filter(pattern -> bundled.stream().noneMatch(jar -> jar.matches(pattern))))
        .as("entries of THIRD-PARTY.md that match no jar")
        .isEmpty();
    assertThat(List.of("LICENSE", "NOTICE"))
        .allSatisfy(name -> assertThat(PACKAGE.resolve(name)).isNotEmptyFile());
  }
}
