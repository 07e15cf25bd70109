package org.example;

import tessera.api.Partitioner;

/**
 * Made-up ratings, and the arithmetic of learning them. Each user rates 128 items, of which number
 * n occurs about as often as 1/n. Users and items have one of four tastes, and like their own.
 *
 * @param itemBits items are numbers below 2 to this power
 * @param batches user u belongs to batch u modulo this
 */
record Ratings(int users, int itemBits, int batches) {
  static final int EACH = 128;
  static final int RANK = 128;
  private static final float RATE = 0.03f;

  int item(int user, int number) {
    long random = Partitioner.mix((long) user * EACH + number + 1);
    return (int) (random >>> -(1 + (int) (((random & 0xffff) * itemBits) >>> 16)));
  }

  /** Writes the factors that a user, or the complement of an item, starts with. */
  static void start(long id, float[] rows, int at) {
    for (int i = 0; i < RANK; i++) {
      rows[at + i] = Partitioner.mix(id * RANK + i) * 0x1p-66f;
    }
  }

  /**
   * One step of gradient descent. It changes the user's factors, adds to the item's step, and
   * returns the squared error.
   */
  float learn(
      int user,
      int item,
      float[] userRows,
      int userAt,
      float[] itemRows,
      float[] steps,
      int itemAt) {
    float rating = (Partitioner.mix(user) & 3) == (item & 3) ? 1 : 0;
    float error = rating - FloatArrays.dot(userRows, userAt, itemRows, itemAt, RANK);
    // The steps of a whole batch add up, so a popular item takes smaller ones.
    float damping = Math.min(1, 8f * (item + 1) * itemBits * batches / ((float) users * EACH));
    FloatArrays.addMultiple(steps, itemAt, RATE * damping * error, userRows, userAt, RANK);
    FloatArrays.addMultiple(userRows, userAt, RATE * error, itemRows, itemAt, RANK);
    return error * error;
  }
}
