package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.cluster.FreePorts;

/** The package in {@code integrations/python/} and the nightly pipeline, against real processes. */
@Timeout(600)
class PythonIT {
  private static final String SQUARE =
      """
      import tessera.api.*;

      public class Square implements Job {
        public Program declare(Tables tables, Options options) {
          long number = options.integer("--number", 0, 100);
          Output output = tables.output();
          var write = tables.kernel("write", partition -> {
            if (partition.index() == 0) {
              partition.of(output).add(number).add(number * number).add("twelve").endLine();
            }
          });
          return controller -> controller.pass(write);
        }
      }
      """;

  @TempDir static Path work;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    if (Tools.hasPython(8)) {
      cluster = new TestCluster(work, 2, 3);
    }
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void packagePassesItsOwnTests() throws Exception {
    Path classes = Tools.compile(work, "Square", SQUARE);
    Tools.run("jar", "cf", work.resolve("square.jar"), "-C", classes, ".");

    assertThat(
            python(
                "-m",
                "unittest",
                "discover",
                "-v",
                "-s",
                Markdown.ROOT + "/integrations/python/tests"))
        .contains("test_waiting_and_updating_survive_the_death_of_the_leader")
        .doesNotContainPattern("skipped '(?!needs pyarrow)");
  }

  @Test
  void examplesInTheGuideRun() throws Exception {
    Files.createDirectories(work.resolve("guide"));
    Files.writeString(work.resolve("guide/links"), "1 17\n2 17\n17 3\n");
    // The other tests use the same tables and graphs, as the administrator.
    Command.start(
            work,
            "cluster",
            "grant",
            "cluster",
            "--role=submit",
            "--output=guide/prod",
            "--name=nodes")
        .succeeds();

    boolean hasFrames =
        python(
                "-c",
                "import importlib.util as u; print(all(map(u.find_spec, ['pandas', 'pyarrow'])))")
            .contains("True");

    python(
        "-c",
        Stream.of("docs/python.md", "docs/formulas.md")
            .flatMap(page -> Markdown.at(page).blocks("python").stream())
            .filter(block -> hasFrames || !block.contains("import pandas"))
            .collect(Collectors.joining("", "import os; os.chdir('guide')\n", "")));
  }

  @Test
  void nightlyPipelineReordersTheFrontierAndCanBeRetried() throws Exception {
    int port = FreePorts.take(1).getFirst();
    Path links = Files.createDirectories(work.resolve("crawl"));
    Files.writeString(links.resolve("monday"), "http://h/a http://h/c\nhttp://h/b http://h/c\n");
    assertThat(night("monday", port)).contains("with 3 pages");
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("localhost", port, InsecureChannelCredentials.create())
            .build();
    try {
      FrontierIT.stats(channel);
      URLFrontierGrpc.newBlockingStub(channel).setDelay(QueueDelayParams.getDefaultInstance());
      FrontierIT.put(
          channel,
          Stream.of("a", "b", "c", "d")
              .map(page -> FrontierIT.discovered("http://h/" + page))
              .toList());
      assertThat(nextUrl(channel)).isEqualTo("http://h/c");

      Files.writeString(links.resolve("tuesday"), "http://h/c http://h/d mailto:me@h\n");
      String tuesday = night("tuesday", port, "--previous=monday");
      assertThat(nextUrl(channel)).isEqualTo("http://h/d");
      assertThat(night("tuesday", port, "--previous=monday"))
          .as("the same events, version and ranks")
          .isEqualTo(tuesday);
    } finally {
      channel.shutdownNow();
      cluster.client().cancel("frontier");
    }
  }

  private static String night(String date, int port, String... previous) throws Exception {
    Stream<String> words =
        Stream.of(
            Markdown.ROOT + "/examples/nightly/nightly.py",
            "--cluster=cluster",
            "--pages=crawl/" + date,
            "--rows",
            "--graphs=graphs",
            "--date=" + date,
            "--port=" + port);
    return python(Stream.concat(words, Stream.of(previous)).toArray(String[]::new));
  }

  private static String nextUrl(ManagedChannel channel) throws Exception {
    GetParams one =
        GetParams.newBuilder()
            .setCrawlID("")
            .setMaxUrlsPerQueue(1)
            .setDelayRequestable(3600)
            .build();
    String url = URLFrontierGrpc.newBlockingStub(channel).getURLs(one).next().getUrl();
    FrontierIT.put(channel, List.of(FrontierIT.finished(url)));
    return url;
  }

  /** Returns what it printed. */
  private static String python(String... arguments) throws IOException, InterruptedException {
    assumeTrue(cluster != null, "needs Python 3.8 or newer");
    Path log = Files.createTempFile(work, "python", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of("python3", "-B"), Stream.of(arguments)).toList())
            .directory(work.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("PYTHONPATH", Markdown.ROOT + "/integrations/python");
    builder.environment().put("TESSERA", Command.HOME + "/tessera");
    builder.environment().put("TESSERA_TEST_JAR", "square.jar");
    builder.environment().put("TESSERA_HEAP", "384m");
    Process python = builder.start();
    try {
      assertThat(python.waitFor()).as(() -> Command.read(log)).isZero();
    } finally {
      python.destroyForcibly();
    }
    return Command.read(log);
  }
}
