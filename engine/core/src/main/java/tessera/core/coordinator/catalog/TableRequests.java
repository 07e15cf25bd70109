package tessera.core.coordinator.catalog;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.published.LookupBatch;
import tessera.core.published.ShardClient;
import tessera.core.published.ShardLocation;
import tessera.core.store.Manifest;
import tessera.core.task.TickClock;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.rows.KeyList;

/**
 * Answers requests about published tables. Clients may connect only to controllers, so the leader
 * reads from the workers for them. Runs on the event loop.
 *
 * <p>A read that names its version is right whoever answers it. That a version is the latest is
 * true only if this controller still leads, so such a reply waits for a write to the metadata store
 * that began after the request came, as Raft's ReadIndex does. Requests that come during one such
 * write share the next.
 */
public record TableRequests(
    Catalog catalog,
    Term term,
    TickClock clock,
    FailureDetector failureDetector,
    ShardClient replicas) {

  /** The caller confirms its leadership before it passes on any reply but rows and files. */
  public void answer(Request.OfTables request, Requester who, Consumer<Reply> client) {
    switch (request) {
      case Request.ListTables _ -> client.accept(describe(catalog.latestVersions()));
      case Request.DescribeTable(String name) ->
          client.accept(describe(name, catalog.latest(name).stream()));
      case Request.ListVersions(String name) -> client.accept(describe(name, catalog.kept(name)));
      case Request.IdentifyTable(String name) -> client.accept(catalog.identify(name));
      case Request.DescribeVersion(String name, long number) ->
          client.accept(
              catalog.version(name, number).isPresent()
                  ? describe(catalog.info(number).stream())
                  : new Reply.VersionGone());
      case Request.PromoteVersion promotion -> catalog.promote(promotion, who, client);
      case Request.DropTable(String name, long version) -> catalog.drop(name, version, who, client);
      case Request.Lookup lookup ->
          withVersion(
              lookup.version(),
              Optional.of(lookup.fingerprint()),
              client,
              version -> lookUp(version, lookup, client));
      case Request.ReadSegment read ->
          withVersion(
              read.version(),
              read.fingerprint(),
              client,
              version -> readSegment(version, read, client));
      case Request.ReadTableFiles(long id, long fingerprint) ->
          withVersion(
              id,
              Optional.of(fingerprint),
              client,
              version -> client.accept(new Reply.Files(version.files())));
      case Request.ReadKept read ->
          catalog
              .version(read.version())
              .filter(version -> !version.pieces().isEmpty())
              .filter(version -> version.keptFingerprint == read.fingerprint())
              .ifPresentOrElse(
                  version -> readKept(version, read, client),
                  () -> client.accept(new Reply.VersionGone()));
      case Request.LocateShard(long id, int shard) ->
          client.accept(
              catalog
                  .version(id)
                  .map(version -> located(version, shard))
                  .orElseGet(Reply.VersionGone::new));
      case Request.ReadShard _, Request.ReadRange _, Request.AppendRange _ ->
          client.accept(Reply.badInput("only workers hold copies"));
    }
  }

  private Reply describe(String name, Stream<TableInfo> versions) {
    Reply.Tables reply = describe(versions);
    return reply.tables().isEmpty() ? Reply.badInput(TableInfo.noSuchTable(name)) : reply;
  }

  private Reply.Tables describe(Stream<TableInfo> versions) {
    return new Reply.Tables(
        versions
            .map(TableInfo::version)
            .map(number -> catalog.describe(catalog.version(number).orElseThrow(), number))
            .toList());
  }

  private Reply located(TableVersion version, int shard) {
    ShardLocation location = version.locate(shard, failureDetector);
    return new Reply.Located(Wire.encode(ShardLocation.class, location));
  }

  /** A cluster that was erased gives out the same numbers again, so clients send a fingerprint. */
  private void withVersion(
      long id, Optional<Long> fingerprint, Consumer<Reply> client, Consumer<TableVersion> action) {
    catalog
        .version(id)
        .filter(version -> version.pieces().isEmpty())
        .filter(
            version -> fingerprint.isEmpty() || fingerprint.get() == version.info().fingerprint())
        .ifPresentOrElse(action, () -> client.accept(new Reply.VersionGone()));
  }

  private void lookUp(TableVersion version, Request.Lookup lookup, Consumer<Reply> client) {
    TableInfo table = version.info();
    boolean latest =
        catalog.latest(table.name()).filter(live -> live.version() == lookup.version()).isPresent();
    if (lookup.latestOnly() && !latest) {
      client.accept(new Reply.VersionGone());
      return;
    }
    LookupBatch batch;
    try {
      batch = new LookupBatch(table, lookup.keys());
    } catch (WireException e) {
      client.accept(Reply.badInput("malformed keys: " + e.getMessage()));
      return;
    }
    if (KeyList.replyBytes(table, batch.size()) > lookup.replyBytes()
        || lookup.bytes() > Request.Lookup.MOST_BYTES) {
      client.accept(Reply.badInput("the lookup or its reply is too large; split it"));
      return;
    }
    CompletableFuture<Boolean> leading = new CompletableFuture<>();
    if (lookup.latestOnly()) {
      term.confirm(() -> leading.complete(true));
    } else {
      leading.complete(true);
    }
    replicas.lookUp(
        batch,
        shard -> version.locate(shard, failureDetector),
        reply -> {
          var _ = leading.thenRun(() -> passOn(version, reply, client));
        });
  }

  /** Only reads that succeed keep a retired version, so a client that is stuck on one moves on. */
  private void passOn(TableVersion version, Reply reply, Consumer<Reply> client) {
    if (reply instanceof Reply.Rows) {
      version.usedTick = clock.now();
    }
    client.accept(reply);
  }

  private void readKept(TableVersion version, Request.ReadKept read, Consumer<Reply> client) {
    List<Manifest.Chain> parts = version.manifest().chains();
    if (read.shard() < 0
        || read.shard() >= parts.size()
        || read.offset() < 0
        || read.length() <= 0
        || read.length() > Request.ReadKept.MOST_BYTES
        || read.offset() > KeptPiece.bytesOf(parts.get(read.shard())) - read.length()) {
      client.accept(Reply.badInput("the kept input has no such range"));
      return;
    }
    replicas.readRange(
        version.locate(read.shard(), failureDetector),
        read,
        reply -> passOn(version, reply, client));
  }

  private void readSegment(TableVersion version, Request.ReadSegment read, Consumer<Reply> client) {
    List<TableInfo.Shard> shards = version.info().shards();
    int parquet = Request.ReadSegment.FIRST_PARQUET - read.segment();
    if (read.shard() < 0
        || read.shard() >= shards.size()
        || parquet >= shards.get(read.shard()).parquetSegments()
        || read.segment() >= shards.get(read.shard()).segments()) {
      client.accept(Reply.badInput("the table has no such segment"));
    } else if (!read.columns().equals(version.info().columns())) {
      client.accept(Reply.badInput("the columns of this version are " + version.info().columns()));
    } else if (parquet >= 0) {
      replicas.readSegment(
          version.locate(read.shard(), failureDetector),
          shards.get(read.shard()).topSegment() + 1 + parquet,
          reply -> passOn(version, reply, client));
    } else {
      boolean top = read.segment() == Request.ReadSegment.TOP;
      int segment = top ? shards.get(read.shard()).topSegment() : read.segment();
      ShardLocation location = version.locate(read.shard(), failureDetector);
      replicas.readRows(location, segment, read.maxRows(), reply -> passOn(version, reply, client));
    }
  }
}
