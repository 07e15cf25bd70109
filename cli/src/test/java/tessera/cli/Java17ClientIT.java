package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application on Java 17, with only the client's jars, uses a cluster on Java 25. */
class Java17ClientIT {
  private static final String CLIENT_JARS =
      "(tessera-(api|protocol|net|client)|netty|slf4j-api|jspecify)-.*\\.jar";

  private static final String APPLICATION =
      """
      import java.nio.file.Path;
      import tessera.api.Codec;
      import tessera.client.Client;

      public class Application {
        record Page(String url, java.util.List<Long> links) {}

        public static void main(String[] arguments) throws Exception {
          System.out.println(Runtime.version().feature());
          try (Client client = Client.connect(Path.of("application"))) {
            var counts = client.table("counters", "counts");
            counts.update(7, 40).join();
            counts.update(7, 2, "once").join();
            System.out.println(counts.get(7).join().orElseThrow());
            System.out.println(client.published("hops").top(1).get(0));
            System.out.println(client.status().workers().size());
          }
          Codec<Page> codec = Codec.ofRecord(Page.class);
          System.out.println(codec.decode(codec.encode(new Page("a", java.util.List.of(1L)))));
        }
      }
      """;

  @TempDir Path work;

  @Test
  void readsAndUpdatesTables() throws Exception {
    Optional<Path> jdk = findJdk17();
    assumeTrue(jdk.isPresent(), "needs a JDK 17, in JAVA17_HOME or /usr/lib/jvm");
    Files.writeString(work.resolve("Application.java"), APPLICATION);
    Files.writeString(work.resolve("edges"), "1 2 0.25\n2 3 0.5\n");
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      cluster.start("run", "counters", "--detach").succeeds();
      cluster
          .start("run", "paths", "--input", "edges", "--source", 1, "--publish", "hops")
          .succeeds();
      Command.start(work, "cluster", "grant", "cluster", "--role=update", "--output=application")
          .succeeds();

      String java = jdk.orElseThrow().resolve("bin/java").toString();
      Command application =
          Command.startProgram(work, List.of(java, "-cp", clientClassPath(), "Application.java"));

      assertThat(application.succeeds().out().lines())
          .containsExactly("17", "42", "3 0.75", "1", "Page[url=a, links=[1]]");
    }
  }

  private static String clientClassPath() throws IOException {
    try (Stream<Path> jars = Files.list(Command.HOME.resolve("lib"))) {
      return jars.filter(jar -> jar.getFileName().toString().matches(CLIENT_JARS))
          .map(Path::toString)
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  private static Optional<Path> findJdk17() throws IOException {
    List<Path> homes = new ArrayList<>();
    Optional.ofNullable(System.getenv("JAVA17_HOME")).map(Path::of).ifPresent(homes::add);
    if (Files.isDirectory(Path.of("/usr/lib/jvm"))) {
      try (Stream<Path> installed = Files.list(Path.of("/usr/lib/jvm"))) {
        installed.sorted().forEach(homes::add);
      }
    }
    return homes.stream()
        .filter(home -> Files.isExecutable(home.resolve("bin/javac")))
        .filter(home -> Command.read(home.resolve("release")).contains("JAVA_VERSION=\"17"))
        .findFirst();
  }
}
