package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import tessera.net.cluster.FreePorts;

/**
 * Headless Chromium, driven by the WebDriver protocol. A test that opens one is skipped without it.
 */
public final class Browser implements AutoCloseable {
  private static final Path DRIVER = Path.of("/usr/bin/chromedriver");
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final Process driver;
  private String base;

  public Browser() throws IOException {
    assumeTrue(Files.isExecutable(DRIVER), "needs the packages chromium and chromium-driver");
    int port = FreePorts.take(1).getFirst();
    driver = new ProcessBuilder(DRIVER.toString(), "--port=" + port, "--silent").start();
    base = "http://127.0.0.1:" + port;
    try {
      eventually().ignoreExceptions().until(() -> get(base + "/status").statusCode() == 200);
      List<String> flags =
          List.of(
              "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1150");
      Map<String, Object> wanted =
          Map.of(
              "goog:chromeOptions",
              Map.of("args", flags),
              "goog:loggingPrefs",
              Map.of("browser", "SEVERE"));
      JsonNode session =
          call("POST", "/session", Map.of("capabilities", Map.of("alwaysMatch", wanted)));
      base += "/session/" + session.get("sessionId").asText();
    } catch (RuntimeException | AssertionError e) {
      driver.destroyForcibly();
      throw e;
    }
  }

  /** A plain request, with headers given as names and values in turn. */
  public static HttpResponse<String> get(String url, String... headers) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  public static HttpResponse<String> send(HttpRequest.Builder request) {
    return HTTP.sendAsync(
            request.timeout(Duration.ofMinutes(1)).build(), HttpResponse.BodyHandlers.ofString())
        .join();
  }

  public void open(String url) {
    call("POST", "/url", Map.of("url", url));
  }

  public JsonNode evaluate(String expression) {
    return call(
        "POST", "/execute/sync", Map.of("script", "return " + expression, "args", List.of()));
  }

  /** What the element with this id shows now. */
  public String text(String id) {
    return evaluate("document.getElementById('" + id + "')?.innerText").asText();
  }

  /** Waits until it shows all of the texts. */
  public void awaitText(String id, String... texts) {
    eventually().untilAsserted(() -> assertThat(text(id)).contains(texts));
  }

  /** A property, such as {@code href}, of each element that a selector finds. */
  public List<String> each(String selector, String property) {
    String all =
        "[...document.querySelectorAll('%s')].map(it => it.%s)".formatted(selector, property);
    return evaluate(all).valueStream().map(JsonNode::asText).toList();
  }

  /** What the console has complained of since the last call, such as a blocked outside asset. */
  public List<String> errors() {
    return call("POST", "/se/log", Map.of("type", "browser")).findValuesAsText("message");
  }

  /** Leaves a picture in the build's folder, for a person to look at. */
  public void photograph(String name) throws IOException {
    byte[] picture = Base64.getDecoder().decode(call("GET", "/screenshot", Map.of()).asText());
    Files.write(Path.of("target", name + ".png"), picture);
  }

  @Override
  public void close() {
    try {
      call("DELETE", "", Map.of());
    } finally {
      driver.destroyForcibly();
    }
  }

  private JsonNode call(String method, String path, Object body) {
    HttpRequest.BodyPublisher json =
        HttpRequest.BodyPublishers.ofString(JSON.valueToTree(body).toString());
    HttpResponse<String> response =
        send(HttpRequest.newBuilder(URI.create(base + path)).method(method, json));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Results.json(response.body()).get("value");
  }

  private static ConditionFactory eventually() {
    return Awaitility.await().atMost(Duration.ofMinutes(1)).pollInSameThread();
  }
}
