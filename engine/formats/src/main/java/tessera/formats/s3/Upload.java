package tessera.formats.s3;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import tessera.formats.remote.InterruptibleCall;

/** A multipart upload. Closing one that is not complete frees its parts, which cost money. */
final class Upload implements AutoCloseable {
  private final S3Key at;
  private final String id;
  private final List<CompletedPart> parts = new ArrayList<>();
  private boolean ended;

  private Upload(S3Key at, String id) {
    this.at = at;
    this.id = id;
  }

  static Upload start(S3Key at, Map<String, String> metadata) throws IOException {
    var started =
        at.send(
            s3 ->
                s3.createMultipartUpload(
                    in -> in.bucket(at.bucket()).key(at.key()).metadata(metadata)));
    return new Upload(at, started.uploadId());
  }

  /** Anybody's uploads to a directory's own children; none if they may not be listed. */
  static List<Upload> unfinishedIn(S3Key directory) throws IOException {
    Consumer<ListMultipartUploadsRequest.Builder> request =
        list -> list.bucket(directory.bucket()).prefix(directory.prefix());
    try {
      return directory
          .send(s3 -> s3.listMultipartUploadsPaginator(request).uploads().stream().toList())
          .stream()
          .filter(upload -> upload.key().indexOf('/', directory.prefix().length()) < 0)
          .map(upload -> new Upload(directory.withKey(upload.key()), upload.uploadId()))
          .toList();
    } catch (AccessDeniedException _) {
      return List.of();
    }
  }

  void addPart(Content content) throws IOException {
    String md5 = content.md5For(at.bucket());
    Consumer<UploadPartRequest.Builder> request =
        part ->
            part.bucket(at.bucket())
                .key(at.key())
                .uploadId(id)
                .partNumber(parts.size() + 1)
                .contentMD5(md5);
    added(at.send(s3 -> s3.uploadPart(request, content.body())).eTag());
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
    var end = CompleteMultipartUploadRequest.builder().bucket(at.bucket()).key(at.key());
    end.uploadId(id).multipartUpload(upload -> upload.parts(parts));
    at.requireTag(at.send(s3 -> s3.completeMultipartUpload(end.build())).eTag());
    ended = true;
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      InterruptibleCall.detach(this::abort);
    }
  }

  void abort() throws IOException {
    at.sendRemoval(
        s3 -> s3.abortMultipartUpload(end -> end.bucket(at.bucket()).key(at.key()).uploadId(id)));
  }

  private void added(String tag) {
    parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(tag).build());
  }
}
