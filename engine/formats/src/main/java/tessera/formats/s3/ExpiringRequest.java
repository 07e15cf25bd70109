package tessera.formats.s3;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.SdkServiceClientConfiguration;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.spi.scheme.AuthSchemeOption;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;

/**
 * Signs a request as a presigned URL is signed, so that the store refuses it once its lifetime has
 * passed, however late it is sent or arrives. Only the store's own clock counts.
 */
record ExpiringRequest(Instant from, Duration lifetime) implements SdkPlugin {
  /** For a request that is good for so long after the store gave this answer. */
  static ExpiringRequest after(SdkResponse answer, Duration lifetime) throws IOException {
    String date =
        answer
            .sdkHttpResponse()
            .firstMatchingHeader("Date")
            .orElseThrow(() -> new IOException("the store does not tell its time"));
    return new ExpiringRequest(
        Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date)), lifetime);
  }

  @Override
  public void configureClient(SdkServiceClientConfiguration.Builder configuration) {
    var client = (S3ServiceClientConfiguration.Builder) configuration;
    S3AuthSchemeProvider usual = client.authSchemeProvider();
    client.authSchemeProvider(
        request -> usual.resolveAuthScheme(request).stream().map(this::expiring).toList());
  }

  private AuthSchemeOption expiring(AuthSchemeOption scheme) {
    return scheme.toBuilder()
        .putSignerProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(from, ZoneOffset.UTC))
        .putSignerProperty(AwsV4FamilyHttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
        .putSignerProperty(AwsV4FamilyHttpSigner.EXPIRATION_DURATION, lifetime)
        .build();
  }
}
