package tessera.core.table.primitive;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The loops over rows that need the Vector API. */
final class RowLanes {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  private RowLanes() {}

  static int wholeVectors(int longs) {
    return LONGS.loopBound(longs);
  }

  static void add(Merger.Kind kind, long[] into, int at, long[] from, int start, int longs) {
    for (int i = 0; i < longs; i += LONGS.length()) {
      sum(kind, load(into, at + i), load(from, start + i)).intoArray(into, at + i);
    }
  }

  static void addMultiple(long[] into, int at, long[] from, int start, float factor, int longs) {
    for (int i = 0; i < longs; i += LONGS.length()) {
      load(from, start + i)
          .reinterpretAsFloats()
          .mul(factor)
          .add(load(into, at + i).reinterpretAsFloats())
          .reinterpretAsLongs()
          .intoArray(into, at + i);
    }
  }

  static void pack(float[] floats, int from, long[] into, int at, int longs) {
    for (int i = 0; i < longs; i += LONGS.length()) {
      FloatVector.fromArray(FloatVector.SPECIES_PREFERRED, floats, from + 2 * i)
          .reinterpretAsLongs()
          .intoArray(into, at + i);
    }
  }

  static void unpack(long[] bits, int from, float[] into, int at, int longs) {
    for (int i = 0; i < longs; i += LONGS.length()) {
      load(bits, from + i).reinterpretAsFloats().intoArray(into, at + 2 * i);
    }
  }

  private static LongVector load(long[] array, int at) {
    return LongVector.fromArray(LONGS, array, at);
  }

  private static LongVector sum(Merger.Kind kind, LongVector one, LongVector other) {
    if (kind == Merger.Kind.ADD_FLOATS) {
      return one.reinterpretAsFloats().add(other.reinterpretAsFloats()).reinterpretAsLongs();
    } else if (kind == Merger.Kind.ADD_DOUBLES) {
      return one.reinterpretAsDoubles().add(other.reinterpretAsDoubles()).reinterpretAsLongs();
    } else if (kind == Merger.Kind.ADD_INTS) {
      return one.reinterpretAsInts().add(other.reinterpretAsInts()).reinterpretAsLongs();
    }
    return one.add(other);
  }
}
