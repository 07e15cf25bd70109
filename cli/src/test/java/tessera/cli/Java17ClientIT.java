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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application on Java 17, with only the client's jars, uses a cluster on Java 25. */
class Java17ClientIT {
  private static final String CLIENT_JARS = "tessera-client-.*-all\\.jar";

  private static final String APPLICATION =
      """
      import java.nio.file.Path;
      import tessera.api.Codec;
      import tessera.client.*;

      public class Application {
        record Page(String url, java.util.List<Long> links) {}

        public static void main(String[] arguments) throws Exception {
          System.out.println(Runtime.version().feature());
          try (Client client = Client.connect(Path.of("application"))) {
            client.run(new JobRequest("counters").name("counters"));
            client.run("paths", "--input", "edges", "--source", "1", "--publish", "hops").await();
            var counts = client.table("counters", "counts");
            counts.update(7, 40).join();
            counts.update(7, 2, "once").join();
            System.out.println(counts.get(7).join().orElseThrow());
            System.out.println(client.published("hops").top(1).get(0));
            client.job("counters").cancel();
            try {
              client.job("counters").await();
            } catch (JobHandle.JobFailedException e) {
              System.out.println(e.getMessage());
            }
          }
          Codec<Page> codec = Codec.ofRecord(Page.class);
          System.out.println(codec.decode(codec.encode(new Page("a", java.util.List.of(1L)))));
        }
      }
      """;

  private static final String SPARK_POM =
      """
      <project>
        <modelVersion>4.0.0</modelVersion>
        <groupId>test</groupId><artifactId>test</artifactId><version>1</version>
        <dependencies><dependency>
          <groupId>org.apache.spark</groupId><artifactId>spark-core_2.13</artifactId><version>%s</version>
        </dependency></dependencies>
      </project>
      """;

  private static final String IN_SPARK =
      """
      import java.nio.file.Path;
      import org.apache.spark.SparkConf;
      import org.apache.spark.api.java.JavaSparkContext;
      import tessera.client.Client;

      public class InSpark {
        public static void main(String[] arguments) throws Exception {
          SparkConf settings =
              new SparkConf().set("spark.ui.enabled", "false").set("spark.driver.host", "127.0.0.1");
          try (var spark = new JavaSparkContext("local[2]", "test", settings);
              Client client = Client.connect(Path.of("cluster"))) {
            client.run("paths", "--input", "edges", "--source", "1", "--publish", "hops").await();
            System.out.println(spark.version());
            System.out.println(spark.parallelize(java.util.List.of(2L, 3L)).map(InSpark::hops).collect());
          }
        }

        static double hops(long vertex) throws Exception {
          try (Client client = Client.connect(Path.of("cluster"))) {
            return client.published("hops").get(vertex).join().orElseThrow().getDouble(1);
          }
        }
      }
      """;

  @TempDir Path work;

  @Test
  void runsJobsAndUsesTables() throws Exception {
    Optional<Path> jdk = findJdk17();
    assumeTrue(jdk.isPresent(), "needs a JDK 17, in JAVA17_HOME or /usr/lib/jvm");
    Files.writeString(work.resolve("Application.java"), APPLICATION);
    Files.writeString(work.resolve("edges"), "1 2 0.25\n2 3 0.5\n");
    try (TestCluster _ = new TestCluster(work, 1, 1)) {
      Command.start(work, "cluster", "grant", "cluster", "--role=submit", "--output=application")
          .succeeds();

      String java = jdk.orElseThrow().resolve("bin/java").toString();
      Command application =
          Command.startProgram(work, List.of(java, "-cp", clientClassPath(), "Application.java"));

      assertThat(application.succeeds().out().lines())
          .containsExactly(
              "17", "42", "3 0.75", "counters was cancelled", "Page[url=a, links=[1]]");
    }
  }

  /** Spark's own jars come first on the class path, as they do under spark-submit. */
  @ParameterizedTest
  @ValueSource(strings = {"3.5.6", "4.0.1"})
  void worksInSparksDriverAndTasks(String version) throws Exception {
    // Runs the client inside real Spark. Off because it downloads Spark; that was not timed. Turn
    // it on after changing the client or its shading. See
    // journal/decisions/debugging-and-the-client.md.
    assumeTrue(
        System.getenv("TESSERA_TEST_SPARK") != null, "downloads Spark; set TESSERA_TEST_SPARK=1");
    Path bin = findJdk17().orElseThrow().resolve("bin");
    Files.writeString(work.resolve("pom.xml"), SPARK_POM.formatted(version));
    Files.writeString(work.resolve("InSpark.java"), IN_SPARK);
    Files.writeString(work.resolve("edges"), "1 2 0.25\n2 3 0.5\n");
    Command.startProgram(
            work, List.of("mvn", "-q", "dependency:build-classpath", "-Dmdep.outputFile=jars"))
        .succeeds();
    String path =
        String.join(File.pathSeparator, Command.read(work.resolve("jars")), clientClassPath(), ".");
    Command.startProgram(work, List.of(bin + "/javac", "-proc:none", "-cp", path, "InSpark.java"))
        .succeeds();
    try (TestCluster _ = new TestCluster(work, 1, 1)) {
      String opens = "--add-opens=java.base/%s=ALL-UNNAMED";
      Command spark =
          Command.startProgram(
              work,
              List.of(
                  bin + "/java",
                  opens.formatted("sun.nio.ch"),
                  opens.formatted("java.nio"),
                  opens.formatted("java.lang.invoke"),
                  "-cp",
                  path,
                  "InSpark"));

      assertThat(spark.succeeds().out().lines()).containsExactly(version, "[0.25, 0.75]");
    }
  }

  private static String clientClassPath() throws IOException {
    try (Stream<Path> jars = Files.walk(Command.HOME.resolve("lib"))) {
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
