package tessera.formats.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.junit.jupiter.api.Test;

class WebHdfsLeasesTest {
  @Test
  void fileUnderConstructionIsUnclosed() throws IOException {
    assertThat(isUnclosed(200, "{\"LocatedBlocks\":{\"isUnderConstruction\":true}}")).isTrue();
    assertThat(isUnclosed(200, "{\"LocatedBlocks\":{\"isUnderConstruction\":false}}")).isFalse();
  }

  @Test
  void gatewayMayNotKnowTheRequestButAFailureIsNoAnswer() throws IOException {
    assertThat(isUnclosed(400, "{}")).isFalse();
    assertThatThrownBy(() -> isUnclosed(503, "{}")).isInstanceOf(IOException.class);
  }

  private static boolean isUnclosed(int status, String answer) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/webhdfs/v1/links",
        exchange -> {
          try (exchange) {
            boolean known = exchange.getRequestURI().getQuery().contains("op=GET_BLOCK_LOCATIONS");
            exchange.sendResponseHeaders(known ? status : 500, 0);
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
          }
        });
    server.start();
    try (WebHdfsFileSystem files = new WebHdfsFileSystem()) {
      URI address = URI.create("webhdfs://127.0.0.1:" + server.getAddress().getPort());
      files.initialize(address, new Configuration());
      return WebHdfsLeases.isUnclosed(files, new Path("/links"));
    } finally {
      server.stop(0);
    }
  }
}
