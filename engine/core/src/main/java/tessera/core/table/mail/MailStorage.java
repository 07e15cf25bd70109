package tessera.core.table.mail;

import tessera.core.input.LocalFiles;

/** Where a worker's mailboxes keep messages, and how much of its heap they may take. */
public record MailStorage(LocalFiles files, long heapBytes, int threads) {
  /** All spools together stay in memory up to this fraction of the heap. */
  private static final int SPOOL_FRACTION = 6;

  /** For the threads' sorted messages of one mailbox. Sorting takes as much again. */
  private static final int SORT_FRACTION = 16;

  /** For the threads' buffers for one mailbox. */
  private static final int SEND_FRACTION = 64;

  private static final int MAX_SORT_LONGS = 1 << 25;

  Spool newSpool(int stride) {
    return new Spool(files.createTemporary(heapBytes / SPOOL_FRACTION), stride);
  }

  /** How many longs one thread sorts at once. */
  public int sortLongs(int stride) {
    return Math.clamp(longsOfThread() / SORT_FRACTION, RunPacking.maxLongs(stride), MAX_SORT_LONGS);
  }

  /** How many longs one thread holds for each partition, which is a whole number of messages. */
  int sendLongs(int stride, int partitions) {
    long messages = longsOfThread() / SEND_FRACTION / partitions / stride;
    return Math.clamp(messages * stride, stride, RunPacking.maxLongs(stride));
  }

  private long longsOfThread() {
    return heapBytes / threads / Long.BYTES;
  }
}
