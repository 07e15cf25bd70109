package tessera.formats.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import tessera.formats.hdfs.HadoopSettings;

/**
 * Makes clients with credentials, region and endpoint from where the AWS tools take them. If those
 * name no endpoint, and the site's settings for Hadoop do, that is used.
 */
final class S3Settings {
  private static final int ATTEMPTS = 8;

  /** A store that asks for fewer requests gets longer pauses from the start. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

  private static final Duration FIRST_PAUSE_IF_THROTTLED = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  /** For how long a request may move no byte. */
  enum Patience {
    USUAL(30),

    /** Some stores are silent while they copy or join the parts of a large object. */
    WHILE_COPYING(600);

    private static final long LARGE_BYTES = 64 << 20;

    private final int seconds;

    Patience(int seconds) {
      this.seconds = seconds;
    }

    static Patience toCopy(long bytes) {
      return bytes > LARGE_BYTES ? WHILE_COPYING : USUAL;
    }
  }

  private record Use<T>(T store, Patience patience) {}

  static final CredentialsIfAny CREDENTIALS =
      new CredentialsIfAny(DefaultCredentialsProvider.builder().build());

  private static final Map<Use<String>, S3Client> BY_BUCKET = new HashMap<>();
  private static final Map<Use<Optional<SiteSettings>>, S3Client> BY_SETTINGS = new HashMap<>();

  static {
    // The JDK would keep five idle connections, and shake hands anew for every further request.
    System.getProperties().putIfAbsent("http.maxConnections", "256");
  }

  private S3Settings() {}

  /** This process's client for a bucket, made on first use. */
  static synchronized S3Client client(String bucket, Patience patience) throws IOException {
    S3Client client = BY_BUCKET.get(new Use<>(bucket, patience));
    if (client == null) {
      try {
        Optional<SiteSettings> site =
            hasOwnEndpoint() || HadoopSettings.siteDirectory().isEmpty()
                ? Optional.empty()
                : SiteSettings.of(HadoopSettings.load(/* onlyForHdfs= */ true), bucket);
        client =
            BY_SETTINGS.computeIfAbsent(new Use<>(site, patience), _ -> connect(site, patience));
      } catch (RuntimeException e) {
        // The SDK refuses a setting by many kinds of exception.
        throw new IOException(
            "cannot use the settings for S3: %s; check AWS_ENDPOINT_URL, which begins with http:// or https://, and ~/.aws"
                .formatted(e.getMessage()),
            e);
      }
      BY_BUCKET.put(new Use<>(bucket, patience), client);
    }
    return client;
  }

  private static S3Client connect(Optional<SiteSettings> site, Patience patience) {
    boolean amazon = site.isEmpty() && !hasOwnEndpoint();
    var retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(ATTEMPTS)
            // After one burst of errors it would make the first error of each request final.
            .circuitBreakerEnabled(false)
            .backoffStrategy(BackoffStrategy.exponentialDelay(FIRST_PAUSE, LONGEST_PAUSE))
            .throttlingBackoffStrategy(
                BackoffStrategy.exponentialDelay(FIRST_PAUSE_IF_THROTTLED, LONGEST_PAUSE))
            .build();
    S3ClientBuilder builder = S3Client.builder();
    site.ifPresent(settings -> builder.endpointOverride(settings.endpoint()));
    return builder
        .region(site.flatMap(SiteSettings::region).orElseGet(S3Settings::region))
        .credentialsProvider(
            site.flatMap(SiteSettings::keys)
                .<AwsCredentialsProvider>map(StaticCredentialsProvider::create)
                .orElse(CREDENTIALS))
        .crossRegionAccessEnabled(amazon)
        // Other stores seldom have a host name for each bucket.
        .forcePathStyle(site.map(SiteSettings::pathStyle).orElse(!amazon))
        // Nor do they know AWS's newer checksums, so uploads carry an MD5: see Content.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .httpClient(new Connections(Duration.ofSeconds(patience.seconds)))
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
