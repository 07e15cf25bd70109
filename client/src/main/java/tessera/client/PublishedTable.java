package tessera.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * A published table by its name. Each call reads a version that was the latest at some moment
 * during the call, so it sees any job that was done before it began. If there is no such table, it
 * fails with {@link RequestException.Reason#BAD_REQUEST}.
 */
public final class PublishedTable extends TableLookups {
  private final ProtocolClient client;
  private final String name;

  /** The version that was seen last. A lookup in it is refused if it is no longer the latest. */
  private volatile @Nullable TableSnapshot known;

  PublishedTable(ProtocolClient client, String name) {
    super(client.timeout);
    this.client = client;
    this.name = name;
  }

  /** The latest version, for several calls that must agree. It waits for the answer. */
  public TableSnapshot snapshot() {
    return Client.await(describe());
  }

  /**
   * Runs a read on the latest version. If that is replaced and then removed before the read ends,
   * the read runs again on the new one.
   */
  public <T> T readLatest(Function<TableSnapshot, T> read) {
    while (true) {
      try {
        return read.apply(snapshot());
      } catch (RequestException e) {
        if (!e.isVersionGone()) {
          throw e;
        }
      }
    }
  }

  @Override
  public List<Row> top(int count) {
    return readLatest(version -> version.top(count));
  }

  @Override
  CompletableFuture<List<Optional<Row>>> lookUp(List<?> keys) {
    TableSnapshot version = known;
    return version == null
        ? describeAndLookUp(keys)
        : orAgain(version.lookUp(keys, /* latestOnly= */ true), keys);
  }

  private CompletableFuture<List<Optional<Row>>> describeAndLookUp(List<?> keys) {
    return orAgain(describe().thenCompose(version -> version.lookUp(keys)), keys);
  }

  private CompletableFuture<List<Optional<Row>>> orAgain(
      CompletableFuture<List<Optional<Row>>> rows, List<?> keys) {
    return rows.exceptionallyCompose(
        thrown ->
            causeOf(thrown) instanceof RequestException e && e.isVersionGone()
                ? describeAndLookUp(keys)
                : CompletableFuture.failedFuture(thrown));
  }

  private CompletableFuture<TableSnapshot> describe() {
    return client.send(new Request.DescribeTable(name)).thenApply(this::remember);
  }

  private TableSnapshot remember(Reply described) {
    TableSnapshot version = new TableSnapshot(client, ((Reply.Tables) described).tables().get(0));
    known = version;
    return version;
  }
}
