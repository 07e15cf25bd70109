package tessera.graph.links;

import java.nio.ByteBuffer;
import java.util.Objects;
import tessera.engine.step.Lane;
import tessera.graph.links.bundle.Confluence;
import tessera.graph.links.route.KeyBlock;

/**
 * Says what a parcel's bare values are for. It follows the caller's header, and the values follow
 * it, in {@link Octets}.
 *
 * @param bundles whose values these are: one, or several that a relay has combined. The keys are
 *     then the distinct keys of all their routes
 * @param channel {@link KeyBlock#ROUTE}, or the number of a {@link Fan}, which has one value
 * @param firstKey the place of the first value's key among those keys
 */
record Label(int partition, long[] bundles, int channel, int firstKey, int count) {

  private static final int FIXED_BYTES = 3 * Integer.BYTES + 2 * Character.BYTES;

  static Label read(ByteBuffer parcel) {
    int partition = parcel.getInt();
    long[] bundles = new long[Objects.checkIndex(parcel.getChar(), Confluence.MAX_BUNDLES + 1)];
    for (int i = 0; i < bundles.length; i++) {
      bundles[i] = parcel.getLong();
    }
    int channel = parcel.getInt();
    int firstKey = parcel.getInt();
    int count = Objects.checkIndex(parcel.getChar(), KeyBlock.MAX_KEYS + 1);
    return new Label(partition, bundles, channel, firstKey, count);
  }

  /** Reads the values that follow this label. */
  void unpack(ByteBuffer parcel, long[] values) {
    Octets.unpack(parcel.array(), parcel.arrayOffset() + parcel.position(), values, count);
  }

  /** Sends a parcel with this label and the first of the values. */
  void send(byte[] header, long[] values, int owner, Lane lane) {
    int bytes = header.length + FIXED_BYTES + Long.BYTES * bundles.length + Octets.maxBytes(count);
    ByteBuffer parcel = lane.parcel(owner, bytes);
    parcel.put(header).putInt(partition).putChar((char) bundles.length);
    for (long bundle : bundles) {
      parcel.putLong(bundle);
    }
    parcel.putInt(channel).putInt(firstKey).putChar((char) count);
    int end = Octets.pack(values, count, parcel.array(), parcel.arrayOffset() + parcel.position());
    parcel.position(end - parcel.arrayOffset());
    lane.send();
  }
}
