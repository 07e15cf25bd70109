package org.example;

import tessera.api.Partitioner;

/**
 * Made-up training data. An example is a set of features, of which number n occurs about as often
 * as 1/n, and a label that follows a hidden linear model.
 *
 * @param featureBits features are numbers below 2 to this power
 */
public record Clicks(long seed, int featureBits) {
  public static final int FEATURES_EACH = 40;

  /** Writes an example's features into an array from a place on, and returns its label. */
  public boolean example(long number, int[] features, int at) {
    long stream = Partitioner.mix(Partitioner.mix(seed) + number);
    double margin = 0;
    for (int i = 0; i < FEATURES_EACH; i++) {
      long random = Partitioner.mix(stream + i);
      int bits = 1 + (int) ((random & 0xffff) * featureBits >>> 16);
      features[at + i] = (int) (random >>> -bits);
      margin += Partitioner.mix(seed + features[at + i]) * 0x1p-63;
    }
    return (stream >>> 11) * 0x1p-53 < 1 / (1 + StrictMath.exp(-margin));
  }
}
