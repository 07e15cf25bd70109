package tessera.graph.links.route;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tessera.graph.links.packed.Run;

/**
 * Some of the targets that a bundle has in one partition, packed as runs. A bundle keeps them, to
 * send again to a partition that has been lost.
 *
 * @param channel {@link #ROUTE}, or the number of a {@link Fan}
 * @param runs ends with {@link Run#SLACK_BYTES} that belong to no run
 */
public record KeyBlock(int partition, int channel, int count, byte[] runs) {
  /** The channel on which each key has a value of its own. */
  public static final int ROUTE = 0;

  /** So that a block fits a parcel, and so do its values. */
  public static final int MAX_KEYS = 4096;

  public static final int SCRATCH_BYTES = MAX_KEYS / Run.MAX_LINKS * Run.maxBytes(1);

  /** Packs ascending ids, by way of scratch space of {@link #SCRATCH_BYTES}. */
  public static KeyBlock ofRoute(int partition, long[] ids, int from, int to, byte[] scratch) {
    Run run = new Run(1);
    long[][] columns = {ids};
    int end = 0;
    for (int at = from; at < to; at += Run.MAX_LINKS) {
      run.moveTo(scratch, end);
      run.pack(columns, at, Math.min(Run.MAX_LINKS, to - at));
      end += run.length();
    }
    return new KeyBlock(partition, ROUTE, to - from, Arrays.copyOf(scratch, end + Run.SLACK_BYTES));
  }

  static KeyBlock ofFan(int partition, int channel, Run run) {
    int end = run.offset() + run.length() + Run.SLACK_BYTES;
    return new KeyBlock(
        partition, channel, run.count(), Arrays.copyOfRange(run.array(), run.offset(), end));
  }

  /** Unpacks each run into the batch, and hands that over with its count. */
  public void read(long[] batch, ObjIntConsumer<long[]> reader) {
    Run run = new Run(1);
    for (int at = 0; at < runs.length - Run.SLACK_BYTES; at += run.length()) {
      run.moveTo(runs, at);
      run.unpack(0, batch);
      reader.accept(batch, run.count());
    }
  }
}
