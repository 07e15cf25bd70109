package tessera.formats.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import software.amazon.awssdk.services.s3.S3Client;
import tessera.formats.remote.ReadAhead;

/** Reads ranges of one version of an object. */
final class S3Reader extends ReadAhead {
  /** A request takes tens of milliseconds before its first byte, so it should bring plenty. */
  private static final int FETCH_BYTES = 8 << 20;

  /** The SDK repeats a failed request, but not one whose answer breaks off. */
  private static final int ATTEMPTS = 3;

  private final S3Key at;
  private final String tag;

  S3Reader(S3Key at, long bytes, String tag) {
    super(bytes, FETCH_BYTES);
    this.at = at;
    this.tag = tag;
  }

  @Override
  protected byte[] fetch(long position, int length, byte[] spare) throws IOException {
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

  @Override
  public void close() {}

  private byte[] get(S3Client s3, long position, int length, byte[] into) throws IOException {
    String range = "bytes=" + position + "-" + (position + length - 1);
    try (InputStream body =
        s3.getObject(get -> get.bucket(at.bucket()).key(at.key()).range(range).ifMatch(tag))) {
      if (body.readNBytes(into, 0, length) < length) {
        throw new EOFException(at.location() + ": the answer broke off");
      }
      return into;
    }
  }
}
