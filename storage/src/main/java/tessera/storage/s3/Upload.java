package tessera.storage.s3;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import tessera.storage.remote.Call;

/** A multipart upload. Closing one that is not complete frees its parts, which cost money. */
final class Upload implements AutoCloseable {
  private final S3Key at;
  private final String id;
  private final List<CompletedPart> parts = new ArrayList<>();
  private boolean ended;

  Upload(S3Key at) throws IOException {
    this.at = at;
    id =
        at.send(s3 -> s3.createMultipartUpload(start -> start.bucket(at.bucket()).key(at.key())))
            .uploadId();
  }

  void addPart(RequestBody body) throws IOException {
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(at.bucket())
            .key(at.key())
            .uploadId(id)
            .partNumber(parts.size() + 1)
            .build();
    added(at.send(s3 -> s3.uploadPart(request, body)).eTag());
  }

  void copyPart(S3Key source, long start, long end) throws IOException {
    UploadPartCopyRequest request =
        UploadPartCopyRequest.builder()
            .sourceBucket(source.bucket())
            .sourceKey(source.key())
            .copySourceRange("bytes=" + start + "-" + (end - 1))
            .destinationBucket(at.bucket())
            .destinationKey(at.key())
            .uploadId(id)
            .partNumber(parts.size() + 1)
            .build();
    added(source.send(s3 -> s3.uploadPartCopy(request)).copyPartResult().eTag());
  }

  void complete() throws IOException {
    at.send(
        s3 ->
            s3.completeMultipartUpload(
                end ->
                    end.bucket(at.bucket())
                        .key(at.key())
                        .uploadId(id)
                        .multipartUpload(upload -> upload.parts(parts))));
    ended = true;
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      Call.detach(this::abort);
    }
  }

  private void abort() throws IOException {
    at.send(
        s3 -> s3.abortMultipartUpload(end -> end.bucket(at.bucket()).key(at.key()).uploadId(id)));
  }

  private void added(String tag) {
    parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(tag).build());
  }
}
