package tessera.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.utils.Md5Utils;

/** One bucket in memory, at which this JVM's client points. A fault may answer in its place. */
final class FakeS3 {
  static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";
  static final FakeS3 INSTANCE = new FakeS3();

  enum Operation {
    LIST,
    COPY,
    START,
    COMPLETE,
    PUT,
    HEAD,
    GET,
    DELETE
  }

  interface Fault {
    /** Whether it has answered the request. */
    boolean answers(Operation operation, HttpExchange request) throws IOException;
  }

  final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();

  /** The last part of each upload that has not ended, by the upload's id. */
  final Map<String, byte[]> uploads = new ConcurrentSkipListMap<>();

  /** The parts of all uploads, by the upload's id and the part's number. */
  private final Map<String, byte[]> parts = new ConcurrentSkipListMap<>();

  volatile boolean honoursConditions = true;
  volatile boolean honoursExpiry = true;
  volatile Fault fault = (_, _) -> false;

  private FakeS3() {
    try {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", this::serve);
      server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
      server.start();
      System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + server.getAddress().getPort());
      System.setProperty("aws.accessKeyId", "tester");
      System.setProperty("aws.secretAccessKey", "secret");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void answer(HttpExchange request, int status, String body) throws IOException {
    answer(request, status, body.getBytes(UTF_8));
  }

  static void answer(HttpExchange request, int status, byte[] body) throws IOException {
    request.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    request.getResponseBody().write(body);
    request.close();
  }

  private void serve(HttpExchange request) throws IOException {
    byte[] body = request.getRequestBody().readAllBytes();
    Map<String, String> query = new HashMap<>();
    for (String pair : Objects.toString(request.getRequestURI().getRawQuery(), "").split("&", -1)) {
      String[] parts = (pair + "=").split("=", -1);
      query.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
    }
    String key = request.getRequestURI().getPath().replaceFirst("/bucket/?", "");
    String source = request.getRequestHeaders().getFirst("x-amz-copy-source");
    Operation operation = operationOf(request.getRequestMethod(), query, source != null);
    if (fault.answers(operation, request)) {
      return;
    } else if (operation == Operation.GET && query.containsKey("uploads")) {
      answer(request, 200, "<Result><IsTruncated>false</IsTruncated></Result>");
      return;
    } else if (honoursExpiry && hasExpired(query)) {
      answer(request, 403, "<Error><Code>AccessDenied</Code></Error>");
      return;
    }
    byte[] found = objects.get(source == null ? key : source.replaceFirst("/?bucket/", ""));
    String upload = query.get("uploadId");
    if ((upload != null && !uploads.containsKey(upload))
        || (found == null
            && Set.of(Operation.COPY, Operation.HEAD, Operation.GET).contains(operation))) {
      answer(request, 404, operation == Operation.HEAD ? "" : NO_SUCH_KEY);
      return;
    }
    request.getResponseHeaders().set("ETag", "\"tag\"");
    switch (operation) {
      case LIST ->
          answer(request, 200, listing(query.get("prefix"), query.containsKey("delimiter")));
      case COPY -> {
        objects.put(key, found);
        answer(request, 200, "<CopyObjectResult><ETag>tag</ETag></CopyObjectResult>");
      }
      case START -> {
        String id = UUID.randomUUID().toString();
        uploads.put(id, new byte[0]);
        answer(request, 200, "<Result><UploadId>" + id + "</UploadId></Result>");
      }
      case COMPLETE -> {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        Matcher part = Pattern.compile("<PartNumber>(\\d+)").matcher(new String(body, UTF_8));
        while (part.find()) {
          whole.writeBytes(parts.remove(upload + "/" + part.group(1)));
        }
        uploads.remove(upload);
        objects.put(key, whole.toByteArray());
        answer(request, 200, "<Result><ETag>tag</ETag></Result>");
      }
      case PUT -> {
        String md5 = request.getRequestHeaders().getFirst("Content-MD5");
        if (!Md5Utils.md5AsBase64(body).equals(md5)) {
          answer(request, 400, "<Error><Code>BadDigest</Code></Error>");
          return;
        }
        if (upload != null) {
          parts.put(upload + "/" + query.get("partNumber"), body);
        }
        (upload == null ? objects : uploads).put(upload == null ? key : upload, body);
        answer(request, 200, "");
      }
      case HEAD -> {
        request.getResponseHeaders().set("Content-Length", String.valueOf(found.length));
        answer(request, 200, "");
      }
      case GET -> {
        String[] range = request.getRequestHeaders().getFirst("Range").split("[=-]", -1);
        int end = Integer.parseInt(range[2]) + 1;
        answer(request, 206, Arrays.copyOfRange(found, Integer.parseInt(range[1]), end));
      }
      case DELETE -> {
        String condition = request.getRequestHeaders().getFirst("If-Match");
        if (honoursConditions && condition != null && !condition.contains("tag")) {
          answer(request, 412, "<Error><Code>PreconditionFailed</Code></Error>");
          return;
        }
        (upload == null ? objects : uploads).remove(upload == null ? key : upload);
        answer(request, 204, "");
      }
    }
  }

  private static boolean hasExpired(Map<String, String> query) {
    String seconds = query.get("X-Amz-Expires");
    return seconds != null
        && OffsetDateTime.parse(
                query.get("X-Amz-Date"), DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX"))
            .toInstant()
            .plusSeconds(Long.parseLong(seconds))
            .isBefore(Instant.now());
  }

  private static Operation operationOf(String method, Map<String, String> query, boolean copies) {
    if (query.containsKey("list-type")) {
      return Operation.LIST;
    }
    if (method.equals("POST")) {
      return query.containsKey("uploadId") ? Operation.COMPLETE : Operation.START;
    }
    return copies ? Operation.COPY : Operation.valueOf(method);
  }

  private String listing(String prefix, boolean byDirectory) {
    Set<String> found = new LinkedHashSet<>();
    objects.forEach(
        (key, bytes) -> {
          int slash = byDirectory ? key.indexOf('/', prefix.length()) : -1;
          if (key.startsWith(prefix)) {
            found.add(
                slash < 0
                    ? "<Contents><Key>%s</Key><Size>%d</Size><ETag>tag</ETag></Contents>"
                        .formatted(URLEncoder.encode(key, UTF_8), bytes.length)
                    : "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                        .formatted(URLEncoder.encode(key.substring(0, slash + 1), UTF_8)));
          }
        });
    return "<ListBucketResult><EncodingType>url</EncodingType>"
        + String.join("", found)
        + "</ListBucketResult>";
  }
}
