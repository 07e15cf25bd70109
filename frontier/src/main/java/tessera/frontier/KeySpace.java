package tessera.frontier;

/** The keys and the queue numbers that {@link FrontierTables} places in one partition. */
record KeySpace(int partition, int partitions) {
  /** How many numbers it has. */
  int numbers() {
    return Integer.MAX_VALUE / partitions;
  }

  int number(int index) {
    return Math.toIntExact((long) index * partitions + partition);
  }

  int indexOf(int number) {
    return number / partitions;
  }

  /** The key for a serial number or a hash. Those below 2^47 all have keys of their own. */
  long of(long id) {
    return FrontierTables.key(number((int) ((id >>> 32) % numbers())), (int) id);
  }
}
