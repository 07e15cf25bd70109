package tessera.formats.s3;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import tessera.formats.remote.ParallelRanges;

/** Fetches ranges of one version of an object. */
final class S3Reader implements ParallelRanges.Source {
  /** The SDK repeats a failed request, but not one whose answer breaks off. */
  private static final int ATTEMPTS = 3;

  private static final int PARTIAL_CONTENT = 206;
  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes[ =](\\d{1,18})-.*");

  private final S3Key at;
  private final long bytes;
  private final @Nullable String tag;

  static ParallelRanges open(S3Key at, long bytes, @Nullable String tag) {
    return new ParallelRanges(bytes, new S3Reader(at, bytes, tag));
  }

  private S3Reader(S3Key at, long bytes, @Nullable String tag) {
    this.at = at;
    this.bytes = bytes;
    this.tag = tag;
  }

  @Override
  public byte[] fetch(long position, int length, byte[] spare) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return at.send(s3 -> get(s3, position, length, spare));
      } catch (IOException e) {
        boolean hopeless =
            e instanceof FileSystemException || Thread.currentThread().isInterrupted();
        if (hopeless || attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private byte[] get(S3Client s3, long position, int length, byte[] into) throws IOException {
    String range = "bytes=" + position + "-" + (position + length - 1);
    try (ResponseInputStream<GetObjectResponse> body =
        s3.getObject(get -> get.bucket(at.bucket()).key(at.key()).range(range).ifMatch(tag))) {
      boolean atEnd = false;
      try {
        GetObjectResponse answer = body.response();
        requireSameVersion(answer.eTag());
        body.skipNBytes(position - startOf(answer, position, length));
        if (body.readNBytes(into, 0, length) < length) {
          throw new EOFException(at.location() + ": the answer broke off");
        }
        atEnd = Objects.equals(answer.contentLength(), (long) length);
        return into;
      } finally {
        if (!atEnd) {
          body.abort();
        }
      }
    }
  }

  /** Where in the object an answer begins. HTTP lets a server ignore the range and send it all. */
  private long startOf(GetObjectResponse answer, long position, int length) throws IOException {
    Long sent = answer.contentLength();
    if (answer.contentRange() != null) {
      Matcher range = CONTENT_RANGE.matcher(answer.contentRange());
      if (range.matches() && Long.parseLong(range.group(1)) <= position) {
        return Long.parseLong(range.group(1));
      }
    } else if (answer.sdkHttpResponse().statusCode() == PARTIAL_CONTENT) {
      if (sent == null || sent == length) {
        return position;
      }
    } else if (sent == null || sent == bytes) {
      return 0;
    }
    throw new IOException(at.location() + ": the store sent other bytes than were asked for");
  }

  /** A server that ignores the range may ignore the condition too. */
  private void requireSameVersion(@Nullable String sent) throws IOException {
    if (sent != null && tag != null && !unquoted(sent).equals(unquoted(tag))) {
      throw new IOException(at.location() + " changed while it was read");
    }
  }

  private static String unquoted(String tag) {
    return tag.replaceFirst("^W/", "").replace("\"", "");
  }
}
