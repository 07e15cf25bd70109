package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Job;
import tessera.testkit.JobTester;

@Tag("slow")
class DocumentsTest {
  private static final String LINKS = "1 2\n3 2\n2 1\n3 4\n5 4\n";

  @BeforeAll
  static void showOnlyWarnings() {
    Logger.getLogger("").setLevel(Level.WARNING);
  }

  @ParameterizedTest(name = "{1} in {0}")
  @CsvSource({
    "model.md, Digits, --count 12, 0 0;1 2;2 -8;3 -7;4 -6;5 -5;6 -4;7 -3;8 -2;9 -1",
    "built-graphs.md, Households, --input links, 1 1;2 2;3 1;5 1",
    "model.md, Popularity, --input links, 1 2;2 1;3 4;5 2",
    "from-graphx-or-giraph.md, Greatest, --input links, 1 3;2 3;3 3;4 5;5 5",
    "from-graphx-or-giraph.md, Heard, --input links, 1 1 1;2 1 1;2 2 1;4 1 1;4 2 1",
  })
  void aGuidesJobCompilesAndSurvivesCrashes(
      String guide, String name, String options, String expected, @TempDir Path work)
      throws Exception {
    String source =
        Markdown.at("docs/" + guide).blocks("java").stream()
            .filter(block -> block.contains("class " + name + " "))
            .findFirst()
            .orElseThrow();
    Path classes =
        Tools.compile(
            work,
            name,
            "import java.util.*; import tessera.api.*; import tessera.graph.*;" + source);
    try (var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
      Constructor<?> job = loader.loadClass(name).getConstructor();
      JobTester tester = new JobTester().file("links", LINKS);
      assertThat(tester.run(() -> make(job), options.split(" ")).lines())
          .containsExactly(expected.split(";"));
    }
  }

  @ParameterizedTest
  @CsvSource({"published-tables.md, TotalRank", "kept-graphs.md, RankPerLink"})
  void aJobThatReadsAnothersResultCompiles(String guide, String name, @TempDir Path work)
      throws Exception {
    String source =
        Markdown.at("docs/" + guide).blocks("java").stream()
            .filter(block -> block.contains("class " + name))
            .findFirst()
            .orElseThrow();

    assertThat(Tools.compile(work, name, "import tessera.api.*; import tessera.graph.*;" + source))
        .exists();
  }

  @Test
  void theReadmeLinksToEveryDocumentAndNoLinkIsBroken() throws IOException {
    Markdown readme = Markdown.at("README.md");
    List<Path> documents;
    try (Stream<Path> files = Files.list(Markdown.ROOT.resolve("docs"))) {
      documents = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    assertThat(readme.links()).containsAll(documents);
    Stream.concat(
            Stream.of(readme, Markdown.at("CONTRIBUTING.md")),
            documents.stream().map(Markdown::new))
        .forEach(each -> assertThat(each.links()).allSatisfy(link -> assertThat(link).exists()));
  }

  private static Job make(Constructor<?> job) {
    try {
      return (Job) job.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
