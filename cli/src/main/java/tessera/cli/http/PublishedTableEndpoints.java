package tessera.cli.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.cli.command.Json;
import tessera.cli.status.StatusJson;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.PublishedTable;
import tessera.client.TableSnapshot;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TopRows;

/** Reads of published tables. Every response comes from one version. */
final class PublishedTableEndpoints {
  private static final int MAX_ROWS = 10_000;
  private static final long MAX_ROW_BYTES = 8 << 20;

  private PublishedTableEndpoints() {}

  static Json list(ApiRequest request) {
    return StatusJson.tables(request.leader().publishedTables());
  }

  static Json describe(ApiRequest request) {
    return describe(ProtocolClient.infoOf(named(request).orElseGet(table(request)::snapshot)));
  }

  private static Json describe(TableInfo table) {
    return StatusJson.table(table)
        .put("fingerprint", String.valueOf(table.fingerprint()))
        .put("most_rows", mostRows(rowBytes(table)))
        .put("segments", table.shards().stream().map(TableInfo.Shard::segments).toList())
        .put(
            "parquet_segments",
            table.hasParquetCopy()
                ? table.shards().stream().map(TableInfo.Shard::parquetSegments).toList()
                : List.of());
  }

  static Json versions(ApiRequest request) {
    return StatusJson.versions(table(request).versions());
  }

  static Json rollBack(ApiRequest request) {
    return makeLive(request, JsonBody.parse(request.body(), "from"), Optional.empty());
  }

  static Json promote(ApiRequest request) {
    JsonBody body = JsonBody.parse(request.body(), "from", "version");
    return makeLive(request, body, Optional.of(body.number("version")));
  }

  /** The live version must be named, or the repeat of a rollback would go further back. */
  private static Json makeLive(ApiRequest request, JsonBody body, Optional<Long> version) {
    Request promotion = new Request.PromoteVersion(request.name(), body.number("from"), version);
    return describe(
        ((Reply.Tables) Client.await(request.leader().send(promotion))).tables().getFirst());
  }

  static Json drop(ApiRequest request) {
    long version =
        request.parameter("version").isPresent()
            ? request.number("version", 0)
            : request.names().versionMeantBy(request);
    Client.await(request.leader().send(new Request.DropTable(request.name(), version)));
    return new Json();
  }

  static Json get(ApiRequest request) {
    String key = request.path().get(1);
    return read(request, "row", version -> valuesOrNull(Client.await(version.get(key))));
  }

  static Json lookUp(ApiRequest request) {
    List<String> keys = JsonBody.parse(request.body(), "keys").texts("keys");
    return read(request, "rows", version -> lookUp(version, keys));
  }

  private static List<?> lookUp(TableSnapshot version, List<String> keys) {
    checkSize(keys.size(), ProtocolClient.infoOf(version).maxValueBytes());
    return Client.await(version.getAll(keys)).stream().map(row -> valuesOrNull(row)).toList();
  }

  static Json top(ApiRequest request) {
    long count = request.number("count", 10);
    return read(request, "rows", version -> top(version, count));
  }

  private static List<?> top(TableSnapshot version, long count) {
    TableInfo table = ProtocolClient.infoOf(version);
    checkSize(count, rowBytes(table));
    return version.top((int) count).stream().map(PublishedTableEndpoints::values).toList();
  }

  /** Keys are counted at their average size, since the greatest is not recorded. */
  private static long rowBytes(TableInfo table) {
    long averageBytes = table.rows() == 0 ? 0 : table.bytes() / Math.max(MAX_ROWS, table.rows());
    return Math.max(table.maxValueBytes(), averageBytes);
  }

  /** One segment of one shard, or its {@code top} rows. */
  static Json scan(ApiRequest request) {
    List<Row.Type> columns =
        Stream.of(request.required("columns").toUpperCase(Locale.ROOT).split(",", -1))
            .map(Row.Type::valueOf)
            .toList();
    List<EncodedRow> rows = new ArrayList<>();
    EncodedRow.forEach(
        columns, readSegment(request, required(request), columns, number -> number), rows::add);
    if (request.parameter("top").isPresent()) {
      long count = request.number("top", 0);
      if (count < 0) {
        throw ApiException.badRequest("cannot take the top " + count);
      }
      TopRows top = new TopRows((int) Math.min(count, rows.size()));
      rows.forEach(top::offer);
      rows = top.rows();
    }
    return new Json().put("rows", rows.stream().map(PublishedTableEndpoints::values).toList());
  }

  static HttpReply arrow(ApiRequest request) {
    TableInfo table = required(request);
    byte[] stream =
        ArrowStream.of(table, readSegment(request, table, table.columns(), number -> number));
    return HttpReply.of(200, ArrowStream.CONTENT_TYPE, stream);
  }

  static HttpReply parquet(ApiRequest request) {
    TableInfo table = required(request);
    byte[] file =
        readSegment(
            request, table, table.columns(), number -> Request.ReadSegment.FIRST_PARQUET - number);
    return HttpReply.of(200, "application/vnd.apache.parquet", file);
  }

  private static TableInfo required(ApiRequest request) {
    return ProtocolClient.infoOf(version(request, request.required("version")));
  }

  private static byte[] readSegment(
      ApiRequest request, TableInfo table, List<Row.Type> columns, IntUnaryOperator numbering) {
    int segment = Integer.parseInt(request.required("segment"));
    if (segment < 0) {
      throw ApiException.badRequest("the table has no such segment");
    }
    int shard = Integer.parseInt(request.required("shard"));
    Request read =
        new Request.ReadSegment(
            table.version(),
            Optional.of(table.fingerprint()),
            columns,
            shard,
            numbering.applyAsInt(segment),
            Integer.MAX_VALUE);
    if (Client.await(request.leader().send(read)) instanceof Reply.Rows(byte[] encoded)) {
      return encoded;
    }
    throw versionGone();
  }

  private static Optional<Long> fingerprint(ApiRequest request) {
    return request.parameter("fingerprint").map(text -> ApiRequest.parseLong("fingerprint", text));
  }

  private static ApiException versionGone() {
    return new ApiException(
        ApiException.Code.VERSION_GONE, "this version has been replaced or dropped; start again");
  }

  private static long mostRows(long bytesEach) {
    return Math.min(MAX_ROWS, MAX_ROW_BYTES / Math.max(1, bytesEach));
  }

  private static void checkSize(long rows, long bytesEach) {
    if (rows < 0 || rows > mostRows(bytesEach)) {
      throw ApiException.badRequest(
          "one request can read 0 to " + mostRows(bytesEach) + " rows of this table, not " + rows);
    }
  }

  /** The version that the query names, if it names one. */
  private static Optional<TableSnapshot> named(ApiRequest request) {
    return request
        .parameter("version")
        .or(() -> request.parameter("fingerprint"))
        .map(_ -> version(request, request.required("version")));
  }

  private static TableSnapshot version(ApiRequest request, String number) {
    TableSnapshot version = table(request).snapshot(ApiRequest.parseLong("version", number));
    long actual = ProtocolClient.infoOf(version).fingerprint();
    if (fingerprint(request).orElse(actual) != actual) {
      throw versionGone();
    }
    return version;
  }

  private static PublishedTable table(ApiRequest request) {
    return request.leader().published(request.name());
  }

  /** Describes the named or latest version, with one more member that is read from it. */
  private static Json read(
      ApiRequest request, String member, Function<TableSnapshot, @Nullable Object> reader) {
    Function<TableSnapshot, Json> read =
        version -> heading(version).put(member, reader.apply(version));
    return named(request).map(read).orElseGet(() -> table(request).readLatest(read));
  }

  private static Json heading(TableSnapshot version) {
    return new Json()
        .put("version", version.version())
        .put("columns", version.columns())
        .put("ends_in_list", version.endsInList());
  }

  private static @Nullable List<Object> valuesOrNull(Optional<Row> row) {
    return row.map(PublishedTableEndpoints::values).orElse(null);
  }

  private static List<Object> values(Row row) {
    return row.getList(0);
  }
}
