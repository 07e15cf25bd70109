package tessera.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;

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
   * A version that is kept, by any number that it has had. For another, it fails with {@link
   * RequestException#isVersionGone}.
   */
  public TableSnapshot snapshot(long version) {
    Reply reply = Client.await(client.send(new Request.DescribeVersion(name, version)));
    if (reply instanceof Reply.VersionGone) {
      throw RequestException.versionGone(name, version);
    }
    return snapshots(reply).get(0);
  }

  /** The live version, and then the others that are kept, from the greatest number down. */
  public List<TableSnapshot> versions() {
    return snapshots(Client.await(client.send(new Request.ListVersions(name))));
  }

  /**
   * Makes the rows that were live before the present ones live again, under a higher version, and
   * returns that once it is durable. Another call goes further back. It needs the role submit.
   */
  public TableSnapshot rollback() {
    return promote(Optional.empty());
  }

  /** As {@link #rollback}, to any of the {@link #versions}. */
  public TableSnapshot promote(long version) {
    return promote(Optional.of(version));
  }

  private TableSnapshot promote(Optional<Long> version) {
    Request request = new Request.PromoteVersion(name, snapshot().version(), version);
    return remember(Client.await(client.send(request)));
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

  private List<TableSnapshot> snapshots(Reply described) {
    List<TableInfo> versions = ((Reply.Tables) described).tables();
    return versions.stream().map(info -> new TableSnapshot(client, info)).toList();
  }

  private TableSnapshot remember(Reply described) {
    TableSnapshot version = snapshots(described).get(0);
    known = version;
    return version;
  }
}
