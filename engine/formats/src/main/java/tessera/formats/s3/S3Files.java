package tessera.formats.s3;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Object;
import tessera.core.spi.FileStore;
import tessera.formats.remote.Parallel;
import tessera.formats.remote.ParallelRanges;
import tessera.formats.remote.StoreUri;

/**
 * Objects at {@code s3://} locations. A directory is a prefix of keys; an empty one is kept by an
 * object whose key ends in a slash, as Hadoop and the AWS console do it.
 */
public final class S3Files implements FileStore {
  private static final int PARALLEL_REQUESTS = 32;

  /** One request can copy at most 5 GiB. */
  private static final long COPY_PART_BYTES = 1L << 30;

  /** Metadata that holds the version of a moved object's source. A copy may get another tag. */
  private static final String MOVED_FROM = "tessera-moved-from";

  /** A length and a strong tag. */
  private static final Pattern VERSION = Pattern.compile("(\\d{1,18})-([^/]+)");

  private final Set<String> listedBuckets = ConcurrentHashMap.newKeySet();

  private final ExpectedReads expected = new ExpectedReads(S3Files::begin);

  /** By bucket, once that has been tried. */
  private final Map<String, Boolean> deletesConditionally = new ConcurrentHashMap<>();

  /** Of a delete that cannot be conditional. A commit that sends any then waits this long. */
  private final Duration deleteLifetime;

  public S3Files() {
    this(Duration.ofSeconds(5));
  }

  S3Files(Duration deleteLifetime) {
    this.deleteLifetime = deleteLifetime;
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    Optional<Entry> found = describe(S3Key.of(location));
    // Doubled slashes are most often a slip, but a key may have them.
    int path = location.startsWith("//", location.indexOf(':') + 1) ? location.indexOf(':') + 3 : 0;
    String literal = location.substring(0, path) + S3Key.escapeEmptyNames(location.substring(path));
    return found.isPresent() || literal.equals(location) ? found : describe(S3Key.of(literal));
  }

  private Optional<Entry> describe(S3Key at) throws IOException {
    String location = at.location();
    Optional<HeadObjectResponse> head;
    try {
      head = at.key().isEmpty() ? Optional.empty() : headOf(at);
    } catch (AccessDeniedException e) {
      // A policy for "team/*" says nothing of the key "team".
      if (hasKeysBelow(at) || isEdgeOfPolicy(at)) {
        return Optional.of(directory(location));
      }
      throw e;
    }
    // Some tools mark a directory by an empty object with its name.
    boolean surelyFile =
        head.isPresent() && head.get().contentLength() > 0 && !location.endsWith("/");
    try {
      if (!surelyFile && (hasKeysBelow(at) || at.isRoot())) {
        return Optional.of(directory(location));
      }
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    return head.map(found -> file(location, found.contentLength(), found.eTag()));
  }

  private Optional<HeadObjectResponse> headOf(S3Key at) throws IOException {
    try {
      return at.headIfPresent();
    } catch (S3Key.BucketDeniedException e) {
      throw unlessMistyped(at, e);
    }
  }

  /** For a prefix that may be listed: whether the same without its slash may not. */
  private boolean isEdgeOfPolicy(S3Key at) throws IOException {
    try {
      var _ =
          sendListing(at, s3 -> s3.listObjectsV2(below(at).prefix(at.key()).maxKeys(1).build()));
      return false;
    } catch (AccessDeniedException _) {
      return true;
    }
  }

  /** Returns the denial, unless a listing throws. That tells a mistyped bucket from a failure. */
  private IOException unlessMistyped(S3Key at, IOException denial) throws IOException {
    var _ = hasKeysBelow(at);
    return denial;
  }

  /** A page may be empty and yet not the last, as it is behind many delete markers. */
  private boolean hasKeysBelow(S3Key at) throws IOException {
    ListObjectsV2Request request = below(at).maxKeys(1).build();
    return sendListing(
        at,
        s3 -> {
          for (ListObjectsV2Response page : s3.listObjectsV2Paginator(request)) {
            if (!page.contents().isEmpty()) {
              return true;
            }
            requireContinuation(at, page);
          }
          return false;
        });
  }

  /**
   * A store that denies a bucket may be failing, so its files never pass for absent. If the bucket
   * has not been listed before, it may be mistyped: the error's type and cause tell a backup and a
   * new job not to wait.
   */
  private <T> T sendListing(S3Key at, S3Key.Request<T> listing) throws IOException {
    return at.send(
        s3 -> {
          try {
            T answer = listing.send(s3);
            listedBuckets.add(at.bucket());
            return answer;
          } catch (NoSuchBucketException e) {
            if (listedBuckets.contains(at.bucket())) {
              throw new IOException(
                  at.location() + ": the store denies that the bucket exists, but listed it before",
                  e);
            }
            IOException refusal = new FileSystemException(at.location(), null, "no such bucket");
            refusal.initCause(new NoSuchFileException(at.location(), null, e.getMessage()));
            throw refusal;
          }
        });
  }

  private static void requireContinuation(S3Key at, ListObjectsV2Response page) throws IOException {
    String token = page.nextContinuationToken();
    if (Boolean.TRUE.equals(page.isTruncated()) && (token == null || token.isEmpty())) {
      throw new IOException(at.location() + ": the store lists only a part, and cannot go on");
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
          entries.add(
              file(StoreUri.child(directory, S3Key.escape(name)), object.size(), object.eTag()));
        }
      }
      for (CommonPrefix child : page.commonPrefixes()) {
        String name = child.prefix().substring(at.prefix().length(), child.prefix().length() - 1);
        entries.add(directory(StoreUri.child(directory, S3Key.escape(name))));
      }
    }
    Set<Entry> listed = new HashSet<>(entries);
    entries.removeIf(
        entry ->
            !entry.directory()
                && entry.bytes() == 0
                && listed.contains(directory(entry.location())));
    entries.sort(Comparator.comparing(Entry::location));
    return entries;
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    S3Key at = S3Key.of(directory);
    if (!at.key().isEmpty()) {
      try {
        at.withKey(at.prefix()).put(Content.of(new byte[0]));
      } catch (S3Key.BucketDeniedException e) {
        throw unlessMistyped(at, e);
      }
    }
  }

  @Override
  public Writer create(String location) {
    return new S3Writer(S3Key.of(location));
  }

  @Override
  public Reader open(String location) throws IOException {
    S3Key at = S3Key.of(location);
    HeadObjectResponse head = at.head();
    return S3Reader.open(at, head.contentLength(), head.eTag());
  }

  @Override
  public Optional<OpenVersion> openVersion(String location, String version, long from, long to) {
    return expected.take(new ExpectedReads.Read(location, version, from, to));
  }

  @Override
  public void expectVersion(String location, String version, long from, long to) {
    expected.begin(new ExpectedReads.Read(location, version, from, to));
  }

  private static Optional<OpenVersion> begin(ExpectedReads.Read read) {
    Matcher parts = VERSION.matcher(read.version());
    if (!parts.matches() || parts.group(2).equals("null")) {
      return Optional.empty();
    }
    long bytes = Long.parseLong(parts.group(1));
    ParallelRanges reader =
        S3Reader.open(S3Key.of(read.location()), bytes, '"' + parts.group(2) + '"');
    reader.expect(read.from(), read.to());
    return Optional.of(new OpenVersion(reader, bytes));
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    Parallel.forEach(
        targets.entrySet(),
        PARALLEL_REQUESTS,
        move -> move(S3Key.of(move.getKey()), S3Key.of(move.getValue())));
  }

  @Override
  public boolean isMovedFrom(Entry file, String version) throws IOException {
    return file.version().equals(version)
        || S3Key.of(file.location())
            .headIfPresent()
            .filter(head -> version.equals(head.metadata().get(MOVED_FROM)))
            .isPresent();
  }

  @Override
  public void delete(String location) throws IOException {
    S3Key at = S3Key.of(location);
    List<String> keys = keysBelow(at);
    for (String bin :
        keys.stream()
            .flatMap(key -> Tombstone.binOf(at.withKey(key)).stream())
            .distinct()
            .toList()) {
      new Tombstone(bin).close(deleteLifetime);
    }
    remove(at, keys, S3Key::delete);
    if (!at.key().isEmpty()) {
      at.delete();
    }
  }

  @Override
  public void makeBin(String bin) throws IOException {
    new Tombstone(bin).make();
  }

  @Override
  public void discard(String directory, List<String> names, String bin) throws IOException {
    S3Key at = S3Key.of(directory);
    // Listed before the bin is seen to exist, so none of them is a later job's.
    List<Upload> unfinished = Upload.unfinishedIn(at);
    Tombstone tombstone = new Tombstone(bin);
    if (tombstone.at().headIfPresent().isEmpty()) {
      return;
    }
    // A copy in several requests outlives its source: its maker could wake and complete it.
    for (Upload upload : unfinished) {
      upload.abort();
    }
    Set<String> unwanted = new HashSet<>(names);
    List<String> keys =
        keysBelow(at).stream()
            .filter(key -> unwanted.contains(key.substring(at.prefix().length()).split("/", -1)[0]))
            .toList();
    if (keys.isEmpty()) {
      return;
    }
    if (deletesConditionally(tombstone)) {
      remove(at, keys, tombstone::bury);
    } else {
      tombstone.announceExpiringDeletes();
      remove(at, keys, key -> tombstone.deleteSoon(key, deleteLifetime));
    }
  }

  private boolean deletesConditionally(Tombstone tombstone) throws IOException {
    String bucket = tombstone.at().bucket();
    Boolean conditional = deletesConditionally.get(bucket);
    if (conditional == null) {
      conditional = tombstone.probeConditionalDelete();
      deletesConditionally.put(bucket, conditional);
    }
    return conditional;
  }

  @Override
  public Optional<String> whyDiscardIsUnsafe(String bin) throws IOException {
    Tombstone tombstone = new Tombstone(bin);
    return deletesConditionally(tombstone) || tombstone.probeExpiry(deleteLifetime)
        ? Optional.empty()
        : Optional.of("its store ignores both If-Match on a delete and the expiry of signatures");
  }

  @Override
  public void clearAfterDiscard(String directory, Set<String> skipped, String bin)
      throws IOException {
    Tombstone tombstone = new Tombstone(bin);
    for (Entry entry : list(directory)) {
      if (!entry.directory() && !skipped.contains(entry.name())) {
        tombstone.removeIfCopy(S3Key.of(entry.location()), entry.bytes());
      }
    }
  }

  private static void remove(S3Key at, List<String> keys, Parallel.Action<S3Key> removeFile)
      throws IOException {
    List<S3Key> files = keys.stream().filter(key -> !key.endsWith("/")).map(at::withKey).toList();
    Parallel.forEach(files, PARALLEL_REQUESTS, removeFile);
    // Innermost first, for stores that keep real directories.
    for (String marker : keys.reversed()) {
      if (marker.endsWith("/")) {
        at.withKey(marker).delete();
      }
    }
  }

  private List<String> keysBelow(S3Key at) throws IOException {
    return pages(at, below(at).build()).stream()
        .flatMap(page -> page.contents().stream())
        .map(S3Object::key)
        .toList();
  }

  private static void move(S3Key source, S3Key target) throws IOException {
    try {
      copy(source, target, source.head());
    } catch (NoSuchFileException e) {
      // What is missing may also be the upload, and then the target is not the copy.
      if (source.headIfPresent().isPresent() || target.headIfPresent().isEmpty()) {
        throw e;
      }
    }
    source.delete();
  }

  private static void copy(S3Key source, S3Key target, HeadObjectResponse head) throws IOException {
    long bytes = head.contentLength();
    var metadata = Map.of(MOVED_FROM, file(source.location(), bytes, head.eTag()).version());
    if (bytes <= COPY_PART_BYTES) {
      source.copyTo(target, metadata, S3Settings.Patience.toCopy(bytes));
      return;
    }
    try (Upload upload = Upload.start(target, metadata)) {
      for (long start = 0; start < bytes; start += COPY_PART_BYTES) {
        upload.copyPart(source, start, Math.min(bytes, start + COPY_PART_BYTES));
      }
      upload.complete();
    }
  }

  private List<ListObjectsV2Response> pages(S3Key at, ListObjectsV2Request request)
      throws IOException {
    try {
      var pages = sendListing(at, s3 -> s3.listObjectsV2Paginator(request).stream().toList());
      requireContinuation(at, pages.getLast());
      return pages;
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static ListObjectsV2Request.Builder below(S3Key at) {
    // A key may hold characters that XML cannot.
    return ListObjectsV2Request.builder()
        .bucket(at.bucket())
        .prefix(at.prefix())
        .encodingType(EncodingType.URL);
  }

  private static Entry file(String location, long bytes, String tag) {
    // Some stores quote a tag in one kind of answer and not in another.
    return new Entry(location, false, bytes, bytes + "-" + String.valueOf(tag).replace("\"", ""));
  }

  private static Entry directory(String location) {
    return new Entry(location, true, 0, "");
  }
}
