package tessera.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tessera.formats.s3.FakeS3.answer;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.job.Arguments;
import tessera.core.job.Glob;
import tessera.core.output.Claims;
import tessera.core.output.OutputDirectory;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.records.RecordFiles;
import tessera.formats.s3.FakeS3.Operation;
import tessera.protocol.Fault;
import tessera.protocol.Wire;

@Execution(ExecutionMode.SAME_THREAD)
@Tag("slow")
class S3FilesTest {
  private static final String FILE = "s3://bucket/directory/file";
  private static final byte[] CONTENT = "0123456789".getBytes(UTF_8);

  private final FakeS3 store = FakeS3.INSTANCE;
  private final FileStore files = new S3Files();

  @BeforeEach
  void holdOneFile() {
    store.fault = (_, _) -> false;
    store.honoursConditions = true;
    store.honoursExpiry = true;
    store.objects.clear();
    store.objects.put("directory/file", CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<?xml version=\"1.0\"?>\n   ", "<html></html>"})
  void answerWithoutAResultIsAskedForAgain(String body) throws IOException {
    once(Operation.LIST, request -> answer(request, 200, body));
    assertThat(files.list("s3://bucket/directory")).hasSize(1);

    once(Operation.COPY, request -> answer(request, 200, body));
    files.move(Map.of(FILE, "s3://bucket/moved"));
    assertThat(store.objects).containsOnlyKeys("moved");

    once(Operation.PUT, request -> answer(request, 200, body));
    files.write(FILE, CONTENT);
    assertThat(store.objects).containsKey("directory/file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "404 page not found", "<html><h1>404 Not Found</h1></html>"})
  void notFoundThatIsNotTheStoresOwnIsAskedAboutAgain(String body) throws IOException {
    once(Operation.LIST, request -> answer(request, 404, body));
    assertThat(files.list("s3://bucket/directory")).hasSize(1);

    once(Operation.HEAD, request -> answer(request, 404, ""));
    assertThat(files.describe(FILE)).isPresent();

    once(Operation.GET, request -> answer(request, 404, body));
    assertThat(files.read(FILE, 0, CONTENT.length)).isEqualTo(CONTENT);

    once(Operation.DELETE, request -> answer(request, 404, body));
    files.delete(FILE);
    assertThat(store.objects).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"403, QuotaExceeded", "400, XMinioAdminBucketQuotaExceeded", "403, AccessDenied"})
  void fullBucketIsAnOutageWhateverItsStatus(int status, String code) {
    always(
        Operation.PUT,
        request -> answer(request, status, "<Error><Code>" + code + "</Code></Error>"));

    assertThat(Fault.of(catchThrowable(() -> files.write(FILE, CONTENT))))
        .isEqualTo(code.equals("AccessDenied") ? new Fault.Refused() : new Fault.Outage());
  }

  @Test
  void burstOfRefusalsToSlowDownFailsNoMove() throws IOException {
    Map<String, String> targets = new HashMap<>();
    for (int part = 0; part < 96; part++) {
      store.objects.put("old/" + part, CONTENT);
      targets.put("s3://bucket/old/" + part, "s3://bucket/new/" + part);
    }
    AtomicInteger refusals = new AtomicInteger(150);
    store.fault =
        (_, request) -> {
          boolean refuses = refusals.getAndDecrement() > 0;
          if (refuses) {
            answer(request, 503, "");
          }
          return refuses;
        };

    files.move(targets);

    assertThat(files.list("s3://bucket/new")).hasSize(96);
  }

  @Test
  void storeThatCannotListUploadsStillDiscards() throws IOException {
    files.makeBin("s3://bucket/bin");
    always(
        Operation.GET,
        request -> answer(request, 501, "<Error><Code>NotImplemented</Code></Error>"));

    files.discard("s3://bucket/directory", List.of("file"), "s3://bucket/bin");

    assertThat(store.objects).doesNotContainKey("directory/file");
  }

  @Test
  void expectedReadBeginsEarlyAndIsNotRepeated() throws Exception {
    String version = files.describe(FILE).orElseThrow().version();
    Semaphore gets = new Semaphore(0);
    store.fault =
        (operation, _) -> {
          gets.release(operation == Operation.GET ? 1 : 0);
          return false;
        };

    files.expectVersion(FILE, version, 0, CONTENT.length);
    gets.acquire();
    byte[] read = new byte[CONTENT.length];
    try (var reader = files.openVersion(FILE, version, 0, CONTENT.length).orElseThrow().reader()) {
      reader.read(0, read, 0, read.length);
    }

    assertThat(read).isEqualTo(CONTENT);
    assertThat(gets.availablePermits()).isZero();
  }

  @Test
  void bucketThatIsDeniedNeverPassesForEmpty() throws IOException {
    String missing = "<Error><Code>NoSuchBucket</Code></Error>";
    always(Operation.LIST, request -> answer(request, 404, missing));
    assertThatIOException()
        .isThrownBy(() -> files.list("s3://bucket/directory"))
        .isExactlyInstanceOf(FileSystemException.class)
        .withMessageContaining("no such bucket")
        .withCauseInstanceOf(NoSuchFileException.class);
    assertThatIOException().isThrownBy(() -> files.describe("s3://bucket/directory"));
    store.fault = (_, _) -> false;
    assertThat(files.list("s3://bucket/directory")).hasSize(1);

    always(Operation.LIST, request -> answer(request, 404, missing));
    assertThatThrownBy(() -> files.list("s3://bucket/directory"))
        .hasMessageContaining("denies that the bucket exists");
    assertThatThrownBy(() -> files.describe("s3://bucket/directory"))
        .hasMessageContaining("denies that the bucket exists");
  }

  @Test
  void bucketThatIsDeniedToOneRequestHidesNoObject() throws IOException {
    once(
        Operation.HEAD,
        request -> {
          request.getResponseHeaders().set("x-amz-request-id", "1");
          answer(request, 404, "");
        });
    assertThat(files.describe(FILE)).isPresent();
    assertThat(files.describe(FILE + "-absent")).isEmpty();

    HttpHandler denial =
        request -> answer(request, 404, "<Error><Code>NoSuchBucket</Code></Error>");
    once(Operation.GET, denial);
    assertThat(files.read(FILE, 0, CONTENT.length)).isEqualTo(CONTENT);

    once(Operation.DELETE, denial);
    assertThatIOException().isThrownBy(() -> files.delete(FILE));
  }

  @Test
  void finalSlashIsRefusedOnlyWhereAnObjectHidesTheDirectory() throws IOException {
    String location = "s3://bucket/directory";
    checkSlash("--input", location + "/");
    store.objects.put("directory", CONTENT);
    checkSlash("--input", location);

    for (String words : List.of("--input " + location + "/", "--input=" + location + "//")) {
      assertThatThrownBy(() -> checkSlash(words.split(" ")))
          .hasMessageContaining("'s3://bucket/directory/*'");
    }
    assertThat(Glob.expand(files, location + "/*"))
        .extracting(FileStore.Entry::location)
        .containsExactly(FILE);
  }

  private void checkSlash(String... words) throws IOException {
    Arguments arguments = new Arguments(List.of(words), "/");
    arguments.refuseIfSlashMatters(arguments.locations("--input"), files);
  }

  @Test
  void directoryInAMistypedBucketIsRefusedAsAListingIs() {
    store.fault =
        (_, request) -> {
          answer(request, 404, "<Error><Code>NoSuchBucket</Code></Error>");
          return true;
        };
    assertThatIOException()
        .isThrownBy(() -> files.makeDirectory("s3://bucket/checkpoints"))
        .isExactlyInstanceOf(FileSystemException.class)
        .withCauseInstanceOf(NoSuchFileException.class);
  }

  @Test
  void answerThatBreaksOffIsAskedForAgain() throws IOException {
    once(
        Operation.COPY,
        request -> {
          request.sendResponseHeaders(200, 0);
          request.getResponseBody().flush();
          throw new IOException("the server hangs up");
        });
    files.move(Map.of(FILE, "s3://bucket/moved"));
    assertThat(store.objects).containsOnlyKeys("moved");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<Error><Code>InvalidPart</Code></Error>"})
  void uploadThatIsNeverConfirmedFails(String body) {
    always(Operation.COMPLETE, request -> answer(request, 200, body));
    assertThatIOException().isThrownBy(() -> files.write(FILE, new byte[9 << 20]));
  }

  @Test
  void movedObjectIsKnownThoughItsCopyHasAnotherTag() throws IOException {
    String header = "x-amz-meta-tessera-moved-from";
    String version = files.describe(FILE).orElseThrow().version();
    FileStore.Entry moved = new FileStore.Entry("s3://bucket/moved", false, 10, "10-other");
    List<String> kept = new CopyOnWriteArrayList<>();
    store.fault =
        (_, request) -> {
          kept.addAll(request.getRequestHeaders().getOrDefault(header, List.of()));
          kept.forEach(value -> request.getResponseHeaders().set(header, value));
          return false;
        };
    files.move(Map.of(FILE, moved.location()));
    assertThat(files.isMovedFrom(moved, version)).isTrue();

    kept.clear();
    assertThat(files.isMovedFrom(moved, version)).isFalse();
  }

  @Test
  void sourceOfACopyThatFailedStays() {
    store.objects.put("old", new byte[1]);
    always(Operation.COPY, request -> answer(request, 404, FakeS3.NO_SUCH_KEY));
    assertThatIOException().isThrownBy(() -> files.move(Map.of(FILE, "s3://bucket/old")));
    assertThat(store.objects).containsKey("directory/file");
  }

  @Test
  void tombstoneThatIsCopiedLateIsNoPartOfTheOutput() throws IOException {
    store.objects.put("out/part-00007", CONTENT);
    Claims claims = new Claims(files, new Claims.Known(Map.of(), List.of()), _ -> {});
    long claim = claims.acquire("s3://bucket/out", true, "job", 1, _ -> {});
    OutputDirectory output = new OutputDirectory(files, "s3://bucket/out", claim);
    String staged = output.stage("part-00000", CONTENT, 1);
    store.objects.put("out/notes", "being removed by way of another bin".getBytes(UTF_8));
    store.fault =
        (operation, request) -> {
          String key = request.getRequestURI().getPath().replace("/bucket/", "");
          if (operation == Operation.DELETE && key.endsWith("/tombstone")) {
            store.objects.computeIfAbsent("out/part-00007", _ -> store.objects.get(key));
          }
          return false;
        };

    output.publish(output.prepare(Map.of("part-00000", staged), true, 1));

    assertThat(files.list("s3://bucket/out"))
        .map(FileStore.Entry::name)
        .containsExactly("_SUCCESS", "notes", "part-00000");
  }

  @Test
  void binDoesNotComeBackIfTheRequestsThatMadeItAreCarriedOutAgain() throws IOException {
    String bin = "s3://bucket/out/_bin";
    List<HttpRequest> sent = new CopyOnWriteArrayList<>();
    store.fault =
        (_, request) -> {
          URI uri = URI.create(System.getProperty("aws.endpointUrl") + request.getRequestURI());
          var body = HttpRequest.BodyPublishers.ofString("late");
          sent.add(HttpRequest.newBuilder(uri).method(request.getRequestMethod(), body).build());
          return false;
        };
    files.makeBin(bin);
    store.fault = (_, _) -> false;
    assertThat(files.describe(bin)).isPresent();
    files.delete(bin);

    try (HttpClient late = HttpClient.newHttpClient()) {
      sent.forEach(each -> late.sendAsync(each, HttpResponse.BodyHandlers.discarding()).join());
    }

    assertThat(files.describe(bin)).isEmpty();
  }

  @Test
  void binIsMadeThoughTheAnswerToItsLastRequestIsLost() throws IOException {
    once(
        Operation.COMPLETE,
        request -> {
          store.uploads.clear();
          store.objects.put("out/_bin/tombstone", CONTENT);
          answer(request, 500, "");
        });
    files.makeBin("s3://bucket/out/_bin");
    assertThat(files.describe("s3://bucket/out/_bin")).isPresent();
  }

  @Test
  void binIsMadeThoughItsUploadEndsBeforeItCanBeSeen() throws IOException {
    store.fault =
        (operation, request) -> {
          if (operation == Operation.COMPLETE) {
            store.uploads.clear();
          }
          if (operation == Operation.HEAD
              && store.objects.putIfAbsent("out/_bin/tombstone", CONTENT) == null) {
            request.getResponseHeaders().set("x-amz-request-id", "1");
            answer(request, 404, "");
            return true;
          }
          return false;
        };
    files.makeBin("s3://bucket/out/_bin");
    assertThat(files.describe("s3://bucket/out/_bin")).isPresent();
  }

  @Test
  void commitCanBeFinishedAfterALatePutHasMadeItsBinAgain() throws IOException {
    Claims claims = new Claims(files, new Claims.Known(Map.of(), List.of()), _ -> {});
    long claim = claims.acquire("s3://bucket/out", true, "job", 1, _ -> {});
    OutputDirectory output = new OutputDirectory(files, "s3://bucket/out", claim);
    String staged = output.stage("part-00000", CONTENT, 1);
    var publication = output.prepare(Map.of("part-00000", staged), true, 1);
    String bin = output.staging() + "/_bin";
    files.delete(bin);
    files.move(Map.of(output.staging() + "/" + staged, "s3://bucket/out/part-00000"));
    assertThat(output.canFinish(publication)).isTrue();

    files.makeBin(bin);

    assertThat(output.canFinish(publication)).isTrue();
    output.publish(publication);
    assertThat(files.list("s3://bucket/out"))
        .map(FileStore.Entry::name)
        .containsExactly("_SUCCESS", "part-00000");
  }

  @Test
  void emptyObjectDoesNotHideADirectory() throws IOException {
    store.objects.put("directory", new byte[0]);
    store.objects.put("empty", new byte[0]);
    assertThat(files.describe("s3://bucket/directory").orElseThrow().directory()).isTrue();
    assertThat(files.describe("s3://bucket/empty").orElseThrow().directory()).isFalse();
    assertThat(files.list("s3://bucket"))
        .map(FileStore.Entry::directory)
        .containsExactly(true, false);
  }

  @Test
  void emptyFirstPageDoesNotHideADirectory() throws IOException {
    once(Operation.LIST, truncatedPage("<NextContinuationToken>more</NextContinuationToken>"));
    assertThat(files.describe("s3://bucket/directory")).isPresent();
  }

  @Test
  void listingThatCannotBeContinuedFails() {
    always(Operation.LIST, truncatedPage(""));
    assertThatIOException().isThrownBy(() -> files.describe("s3://bucket/directory"));
    assertThatIOException().isThrownBy(() -> files.list("s3://bucket/directory"));
  }

  @Test
  void rangeIsFoundInAnAnswerWithTheWholeObject() throws IOException {
    always(Operation.GET, request -> answer(request, 200, CONTENT));
    assertThat(files.read(FILE, 4, 3)).asString(UTF_8).isEqualTo("456");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Range: bytes 5-7/10", "ETag: another"})
  void bytesOfAnotherRangeOrVersionAreRefused(String header) {
    always(
        Operation.GET,
        request -> {
          String[] parts = header.split(": ", -1);
          request.getResponseHeaders().set(parts[0], parts[1]);
          answer(request, 206, "567");
        });
    assertThatIOException().isThrownBy(() -> files.read(FILE, 4, 3));
  }

  @Test
  void uploadThatTheStoreFindsDamagedFailsAndIsNoRefusal() throws IOException {
    // The fake takes no upload without its checksum.
    files.write("s3://bucket/large", new byte[9 << 20]);
    assertThat(store.objects).containsKey("large");

    always(Operation.PUT, request -> answer(request, 400, "<Error><Code>BadDigest</Code></Error>"));
    assertThatIOException()
        .isThrownBy(() -> files.write(FILE, CONTENT))
        .satisfies(e -> assertThat(Fault.of(e)).isEqualTo(new Fault.Outage()));
    always(
        Operation.PUT, request -> answer(request, 400, "<Error><Code>ExpiredToken</Code></Error>"));
    assertThatIOException()
        .isThrownBy(() -> files.write(FILE, CONTENT))
        .satisfies(e -> assertThat(Fault.of(e)).isInstanceOf(Fault.UnknownStore.class));
  }

  @Test
  void prefixOfAPolicyIsADirectoryButADeniedObjectWithinItIsNotAbsent() throws IOException {
    store.fault =
        (_, request) -> {
          String asked = URLDecoder.decode(request.getRequestURI().toString(), UTF_8);
          boolean denied =
              !asked.matches(".*(bucket/|prefix=)team/.*") || asked.contains("bucket/team/secret");
          if (denied) {
            answer(request, 403, "");
          }
          return denied;
        };
    assertThat(files.describe("s3://bucket/team").orElseThrow().directory()).isTrue();

    files.write("s3://bucket/team/links", CONTENT);
    assertThat(new RecordFiles(files).split(FileInput.of("s3://bucket/team"), 100)).hasSize(1);
    assertThatThrownBy(() -> files.describe("s3://bucket/team/secret"))
        .isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(() -> files.describe("s3://bucket/directory"))
        .isInstanceOf(AccessDeniedException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a b+c%20d", "a//b", "/a", "a///b", "a\u0001b", "ü?#&=", "a\\b", "a /b ", "a:b"})
  void anyKeyIsListedAndRead(String name) throws IOException {
    store.objects.put("in/" + name, CONTENT);
    store.objects.put("/" + name, CONTENT);

    for (String input :
        List.of("s3://bucket/in", "s3://bucket/in/" + name, "s3://bucket//" + name)) {
      List<Split> splits = new RecordFiles(files).split(FileInput.of(input), 100);
      assertThat(splits).hasSize(1);
      assertThat(files.read(splits.getFirst().location(), 0, 100)).isEqualTo(CONTENT);
    }
    assertThat(files.describe("s3://bucket/directory//file")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a", "\ufdd0/a", "a/\ufdd0"})
  void keyWithAnEmptyNameSurvivesTheWayToAWorker(String name) throws IOException {
    store.objects.put("in/" + name, CONTENT);
    Split listed = new RecordFiles(files).split(FileInput.of("s3://bucket/in"), 100).getFirst();

    Split sent = Wire.decode(Split.class, Wire.encode(Split.class, listed));

    assertThat(files.read(sent.location(), 0, 100)).isEqualTo(CONTENT);
  }

  @Test
  void nextClaimFinishesACommitThatLeftATombstoneAsTheMarker() throws IOException {
    Claims claims = new Claims(files, new Claims.Known(Map.of(), List.of()), _ -> {});
    String out = "s3://bucket/out";
    var old = new OutputDirectory(files, out, claims.acquire(out, true, "job", 1, _ -> {}));
    old.publish(old.prepare(Map.of("model.bin", old.stage("model.bin", CONTENT, 1)), true, 1));
    var failed = new OutputDirectory(files, out, claims.acquire(out, true, "job", 2, _ -> {}));
    failed.prepare(Map.of("model.bin", failed.stage("model.bin", CONTENT, 1)), true, 1);
    store.objects.put("out/_SUCCESS", files.read(failed.staging() + "/_bin/tombstone", 0, 1000));

    new Claims(files, new Claims.Known(Map.of(), List.of(failed.claim())), _ -> {})
        .acquire(out, true, "job", 3, _ -> {});

    assertThat(failed.whyNotPublished()).isEmpty();
  }

  @Test
  void lateDeleteRemovesNothingFromAStoreThatIgnoresConditions() throws Exception {
    deleteLate();
    assertThat(store.objects).containsKey("out/part-00007");
  }

  /** Such a store has no delete that can be taken back. */
  @Test
  void nothingIsOverwrittenInAStoreThatIgnoresExpiryToo() throws Exception {
    store.honoursConditions = false;
    store.honoursExpiry = false;
    store.objects.put("out/part-00007", CONTENT);
    Claims claims = new Claims(files, new Claims.Known(Map.of(), List.of()), _ -> {});

    assertThatThrownBy(() -> claims.acquire("s3://bucket/out", true, "job", 1, _ -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("ignores both If-Match");

    assertThat(store.objects.keySet())
        .filteredOn(key -> key.startsWith("out/"))
        .containsOnly("out/part-00007");
    assertThat(claims.acquire("s3://bucket/new", true, "job", 2, _ -> {})).isNotZero();
  }

  /** The first attempt's delete is held up until a second attempt has finished the commit. */
  private void deleteLate() throws Exception {
    store.honoursConditions = false;
    store.objects.put("out/part-00007", CONTENT);
    FileStore expiring = new S3Files(Duration.ofSeconds(2));
    Claims claims = new Claims(expiring, new Claims.Known(Map.of(), List.of()), _ -> {});
    long claim = claims.acquire("s3://bucket/out", true, "job", 1, _ -> {});
    OutputDirectory output = new OutputDirectory(expiring, "s3://bucket/out", claim);
    var publication =
        output.prepare(Map.of("part-00000", output.stage("part-00000", CONTENT, 1)), true, 1);
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    store.fault =
        (operation, request) ->
            operation == Operation.DELETE
                && request.getRequestURI().getPath().endsWith("/part-00007")
                && held.complete(true)
                && released.join();
    FutureTask<Boolean> deposed =
        new FutureTask<>(
            () -> {
              output.publish(publication);
              return true;
            });
    Thread thread = Thread.ofPlatform().start(deposed);
    held.join();

    output.publish(publication);
    assertThat(store.objects).containsKey("out/part-00000").doesNotContainKey("out/part-00007");
    store.objects.put("out/part-00007", CONTENT);
    released.complete(false);
    thread.join();
  }

  @Test
  void settingsOfHadoopNameTheStoreAndABucketsOwnGoFirst() throws IOException {
    Configuration site = new Configuration(false);
    site.set("fs.s3a.access.key", "site");
    site.set("fs.s3a.secret.key", "secret");
    assertThat(SiteSettings.of(site, "crawl")).isEmpty();

    site.set("fs.s3a.endpoint", "127.0.0.1:9000");
    site.set("fs.s3a.bucket.crawl.connection.ssl.enabled", "false");
    site.set("fs.s3a.bucket.crawl.access.key", "own");

    SiteSettings own = SiteSettings.of(site, "crawl").orElseThrow();
    assertThat(own.endpoint()).hasToString("http://127.0.0.1:9000");
    assertThat(own.keys().orElseThrow().accessKeyId()).isEqualTo("own");
    assertThat(SiteSettings.of(site, "other").orElseThrow().endpoint())
        .hasToString("https://127.0.0.1:9000");
  }

  @Test
  void requestsAreUnsignedOnlyIfThereNeverWereCredentials() {
    AtomicBoolean present = new AtomicBoolean(false);
    AwsCredentialsProvider usual =
        () -> {
          if (!present.get()) {
            throw SdkClientException.create("none");
          }
          return AwsBasicCredentials.create("key", "secret");
        };
    assertThat(new CredentialsIfAny(usual).resolveCredentials().accessKeyId()).isNull();

    present.set(true);
    CredentialsIfAny credentials = new CredentialsIfAny(usual);
    assertThat(credentials.resolveCredentials().accessKeyId()).isEqualTo("key");
    present.set(false);
    assertThatThrownBy(credentials::resolveCredentials).hasMessage("none");
  }

  @Test
  void partsArriveInTheirOrderAndOneThatFailsLeavesNoObject() throws IOException {
    byte[] large = new byte[(50 << 20) + 1];
    new SplittableRandom(1).nextBytes(large);
    files.write("s3://bucket/large", large);
    assertThat(Arrays.equals(store.objects.get("large"), large)).isTrue();

    store.fault =
        (_, request) -> {
          boolean second = request.getRequestURI().toString().contains("partNumber=2");
          if (second) {
            answer(request, 403, "");
          }
          return second;
        };
    assertThatIOException().isThrownBy(() -> files.write("s3://bucket/other", large));
    assertThat(store.objects).doesNotContainKey("other");
  }

  @Test
  void splitIsReadByOneRequestWhichFailsForAnotherVersion() throws IOException {
    store.objects.put("directory/file", "1 2\n".getBytes(UTF_8));
    EdgeReader reader = Storage.links(files);
    Split split = reader.split("s3://bucket/directory", 100).getFirst();
    List<Operation> requests = new CopyOnWriteArrayList<>();
    List<Long> targets = new ArrayList<>();
    EdgeReader.Sink sink = (_, found, _, _) -> targets.add(found[0]);
    store.fault = (operation, _) -> !requests.add(operation);

    var _ = reader.read(split, EdgeReader.Columns.LINKS, sink);
    assertThat(targets).containsExactly(2L);
    assertThat(requests).containsExactly(Operation.GET);

    store.fault =
        (operation, request) -> {
          request.getResponseHeaders().set("ETag", "\"other\"");
          request.getResponseHeaders().set("Content-Length", "4");
          // As a store that ignores If-Match answers.
          answer(request, 200, operation == Operation.HEAD ? "" : "3 4\n");
          return true;
        };
    assertThatThrownBy(() -> reader.read(split, EdgeReader.Columns.LINKS, sink))
        .hasMessageContaining("the input changed");
    assertThat(targets).containsExactly(2L);
  }

  private static HttpHandler truncatedPage(String token) {
    String page =
        "<ListBucketResult><IsTruncated>true</IsTruncated>%s</ListBucketResult>".formatted(token);
    return request -> answer(request, 200, page);
  }

  private void once(Operation operation, HttpHandler instead) {
    fail(operation, instead, /* again= */ false);
  }

  private void always(Operation operation, HttpHandler instead) {
    fail(operation, instead, /* again= */ true);
  }

  private void fail(Operation failing, HttpHandler instead, boolean again) {
    AtomicBoolean armed = new AtomicBoolean(true);
    store.fault =
        (operation, request) -> {
          if (operation != failing || !armed.getAndSet(again)) {
            return false;
          }
          instead.handle(request);
          return true;
        };
  }
}
