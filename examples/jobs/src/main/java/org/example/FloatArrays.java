package org.example;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Arithmetic on rows within arrays, whose lengths are multiples of 16. */
final class FloatArrays {
  private static final VectorSpecies<Float> LANES = FloatVector.SPECIES_PREFERRED;

  private FloatArrays() {}

  static float dot(float[] one, int at, float[] other, int from, int length) {
    FloatVector sum = FloatVector.zero(LANES);
    for (int i = 0; i < length; i += LANES.length()) {
      sum = load(one, at + i).mul(load(other, from + i)).add(sum);
    }
    return sum.reduceLanes(VectorOperators.ADD);
  }

  static void addMultiple(float[] into, int at, float factor, float[] other, int from, int length) {
    for (int i = 0; i < length; i += LANES.length()) {
      load(other, from + i).mul(factor).add(load(into, at + i)).intoArray(into, at + i);
    }
  }

  static void scale(float[] row, float factor) {
    for (int i = 0; i < row.length; i += LANES.length()) {
      load(row, i).mul(factor).intoArray(row, i);
    }
  }

  private static FloatVector load(float[] array, int at) {
    return FloatVector.fromArray(LANES, array, at);
  }
}
