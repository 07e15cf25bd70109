package tessera.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;

/** {@code tessera new}. */
@Command(
    name = "new",
    description = "Makes a Maven project with a job and a test, which builds and runs as it is.",
    footer = {"%nExample:", "  tessera new hops && cd hops && mvn -q package"})
final class NewCommand implements Action {
  private static final Map<String, String> FILES_BY_TEMPLATE =
      Map.of(
          "pom.xml", "pom.xml",
          "README.md", "README.md",
          "Hops.java.txt", "src/main/java/org/example/Hops.java",
          "HopsTest.java.txt", "src/test/java/org/example/HopsTest.java");

  private static final List<String> LIBRARIES =
      List.of(
          "tessera-api",
          "tessera-api-sources",
          "tessera-graph",
          "tessera-graph-sources",
          "tessera-testkit",
          "tessera-testkit-sources",
          "tessera-formats",
          "tessera-core",
          "tessera-protocol",
          "slf4j-api");

  @Parameters(paramLabel = "DIR", description = "A new or empty directory. It names the project.")
  Path directory;

  @Override
  public void perform() throws IOException {
    requireEmpty();
    String name =
        String.valueOf(directory.toAbsolutePath().normalize().getFileName())
            .replaceAll("[^A-Za-z0-9_.-]", "-");
    Path lib = Files.createDirectories(directory.resolve("lib"));
    for (String library : LIBRARIES) {
      Files.copy(installed(library), lib.resolve(library + ".jar"));
    }
    for (Map.Entry<String, String> entry : FILES_BY_TEMPLATE.entrySet()) {
      Path file = directory.resolve(entry.getValue());
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.writeString(file, fill(entry.getKey(), name));
    }
    Files.writeString(directory.resolve(".gitignore"), "target/\n");
    System.out.printf(
        """
        Made %1$s. Next:
          cd %1$s && mvn -q package
          tessera run --jar target/%2$s.jar org.example.Hops \\
              --input 'generated:rmat?links=1M&seed=1' --source 0 --output target/hops
        """,
        directory, name);
  }

  private void requireEmpty() throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    if (Files.isDirectory(directory)) {
      try (Stream<Path> contents = Files.list(directory)) {
        if (contents.findAny().isEmpty()) {
          return;
        }
      }
    }
    throw new BadInputException(
        directory + " already holds something; name a new or empty directory");
  }

  private static Path installed(String library) throws IOException {
    Path lib = Path.of(System.getProperty("tessera.home"), "lib");
    try (Stream<Path> files = Files.walk(lib, 2)) {
      return files
          .filter(file -> !file.startsWith(lib.resolve("optional")))
          .filter(file -> withoutVersion(file).equals(library + ".jar"))
          .findFirst()
          .orElseThrow(() -> new IOException(lib + " lacks " + library + "; install it again"));
    }
  }

  private static String withoutVersion(Path jar) {
    return jar.getFileName().toString().replaceFirst("-\\d+(\\.\\d+)+(-SNAPSHOT)?", "");
  }

  private static String fill(String template, String name) throws IOException {
    try (InputStream text = NewCommand.class.getResourceAsStream("template/" + template)) {
      return new String(Objects.requireNonNull(text).readAllBytes(), StandardCharsets.UTF_8)
          .replace("@NAME@", name)
          .replace("@VERSION@", NewCommand.class.getPackage().getImplementationVersion());
    }
  }
}
