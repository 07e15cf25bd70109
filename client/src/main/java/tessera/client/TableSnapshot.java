package tessera.client;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.client.RequestException.Reason;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Request.ReadSegment;
import tessera.protocol.TableInfo;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.KeyList;
import tessera.protocol.rows.TopRows;

/**
 * One version of a published table. Once the table no longer keeps it, it stays readable for as
 * long as it is read every 30 seconds, up to an hour. After that, calls fail with {@link
 * RequestException#isVersionGone}.
 */
public final class TableSnapshot extends TableLookups {
  private static final int SEGMENTS_AHEAD = 4;

  private final ProtocolClient client;
  final TableInfo info;

  TableSnapshot(ProtocolClient client, TableInfo info) {
    super(client.timeout);
    this.client = client;
    this.info = info;
  }

  /** Greater for each later publication or promotion. */
  public long version() {
    return info.version();
  }

  /** The types of the key and of the other columns; empty if there are no rows. */
  public List<Row.Type> columns() {
    return info.columns();
  }

  /** As the job declared them, or else "id", "value", "value2" and so on. */
  public List<String> columnNames() {
    return info.columnNames();
  }

  /** Whether the last column is a list, which {@link Row#getList} reads. */
  public boolean endsInList() {
    return info.endsInList();
  }

  /** The name of the credentials that own the table, or empty. */
  public String owner() {
    return info.owner();
  }

  /** The name of the job that published these rows. */
  public String job() {
    return info.job();
  }

  /** When it did so; empty if that was before release 0.2.0. */
  public Optional<Instant> published() {
    return info.published();
  }

  public long rows() {
    return info.rows();
  }

  /** Into how many parts {@link #scanShard} divides the rows. */
  public int shards() {
    return info.shards().size();
  }

  /** The files that the job's program added to its output, such as k-means' centroids, by name. */
  public Map<String, byte[]> files() {
    Request read = new Request.ReadTableFiles(info.version(), info.fingerprint());
    return ((Reply.Files) Client.await(ask(read))).files();
  }

  /** Visits every row once, in no useful order, on the calling thread. */
  public void scan(Consumer<? super Row> visitor) {
    for (int shard = 0; shard < shards(); shard++) {
      scanShard(shard, visitor);
    }
  }

  /** The same for one of the {@link #shards}, so that a scan can be split up. */
  public void scanShard(int shard, Consumer<? super Row> visitor) {

    List<ReadSegment> reads = new ArrayList<>();
    for (int segment = 0; segment < info.shards().get(shard).segments(); segment++) {
      reads.add(new ReadSegment(info, shard, segment, Integer.MAX_VALUE));
    }
    readSegments(
        reads, (read, bytes) -> EncodedRow.forEach(info.columns(), bytes, visitor::accept));
  }

  @Override
  public List<Row> top(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("cannot take the top " + count);
    }
    Optional<List<EncodedRow>> stored =
        count == 0 ? Optional.of(List.of()) : topFromStoredRows(count);
    if (stored.isPresent()) {
      return List.copyOf(stored.get());
    }
    TopRows top = new TopRows(count);
    scan(row -> top.offer((EncodedRow) row));
    return List.copyOf(top.rows());
  }

  /**
   * Each shard repeats its greatest rows. They are enough unless a shard's next might count too.
   */
  private Optional<List<EncodedRow>> topFromStoredRows(int count) {
    List<ReadSegment> reads = new ArrayList<>();
    for (int shard = 0; shard < shards(); shard++) {
      reads.add(new ReadSegment(info, shard, ReadSegment.TOP, count));
    }
    TopRows top = new TopRows(count);
    List<EncodedRow> lastOfIncomplete = new ArrayList<>();
    readSegments(
        reads,
        (read, bytes) -> {
          List<EncodedRow> rows = new ArrayList<>();
          EncodedRow.forEach(info.columns(), bytes, rows::add);
          rows.forEach(top::offer);
          if (rows.size() < info.shards().get(read.shard()).rows()) {
            lastOfIncomplete.add(rows.get(rows.size() - 1));
          }
        });
    List<EncodedRow> rows = top.rows();
    Predicate<EncodedRow> nextMayCount =
        last -> rows.size() < count || EncodedRow.compareForTop(rows.get(count - 1), last) > 0;
    return lastOfIncomplete.stream().anyMatch(nextMayCount) ? Optional.empty() : Optional.of(rows);
  }

  private void readSegments(List<ReadSegment> reads, BiConsumer<ReadSegment, byte[]> visitor) {
    Queue<CompletableFuture<Reply>> asked = new ArrayDeque<>();
    for (int done = 0; done < reads.size(); done++) {
      while (asked.size() < SEGMENTS_AHEAD && done + asked.size() < reads.size()) {
        asked.add(ask(reads.get(done + asked.size())));
      }
      visitor.accept(reads.get(done), ((Reply.Rows) Client.await(asked.remove())).bytes());
    }
  }

  @Override
  CompletableFuture<List<Optional<Row>>> lookUp(List<?> keys) {
    return lookUp(keys, /* latestOnly= */ false);
  }

  /**
   * A large batch takes several requests, one after another. Only the first asks for the latest.
   */
  CompletableFuture<List<Optional<Row>>> lookUp(List<?> keys, boolean latestOnly) {
    CompletableFuture<List<Optional<Row>>> all =
        CompletableFuture.completedFuture(new ArrayList<>(keys.size()));
    List<KeyList> parts = KeyList.split(info, keys);
    for (int part = 0; part < parts.size(); part++) {
      KeyList some = parts.get(part);
      Request request = some.request(latestOnly && part == 0);
      all = all.thenCompose(rows -> ask(request).thenApply(reply -> append(rows, some, reply)));
    }
    return all;
  }

  private static List<Optional<Row>> append(List<Optional<Row>> rows, KeyList keys, Reply reply) {
    rows.addAll(keys.rows(((Reply.Rows) reply).bytes()));
    return rows;
  }

  private CompletableFuture<Reply> ask(Request request) {
    return client.send(request).handle(this::check);
  }

  private Reply check(Reply reply, @Nullable Throwable thrown) {
    Throwable cause = thrown == null ? null : causeOf(thrown);
    if (cause instanceof RequestException e && e.reason() == Reason.OUTCOME_UNKNOWN) {
      // A read changes nothing, so it has no unknown outcome.
      String advice =
          "; \"table list\" shows whether " + info.name() + " has copies on live workers";
      throw new RequestException(Reason.UNREACHABLE, e.getMessage() + advice);
    } else if (cause != null) {
      throw new CompletionException(cause);
    } else if (reply instanceof Reply.VersionGone) {
      throw RequestException.versionGone(info.name(), info.version());
    }
    return reply;
  }
}
