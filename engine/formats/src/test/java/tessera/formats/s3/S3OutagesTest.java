package tessera.formats.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Failures beneath the SDK's requests. */
class S3OutagesTest {
  @Test
  @Timeout(60)
  void uploadThatTheStoreStopsReadingIsGivenUpAndItsConnectionClosed() throws IOException {
    byte[] content = new byte[32 << 20];
    try (ServerSocket store = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Connections connections = new Connections(Duration.ofMillis(500))) {
      var upload =
          HttpExecuteRequest.builder()
              .request(
                  SdkHttpRequest.builder()
                      .method(SdkHttpMethod.PUT)
                      .uri(URI.create("http://127.0.0.1:" + store.getLocalPort() + "/key"))
                      .putHeader("Content-Length", String.valueOf(content.length))
                      .build())
              .contentStreamProvider(() -> new ByteArrayInputStream(content))
              .build();

      assertThatThrownBy(() -> connections.prepareRequest(upload).call())
          .isInstanceOf(SocketTimeoutException.class);

      try (Socket stalled = store.accept()) {
        assertThat(stalled.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isLessThan(content.length);
      }
    }
  }

  @Test
  void helperThatFailsIsAnOutageOfTheStore() {
    AtomicBoolean failing = new AtomicBoolean();
    var credentials =
        new CredentialsIfAny(
            () -> {
              if (failing.get()) {
                throw new IllegalStateException("the issuer does not answer");
              }
              return AwsBasicCredentials.create("key", "secret");
            });
    assertThat(credentials.resolveCredentials().accessKeyId()).isEqualTo("key");

    failing.set(true);

    assertThatThrownBy(credentials::resolveCredentials)
        .isInstanceOf(SdkClientException.class)
        .hasMessageContaining("the issuer does not answer");
  }
}
