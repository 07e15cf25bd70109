package tessera.formats.s3;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;

/** Makes a client with credentials, region and endpoint from where the AWS tools take them. */
final class S3Settings {
  private static final int ATTEMPTS = 8;

  private static @Nullable S3Client client;

  private S3Settings() {}

  /** The one client of this process, made on first use. */
  static synchronized S3Client client() throws IOException {
    if (client == null) {
      try {
        client = connect();
      } catch (RuntimeException e) {
        // The SDK refuses a setting by many kinds of exception.
        throw new IOException(
            "cannot use the settings for S3: %s; check AWS_ENDPOINT_URL, which begins with http:// or https://, and ~/.aws"
                .formatted(e.getMessage()),
            e);
      }
    }
    return client;
  }

  private static S3Client connect() {
    // Other stores seldom have a host name for each bucket, or AWS's newer checksums.
    boolean amazon = !hasOwnEndpoint();
    var retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder().maxAttempts(ATTEMPTS).build();
    return S3Client.builder()
        .region(region())
        .crossRegionAccessEnabled(amazon)
        .forcePathStyle(!amazon)
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .httpClientBuilder(
            UrlConnectionHttpClient.builder()
                .connectionTimeout(Duration.ofSeconds(3))
                .socketTimeout(Duration.ofSeconds(30)))
        .overrideConfiguration(
            client -> client.retryStrategy(retries).addExecutionInterceptor(new CompleteAnswers()))
        .build();
  }

  private static boolean hasOwnEndpoint() {
    return System.getenv("AWS_ENDPOINT_URL") != null
        || System.getenv("AWS_ENDPOINT_URL_S3") != null
        || System.getProperty("aws.endpointUrl") != null
        || System.getProperty("aws.endpointUrlS3") != null
        || ProfileFile.defaultProfileFile()
            .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
            .flatMap(profile -> profile.property("endpoint_url"))
            .isPresent();
  }

  /** Asking EC2 takes seconds anywhere else, and a bucket in another region is found anyway. */
  private static Region region() {
    try {
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
          .getRegion();
    } catch (SdkClientException _) {
      return Region.US_EAST_1;
    }
  }
}
