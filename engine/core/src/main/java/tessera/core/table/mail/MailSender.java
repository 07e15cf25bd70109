package tessera.core.table.mail;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.api.Mailbox;
import tessera.core.step.TaskThread;
import tessera.core.table.ShuffleMessages;
import tessera.protocol.Placement;

/** What one thread has yet to send to one mailbox in this round, in a buffer for each partition. */
public final class MailSender {
  private static final long[] NONE = {};
  private static final int FIRST_MESSAGES = 16;

  private final int table;
  private final int stride;
  private final int maxLongs;
  private final Placement placement;
  private final long[][] buffers;
  private final int[] lengths;

  public MailSender(Mailbox mailbox, MailStorage storage, Placement placement) {
    this.placement = placement;
    table = mailbox.index();
    stride = 1 + mailbox.width();
    maxLongs = storage.sendLongs(stride, placement.partitions());
    buffers = new long[placement.partitions()][];
    lengths = new int[buffers.length];
    Arrays.fill(buffers, NONE);
  }

  public boolean isFull(int partition) {
    return lengths[partition] == buffers[partition].length;
  }

  /** Enlarges a full buffer, or sends it. */
  public void makeRoom(int partition, TaskThread thread) {
    int length = lengths[partition];
    if (length < maxLongs) {
      int longs = Math.min(maxLongs, Math.max(FIRST_MESSAGES * stride, 8 * length));
      buffers[partition] = Arrays.copyOf(buffers[partition], longs);
    } else {
      send(partition, thread);
    }
  }

  public long[] buffer(int partition) {
    return buffers[partition];
  }

  /** Adds a message to a buffer that is not full, and returns where the caller must write it. */
  public int claim(int partition) {
    int at = lengths[partition];
    lengths[partition] = at + stride;
    return at;
  }

  /** Sends all that it holds, from a partition on, so that senders do not all begin with one. */
  public void flush(int first, TaskThread thread) {
    for (int i = 0; i < buffers.length; i++) {
      int partition = (first + i) % buffers.length;
      if (lengths[partition] > 0) {
        send(partition, thread);
      }
    }
  }

  private void send(int partition, TaskThread thread) {
    thread.checkAborted();
    int longs = lengths[partition];
    int maxBytes =
        ShuffleMessages.HEADER_BYTES + Integer.BYTES + RunPacking.maxBytes(longs, stride);
    ByteBuffer out = thread.message(placement.ownerOf(partition), maxBytes);
    ShuffleMessages.Kind.UPDATES.begin(out, table).putInt(partition);
    int start = out.arrayOffset() + out.position();
    int end = RunPacking.pack(buffers[partition], 0, longs, stride, out.array(), start);
    out.position(end - out.arrayOffset());
    lengths[partition] = 0;
    thread.send();
  }
}
