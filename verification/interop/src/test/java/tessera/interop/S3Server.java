package tessera.interop;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/**
 * An s3proxy process that checks signatures, shared by all tests in this JVM through a {@link
 * Gate}.
 */
final class S3Server {
  private static final int PORT = Machine.freePorts(1);
  private static final String ENDPOINT = "http://127.0.0.1:" + PORT;
  private static final String SECRET = UUID.randomUUID().toString();

  /** What a process needs to reach it. */
  static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_ENDPOINT_URL",
          ENDPOINT,
          "AWS_EC2_METADATA_DISABLED",
          "true",
          "AWS_ACCESS_KEY_ID",
          "tester",
          "AWS_SECRET_ACCESS_KEY",
          SECRET);

  static {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "tester");
    System.setProperty("aws.secretAccessKey", SECRET);
    try {
      start(Machine.scratch("s3-state"));
      System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + Gate.open(PORT));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private S3Server() {}

  static String freshLocation() {
    return "s3://bucket/" + UUID.randomUUID();
  }

  private static void start(Path state) throws IOException {
    Files.createDirectories(state.resolve("buckets/bucket"));
    Path settings =
        Files.writeString(
            state.resolve("settings"),
            """
            s3proxy.endpoint=%s
            s3proxy.authorization=aws-v2-or-v4
            s3proxy.identity=tester
            s3proxy.credential=%s
            jclouds.provider=filesystem-nio2
            jclouds.identity=none
            jclouds.credential=none
            jclouds.filesystem.basedir=%s
            """
                .formatted(ENDPOINT, SECRET, state.resolve("buckets")));
    Process server =
        Machine.command(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx512m",
                "-Dslf4j.provider=ch.qos.logback.classic.spi.LogbackServiceProvider",
                "-cp",
                System.getProperty("java.class.path"),
                "org.gaul.s3proxy.Main",
                "--properties",
                settings)
            .redirectOutput(Machine.TARGET.resolve("s3proxy.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(new Stop(server, state)));
    awaitListening(server);
  }

  private static void awaitListening(Process server) {
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(2))
        .failFast("s3proxy ended: see its log", () -> !server.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> new Socket("127.0.0.1", PORT).close());
  }

  private record Stop(Process server, Path state) implements Runnable {
    @Override
    public void run() {
      server.destroyForcibly().onExit().join();
      Machine.run("rm", "-rf", state);
    }
  }
}
