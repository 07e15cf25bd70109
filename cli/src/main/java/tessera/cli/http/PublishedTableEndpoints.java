package tessera.cli.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.cli.command.Json;
import tessera.cli.operate.StatusJson;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.PublishedTable;
import tessera.client.TableSnapshot;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.EncodedRow;

/** Reads of published tables. Every response comes from one version. */
final class PublishedTableEndpoints {
  private static final int MAX_ROWS = 10_000;
  private static final long MAX_ROW_BYTES = 8 << 20;

  private PublishedTableEndpoints() {}

  static Json list(ApiRequest request) {
    return StatusJson.tables(request.leader().publishedTables());
  }

  static Json describe(ApiRequest request) {
    TableInfo table = ProtocolClient.infoOf(table(request).snapshot());
    return StatusJson.table(table)
        .put("fingerprint", String.valueOf(table.fingerprint()))
        .put("segments", table.shards().stream().map(TableInfo.Shard::segments).toList());
  }

  static Json drop(ApiRequest request) {
    long version =
        request.parameter("version").isPresent()
            ? request.number("version", 0)
            : table(request).snapshot().version();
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
    // Keys are counted at their average size, since the greatest is not recorded.
    long averageBytes = table.rows() == 0 ? 0 : table.bytes() / Math.max(MAX_ROWS, table.rows());
    checkSize(count, Math.max(table.maxValueBytes(), averageBytes));
    return version.top((int) count).stream().map(PublishedTableEndpoints::values).toList();
  }

  /**
   * One segment of one shard. The caller passes on what {@link #describe} said of the version,
   * because a version that has been replaced can still be read, but no longer described.
   */
  static Json scan(ApiRequest request) {
    List<Row.Type> columns =
        Stream.of(request.required("columns").toUpperCase(Locale.ROOT).split(",", -1))
            .map(Row.Type::valueOf)
            .toList();
    int segment = Integer.parseInt(request.required("segment"));
    if (segment < 0) {
      throw ApiException.badRequest("the table has no such segment");
    }
    long version = ApiRequest.parseLong("version", request.required("version"));
    int shard = Integer.parseInt(request.required("shard"));
    Optional<Long> fingerprint =
        request.parameter("fingerprint").map(text -> ApiRequest.parseLong("fingerprint", text));
    Request read =
        new Request.ReadSegment(version, fingerprint, columns, shard, segment, Integer.MAX_VALUE);
    if (!(Client.await(request.leader().send(read)) instanceof Reply.Rows(byte[] encoded))) {
      throw new ApiException(
          ApiException.Code.VERSION_GONE, "this version has been replaced or dropped; start again");
    }
    List<List<Object>> rows = new ArrayList<>();
    EncodedRow.forEach(columns, encoded, row -> rows.add(values(row)));
    return new Json().put("rows", rows);
  }

  private static void checkSize(long rows, long bytesEach) {
    long most = Math.min(MAX_ROWS, MAX_ROW_BYTES / Math.max(1, bytesEach));
    if (rows < 0 || rows > most) {
      throw ApiException.badRequest(
          "one request can read 0 to " + most + " rows of this table, not " + rows);
    }
  }

  private static PublishedTable table(ApiRequest request) {
    return request.leader().published(request.name());
  }

  /** Describes the latest version, with one more member that is read from it. */
  private static Json read(
      ApiRequest request, String member, Function<TableSnapshot, @Nullable Object> reader) {
    return table(request)
        .readLatest(version -> heading(version).put(member, reader.apply(version)));
  }

  private static Json heading(TableSnapshot version) {
    return new Json().put("version", version.version()).put("columns", version.columns());
  }

  private static @Nullable List<Object> valuesOrNull(Optional<Row> row) {
    return row.map(PublishedTableEndpoints::values).orElse(null);
  }

  private static List<Object> values(Row row) {
    return IntStream.range(0, row.size()).mapToObj(row::get).toList();
  }
}
