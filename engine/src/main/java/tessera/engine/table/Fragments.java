package tessera.engine.table;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.engine.step.Lane;

/** Carries a parcel that is too long in several, which may arrive in any order. */
public final class Fragments {
  private static final int HEADER_BYTES = Parcels.HEADER_BYTES + 4 * Integer.BYTES;
  private static final int BYTES_EACH = Lane.MAX_PARCEL_BYTES - HEADER_BYTES;

  private record Whole(int sender, int lane, int serial, int count) {}

  private record Fragment(int number, byte[] bytes) {}

  private final Map<Whole, List<Fragment>> partial = new HashMap<>();

  /** Sends the bytes before the buffer's position. A sender's lane never repeats a serial. */
  public static void send(
      Lane lane, int worker, ByteBuffer parcel, int sender, int slot, int serial) {
    int count = Math.ceilDiv(parcel.position(), BYTES_EACH);
    for (int number = 0; number < count; number++) {
      int length = Math.min(BYTES_EACH, parcel.position() - number * BYTES_EACH);
      Parcels.Kind.FRAGMENT
          .begin(lane.parcel(worker, HEADER_BYTES + length), sender)
          .putInt(slot)
          .putInt(serial)
          .putInt(count)
          .putInt(number)
          .put(parcel.array(), number * BYTES_EACH, length);
      lane.send();
    }
  }

  /** Takes a fragment from just after its kind, and gives the whole parcel if it was the last. */
  public synchronized Optional<ByteBuffer> receive(ByteBuffer in) {
    Whole whole = new Whole(readNumber(in), readNumber(in), readNumber(in), readNumber(in));
    int number = Parcels.readBelow(in, whole.count());
    byte[] bytes = new byte[in.remaining()];
    in.get(bytes);
    List<Fragment> fragments = partial.computeIfAbsent(whole, _ -> new ArrayList<>());
    fragments.add(new Fragment(number, bytes));
    if (fragments.size() < whole.count()) {
      return Optional.empty();
    }
    partial.remove(whole);
    fragments.sort((one, other) -> Integer.compare(one.number(), other.number()));
    ByteBuffer parcel =
        ByteBuffer.allocate(fragments.stream().mapToInt(f -> f.bytes().length).sum());
    fragments.forEach(fragment -> parcel.put(fragment.bytes()));
    return Optional.of(parcel.flip().order(ByteOrder.LITTLE_ENDIAN));
  }

  private static int readNumber(ByteBuffer in) {
    return Parcels.readBelow(in, Long.MAX_VALUE);
  }
}
