package tessera.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.s3.S3Settings.Patience;

/**
 * What stands for a bin on S3, where a plain delete that comes late would remove whatever has the
 * name by then. An object is first replaced by a copy of the tombstone, which fails once the bin is
 * gone, and then deleted only if it still is that copy.
 *
 * <p>Some stores ignore that condition. There a delete expires soon after the tombstone was last
 * seen, and whoever removes a bin that was used so waits for that before it goes on.
 */
record Tombstone(String bin) {
  private static final Pattern IN_BIN = Pattern.compile("(?s)(.*)/(tombstone|expiring-deletes)");
  private static final String NO_TAG = "\"" + "0".repeat(32) + "\"";

  /** For the clocks of the store's servers, which may differ a little. */
  private static final Duration CLOCK_MARGIN = Duration.ofSeconds(1);

  private static final int BAD_REQUEST = 400;
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;
  private static final String TEXT = "being removed by way of ";
  private static final int MOST_BYTES = 4096;
  private static final int MOST_LOOKS = 20;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /**
   * No other object has its content, and so none has its copies' tag. It is uploaded in parts since
   * an upload ends only once, whereas a plain PUT that came late would bring the bin back.
   */
  void make() throws IOException {
    try (Upload upload = Upload.start(at(), Map.of())) {
      upload.addPart(Content.of((TEXT + bin).getBytes(UTF_8)));
      try {
        upload.complete();
      } catch (NoSuchFileException e) {
        // A request that was sent twice finds the upload ended, perhaps before the object shows.
        awaitVisible(e);
      }
    }
  }

  /** A second upload would not do, since the first could then end after the bin has gone. */
  private void awaitVisible(NoSuchFileException ended) throws IOException {
    for (int look = 1; at().headIfPresent().isEmpty(); look++) {
      if (look == MOST_LOOKS) {
        throw new IOException(
            at().location() + ": its upload has ended without an object: " + ended.getReason());
      }
      sleep(BETWEEN_LOOKS);
    }
  }

  void bury(S3Key target) throws IOException {
    String tag = at().copyTo(target, Map.of(), Patience.USUAL);
    target.sendRemoval(s3 -> deleteIf(s3, target, tag));
  }

  /** Whether the store refuses to delete an object that does not meet the condition. */
  boolean probeConditionalDelete() throws IOException {
    S3Key probe = makeProbe();
    return probe.send(
        s3 -> {
          try {
            s3.deleteObject(
                delete -> delete.bucket(probe.bucket()).key(probe.key()).ifMatch(NO_TAG));
            return false;
          } catch (S3Exception e) {
            return switch (e.statusCode()) {
              case PRECONDITION_FAILED -> true;
              case BAD_REQUEST, S3Key.NOT_FOUND, NOT_IMPLEMENTED -> false;
              default -> throw e;
            };
          }
        });
  }

  /** Whether the store refuses a delete whose signature has expired. */
  boolean probeExpiry(Duration lifetime) throws IOException {
    S3Key probe = makeProbe();
    var expired =
        new ExpiringRequest(
            ExpiringRequest.after(probe.head(), lifetime)
                .from()
                .minus(lifetime.plus(CLOCK_MARGIN).multipliedBy(2)),
            lifetime);
    return probe.send(
        s3 -> {
          try {
            deleteUntil(s3, probe, expired);
            return false;
          } catch (S3Exception e) {
            return switch (e.statusCode()) {
              case BAD_REQUEST, FORBIDDEN -> true;
              default -> throw e;
            };
          }
        });
  }

  /** A copy, since a plain PUT that came late would bring the bin back. */
  private S3Key makeProbe() throws IOException {
    S3Key probe = S3Key.of(bin + "/probe");
    var _ = at().copyTo(probe, Map.of(), Patience.USUAL);
    return probe;
  }

  private static boolean deleteUntil(S3Client s3, S3Key target, ExpiringRequest expiry) {
    s3.deleteObject(
        delete ->
            delete
                .bucket(target.bucket())
                .key(target.key())
                .overrideConfiguration(request -> request.addPlugin(expiry)));
    return true;
  }

  /** Goes before {@link #deleteSoon}, and fails once the bin is gone. */
  void announceExpiringDeletes() throws IOException {
    var _ = at().copyTo(announcement(), Map.of(), Patience.USUAL);
  }

  /** Fails once the bin is gone, and does nothing if it reaches the store too late. */
  void deleteSoon(S3Key target, Duration lifetime) throws IOException {
    ExpiringRequest expiry = ExpiringRequest.after(at().head(), lifetime);
    target.sendRemoval(s3 -> deleteUntil(s3, target, expiry));
  }

  /**
   * Removes the tombstone, and returns once no delete that relied on it can take effect. The
   * announcement goes last, so that if this is interrupted, the next to remove the bin waits too.
   */
  void close(Duration lifetime) throws IOException {
    at().delete();
    if (announcement().headIfPresent().isPresent()) {
      sleep(lifetime.plus(CLOCK_MARGIN));
      announcement().delete();
    }
  }

  /** The bin that an object keeps from being gone, if it is a tombstone or an announcement. */
  static Optional<String> binOf(S3Key object) {
    Matcher inBin = IN_BIN.matcher(object.location());
    return inBin.matches() ? Optional.of(inBin.group(1)) : Optional.empty();
  }

  private S3Key announcement() {
    return S3Key.of(bin + "/expiring-deletes");
  }

  private static void sleep(Duration time) throws IOException {
    InterruptibleCall.await(
        () -> {
          Thread.sleep(time);
          return true;
        });
  }

  /** A copy that was sent twice can be made again after its delete, until the bin is gone. */
  void removeIfCopy(S3Key target, long bytes) throws IOException {
    if (bytes <= TEXT.length() || bytes > MOST_BYTES) {
      return;
    }
    try {
      HeadObjectResponse head = target.head();
      byte[] content = new byte[(int) Math.min(head.contentLength(), MOST_BYTES)];
      try (var reader = S3Reader.open(target, head.contentLength(), head.eTag())) {
        reader.read(0, content, 0, content.length);
      }
      String text = new String(content, UTF_8);
      // Whoever made the bin may have spelt the scheme otherwise.
      if (text.startsWith(TEXT) && text.endsWith(at().key().replaceFirst("/tombstone$", ""))) {
        target.sendRemoval(s3 -> deleteIf(s3, target, head.eTag()));
      }
    } catch (NoSuchFileException _) {
      // Another leader has removed it.
    }
  }

  private static boolean deleteIf(S3Client s3, S3Key target, String tag) throws IOException {
    try {
      s3.deleteObject(delete -> delete.bucket(target.bucket()).key(target.key()).ifMatch(tag));
    } catch (S3Exception e) {
      switch (e.statusCode()) {
        // Not taken for done: it may be another leader's copy, with a tag of its own.
        case PRECONDITION_FAILED ->
            throw new IOException(target.location() + " changed while it was being removed", e);
        case NOT_IMPLEMENTED ->
            s3.deleteObject(delete -> delete.bucket(target.bucket()).key(target.key()));
        default -> throw e;
      }
    }
    return true;
  }

  S3Key at() {
    return S3Key.of(bin + "/tombstone");
  }
}
