package tessera.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import tessera.cli.command.Json;

/** An answer over HTTP. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Response(int status, HttpHeaders headers, byte[] body) {
  public static Response of(int status, String contentType, byte[] body) {
    return new Response(status, new DefaultHttpHeaders().add("Content-Type", contentType), body);
  }

  public static Response text(int status, String line) {
    return of(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  public static Response json(int status, Json body) {
    return of(status, "application/json", body.toLine());
  }

  /** Adds a header to this response. */
  public Response with(String header, String value) {
    headers.add(header, value);
    return this;
  }
}
