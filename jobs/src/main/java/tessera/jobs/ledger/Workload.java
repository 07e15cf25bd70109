package tessera.jobs.ledger;

import static tessera.api.Partitioner.mix;

import tessera.api.Options;

/** The ledger's updates, each of which follows from its round, sender and number. */
record Workload(long rounds, long senders, long updates, long keys) {
  /** Keys from 0 to just under this take every other update. */
  static final int HOT_KEYS = 3;

  static Workload from(Options options) {
    options.describe("--rounds", "How many rounds.");
    options.describe("--senders", "How many senders, spread over the partitions.");
    options.describe("--updates", "How many each sender sends in a round.");
    options.describe("--keys", "How many distinct keys.");
    return new Workload(
        options.integer("--rounds", 0, Long.MAX_VALUE - 1),
        options.integer("--senders", 1, Integer.MAX_VALUE),
        options.integer("--updates", 0, Long.MAX_VALUE),
        options.integer("--keys", 1, Long.MAX_VALUE));
  }

  long value(long round, long sender, long update) {
    return mix(mix(mix(round) + sender) + update) | 1;
  }

  long key(long update, long value) {
    return update % 2 == 0 ? update % HOT_KEYS : Long.remainderUnsigned(mix(value), keys);
  }
}
