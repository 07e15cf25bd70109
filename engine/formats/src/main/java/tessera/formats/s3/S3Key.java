package tessera.formats.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.S3Exception;
import tessera.api.BadInputException;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.remote.StoreUri;
import tessera.formats.s3.S3Settings.Patience;
import tessera.protocol.Fault;

/** A place in a bucket, and the way to make requests about it. */
record S3Key(String location, String bucket, String key) {
  private static final int FORBIDDEN = 403;
  static final int NOT_FOUND = 404;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int HEAD_ATTEMPTS = 3;
  private static final Set<Integer> WRONG_SETTINGS = Set.of(301, 400, 401);

  private static final Set<Integer> BUSY = Set.of(429, 503);

  /** One key may be out of order while the others are well. */
  private static final Duration LONGEST_WAIT_FOR_A_TURN = Duration.ofMinutes(2);

  /** When each bucket last granted this process a request. */
  private static final Map<String, Long> GRANTED_NANOS = new ConcurrentHashMap<>();

  /**
   * The codes of errors that pass, whatever their status: an upload was damaged on its way, a clock
   * is wrong, or the store has no room. Each kind of store has its own name for the last.
   */
  private static final Pattern PASSING =
      Pattern.compile(
          "(?i)BadDigest|IncompleteBody|RequestTimeout|XAmzContentSHA256Mismatch|RequestTimeTooSkewed"
              + "|.*(Quota|Capacity|StorageFull|cap_exceeded|LimitExceeded|SlowDown).*");

  /**
   * Stands in a location for the empty name between two slashes of a key, since slashes that a user
   * doubles mean one. It is a noncharacter, and a name of nothing but these gets one more.
   */
  private static final String EMPTY_NAME = "\ufdd0";

  interface Request<T> {
    T send(S3Client client) throws IOException;
  }

  /** The store may be failing, so this never means that an object is absent. */
  static final class BucketDeniedException extends IOException {
    private static final long serialVersionUID = 1;

    BucketDeniedException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  static S3Key of(String location) {
    StoreUri address = StoreUri.of(location);
    if (address.authority().isEmpty()) {
      throw new BadInputException(location + ": expected s3://bucket/path");
    }
    String key =
        Stream.of(address.path().split("/", -1))
            .map(name -> isEscaped(name) ? name.substring(1) : name)
            .collect(Collectors.joining("/"));
    return new S3Key(location, address.authority(), key);
  }

  /** What the keys below this one begin with. */
  String prefix() {
    return isRoot() ? "" : key + "/";
  }

  /** The directory with the empty name at the top of a bucket has an empty key too. */
  boolean isRoot() {
    return key.isEmpty() && !location.contains(EMPTY_NAME);
  }

  S3Key withKey(String other) {
    return new S3Key("s3://" + bucket + escapeEmptyNames("/" + other), bucket, other);
  }

  /** Keeps the doubled slashes of a path from meaning one. */
  static String escapeEmptyNames(String path) {
    return path.replaceAll("/(?=/)", "/" + EMPTY_NAME);
  }

  /** One name of a key, as it is written in a location. */
  static String escape(String name) {
    return name.isEmpty() || isEscaped(name) ? EMPTY_NAME + name : name;
  }

  private static boolean isEscaped(String name) {
    return name.startsWith(EMPTY_NAME) && name.replace(EMPTY_NAME, "").isEmpty();
  }

  HeadObjectResponse head() throws IOException {
    return send(this::head);
  }

  /**
   * The answer to a HEAD has no body, so a 404 may be a proxy's, or deny the bucket. A GET decides,
   * whose answer {@link CompleteAnswers} checks.
   */
  private HeadObjectResponse head(S3Client s3) throws IOException {
    for (int attempt = 0; attempt < HEAD_ATTEMPTS; attempt++) {
      try {
        return s3.headObject(head -> head.bucket(bucket).key(key));
      } catch (S3Exception e) {
        if (e.statusCode() != NOT_FOUND) {
          throw e;
        }
      }
      requirePresent(s3);
    }
    throw new IOException(
        location + ": the store has this object, but denies it when asked by HEAD");
  }

  private void requirePresent(S3Client s3) {
    try {
      s3.getObject(get -> get.bucket(bucket).key(key).range("bytes=0-0")).abort();
    } catch (S3Exception e) {
      // An empty object has no first byte.
      if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
        throw e;
      }
    }
  }

  /** Copies in one request, which fails if this object is gone, and returns the copy's tag. */
  String copyTo(S3Key target, Map<String, String> metadata, Patience patience) throws IOException {
    var copy = CopyObjectRequest.builder().sourceBucket(bucket).sourceKey(key);
    copy.destinationBucket(target.bucket).destinationKey(target.key);
    if (!metadata.isEmpty()) {
      copy.metadataDirective(MetadataDirective.REPLACE).metadata(metadata);
    }
    return requireTag(send(patience, s3 -> s3.copyObject(copy.build())).copyObjectResult().eTag());
  }

  /** An object's tag, which an answer has only if the object was made. */
  String requireTag(@Nullable String tag) throws IOException {
    if (tag == null) {
      throw new IOException(location + ": the store did not confirm the request");
    }
    return tag;
  }

  <T> T send(Request<T> request) throws IOException {
    return send(Patience.USUAL, request);
  }

  /** Sends a request, interruptibly, and fails as a file system would. */
  <T> T send(Patience patience, Request<T> request) throws IOException {
    return InterruptibleCall.await(
        () -> sendUntilItsTurn(S3Settings.client(bucket, patience), request));
  }

  /** The SDK's attempts run out in a store that is only busy, and grants others meanwhile. */
  private <T> T sendUntilItsTurn(S3Client client, Request<T> request) throws IOException {
    long firstNanos = System.nanoTime();
    while (true) {
      long sentNanos = System.nanoTime();
      try {
        T answer = request.send(client);
        GRANTED_NANOS.put(bucket, System.nanoTime());
        return answer;
      } catch (S3Exception e) {
        if (!BUSY.contains(e.statusCode())
            || GRANTED_NANOS.getOrDefault(bucket, sentNanos) - sentNanos <= 0
            || sentNanos - firstNanos > LONGEST_WAIT_FOR_A_TURN.toNanos()) {
          throw translate(e);
        }
      } catch (SdkException | UncheckedIOException e) {
        String lack = lack().map(why -> "; " + why.getMessage()).orElse("");
        throw unknownIfUnsigned(new IOException(location + ": " + e.getMessage() + lack, e));
      }
    }
  }

  /** What is neither a refusal nor tagged is an outage, and is waited for: see {@link Fault}. */
  private IOException translate(S3Exception answer) {
    String code =
        answer.awsErrorDetails() == null
            ? ""
            : String.valueOf(answer.awsErrorDetails().errorCode());
    IOException failure = new IOException(location + ": " + answer.getMessage(), answer);
    if (code.equals("NoSuchBucket")) {
      return new BucketDeniedException(
          location + ": the store denies that the bucket exists", answer);
    } else if (PASSING.matcher(code).matches()) {
      return failure;
    } else if (answer.statusCode() == NOT_FOUND) {
      return new NoSuchFileException(location, null, answer.getMessage());
    } else if (answer.statusCode() == FORBIDDEN) {
      return unknownIfUnsigned(new AccessDeniedException(location, null, whyForbidden(answer)));
    }
    // A wrong region, or expired credentials.
    return WRONG_SETTINGS.contains(answer.statusCode())
        ? new Fault.UnknownStore(location).tag(failure)
        : failure;
  }

  /** Why there are no credentials, unless the bucket has proved public. */
  private Optional<SdkClientException> lack() {
    return S3Settings.CREDENTIALS.lack().filter(_ -> !GRANTED_NANOS.containsKey(bucket));
  }

  /** Their source may have failed just as this process began, if the job has used the store. */
  private IOException unknownIfUnsigned(IOException failure) {
    if (lack().isEmpty()) {
      return failure;
    }
    S3Settings.CREDENTIALS.lookSoon();
    return new Fault.UnknownStore(location).tag(failure);
  }

  private static String whyForbidden(S3Exception answer) {
    return S3Settings.CREDENTIALS
        .lack()
        .map(lack -> "it is not public, and there are no credentials: " + lack.getMessage())
        .orElse(String.valueOf(answer.getMessage()));
  }

  /** As {@link #send}, for a request to remove something that may be gone already. */
  void sendRemoval(Request<?> request) throws IOException {
    try {
      send(request);
    } catch (NoSuchFileException _) {
      // Gone already.
    }
  }

  void put(Content content) throws IOException {
    String md5 = content.md5For(bucket);
    send(s3 -> s3.putObject(put -> put.bucket(bucket).key(key).contentMD5(md5), content.body()));
  }

  void delete() throws IOException {
    sendRemoval(s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(key)));
  }

  /** Empty if there is no such object. */
  Optional<HeadObjectResponse> headIfPresent() throws IOException {
    try {
      return Optional.of(head());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
