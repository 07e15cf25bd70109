package tessera;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Maven does not know the Java in {@code bench/} and {@code verification/faults/}, which a rename
 * can break.
 */
@Tag("slow")
class ProgramsOutsideTheBuildTest {
  /** It has a build of its own, and uses nothing of ours. */
  private static final Path SPARK = Path.of("../bench/spark");

  /** It is a module of the build. */
  private static final Path JMH = Path.of("../bench/jmh");

  /** The rig writes Parquet with it. */
  private static final Path PARQUET =
      Path.of("../engine/formats/target/optional/parquet-format-structures.jar");

  static List<Path> folders() throws IOException {
    try (Stream<Path> bench = Files.walk(Path.of("../bench"));
        Stream<Path> faults = Files.walk(Path.of("../verification/faults"))) {
      return Stream.concat(bench, faults)
          .filter(file -> isJava(file) && !file.startsWith(SPARK) && !file.startsWith(JMH))
          .map(Path::getParent)
          .distinct()
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("folders")
  void theProgramsInAFolderCompile(Path folder, @TempDir Path classes) throws IOException {
    String classPath = System.getProperty("java.class.path") + File.pathSeparator + PARQUET;
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes.toString()));
    try (Stream<Path> files = Files.list(folder)) {
      files.filter(file -> isJava(file)).forEach(file -> arguments.add(file.toString()));
    }
    StringWriter complaints = new StringWriter();
    PrintWriter printer = new PrintWriter(complaints, true);

    int status =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(printer, printer, arguments.toArray(String[]::new));

    assertThat(status).as(complaints::toString).isZero();
  }

  private static boolean isJava(Path file) {
    return file.toString().endsWith(".java");
  }
}
