package tessera.formats.wat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netpreserve.jwarc.WarcMetadata;
import org.netpreserve.jwarc.WarcReader;
import org.netpreserve.jwarc.WarcRecord;
import tessera.formats.compression.Compression;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.OpenSplit;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFormat;
import tessera.formats.records.RecordSink;
import tessera.formats.records.RowFeeder;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;
import tessera.formats.urls.NormalUrls;

/** Reads WAT as a table with a row for each response. All rows belong to the file's first split. */
public final class WatRecords implements RecordFormat {
  private static final Pattern NOFOLLOW = Pattern.compile("(?i)\\b(nofollow|ugc|sponsored)\\b");
  private static final String LINKS = "outlinks";

  private record Link(String target, String rel, String text) {}

  private record Page(
      @Nullable String url, @Nullable String fetched, @Nullable String status, List<Link> links) {}

  private record Column(String name, BiFunction<Page, Integer, @Nullable String> value) {
    Schema.Field field() {
      return new Schema.Field(name, ValueType.TEXT, name.startsWith(LINKS) ? LINKS : "");
    }
  }

  private static final List<Column> COLUMNS =
      List.of(
          new Column("url", (page, _) -> page.url),
          new Column(LINKS, (page, link) -> page.links.get(link).target),
          new Column("fetched", (page, _) -> page.fetched),
          new Column("status", (page, _) -> page.status),
          new Column(LINKS + ".rel", (page, link) -> page.links.get(link).rel),
          new Column(LINKS + ".text", (page, link) -> page.links.get(link).text),
          new Column(
              LINKS + ".nofollow",
              (page, link) -> Boolean.toString(NOFOLLOW.matcher(page.links.get(link).rel).find())));

  private final ObjectMapper json = new ObjectMapper();

  @Override
  public void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    if (input.split.start() > 0) {
      return;
    }
    String location = input.split.location();
    Page[] current = {new Page(null, null, null, List.of())};
    Schema schema =
        new Schema(
            location,
            Schema.Format.PARQUET,
            COLUMNS.stream().map(Column::field).toList(),
            List.of());
    RowFeeder feeder =
        new RowFeeder(
            schema, input, sink, log, column -> new Text(COLUMNS.get(column), () -> current[0]));
    Compression compression =
        Compression.detect(location, input.peekFrom(0).readNBytes(Compression.MAGIC_BYTES));
    try (WarcReader records = new WarcReader(compression.decompress(input.bytesFrom(0)))) {
      long row = 0;
      for (Optional<WarcRecord> next = records.next(); next.isPresent(); next = records.next()) {
        JsonNode envelope =
            next.get() instanceof WarcMetadata metadata
                ? json.readTree(metadata.body().stream().readAllBytes()).path("Envelope")
                : json.missingNode();
        if (envelope.path("WARC-Header-Metadata").path("WARC-Type").asText().equals("response")) {
          current[0] = pageOf(envelope);
          feeder.add(++row);
        }
      }
      feeder.finish();
    } catch (IOException e) {
      throw input.damaged("WAT", e);
    } catch (BadRecordLog.LimitExceeded e) {
      throw e.at(location + ": response " + e.position, List.of(), sink.content().takesOptions());
    }
  }

  /** Only anchors are links, and not images, scripts or forms. */
  private static Page pageOf(JsonNode envelope) {
    JsonNode header = envelope.path("WARC-Header-Metadata");
    JsonNode response = envelope.path("Payload-Metadata").path("HTTP-Response-Metadata");
    JsonNode html = response.path("HTML-Metadata");
    // Wget follows the grammar of WARC 1.0, which has it in angle brackets.
    String url = header.path("WARC-Target-URI").asText().replaceFirst("^<(.*)>$", "$1");
    String base = NormalUrls.baseOf(url, html.path("Head").path("Base").asText(""));
    List<Link> links =
        html.path("Links")
            .valueStream()
            .filter(link -> link.path("path").asText().equals("A@/href") && link.hasNonNull("url"))
            .map(
                link ->
                    new Link(
                        NormalUrls.resolve(base, link.path("url").asText()),
                        link.path("rel").asText(""),
                        link.path("text").asText("")))
            .toList();
    return new Page(
        header.hasNonNull("WARC-Target-URI") ? url : null,
        header.path("WARC-Date").asText(null),
        response.path("Response-Message").path("Status").asText(null),
        links);
  }

  /** A guess, which only an estimate of a job's size uses. */
  @Override
  public double recordsPerByte(OpenSplit input, Optional<RecordSink> sink) {
    return sink.isPresent() ? 0.02 : 0.0002;
  }

  private record Text(Column column, Supplier<Page> page) implements RowFeeder.Cell {
    @Override
    public int length() {
      return page.get().links.size();
    }

    @Override
    public void put(int element, RecordBatch batch, RecordBatch.Column into, int index) {
      String value = column.value.apply(page.get(), element);
      into.missing[index] = value == null;
      into.literal[index] = column.name.equals("fetched") || column.name.equals("status");
      if (value != null) {
        batch.setText(into, index, ByteBuffer.wrap(value.getBytes(UTF_8)));
      }
    }
  }
}
