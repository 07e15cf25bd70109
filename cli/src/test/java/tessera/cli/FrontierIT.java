package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cli.Command.eventually;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.CrawlLimitParams;
import crawlercommons.urlfrontier.Urlfrontier.DeleteCrawlMessage;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.Empty;
import crawlercommons.urlfrontier.Urlfrontier.GetParams;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.ListUrlParams;
import crawlercommons.urlfrontier.Urlfrontier.Local;
import crawlercommons.urlfrontier.Urlfrontier.LogLevelParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueDelayParams;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import crawlercommons.urlfrontier.Urlfrontier.Stats;
import crawlercommons.urlfrontier.Urlfrontier.StringList;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLStatusRequest;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.JobHandle;
import tessera.net.cluster.FreePorts;
import tessera.protocol.JobSpec;
import tessera.protocol.Status;

/** The URLFrontier API's own stubs against real processes. */
class FrontierIT {
  private final int port = FreePorts.take(1).getFirst();
  private final List<ManagedChannel> channels = new ArrayList<>();
  @TempDir Path work;

  FrontierIT() throws IOException {}

  @AfterEach
  void disconnect() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void urlsLeasesAndCompletionsOutliveAnyProcessAndThenAllOfThem() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      cluster.start("run", "frontier", "--port", port, "--detach").succeeds();
      ManagedChannel channel = connect(InsecureChannelCredentials.create());
      URLFrontierGrpc.newBlockingStub(channel).setDelay(QueueDelayParams.getDefaultInstance());
      List<String> urls =
          IntStream.range(0, 3000).mapToObj(i -> "http://host" + i % 50 + "/" + i).toList();
      put(channel, urls.stream().map(FrontierIT::discovered).toList());
      List<String> completed = lease(channel, 10);
      put(channel, completed.stream().map(FrontierIT::finished).toList());

      TestCluster.kill(cluster.worker("worker-1").pid());
      List<String> held = lease(channel, 10);
      for (Status.ControllerInfo controller : cluster.client().status().controllers()) {
        // Whichever has the port is killed in its turn, and the port must come back without it.
        TestCluster.kill(controller.pid());
        assertThat(stats(channel).getInProcess()).isEqualTo(500);
        cluster.up();
      }
      cluster.killEverything();
      cluster.up();

      assertThat(stats(channel).getSize()).isEqualTo(2500);
      cluster.start("backup", "frontier", "--to", "saved").succeeds();
      cluster.start("cancel", "frontier").succeeds();
      cluster.start("restore", "frontier", "--from", "saved").succeeds();
      assertThat(stats(channel).getInProcess()).isEqualTo(500);
      ListUrlParams everything = ListUrlParams.newBuilder().setSize(Integer.MAX_VALUE).build();
      assertThat(URLFrontierGrpc.newBlockingStub(channel).listURLs(everything))
          .toIterable()
          .hasSize(3000);
      List<String> all = new ArrayList<>(lease(channel, 0));
      all.addAll(completed);
      all.addAll(held);
      assertThat(all.stream().sorted().toList()).isEqualTo(urls.stream().sorted().toList());
    }
  }

  @Test
  void exportHasEachUrlOnceWithItsStateAndLeavesNothingElse() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      cluster.start("run", "frontier", "--port", port, "--detach").succeeds();
      cluster.start("frontier", "export", "frontier", "--output=crawl/urls").succeeds();
      assertThat(valuesIn(cluster, "url")).isEmpty();
      ManagedChannel channel = connect(InsecureChannelCredentials.create());
      List<String> urls =
          IntStream.range(0, 600).mapToObj(i -> "http://host" + i % 6 + "/" + i).toList();
      put(channel, urls.stream().map(FrontierIT::discovered).toList());
      List<String> leased = lease(channel, 2).stream().sorted().toList();
      assertThat(leased).hasSize(12);
      URLItem.Builder dated = finished(leased.get(1)).toBuilder();
      dated.getKnownBuilder().setRefetchableFromDate(4_000_000_000L);
      dated
          .getKnownBuilder()
          .getInfoBuilder()
          .putMetadata("depth", StringList.newBuilder().addValues("1").addValues("\"\n").build());
      put(channel, List.of(finished(leased.get(0)), dated.build()));
      URLFrontierGrpc.newBlockingStub(channel)
          .deleteQueue(QueueWithinCrawlParams.newBuilder().setKey("host5").build());

      cluster.start("frontier", "export", "frontier", "--output=crawl/urls").exitsWith(2);
      cluster
          .start("frontier", "export", "frontier", "--output=crawl/urls", "--overwrite")
          .succeeds();

      assertThat(Results.names(work.resolve("crawl"))).containsExactly("urls");
      assertThat(valuesIn(cluster, "url"))
          .containsExactlyInAnyOrderElementsOf(
              urls.stream().filter(url -> !url.contains("host5")).map(url -> url + " 1").toList());
      assertThat(valuesIn(cluster, "state"))
          .containsExactly("discovered 490", "finished 1", "leased 8", "scheduled 1");
      assertThat(valuesIn(cluster, "metadata"))
          .containsExactly("{\"depth\":[\"1\",\"\\\"\\u000a\"]} 1", "{} 499");
      assertThat(stats(channel).getSize()).isEqualTo(499);
    }
  }

  /** The values in one column of the export, each with its count. */
  private List<String> valuesIn(TestCluster cluster, String column) throws IOException {
    if (Results.names(work.resolve("crawl/urls")).stream().noneMatch(it -> it.startsWith("part"))) {
      return Results.lines(work.resolve("crawl/urls"));
    }
    cluster
        .start(
            "run",
            "wordcount",
            "--input=crawl/urls",
            "--columns=" + column,
            "--output",
            column,
            "--overwrite",
            "--name",
            "count-" + column)
        .succeeds();
    return Results.lines(work.resolve(column));
  }

  @Test
  void secondFrontierIsRefusedThePortUntilTheFirstHasStopped() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      JobHandle first = cluster.client().run("frontier", "--port", String.valueOf(port));

      assertThatThrownBy(() -> cluster.client().run("frontier", "--port=" + port))
          .hasMessageContaining(first.name() + " serves port " + port);

      first.cancel();
      cluster.client().run("frontier", "--port=" + port).cancel();
    }
  }

  @Test
  void frontiersWithOneSubmissionNumberEachGetAGateway() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      for (int each : List.of(FreePorts.take(1).getFirst(), port)) {
        List<String> options = List.of("--port=" + each);
        cluster
            .client()
            .submit(
                new JobSpec(
                    "on-" + each,
                    7,
                    "frontier",
                    new byte[0],
                    options,
                    "/",
                    1,
                    JobSpec.AUTOMATIC,
                    "",
                    0,
                    0));
      }

      assertThat(stats(connect(InsecureChannelCredentials.create())).getSize()).isZero();
    }
  }

  @Test
  void crawlIsListedLimitedAndDeletedThroughFailures() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      cluster.start("run", "frontier", "--port", port, "--min-workers=3", "--detach").succeeds();
      ManagedChannel channel = connect(InsecureChannelCredentials.create());
      var api = URLFrontierGrpc.newBlockingStub(channel);
      api.setDelay(QueueDelayParams.getDefaultInstance());
      // 10 MB in all, so that most of the listing is still to be read when the worker dies.
      String padding = "x".repeat(5000);
      List<String> urls =
          IntStream.range(0, 2000)
              .mapToObj(i -> "http://host" + i % 50 + "/" + i + padding)
              .toList();
      put(
          channel,
          urls.stream().map(url -> discovered(url).toBuilder().setID("short").build()).toList());
      api.setCrawlLimit(CrawlLimitParams.newBuilder().setKey("host0").setLimit(3).build());

      Iterator<URLItem> listing =
          api.listURLs(ListUrlParams.newBuilder().setSize(Integer.MAX_VALUE).build());
      List<String> listed = new ArrayList<>(List.of(listing.next().getKnown().getInfo().getUrl()));
      TestCluster.kill(cluster.worker("worker-1").pid());
      listing.forEachRemaining(item -> listed.add(item.getKnown().getInfo().getUrl()));
      assertThat(listed.stream().sorted().toList()).isEqualTo(urls.stream().sorted().toList());
      assertThat(api.getURLs(GetParams.newBuilder().setKey("host0").build()))
          .toIterable()
          .hasSize(3);

      URLStatusRequest first = URLStatusRequest.newBuilder().setUrl(urls.getFirst()).build();
      assertThat(api.getURLStatus(first).getKnown().getInfo().getKey()).isEqualTo("host0");
      assertThat(api.listCrawls(Local.getDefaultInstance()).getValuesList())
          .containsExactly("DEFAULT");
      assertThat(
              api.deleteCrawl(DeleteCrawlMessage.newBuilder().setValue("DEFAULT").build())
                  .getValue())
          .isEqualTo(2000);
      cluster.killEverything();
      cluster.up();
      assertThat(stats(channel).getSize()).isZero();
      assertThatThrownBy(() -> api.getURLStatus(first)).hasMessageStartingWith("NOT_FOUND");

      api.setLogLevel(LogLevelParams.newBuilder().setLevel(LogLevelParams.Level.DEBUG).build());
      assertThat(api.listNodes(Empty.getDefaultInstance()).getValuesList())
          .containsExactly("localhost:" + port);
      Path log = work.resolve("cluster/controller-0/tessera.log.0");
      eventually().until(() -> Files.readString(log).contains("calls ListNodes"));
    }
  }

  @Test
  void aTakenPortIsRefusedAndTlsAdmitsOnlyKnownClients() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThat(cluster.start("run", "frontier", "--port", port).exitsWith(2).err())
            .contains("cannot listen on port " + port);
      }
      Path certificate = work.resolve("certificate.pem");
      Path key = work.resolve("key.pem");
      selfSign(certificate, key);
      Path other = Files.createDirectory(work.resolve("other")).resolve("key.pem");
      selfSign(other.resolveSibling("certificate.pem"), other);
      List<Object> mismatched =
          List.of("--tls-certificate", certificate, "--tls-key", other, "--allow-any-client");
      assertThat(
              cluster
                  .start("run", "frontier", "--port", port, mismatched, "--detach")
                  .exitsWith(2)
                  .err())
          .contains("is not the key of");
      List<Object> tls =
          List.of("--tls-certificate", certificate, "--tls-key", key, "--tls-clients", certificate);
      cluster.start("run", "frontier", "--port", port, tls, "--detach").succeeds();

      var credentials = TlsChannelCredentials.newBuilder().trustManager(certificate.toFile());
      var stranger = URLFrontierGrpc.newBlockingStub(connect(credentials.build()));
      stats(connect(credentials.keyManager(certificate.toFile(), key.toFile()).build()));
      assertThatThrownBy(() -> stranger.getStats(QueueWithinCrawlParams.getDefaultInstance()))
          .isInstanceOf(StatusRuntimeException.class);

      Files.write(certificate, Files.readAllBytes(other.resolveSibling("certificate.pem")));
      Files.write(key, Files.readAllBytes(other));
      var renewed = TlsChannelCredentials.newBuilder().trustManager(certificate.toFile());
      stats(connect(renewed.keyManager(certificate.toFile(), key.toFile()).build()));

      cluster.start("cancel", "frontier").succeeds();
      cluster.start("run", "frontier", "--port", port, "--detach").succeeds();
      stats(connect(InsecureChannelCredentials.create()));
    }
  }

  private ManagedChannel connect(ChannelCredentials credentials) {
    channels.add(Grpc.newChannelBuilderForAddress("localhost", port, credentials).build());
    return channels.getLast();
  }

  static Stats stats(ManagedChannel channel) {
    return eventually()
        .ignoreException(StatusRuntimeException.class)
        .until(
            () -> {
              channel.resetConnectBackoff();
              return URLFrontierGrpc.newBlockingStub(channel)
                  .getStats(QueueWithinCrawlParams.getDefaultInstance());
            },
            _ -> true);
  }

  private static List<String> lease(ManagedChannel channel, int perQueue) {
    GetParams wanted =
        GetParams.newBuilder().setMaxUrlsPerQueue(perQueue).setDelayRequestable(3600).build();
    List<String> urls = new ArrayList<>();
    URLFrontierGrpc.newBlockingStub(channel)
        .getURLs(wanted)
        .forEachRemaining(info -> urls.add(info.getUrl()));
    return urls;
  }

  static void put(ManagedChannel channel, List<URLItem> items) throws Exception {
    var call = URLFrontierGrpc.newBlockingV2Stub(channel).putURLs();
    for (URLItem item : items) {
      call.write(item);
    }
    call.halfClose();
    for (int left = items.size(); left > 0; left--) {
      assertThat(call.read().getStatus()).isEqualTo(AckMessage.Status.OK);
    }
  }

  static URLItem discovered(String url) {
    var item = DiscoveredURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url));
    return URLItem.newBuilder().setDiscovered(item).build();
  }

  static URLItem finished(String url) {
    var item = KnownURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url));
    return URLItem.newBuilder().setKnown(item).build();
  }

  static void selfSign(Path certificate, Path key) throws Exception {
    Path work = key.getParent();
    String options =
        "-genkeypair -alias it -keyalg EC -dname CN=localhost -ext san=dns:localhost"
            + " -keystore keys.p12 -storepass secret";
    List<String> keytool = new ArrayList<>(List.of(options.split(" ")));
    keytool.addFirst(System.getProperty("java.home") + "/bin/keytool");
    assertThat(new ProcessBuilder(keytool).directory(work.toFile()).start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(work.resolve("keys.p12").toFile(), password);
    Files.writeString(certificate, pem("CERTIFICATE", store.getCertificate("it").getEncoded()));
    Files.writeString(key, pem("PRIVATE KEY", store.getKey("it", password).getEncoded()));
  }

  private static String pem(String kind, byte[] bytes) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
        .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes));
  }
}
