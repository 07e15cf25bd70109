package tessera.formats.s3;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** Leaves requests unsigned, as a public bucket allows, while this machine has no credentials. */
final class CredentialsIfAny implements AwsCredentialsProvider {
  /**
   * Looking takes seconds where there are none, but a machine that is starting may yet get some.
   */
  private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);

  private final AwsCredentialsProvider usual;
  private volatile boolean everFound;
  private volatile @Nullable SdkClientException lack;
  private volatile long lookedNanos;

  CredentialsIfAny(AwsCredentialsProvider usual) {
    this.usual = usual;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    if (lack == null || System.nanoTime() - lookedNanos > BETWEEN_LOOKS.toNanos()) {
      try {
        AwsCredentials found = usual.resolveCredentials();
        everFound = true;
        lack = null;
        return found;
      } catch (SdkClientException e) {
        if (everFound) {
          // Their source has an outage, which must not look like a refusal by the store.
          throw e;
        }
        lookedNanos = System.nanoTime();
        lack = e;
      }
    }
    return AnonymousCredentialsProvider.create().resolveCredentials();
  }

  /** Why requests are unsigned, if they are. */
  Optional<SdkClientException> lack() {
    return Optional.ofNullable(lack);
  }
}
