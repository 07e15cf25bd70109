package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** The JDK's compiler and archiver. */
final class Tools {
  private Tools() {}

  /** Compiles a class against the tests' class path, and returns the directory of its classes. */
  static Path compile(Path work, String name, String source) throws IOException {
    Path classes = Files.createTempDirectory(work, "classes");
    Path file = Files.writeString(work.resolve(name + ".java"), source);
    run("javac", "-cp", System.getProperty("java.class.path"), "-d", classes, file);
    return classes;
  }

  /** Whether a program is on the PATH. */
  static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(":"))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  /** Whether python3 is at least of this minor version. */
  static boolean hasPython(int minor) {
    try {
      String check = "import ssl, sys; sys.exit(sys.version_info < (3, " + minor + "))";
      return new ProcessBuilder("python3", "-c", check).start().onExit().join().exitValue() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  static void run(String name, Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
