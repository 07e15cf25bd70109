package tessera.formats.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import tessera.formats.remote.InterruptibleCall;

/**
 * HTTP with a limit on the time in which no byte moves, either way. The JDK has one only for
 * reading. The SDK repeats a request that passes it.
 */
final class Connections implements SdkHttpClient {
  private static final Duration TO_CONNECT = Duration.ofSeconds(3);

  private final Duration silence;
  private final SdkHttpClient http;

  Connections(Duration silence) {
    this.silence = silence;
    http =
        UrlConnectionHttpClient.builder()
            .connectionTimeout(TO_CONNECT)
            .socketTimeout(silence)
            .build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    if (request.contentStreamProvider().isEmpty()) {
      return http.prepareRequest(request);
    }
    ContentStreamProvider content = request.contentStreamProvider().get();
    AtomicLong movedNanos = new AtomicLong(System.nanoTime());
    ExecutableHttpRequest upload =
        http.prepareRequest(
            HttpExecuteRequest.builder()
                .request(request.httpRequest())
                .contentStreamProvider(() -> noting(content.newStream(), movedNanos))
                .build());
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        // Only an interrupt of a virtual thread ends a write that is blocked beneath TLS.
        var answer = new FutureTask<>(upload);
        Thread.startVirtualThread(answer);
        return InterruptibleCall.await(answer, () -> requireProgress(movedNanos.get()));
      }

      @Override
      public void abort() {
        InterruptibleCall.detach(upload::abort);
      }
    };
  }

  private static InputStream noting(InputStream content, AtomicLong movedNanos) {
    return new FilterInputStream(content) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        movedNanos.set(System.nanoTime());
        return super.read(into, offset, length);
      }
    };
  }

  private void requireProgress(long movedNanos) throws SocketTimeoutException {
    if (System.nanoTime() - movedNanos > silence.toNanos()) {
      throw new SocketTimeoutException(
          "the store took no byte of an upload for %d s".formatted(silence.toSeconds()));
    }
  }

  @Override
  public String clientName() {
    return http.clientName();
  }

  @Override
  public void close() {
    http.close();
  }
}
