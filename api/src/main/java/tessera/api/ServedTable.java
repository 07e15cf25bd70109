package tessera.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import tessera.api.Codec.Nothing;
import tessera.api.TableReply.Stamp;
import tessera.api.TableRequest.Get;
import tessera.api.TableRequest.NamedId;
import tessera.api.TableRequest.StampedId;
import tessera.api.TableRequest.Update;
import tessera.internal.Schema;

/**
 * Opens a table of longs to {@code tessera table get} and {@code tessera table update}, whenever
 * the program calls {@link Controller#serve}.
 *
 * <p>An update is handled where its id lives, not its key, so one id counts once across keys. Ids
 * are kept in tables, and so are saved, rolled back and moved together with what they guard.
 *
 * <p>Stamped ids are forgotten oldest first, and a stamp no later than a forgotten one is refused.
 * So is one from the present round or later, which no client can have been given. What is forgotten
 * therefore stays below every new stamp, whatever any client sends.
 */
public final class ServedTable {
  /** How many stamped ids a partition remembers before it forgets the older half. */
  private static final int STAMPED_IDS = 1 << 18;

  private static final Codec<StampedId> STAMPED =
      new Schema.BuiltIn<>(
          (id, out) -> {
            out.writeLong(id.stamp());
            out.writeLong(id.nonce());
          },
          in -> new StampedId(in.readLong(), in.readLong()));

  private final LongTable table;
  private final int maxStampedIds;
  private final ObjectTable<NamedId, Nothing> named;
  private final ObjectTable<StampedId, Nothing> stamped;

  /** By partition: the latest stamp that it has forgotten. */
  private final LongTable forgotten;

  private ServedTable(Tables tables, LongTable table, int maxStampedIds) {
    this.table = table;
    this.maxStampedIds = maxStampedIds;
    named = ids(tables, table.name() + ".named-ids", Codec.STRING.as(NamedId::new, NamedId::name));
    stamped = ids(tables, table.name() + ".stamped-ids", STAMPED);
    Partitioner byIndex = (partition, count) -> (int) partition;
    forgotten = tables.longs(table.name() + ".forgotten", byIndex, Merge.max());
  }

  /** Declares the table's service, and the tables that make each update count once. */
  public static Service<TableRequest, TableReply> declare(Tables tables, LongTable table) {
    return declare(tables, table, STAMPED_IDS);
  }

  /** The same, remembering up to this many {@link StampedId}s in each partition. */
  public static Service<TableRequest, TableReply> declare(
      Tables tables, LongTable table, int maxStampedIds) {
    return tables.service(
        serviceName(table.name()),
        TableRequest.CODEC,
        TableReply.CODEC,
        ServedTable::placeOfRequest,
        Partitioner.hash(),
        new ServedTable(tables, table, maxStampedIds)::handle);
  }

  /** The service that clients call to reach the table of this name. */
  public static String serviceName(String table) {
    return "table:" + table;
  }

  private static <I extends TableRequest.Id> ObjectTable<I, Nothing> ids(
      Tables tables, String name, Codec<I> codec) {
    return tables.objects(
        name,
        codec,
        Codec.NOTHING,
        ServedTable::placeOf,
        Partitioner.hash(),
        (one, other) -> one,
        Lifetime.JOB);
  }

  private static long placeOfRequest(TableRequest request) {
    if (request instanceof Update update) {
      return placeOf(update.id());
    }
    return request instanceof Get get ? get.key() : 0;
  }

  private static long placeOf(TableRequest.Id id) {
    return id instanceof NamedId named ? Codec.STRING.hash(named.name()) : ((StampedId) id).nonce();
  }

  private List<TableReply> handle(Partition partition, List<TableRequest> requests) {
    LongTable.View values = partition.of(table);
    LongStream.Builder read = LongStream.builder();
    for (TableRequest request : requests) {
      if (request instanceof Get get) {
        read.add(get.key());
      } else if (request instanceof Update update && hasFixedKeys()) {
        read.add(update.key());
      }
    }
    values.prefetch(read.build().toArray());
    // Tables show none of this round's updates, so they cannot catch a retry within it.
    Set<TableRequest.Id> merged = new HashSet<>();
    List<TableReply> replies = new ArrayList<>();
    for (TableRequest request : requests) {
      if (request instanceof Update update) {
        replies.add(merge(partition, update, merged));
      } else if (request instanceof Get get) {
        long key = get.key();
        replies.add(
            values.contains(key) ? new TableReply.Value(values.get(key)) : new TableReply.Absent());
      } else {
        replies.add(Stamp.ofRound(partition.round()));
      }
    }
    if (partition.of(stamped).size() > maxStampedIds) {
      forgetOlderHalf(partition);
    }
    return replies;
  }

  private TableReply merge(Partition partition, Update update, Set<TableRequest.Id> merged) {
    if (hasFixedKeys() && !partition.of(table).contains(update.key())) {
      return new TableReply.NoSuchKey();
    }
    if (update.id() instanceof StampedId id && isOutOfTime(partition, id)) {
      return new TableReply.Expired();
    }
    boolean first =
        merged.add(update.id())
            && (update.id() instanceof NamedId name
                ? remember(partition.of(named), name)
                : remember(partition.of(stamped), (StampedId) update.id()));
    if (first) {
      partition.of(table).update(update.key(), update.value());
    }
    return new TableReply.Saved();
  }

  /** Updating any other key would fail the job. */
  private boolean hasFixedKeys() {
    return table.keys() instanceof Keys.Dense;
  }

  private boolean isOutOfTime(Partition partition, StampedId id) {
    return (id.stamp() <= partition.of(forgotten).get(partition.index())
            || id.stamp() >= Stamp.ofRound(partition.round()).value())
        && partition.of(stamped).get(id).isEmpty();
  }

  private static <I> boolean remember(ObjectTable.View<I, Nothing> ids, I id) {
    boolean first = ids.get(id).isEmpty();
    if (first) {
      ids.update(id, Nothing.NOTHING);
    }
    return first;
  }

  private void forgetOlderHalf(Partition partition) {
    ObjectTable.View<StampedId, Nothing> ids = partition.of(stamped);
    LongStream.Builder all = LongStream.builder();
    ids.forEach((id, nothing) -> all.add(id.stamp()));
    long[] stamps = all.build().toArray();
    Arrays.sort(stamps);
    long latest = stamps[stamps.length - 1 - maxStampedIds / 2];
    ids.forEach(
        (id, nothing) -> {
          if (id.stamp() <= latest) {
            ids.remove(id);
          }
        });
    partition.of(forgotten).update(partition.index(), latest);
  }
}
