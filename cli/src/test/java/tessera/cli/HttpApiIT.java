package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.ClusterKey;
import tessera.net.ClusterTrust;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;
import tessera.protocol.JobState;

/** What schedulers use: the HTTP API, here over plain TLS sockets, and {@code run --attach}. */
class HttpApiIT {
  @TempDir static Path work;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.withUserJar(work, 1, 1);
    grant("read", "reader");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void curlExamplesInTheGuideWork() throws Exception {
    assumeTrue(Tools.isInstalled("curl"), "needs curl");
    Files.writeString(work.resolve("links"), "1 17\n2 17\n");
    String script =
        String.join("", Markdown.at("docs/http-api.md").blocks("sh"))
            .replace(
                "tessera cluster grant prod",
                "bash " + Command.HOME + "/tessera cluster grant cluster")
            .replace("controller-a:7400", cluster.leader().address())
            .replace("/data/links", work + "/links");

    assertThat(Command.startProgram(work, List.of("bash", "-ec", script)).succeeds().out())
        .contains("\"state\":\"done\"", "\"rows\":[[17,");
    long version = cluster.client().published("ranks").snapshot().version();
    String rows = "GET /v1/tables/ranks/rows?shard=0&segment=0&version=" + version + "&columns=";
    assertThat(ask("reader", rows + "uint64,double", "")).contains(" 200 ");
    assertThat(ask("reader", rows + "uint64,uint64", "")).contains(" 400 ", "DOUBLE");
    // The shard's file has one more segment, which repeats the greatest rows.
    for (String beyond : List.of("segment=1", "segment=-1")) {
      assertThat(ask("reader", rows.replace("segment=0", beyond) + "uint64,double", ""))
          .contains(" 400 ", "no such segment");
    }
  }

  @Test
  void badRequestsGetAStatusAndAReason() throws Exception {
    assertThat(ask("reader", "GET /v1/nothing", "")).contains(" 404 ", "no such endpoint");
    assertThat(ask("reader", "GET /v1/jobs/none/events", ""))
        .contains(" 404 ", "no job named none");
    assertThat(ask("reader", "GET /v1/tables/none", "")).contains(" 404 ", "no published table");
    assertThat(ask("reader", "POST /v1/status", "")).contains(" 405 ", "GET");
    assertThat(ask("reader", "GET /v1/jobs/%zz", "")).contains(" 400 ");
    assertThat(ask("reader", "GET /v1/tables/a/keys/%FF%FE", "")).contains(" 400 ", "not UTF-8");
    assertThat(ask("cluster", "DELETE /v1/tables/a?versoin=1", ""))
        .contains(" 400 ", "unknown parameter");
    assertThat(ask("cluster", "DELETE /v1/tables/a", "{\"version\":1}"))
        .contains(" 400 ", "unknown member");
    assertThat(ask("reader", "GET /v1/tables/a/top?count=1&count=2", ""))
        .contains(" 400 ", "twice");
    assertThat(ask("reader", "POST /v1/tables/a/lookup", "{\"keys\":[\"\\ud800\"]}"))
        .contains(" 400 ", "unpaired surrogate");
    String nul =
        "{\"code\":\"pagerank\",\"arguments\":[\"--input\",\"a\\u0000\",\"--output\",\"b\"]}";
    assertThat(ask("cluster", "PUT /v1/jobs/a", nul)).contains(" 400 ", "not a valid path");
    assertThat(ask("reader", "PUT /v1/jobs/a", "{}")).contains(" 403 ", "needs the role submit");
    assertThat(ask("cluster", "PUT /v1/jobs/a", "{\"cod\":1}")).contains(" 400 ", "unknown member");
    assertThat(ask("cluster", "PUT /v1/jobs/a", "[".repeat(100_000))).contains(" 400 ", "not JSON");
    assertThat(exchange("reader", "\0\0\0\1 nonsense\r\n\r\n")).contains(" 400 ", "malformed HTTP");
    assertThat(
            exchange(
                "reader", "POST /v1/tables/a/lookup HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n"))
        .contains(" 413 ");
  }

  /** Looking at each directory of such a path takes minutes, and gigabytes. */
  @Test
  void oversizedArgumentsAreRefusedBeforeTheyAreTakenForPaths() throws Exception {
    String job = "{\"code\":\"pagerank\",\"arguments\":[\"" + "/a".repeat(1 << 20) + "\"]}";
    assertThat(ask("cluster", "PUT /v1/jobs/a", job)).contains(" 400 ", "at most 256 KiB");
  }

  @Test
  void similarNoncesAndIdsAreToldApart() throws Exception {
    cluster.start("run", "counters", "--name=similar", "--detach").succeeds();
    String table = "/v1/jobs/similar/tables/counts/";
    String stamp =
        ask("cluster", "GET " + table + "stamp", "").replaceAll("(?s).*\"stamp\":(\".*\").*", "$1");
    String body = "{\"stamp\":" + stamp + ",\"nonce\":%d,\"updates\":[%s]}";
    String one = "{\"key\":1,\"value\":1}";
    for (String each : List.of(body.formatted(100, one + "," + one), body.formatted(101, one))) {
      assertThat(ask("cluster", "POST " + table + "updates", each)).contains("\"expired\":0");
    }
    assertThat(ask("reader", "GET " + table + "keys/1", "")).contains("\"value\":3");

    // In the locale that cron gives its commands. Without C.UTF-8, such ids are refused.
    int first = updateWithId("zo\\xc3\\xa9").status();
    updateWithId("zo\\xc3\\xa8").exitsWith(first);
    assertThat(updateWithId("zo\\xff").exitsWith(2).err()).contains("is not valid");
    assertThat(ask("reader", "GET " + table + "keys/1", ""))
        .contains("\"value\":" + (first == 0 ? 5 : 3));
    cluster.client().cancel("similar");
  }

  /** The id is in the shell's escapes, so that this JVM's own locale plays no part. */
  private static Command updateWithId(String id) {
    String script =
        "LC_ALL=C bash %s/tessera table update similar counts 1 1 --cluster cluster --id $'%s'";
    return Command.startProgram(work, List.of("bash", "-c", script.formatted(Command.HOME, id)));
  }

  @Test
  void certificateOfAnotherClusterIsRefused() throws Exception {
    Command.start(work, "cluster", "init", "other", "--controllers", "localhost:1").succeeds();

    assertThatThrownBy(() -> ask("other", "GET /v1/status", ""))
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  @Test
  void clientWithTooManyRequestsInProgressIsToldToWaitAndOthersAreServed() throws Exception {
    grant("update", "greedy");
    // It never starts, so every update waits.
    cluster.start("run", "counters", "--name=stuck", "--min-workers=9", "--detach").succeeds();
    String update = "{\"updates\":[{\"key\":1,\"value\":1,\"id\":\"a\"}]}" + " ".repeat(1_000_000);
    List<SSLSocket> sockets = new ArrayList<>();
    try {
      eventually()
          .until(
              () -> {
                sockets.add(
                    send("greedy", request("POST /v1/jobs/stuck/tables/counts/updates", update)));
                return ask("greedy", "GET /v1/status", "").contains(" 429 ");
              });
      assertThat(ask("reader", "GET /v1/status", "")).contains(" 200 ");
    } finally {
      for (SSLSocket socket : sockets) {
        socket.close();
      }
      cluster.client().cancel("stuck");
    }
  }

  /** A controller that forwards a request may not have heard of a revocation yet. */
  @Test
  void leaderChecksTheRoleAndRevocationOfAForwardedRequest() throws Exception {
    grant("read", "leaving");
    Identity leaving = ClusterDirectory.open(work.resolve("leaving")).credentials().identity();
    ProtocolClient forwarding = cluster.client().onBehalfOf(leaving, () -> true);
    assertThat(forwarding.status().workers()).hasSize(1);
    assertThatThrownBy(() -> forwarding.cancel("any")).hasMessageContaining("permission denied");

    cluster.client().revoke(leaving.serial(), false);

    assertThatThrownBy(forwarding::status)
        .isInstanceOf(RequestException.class)
        .hasMessageContaining("revoked");
    assertThat(ask("leaving", "GET /v1/status", "")).contains(" 401 ");
  }

  /** To the controller, each request is one that the network has held up since the handshake. */
  @Test
  void changeThatMayBeOlderThanTheJobDoesNotReachIt() throws Exception {
    String job = "{\"code\":\"counters\"}";
    String table = "/v1/jobs/reused/tables/counts";
    String update =
        request(
            "POST " + table + "/updates", "{\"updates\":[{\"key\":7,\"value\":1,\"id\":\"a\"}]}");
    String cancel = request("POST /v1/jobs/reused/cancel", "");
    assertThat(ask("cluster", "PUT /v1/jobs/reused", job)).contains(" 200 ");
    try (SSLSocket updating = send("cluster", "");
        SSLSocket cancelling = send("cluster", "")) {
      updating.startHandshake();
      cancelling.startHandshake();
      assertThat(exchange("cluster", update)).contains("\"saved\":1");
      assertThat(exchange("cluster", cancel)).contains(" 200 ");
      assertThat(ask("cluster", "PUT /v1/jobs/reused", job)).contains(" 200 ");

      assertThat(answerOn(updating, update)).contains(" 429 ");
      assertThat(answerOn(cancelling, cancel)).contains(" 429 ");

      assertThat(ask("cluster", "GET " + table + "/keys/7", "")).contains("\"value\":null");
      assertThat(answerOn(updating, update)).as("its client is there").contains("\"saved\":1");
      assertThat(answerOn(updating, cancel)).contains(" 200 ");
      assertThat(answerOn(updating, request("PUT /v1/jobs/reused", job))).contains(" 200 ");
      assertThat(answerOn(updating, update)).as("its own job").contains("\"saved\":1");
    } finally {
      cluster.client().cancel("reused");
    }
  }

  @Test
  void cancelResumeOrDropThatMayBeOlderThanTheFirstUseOfANameDoesNotReachIt() throws Exception {
    String drop = request("DELETE /v1/tables/novel", "");
    try (SSLSocket cancelling = send("cluster", "");
        SSLSocket resuming = send("cluster", "");
        SSLSocket dropping = send("cluster", "")) {
      for (SSLSocket socket : List.of(cancelling, resuming, dropping)) {
        assertThat(answerOn(socket, request("GET /v1/jobs/novel", ""))).contains(" 404 ");
      }
      String input = "--input=generated:web?links=1K&seed=1";
      cluster.start("run", "components", input, "--publish=novel", "--name=novel").succeeds();

      assertThat(
              List.of(
                  answerOn(cancelling, request("POST /v1/jobs/novel/cancel", "")),
                  answerOn(resuming, request("POST /v1/jobs/novel/resume", "")),
                  answerOn(dropping, drop)))
          .allMatch(answer -> answer.contains(" 429 "));

      assertThat(ask("cluster", "GET /v1/tables/novel", "")).contains(" 200 ");
      assertThat(answerOn(dropping, drop)).as("its client is there").contains(" 200 ");
      assertThat(ask("cluster", "GET /v1/tables/novel", "")).doesNotContain(" 200 ");
    }
  }

  /** Leaves the connection open. */
  private static String answerOn(SSLSocket socket, String request) throws Exception {
    socket.getOutputStream().write(request.replace("Connection: close\r\n", "").getBytes(UTF_8));
    StringBuilder answer = new StringBuilder();
    while (answer.indexOf("}\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("after %s", answer).isNotNegative();
      answer.append((char) next);
    }
    return answer.toString();
  }

  @Test
  void tokenIsForbiddenToAClient() {
    grant("read", "curious");
    assertThat(Command.start(work, "status", "--token", "--cluster", "curious").exitsWith(1).err())
        .contains("permission denied");
  }

  @Test
  void attachFollowsTheSameJobAndSubmitsADifferentOne() throws Exception {
    List<Object> job =
        List.of(
            "run",
            "ledger",
            "--rounds=3",
            "--senders=1",
            "--updates=9",
            "--name=daily",
            "--attach");
    Command first = cluster.start(job, "--keys=5", "--output=first");
    Command concurrent = cluster.start(job, "--keys=5", "--output=first");
    first.succeeds();
    concurrent.succeeds();
    long submission = cluster.client().specification("daily").submission();

    cluster.start(job, "--keys=5", "--output=first", "--events=again.jsonl").succeeds();
    assertThat(cluster.client().specification("daily").submission()).isEqualTo(submission);
    assertThat(work.resolve("again.jsonl")).content().contains("\"round\":3", "\"done\"");

    cluster.start(job, "--keys=6", "--output=second").succeeds();
    assertThat(work.resolve("second/_SUCCESS")).exists();
    Files.delete(work.resolve("second/_SUCCESS"));
    assertThat(cluster.start(job, "--keys=6", "--output=second").status()).isNotZero();
  }

  @Test
  void attachDoesNotReportSuccessForATableThatHasBeenDropped() {
    List<Object> job =
        List.of(
            "run",
            "components",
            "--input=generated:web?links=1K&seed=1",
            "--publish=dropped",
            "--name=publisher",
            "--attach");
    cluster.start(job).succeeds();
    cluster.start(job).succeeds();

    cluster.client().dropTable("dropped");

    assertThat(cluster.start(job).exitsWith(1).err())
        .contains("its table dropped has been dropped");
  }

  @Test
  void resumeDoesNotReportSuccessForATableThatHasBeenDropped() throws Exception {
    String input = "--input=generated:web?links=1K&seed=1";
    cluster.start("run", "components", input, "--publish=gone", "--name=resumed").succeeds();
    cluster.start("resume", "resumed").succeeds();
    assertThat(ask("cluster", "POST /v1/jobs/resumed/resume", "")).contains(" 200 ");

    String rows =
        "/rows?columns=uint64,uint64&shard=0&segment=0&version="
            + cluster.client().published("gone").snapshot().version();
    assertThat(ask("cluster", "GET /v1/tables/gone" + rows, "")).contains(" 200 ");
    assertThat(ask("cluster", "GET /v1/tables/other" + rows, "")).contains(" 410 ");

    cluster.client().dropTable("gone");

    String why = "its table gone has been dropped";
    assertThat(cluster.start("resume", "resumed").exitsWith(2).err()).contains(why);
    assertThat(ask("cluster", "POST /v1/jobs/resumed/resume", "")).contains(" 400 ", why);
  }

  @Test
  void attachNeitherReplacesARunningJobNorUndoesACancel() {
    List<Object> job = List.of("run", "counters", "--name=kept", "--attach", "--detach");
    cluster.start(job).succeeds();
    assertThat(cluster.start(job, "--partitions=3").exitsWith(2).err()).contains("already");

    cluster.client().cancel("kept");
    assertThat(cluster.start(job).exitsWith(1).err()).contains("was cancelled");
    assertThat(cluster.job("kept").orElseThrow().state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void attachRunsAJobFromAJarOnceAndNoticesAMissingPart() throws IOException {
    List<Object> job =
        List.of("run", "--name=once", "--attach", "--jar", "user.jar", "org.example.Labelled");
    cluster.start(job, "--rounds=2", "--output=once").succeeds();
    long submission = cluster.client().specification("once").submission();

    cluster.start(job, "--rounds=2", "--output=once").succeeds();
    assertThat(cluster.client().specification("once").submission()).isEqualTo(submission);

    Files.delete(work.resolve("once/part-00000"));
    assertThat(cluster.start(job, "--rounds=2", "--output=once").exitsWith(1).err())
        .contains("part-00000 has been removed");
  }

  @Test
  void cancelSaysThatAJobHadEndedAndSparesAnotherSubmission() throws Exception {
    List<Object> job = List.of("run", "--detach", "--jar", "user.jar", "org.example.Visits");
    cluster.start(job).succeeds();
    assertThat(cluster.start("cancel", "visits").succeeds().err()).isEmpty();
    assertThat(cluster.start(job, "--attach", "--name=visits").exitsWith(1).err())
        .contains("was cancelled");
    assertThat(cluster.start("cancel", "visits").succeeds().err()).contains("cancelled already");

    cluster.start(job).succeeds();
    assertThat(cluster.start("cancel", "visits").exitsWith(2).err()).contains("running: visits-2");

    long submission = cluster.client().specification("visits-2").submission();
    String cancel = "POST /v1/jobs/visits-2/cancel";
    assertThat(ask("cluster", cancel, "{\"submission\":" + (submission ^ 1) + "}"))
        .contains(" 200 ");
    assertThat(cluster.job("visits-2").orElseThrow().state().stopped()).isFalse();
    assertThat(ask("cluster", cancel, "{\"submission\":" + submission + "}")).contains(" 200 ");
    assertThat(cluster.job("visits-2").orElseThrow().state()).isEqualTo(JobState.CANCELLED);
  }

  private static void grant(String role, String directory) {
    Command.start(work, "cluster", "grant", "cluster", "--role", role, "--output", directory)
        .succeeds();
  }

  private static String ask(String directory, String line, String body) throws Exception {
    return exchange(directory, request(line, body));
  }

  private static String request(String line, String body) {
    return "%s HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, body.length(), body);
  }

  private static String exchange(String directory, String request) throws Exception {
    try (SSLSocket socket = send(directory, request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static SSLSocket send(String directory, String request) throws Exception {
    ClusterDirectory server = ClusterDirectory.open(work.resolve("cluster"));
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(
        new KeyManager[] {
          new ClusterKey(ClusterDirectory.open(work.resolve(directory)).credentials())
        },
        new TrustManager[] {ClusterTrust.ofNodes(server.credentials())},
        null);
    Address address = server.portsOf(0).rpc();
    SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(address.host(), address.port());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"http/1.1"});
    socket.setSSLParameters(parameters);
    socket.setSoTimeout((int) Command.HANG.toMillis());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }
}
