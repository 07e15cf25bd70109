package tessera.formats.s3;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import tessera.formats.remote.InterruptibleCall;
import tessera.formats.s3.S3Settings.Patience;

/** A multipart upload. Closing one that is not complete frees its parts, which cost money. */
final class Upload implements AutoCloseable {
  /** "Method Not Allowed" and "Not Implemented". */
  private static final Set<Integer> UNSUPPORTED = Set.of(405, 501);

  private final S3Key at;
  private final String id;
  private final List<CompletedPart> parts = new ArrayList<>();
  private final Deque<Sending> inFlight = new ArrayDeque<>();
  private long totalBytes;
  private boolean ended;

  private static final class Sending {
    final byte[] bytes;
    final Future<String> tag;

    Sending(byte[] bytes, Future<String> tag) {
      this.bytes = bytes;
      this.tag = tag;
    }
  }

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

  /** Anybody's uploads to a directory's own children; none if they may not or cannot be listed. */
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
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception answer && UNSUPPORTED.contains(answer.statusCode())) {
        return List.of();
      }
      throw e;
    }
  }

  void addPart(Content content) throws IOException {
    added(sendPart(parts.size() + 1, content));
  }

  /**
   * Begins to send the next part, and then waits until no more than so many are on their way.
   *
   * @return the array of a part that has arrived meanwhile, if any has
   */
  Optional<byte[]> startPart(byte[] bytes, int length, int mostInFlight) throws IOException {
    int number = parts.size() + inFlight.size() + 1;
    Content content = new Content(bytes, length);
    totalBytes += length;
    inFlight.add(new Sending(bytes, InterruptibleCall.start(() -> sendPart(number, content))));
    return awaitParts(mostInFlight);
  }

  /** A part that has failed stays first, so that the upload can never be completed without it. */
  private Optional<byte[]> awaitParts(int mostInFlight) throws IOException {
    Optional<byte[]> free = Optional.empty();
    while (inFlight.size() > mostInFlight) {
      added(InterruptibleCall.await(inFlight.getFirst().tag));
      free = Optional.of(inFlight.removeFirst().bytes);
    }
    return free;
  }

  private String sendPart(int number, Content content) throws IOException {
    String md5 = content.md5For(at.bucket());
    Consumer<UploadPartRequest.Builder> request =
        part ->
            part.bucket(at.bucket()).key(at.key()).uploadId(id).partNumber(number).contentMD5(md5);
    return at.send(s3 -> s3.uploadPart(request, content.body())).eTag();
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
    totalBytes += end - start;
    added(
        source
            .send(Patience.toCopy(end - start), s3 -> s3.uploadPartCopy(request))
            .copyPartResult()
            .eTag());
  }

  void complete() throws IOException {
    var _ = awaitParts(0);
    var end = CompleteMultipartUploadRequest.builder().bucket(at.bucket()).key(at.key());
    end.uploadId(id).multipartUpload(upload -> upload.parts(parts));
    at.requireTag(
        at.send(Patience.toCopy(totalBytes), s3 -> s3.completeMultipartUpload(end.build())).eTag());
    ended = true;
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      inFlight.forEach(part -> part.tag.cancel(true));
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
