package tessera.formats.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.junit.jupiter.api.Test;
import tessera.core.spi.FileStore.Block;

class WebHdfsLeasesTest {
  @Test
  void fileUnderConstructionIsUnclosed() throws IOException {
    assertThat(doubt(200, "{\"LocatedBlocks\":{\"isUnderConstruction\":true}}"))
        .contains(Block.UNCLOSED);
    assertThat(doubt(200, "{\"LocatedBlocks\":{\"isUnderConstruction\":false}}")).isEmpty();
  }

  @Test
  void gatewayThatCannotTellLeavesADoubtAndAFailureIsNoAnswer() throws IOException {
    assertThat(doubt(400, "{}")).contains(Block.MAYBE_UNCLOSED);
    assertThat(doubt(200, "{}")).contains(Block.MAYBE_UNCLOSED);
    assertThatThrownBy(() -> doubt(503, "{}")).isInstanceOf(IOException.class);
  }

  @Test
  void requestThatFailsIsRepeated() throws IOException {
    assertThat(doubt(1, 200, "{\"isUnderConstruction\":false}")).isEmpty();
  }

  private static Optional<Block> doubt(int status, String answer) throws IOException {
    return doubt(0, status, answer);
  }

  private static Optional<Block> doubt(int failures, int status, String answer) throws IOException {
    AtomicInteger requests = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/webhdfs/v1/links",
        exchange -> {
          try (exchange) {
            boolean known = exchange.getRequestURI().getQuery().contains("op=GET_BLOCK_LOCATIONS");
            boolean isCheck = exchange.getRequestURI().getQuery().contains("op=CHECKACCESS");
            exchange.sendResponseHeaders(
                isCheck ? 200 : known && requests.incrementAndGet() > failures ? status : 500, 0);
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
          }
        });
    server.start();
    try (WebHdfsFileSystem files = new WebHdfsFileSystem()) {
      URI address = URI.create("webhdfs://127.0.0.1:" + server.getAddress().getPort());
      files.initialize(address, new Configuration());
      return WebHdfsLeases.doubtAbout(files, new Path("/links"));
    } finally {
      server.stop(0);
    }
  }
}
