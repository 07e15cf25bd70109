package tessera.formats.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** What one request uploads: the start of an array, which must not change until it has ended. */
final class Content {
  private final byte[] bytes;
  private final int length;

  Content(byte[] bytes, int length) {
    this.bytes = bytes;
    this.length = length;
  }

  static Content of(byte[] bytes) {
    return new Content(bytes, bytes.length);
  }

  RequestBody body() {
    return RequestBody.fromContentProvider(this::stream, length, "application/octet-stream");
  }

  /**
   * The header by which a store refuses damaged content. A bucket with a retention rule wants it.
   * AWS's directory buckets alone do not take it.
   */
  @Nullable String md5For(String bucket) throws IOException {
    return bucket.endsWith("--x-s3")
        ? null
        : BinaryUtils.toBase64(Md5Utils.computeMD5Hash(stream()));
  }

  private ByteArrayInputStream stream() {
    return new ByteArrayInputStream(bytes, 0, length);
  }
}
