package tessera.formats.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import tessera.formats.remote.InterruptibleCall;

/** Leaves requests unsigned, as a public bucket allows, while this machine has no credentials. */
final class CredentialsIfAny implements AwsCredentialsProvider {
  /**
   * Looking takes seconds where there are none, but a machine that is starting may yet get some.
   */
  private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);

  private static final Duration BETWEEN_LOOKS_IF_NEEDED = Duration.ofSeconds(5);

  /** The SDK would wait for a {@code credential_process} for ever. */
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private final AwsCredentialsProvider usual;
  private volatile Duration betweenLooks = BETWEEN_LOOKS;
  private volatile boolean everFound;
  private volatile @Nullable SdkClientException lack;
  private volatile long lookedNanos;

  CredentialsIfAny(AwsCredentialsProvider usual) {
    this.usual = usual;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    if (lack == null || System.nanoTime() - lookedNanos > betweenLooks.toNanos()) {
      try {
        AwsCredentials found = look();
        everFound = true;
        lack = null;
        return found;
      } catch (SdkClientException e) {
        if (everFound) {
          // Their source has an outage, which must not look like a refusal by the store.
          throw e;
        }
        lookedNanos = System.nanoTime();
        betweenLooks = BETWEEN_LOOKS;
        lack = e;
      }
    }
    return AnonymousCredentialsProvider.create().resolveCredentials();
  }

  /** Each source fails by exceptions of its own kinds. */
  private AwsCredentials look() {
    try {
      return InterruptibleCall.awaitWithin(LIMIT, usual::resolveCredentials);
    } catch (IOException | RuntimeException e) {
      throw e.getCause() instanceof SdkClientException own
          ? own
          : SdkClientException.create("cannot get credentials: " + e.getMessage(), e);
    }
  }

  /** An unsigned request has failed. */
  void lookSoon() {
    betweenLooks = BETWEEN_LOOKS_IF_NEEDED;
  }

  /** Why requests are unsigned, if they are. */
  Optional<SdkClientException> lack() {
    return Optional.ofNullable(lack);
  }
}
