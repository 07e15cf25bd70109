package tessera.cli;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.example.Trapped;
import tessera.jobs.pagerank.PageRank;

/** Packs the jobs of {@code org.example} as a user would, with the bundled ones that they wrap. */
final class UserJar {
  private UserJar() {}

  /** The words that name a job of "user.jar" whose kernel waits in {@link Trapped}'s trap. */
  static List<Object> held(String job, String kernel, int after, Path bait) {
    return List.of(
        "--jar",
        "user.jar",
        Trapped.class.getName(),
        "--job",
        job,
        "--trap",
        Trapped.Trap.WAIT,
        "--kernel",
        kernel,
        "--after",
        after,
        "--bait",
        bait);
  }

  /** The label becomes a resource, so that two jars differ while their class names do not. */
  static Path write(Path jar, String label) throws IOException, URISyntaxException {
    Path classes = Path.of(Trapped.class.getResource("Trapped.class").toURI()).getParent();
    Files.copy(
        Path.of(PageRank.class.getProtectionDomain().getCodeSource().getLocation().toURI()), jar);
    try (FileSystem contents = FileSystems.newFileSystem(jar);
        Stream<Path> files = Files.list(classes)) {
      Path directory = Files.createDirectories(contents.getPath("org/example"));
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName().toString()));
      }
      Files.writeString(directory.resolve("label.txt"), label);
    }
    return jar;
  }
}
