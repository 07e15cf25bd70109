package tessera.storage.s3;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import tessera.engine.port.FileStore;
import tessera.storage.remote.Address;
import tessera.storage.remote.Parallel;

/**
 * Objects at {@code s3://} locations. A directory is a prefix of keys; an empty one is kept by an
 * object whose key ends in a slash, as Hadoop and the AWS console do it.
 */
public final class S3Files implements FileStore {
  private static final int PARALLEL_REQUESTS = 32;

  /** One request can copy at most 5 GiB. */
  private static final long COPY_PART_BYTES = 1L << 30;

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    S3Key at = S3Key.of(location);
    Optional<Entry> file = at.key().isEmpty() ? Optional.empty() : file(at);
    if (file.isPresent()) {
      return file;
    }
    try {
      boolean exists =
          !at.send(s3 -> s3.listObjectsV2(below(at).maxKeys(1).build())).contents().isEmpty();
      return exists || at.key().isEmpty() ? Optional.of(directory(location)) : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    S3Key at = S3Key.of(directory);
    List<Entry> entries = new ArrayList<>();
    for (ListObjectsV2Response page : pages(at, below(at).delimiter("/").build())) {
      for (S3Object object : page.contents()) {
        String name = object.key().substring(at.prefix().length());
        if (!name.isEmpty() && !name.endsWith("/")) {
          entries.add(file(Address.child(directory, name), object.size(), object.eTag()));
        }
      }
      for (CommonPrefix child : page.commonPrefixes()) {
        String name = child.prefix().substring(at.prefix().length(), child.prefix().length() - 1);
        entries.add(directory(Address.child(directory, name)));
      }
    }
    entries.sort(Comparator.comparing(Entry::location));
    return entries;
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    S3Key at = S3Key.of(directory);
    if (!at.key().isEmpty()) {
      at.send(
          s3 -> s3.putObject(put -> put.bucket(at.bucket()).key(at.prefix()), RequestBody.empty()));
    }
  }

  @Override
  public Writer create(String location) {
    return new S3Writer(S3Key.of(location));
  }

  @Override
  public Reader open(String location) throws IOException {
    S3Key at = S3Key.of(location);
    HeadObjectResponse head = head(at);
    return new S3Reader(at, head.contentLength(), head.eTag());
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    // A deposed leader is stopped by the removal of its staging directory, as on a file system.
    for (String directory : targets.values().stream().map(S3Files::parent).distinct().toList()) {
      if (describe(directory).isEmpty()) {
        throw new NoSuchFileException(directory);
      }
    }
    Parallel.forEach(
        targets.entrySet(),
        PARALLEL_REQUESTS,
        move -> move(S3Key.of(move.getKey()), S3Key.of(move.getValue())));
  }

  @Override
  public void delete(String location) throws IOException {
    S3Key at = S3Key.of(location);
    List<String> keys =
        pages(at, below(at).build()).stream()
            .flatMap(page -> page.contents().stream())
            .map(S3Object::key)
            .toList();
    Parallel.forEach(
        keys.stream().filter(key -> !key.endsWith("/")).toList(),
        PARALLEL_REQUESTS,
        key -> delete(at, key));
    // Innermost first, for stores that keep real directories.
    for (String marker : keys.reversed()) {
      if (marker.endsWith("/")) {
        delete(at, marker);
      }
    }
    if (!at.key().isEmpty()) {
      delete(at, at.key());
    }
  }

  private static void delete(S3Key at, String key) throws IOException {
    try {
      at.send(s3 -> s3.deleteObject(delete -> delete.bucket(at.bucket()).key(key)));
    } catch (NoSuchFileException _) {
      // Gone already.
    }
  }

  private static void move(S3Key source, S3Key target) throws IOException {
    try {
      copy(source, target, head(source).contentLength());
    } catch (NoSuchFileException e) {
      if (file(target).isEmpty()) {
        throw e;
      }
    }
    delete(source, source.key());
  }

  private static void copy(S3Key source, S3Key target, long bytes) throws IOException {
    if (bytes <= COPY_PART_BYTES) {
      source.send(
          s3 ->
              s3.copyObject(
                  copy ->
                      copy.sourceBucket(source.bucket())
                          .sourceKey(source.key())
                          .destinationBucket(target.bucket())
                          .destinationKey(target.key())));
      return;
    }
    try (Upload upload = new Upload(target)) {
      for (long start = 0; start < bytes; start += COPY_PART_BYTES) {
        upload.copyPart(source, start, Math.min(bytes, start + COPY_PART_BYTES));
      }
      upload.complete();
    }
  }

  private static List<ListObjectsV2Response> pages(S3Key at, ListObjectsV2Request request)
      throws IOException {
    try {
      return at.send(s3 -> s3.listObjectsV2Paginator(request).stream().toList());
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static ListObjectsV2Request.Builder below(S3Key at) {
    return ListObjectsV2Request.builder().bucket(at.bucket()).prefix(at.prefix());
  }

  private static HeadObjectResponse head(S3Key at) throws IOException {
    return at.send(s3 -> s3.headObject(head -> head.bucket(at.bucket()).key(at.key())));
  }

  private static Optional<Entry> file(S3Key at) throws IOException {
    try {
      HeadObjectResponse head = head(at);
      return Optional.of(file(at.location(), head.contentLength(), head.eTag()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static Entry file(String location, long bytes, String tag) {
    // Some stores quote a tag in one kind of answer and not in another.
    return new Entry(location, false, bytes, bytes + "-" + String.valueOf(tag).replace("\"", ""));
  }

  private static String parent(String location) {
    return location.substring(0, location.lastIndexOf('/'));
  }

  private static Entry directory(String location) {
    return new Entry(location, true, 0, "");
  }
}
