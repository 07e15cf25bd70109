package tessera.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import tessera.internal.BigEndian;
import tessera.internal.ByteSource;
import tessera.internal.Schema;
import tessera.internal.Varints;
import tessera.internal.Wtf8;

/** The byte-level work behind {@link Codec}'s constants. */
final class Encoding {
  private Encoding() {}

  record Converting<T, U>(Codec<T> base, Function<T, U> from, Function<U, T> to)
      implements Schema.Composite<U> {
    @Override
    public void write(U value, DataOutput out) throws IOException {
      base.write(to.apply(value), out);
    }

    @Override
    public U read(DataInput in) throws IOException {
      return from.apply(base.read(in));
    }

    @Override
    public Codec<U> rebuild(String path, Schema.Layout layout) {
      return new Converting<>(Schema.rebuild(base, path, layout), from, to);
    }
  }

  record ListCodec<T>(Codec<T> element) implements Schema.Composite<List<T>> {
    @Override
    public void write(List<T> list, DataOutput out) throws IOException {
      Varints.write(list.size(), out);
      for (T value : list) {
        element.write(value, out);
      }
    }

    @Override
    public List<T> read(DataInput in) throws IOException {
      List<T> list = new ArrayList<>();
      for (int left = Varints.readLength(in); left > 0; left--) {
        list.add(element.read(in));
      }
      return list;
    }

    @Override
    public Codec<List<T>> rebuild(String path, Schema.Layout layout) {
      layout.arrange(path, new Schema.Part(Schema.LIST, List.of()));
      return new ListCodec<>(Schema.rebuild(element, path + Schema.ELEMENT, layout));
    }
  }

  /** A record, so that a table can tell by {@code equals} what its maps hold. */
  record MapCodec<K extends Comparable<K>, V>(Codec<K> keys, Codec<V> values)
      implements Schema.Composite<Map<K, V>> {
    @Override
    public Codec<Map<K, V>> rebuild(String path, Schema.Layout layout) {
      layout.arrange(path, new Schema.Part(Schema.MAP, List.of()));
      return new MapCodec<>(
          Schema.rebuild(keys, path + Schema.KEY, layout),
          Schema.rebuild(values, path + Schema.ELEMENT, layout));
    }

    @Override
    public void write(Map<K, V> map, DataOutput out) throws IOException {
      Varints.write(map.size(), out);
      for (Map.Entry<K, V> entry : inOrder(map).entrySet()) {
        keys.write(entry.getKey(), out);
        values.write(entry.getValue(), out);
      }
    }

    @Override
    public Map<K, V> read(DataInput in) throws IOException {
      Map<K, V> map = new TreeMap<>(new KeyOrder<>(keys));
      for (int left = Varints.readLength(in); left > 0; left--) {
        map.put(keys.read(in), values.read(in));
      }
      return map;
    }

    private Map<K, V> inOrder(Map<K, V> map) {
      if (map.size() < 2
          || (map instanceof TreeMap<K, V> tree
              && (tree.comparator() == null || tree.comparator() instanceof KeyOrder))) {
        return map;
      }
      Map<K, V> sorted = new TreeMap<>(new KeyOrder<>(keys));
      sorted.putAll(map);
      if (sorted.size() != map.size()) {
        throw new IllegalArgumentException(
            "two keys of a map are not equal, but their codec gives them the same bytes");
      }
      return sorted;
    }
  }

  /** The natural order, but unequal keys that it cannot tell apart, like 1.0 and 1.00, stay two. */
  private record KeyOrder<K extends Comparable<K>>(Codec<K> keys) implements Comparator<K> {
    @Override
    public int compare(K one, K other) {
      int order = one.compareTo(other);
      return order != 0 || one.equals(other)
          ? order
          : Arrays.compareUnsigned(keys.encode(one), keys.encode(other));
    }
  }

  static void writeBytes(byte[] bytes, DataOutput out) throws IOException {
    Varints.write(bytes.length, out);
    out.write(bytes);
  }

  static byte[] readBytes(DataInput in) throws IOException {
    int length = Varints.readLength(in);
    if (in instanceof ByteSource source) {
      int at = source.take(length);
      return Arrays.copyOfRange(source.array(), at, at + length);
    }
    // Grown as bytes arrive, so that a false length from a client cannot exhaust the heap.
    byte[] bytes = new byte[Math.min(length, 1 << 16)];
    in.readFully(bytes);
    while (bytes.length < length) {
      int have = bytes.length;
      bytes = Arrays.copyOf(bytes, (int) Math.min(length, 4L * have));
      in.readFully(bytes, have, bytes.length - have);
    }
    return bytes;
  }

  static void writeString(String text, DataOutput out) throws IOException {
    writeBytes(Wtf8.encode(text), out);
  }

  static String readString(DataInput in) throws IOException {
    if (in instanceof ByteSource source) {
      int length = Varints.readLength(in);
      return Wtf8.decode(source.array(), source.take(length), length);
    }
    byte[] bytes = readBytes(in);
    return Wtf8.decode(bytes, 0, bytes.length);
  }

  // Loops, because a buffer's bulk copy swaps bytes in native code, which is slow for short arrays.

  static byte[] fromInts(int[] values) {
    byte[] bytes = new byte[Math.multiplyExact(values.length, Integer.BYTES)];
    for (int i = 0; i < values.length; i++) {
      BigEndian.INTS.set(bytes, i * Integer.BYTES, values[i]);
    }
    return bytes;
  }

  static int[] toInts(byte[] bytes) {
    int[] values = new int[bytes.length / Integer.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) BigEndian.INTS.get(bytes, i * Integer.BYTES);
    }
    return values;
  }

  static byte[] fromLongs(long[] values) {
    byte[] bytes = new byte[Math.multiplyExact(values.length, Long.BYTES)];
    for (int i = 0; i < values.length; i++) {
      BigEndian.LONGS.set(bytes, i * Long.BYTES, values[i]);
    }
    return bytes;
  }

  static long[] toLongs(byte[] bytes) {
    long[] values = new long[bytes.length / Long.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = (long) BigEndian.LONGS.get(bytes, i * Long.BYTES);
    }
    return values;
  }

  static byte[] fromDoubles(double[] values) {
    byte[] bytes = new byte[Math.multiplyExact(values.length, Double.BYTES)];
    for (int i = 0; i < values.length; i++) {
      // Not the raw bits, because equal values must give equal bytes and NaNs differ.
      BigEndian.LONGS.set(bytes, i * Double.BYTES, Double.doubleToLongBits(values[i]));
    }
    return bytes;
  }

  static double[] toDoubles(byte[] bytes) {
    double[] values = new double[bytes.length / Double.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = Double.longBitsToDouble((long) BigEndian.LONGS.get(bytes, i * Double.BYTES));
    }
    return values;
  }

  static byte[] fromFloats(float[] values) {
    byte[] bytes = new byte[Math.multiplyExact(values.length, Float.BYTES)];
    for (int i = 0; i < values.length; i++) {
      // Not the raw bits, as for doubles.
      BigEndian.INTS.set(bytes, i * Float.BYTES, Float.floatToIntBits(values[i]));
    }
    return bytes;
  }

  static float[] toFloats(byte[] bytes) {
    float[] values = new float[bytes.length / Float.BYTES];
    for (int i = 0; i < values.length; i++) {
      values[i] = Float.intBitsToFloat((int) BigEndian.INTS.get(bytes, i * Float.BYTES));
    }
    return values;
  }
}
