package tessera.cli.dashboard;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** An answer over HTTP. All that the dashboard serves is text. */
record Response(int code, String type, String body) {
  private static final int WRITE_BYTES = 16 << 10;

  static Response text(int code, String line) {
    return new Response(code, "text/plain", line + "\n");
  }

  static Response json(Object value) {
    return new Response(200, "application/json", value.toString());
  }

  void send(HttpExchange request) throws IOException {
    Headers headers = request.getResponseHeaders();
    headers.add("Content-Type", type + "; charset=utf-8");
    headers.add("Cache-Control", "no-store");
    headers.add("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    headers.add("X-Content-Type-Options", "nosniff");
    if (request.getRequestMethod().equals("HEAD")) {
      request.sendResponseHeaders(code, -1);
    } else {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      request.sendResponseHeaders(code, bytes.length);
      // The server keeps a buffer for each connection that is twice the size of its largest write.
      for (int at = 0; at < bytes.length; at += WRITE_BYTES) {
        request.getResponseBody().write(bytes, at, Math.min(WRITE_BYTES, bytes.length - at));
      }
    }
  }
}
