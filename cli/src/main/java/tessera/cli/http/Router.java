package tessera.cli.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.cli.http.HttpRoute.HEAVY;
import static tessera.cli.http.HttpRoute.LIGHT;
import static tessera.protocol.Role.READ;
import static tessera.protocol.Role.SUBMIT;
import static tessera.protocol.Role.UPDATE;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.cli.command.Json;
import tessera.cli.http.ApiException.Code;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.core.task.FairQuota;
import tessera.net.cluster.Credentials;
import tessera.protocol.Failure;
import tessera.protocol.Identity;

/** Checks one client's requests against its certificate and its quota, and runs them. */
record Router(
    ProtocolClient leader,
    Identity peer,
    Credentials credentials,
    FairQuota openRequests,
    Names names)
    implements HttpConnection.Handler {
  static final List<HttpRoute> ROUTES =
      List.of(
          new HttpRoute("GET", "/v1/status", READ, HEAVY, JobEndpoints::status),
          new HttpRoute("GET", "/v1/revoked", READ, LIGHT, Router::revoked),
          new HttpRoute("GET", "/v1/jobs", READ, LIGHT, JobEndpoints::list),
          new HttpRoute("GET", "/v1/jobs/*", READ, LIGHT, JobEndpoints::describe),
          new HttpRoute("PUT", "/v1/jobs/*", SUBMIT, HEAVY, JobEndpoints::submit),
          new HttpRoute("GET", "/v1/jobs/*/submission", SUBMIT, HEAVY, JobEndpoints::submission),
          new HttpRoute("GET", "/v1/jobs/*/submissions", SUBMIT, LIGHT, JobEndpoints::submissions),
          new HttpRoute("GET", "/v1/jobs/*/events", READ, LIGHT, JobEndpoints::events, "after"),
          new HttpRoute("POST", "/v1/jobs/*/cancel", SUBMIT, LIGHT, JobEndpoints::cancel),
          new HttpRoute("POST", "/v1/jobs/*/resume", SUBMIT, LIGHT, JobEndpoints::resume),
          new HttpRoute(
              "GET",
              "/v1/jobs/*/tables/*/keys/*",
              READ,
              LIGHT,
              ServedTableEndpoints::get,
              "submission"),
          new HttpRoute(
              "GET",
              "/v1/jobs/*/tables/*/stamp",
              READ,
              LIGHT,
              ServedTableEndpoints::stamp,
              "submission"),
          new HttpRoute(
              "POST",
              "/v1/jobs/*/tables/*/updates",
              UPDATE,
              LIGHT,
              ServedTableEndpoints::update,
              "submission"),
          new HttpRoute("GET", "/v1/graphs", READ, LIGHT, GraphEndpoints::list),
          new HttpRoute("GET", "/v1/graphs/*", READ, LIGHT, GraphEndpoints::describe),
          new HttpRoute(
              "GET", "/v1/graphs/*/vertices/*", READ, HEAVY, GraphEndpoints::vertex, "links"),
          new HttpRoute(
              "DELETE", "/v1/graphs/*", SUBMIT, LIGHT, GraphEndpoints::drop, "version", "columns"),
          new HttpRoute("GET", "/v1/tables", READ, LIGHT, PublishedTableEndpoints::list),
          new HttpRoute(
              "GET",
              "/v1/tables/*",
              READ,
              LIGHT,
              PublishedTableEndpoints::describe,
              "version",
              "fingerprint"),
          new HttpRoute(
              "GET", "/v1/tables/*/versions", READ, LIGHT, PublishedTableEndpoints::versions),
          new HttpRoute(
              "POST", "/v1/tables/*/rollback", SUBMIT, LIGHT, PublishedTableEndpoints::rollBack),
          new HttpRoute(
              "POST", "/v1/tables/*/promote", SUBMIT, LIGHT, PublishedTableEndpoints::promote),
          new HttpRoute(
              "GET",
              "/v1/tables/*/arrow",
              READ,
              HEAVY,
              List.of("version", "fingerprint", "shard", "segment"),
              PublishedTableEndpoints::arrow),
          new HttpRoute(
              "GET",
              "/v1/tables/*/parquet",
              READ,
              HEAVY,
              List.of("version", "fingerprint", "shard", "segment"),
              PublishedTableEndpoints::parquet),
          new HttpRoute(
              "DELETE", "/v1/tables/*", SUBMIT, LIGHT, PublishedTableEndpoints::drop, "version"),
          new HttpRoute(
              "GET",
              "/v1/tables/*/keys/*",
              READ,
              LIGHT,
              PublishedTableEndpoints::get,
              "version",
              "fingerprint"),
          new HttpRoute(
              "POST",
              "/v1/tables/*/lookup",
              READ,
              HEAVY,
              PublishedTableEndpoints::lookUp,
              "version",
              "fingerprint"),
          new HttpRoute(
              "GET",
              "/v1/tables/*/top",
              READ,
              HEAVY,
              PublishedTableEndpoints::top,
              "count",
              "version",
              "fingerprint"),
          new HttpRoute(
              "GET",
              "/v1/tables/*/rows",
              READ,
              HEAVY,
              PublishedTableEndpoints::scan,
              "version",
              "fingerprint",
              "columns",
              "shard",
              "segment",
              "top"));

  private static final Set<String> WITH_BODY =
      Set.of(
          "PUT /v1/jobs/*",
          "POST /v1/jobs/*/cancel",
          "POST /v1/jobs/*/resume",
          "POST /v1/jobs/*/tables/*/updates",
          "POST /v1/tables/*/rollback",
          "POST /v1/tables/*/promote",
          "POST /v1/tables/*/lookup");

  /** Each so many bytes of a body add one to the request's cost: parsing it takes memory. */
  private static final int BYTES_PER_COST = 64 << 10;

  @Override
  public HttpReply answer(HttpRequest head, byte[] body) {
    HttpReply reply = reply(head, body);
    names.answered();
    // The list only grows, so its length tells a client when to ask for it again.
    return reply.with("Tessera-Revoked", String.valueOf(credentials.revoked().size()));
  }

  private HttpReply reply(HttpRequest head, byte[] body) {
    try {
      return route(head.method().name(), new QueryStringDecoder(head.uri()), body);
    } catch (ApiException e) {
      return e.toResponse();
    } catch (RequestException e) {
      return ApiException.of(e).toResponse();
    } catch (Failure.Expected e) {
      return new ApiException(Code.REFUSED, String.valueOf(e.getMessage())).toResponse();
    } catch (BadInputException | IllegalArgumentException e) {
      return ApiException.badRequest(String.valueOf(e.getMessage())).toResponse();
    }
  }

  /** Each request to the leader has a time limit, and a {@code top} may need any number of them. */
  @Override
  public boolean endsByItself() {
    return true;
  }

  private HttpReply route(String method, QueryStringDecoder uri, byte[] body) {
    if (credentials.hasLapsed(peer)) {
      throw new ApiException(Code.UNAUTHORIZED, "these credentials have expired or were revoked");
    }
    // Split before decoding, because a key may contain an encoded slash.
    List<String> path = Stream.of(uri.rawPath().split("/", -1)).map(Router::decode).toList();
    HttpRoute route = find(method, path);
    if (!peer.role().includes(route.role())) {
      throw new ApiException(
          Code.FORBIDDEN,
          "permission denied: this needs the role %s, and these credentials have the role %s"
              .formatted(route.role().label(), peer.role().label()));
    }
    route.check(uri.parameters());
    int cost = route.cost() + body.length / BYTES_PER_COST;
    if (!openRequests.tryAcquire(peer.serial(), cost)) {
      throw new ApiException(Code.BUSY, "these credentials have too many requests in progress");
    }
    try {
      if (body.length > 0 && !WITH_BODY.contains(route.method() + " " + route.pattern())) {
        // Only an empty object will do: a drop that ignored a version would take the latest.
        var _ = JsonBody.parse(body);
      }
      ApiRequest request =
          new ApiRequest(
              isForAnyOwner(uri) ? leader.anyOwner() : leader,
              credentials.revoked(),
              names,
              route.match(path).orElseThrow(),
              uri.parameters(),
              body);
      return route.action().apply(request);
    } finally {
      openRequests.release(peer.serial(), cost);
    }
  }

  private static boolean isForAnyOwner(QueryStringDecoder uri) {
    String given = uri.parameters().getOrDefault(HttpRoute.ANY_OWNER, List.of("false")).getFirst();
    if (!given.matches("true|false")) {
      throw ApiException.badRequest(HttpRoute.ANY_OWNER + " must be true or false");
    }
    return given.equals("true");
  }

  /** What this controller knows, so that it needs no leader. */
  private static Json revoked(ApiRequest request) {
    return new Json()
        .put("serials", request.revoked().all().stream().map(HexFormat.of()::toHexDigits).toList());
  }

  /** Each character of a request line stands for one byte. */
  private static String decode(String segment) {
    byte[] bytes = URLDecoder.decode(segment.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw ApiException.badRequest("the path is not UTF-8, at " + segment);
    }
  }

  private static HttpRoute find(String method, List<String> path) {
    List<HttpRoute> matching =
        ROUTES.stream().filter(route -> route.match(path).isPresent()).toList();
    if (matching.isEmpty()) {
      throw new ApiException(Code.NOT_FOUND, "there is no such endpoint; see docs/http-api.md");
    }
    List<String> methods = matching.stream().map(HttpRoute::method).toList();
    if (!methods.contains(method)) {
      throw new ApiException(Code.METHOD_NOT_ALLOWED, "this path takes " + methods);
    }
    return matching.get(methods.indexOf(method));
  }
}
