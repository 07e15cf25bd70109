package tessera.engine.table.access;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;
import tessera.engine.step.Lane;
import tessera.engine.table.EncodedTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.log.EntryLimits;

/**
 * Combines one lane's updates to a table of objects, until they reach a limit or the round ends.
 */
public final class ObjectUpdates<K, V> implements TableAccess {
  private static final byte[] NO_VALUE = {};
  private static final int ROOM = Lane.MAX_PARCEL_BYTES - Parcels.HEADER_BYTES;

  /** A prime, so as not to fall into step with the kernel's own loops. */
  private static final int UPDATES_EACH_SAMPLE = 251;

  /** A key's first update stays encoded, and is decoded only if a second one joins it. */
  private final class Entry {
    final EncodedKey key;
    byte[] encoded;
    @Nullable V merged;

    Entry(EncodedKey key, byte[] encoded) {
      this.key = key;
      this.encoded = encoded;
    }

    int owner() {
      return outbox.placement().ownerOf(key.partition);
    }

    int bytes() {
      return EncodedTable.ENTRY_HEADER_BYTES + key.bytes.length + encoded.length;
    }
  }

  private final EncodedTable<K, V> table;
  private final Outbox outbox;
  private final Codec<V> codec;
  private final long maxBytes;
  private final Handover handover = new Handover();
  private Map<EncodedKey, Entry> updates = new LinkedHashMap<>();
  private Map<EncodedKey, Entry> removals = new LinkedHashMap<>();
  private long bytes;
  private int unsampled;

  ObjectUpdates(EncodedTable<K, V> table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    this.maxBytes = maxBytes;
    codec = table.declared().valueCodec();
  }

  /** Keeps only a copy, so the caller may go on changing the key and the value. */
  public void update(K key, V value) {
    Entry entry = new Entry(new EncodedKey(table, key), codec.encode(value));
    EntryLimits.checkValue(table.declared(), () -> key, entry.encoded.length);
    if (++unsampled == UPDATES_EACH_SAMPLE) {
      sample(key, entry.key);
    }
    Entry earlier = updates.putIfAbsent(entry.key, entry);
    if (earlier != null) {
      V before = earlier.merged == null ? codec.decode(earlier.encoded) : earlier.merged;
      V merged = table.declared().merge().apply(before, codec.decode(entry.encoded));
      if (merged == null) {
        throw new NullPointerException("the merge of \"" + table.name() + "\" returned null");
      }
      earlier.merged = merged;
    }
    held(earlier == null ? EncodedKey.OVERHEAD_BYTES + entry.bytes() : entry.encoded.length);
  }

  public void remove(K key) {
    Entry entry = new Entry(new EncodedKey(table, key), NO_VALUE);
    if (removals.putIfAbsent(entry.key, entry) == null) {
      held(EncodedKey.OVERHEAD_BYTES + entry.bytes());
    }
  }

  private void sample(K key, EncodedKey encoded) {
    table.sample().add(encoded.hashCode(), EntryLimits.label(key), unsampled);
    unsampled = 0;
  }

  private void held(int more) {
    bytes += more;
    if (bytes > maxBytes) {
      endRound();
    }
  }

  @Override
  public void endRound() {
    handover.begin();
    if (!updates.isEmpty()) {
      send(new ArrayList<>(updates.values()), Parcels.Kind.UPDATES);
      updates = new LinkedHashMap<>();
    }
    if (!removals.isEmpty()) {
      send(new ArrayList<>(removals.values()), Parcels.Kind.REMOVALS);
      removals = new LinkedHashMap<>();
    }
    bytes = 0;
    handover.end();
  }

  private void send(List<Entry> entries, Parcels.Kind kind) {
    for (Entry entry : entries) {
      if (entry.merged != null) {
        entry.encoded = codec.encode(entry.merged);
        EntryLimits.checkValue(
            table.declared(),
            () -> table.declared().keyCodec().decode(entry.key.bytes),
            entry.encoded.length);
      }
    }
    entries.sort(Comparator.comparingInt(Entry::owner));
    for (int from = 0, to = 0; from < entries.size(); from = to) {
      int owner = entries.get(from).owner();
      int length = entries.get(to++).bytes();
      while (to < entries.size()
          && entries.get(to).owner() == owner
          && entries.get(to).bytes() <= ROOM - length) {
        length += entries.get(to++).bytes();
      }
      ByteBuffer parcel = outbox.begin(owner, kind, table.index(), length);
      for (Entry entry : entries.subList(from, to)) {
        EncodedTable.writeEntry(parcel, entry.key.partition, entry.key.bytes, entry.encoded);
      }
      outbox.send();
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
