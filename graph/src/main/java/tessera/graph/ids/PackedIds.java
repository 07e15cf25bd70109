package tessera.graph.ids;

/** Ascending ids, held as the differences between them in variable-length bytes (LEB128). */
public record PackedIds(int count, byte[] bytes) {
  public static PackedIds of(long[] ascending, int from, int to) {
    int length = 0;
    long previous = 0;
    for (int i = from; i < to; i++) {
      length += (Bits.toHold((ascending[i] - previous) | 1) + 6) / 7;
      previous = ascending[i];
    }
    byte[] bytes = new byte[length];
    previous = 0;
    for (int i = from, at = 0; i < to; i++) {
      long rest = ascending[i] - previous;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        bytes[at++] = (byte) (rest | 0x80);
      }
      bytes[at++] = (byte) rest;
      previous = ascending[i];
    }
    return new PackedIds(to - from, bytes);
  }

  /** Puts the ids at the start of the array. */
  public void unpack(long[] ids) {
    long id = 0;
    for (int i = 0, at = 0; i < count; i++) {
      int next = bytes[at++];
      id += next & 0x7f;
      for (int shift = 7; next < 0; shift += 7) {
        next = bytes[at++];
        id += (long) (next & 0x7f) << shift;
      }
      ids[i] = id;
    }
  }
}
