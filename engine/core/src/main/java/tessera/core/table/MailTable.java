package tessera.core.table;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Mailbox;
import tessera.api.Partitioner;
import tessera.core.step.TaskThread;
import tessera.core.table.mail.MailPartition;
import tessera.core.table.mail.MailSender;
import tessera.core.table.mail.MailStorage;
import tessera.core.table.mail.MessageBatches;
import tessera.protocol.Placement;
import tessera.protocol.WireException;

/** A mailbox. A message of the shuffle is a partition, and then a packed run of its messages. */
public final class MailTable extends OwnedTable<MailPartition> {
  private final Mailbox mailbox;
  private final MailStorage storage;
  private final Placement placement;
  private final int worker;

  /** By thread, for the present round. */
  private final @Nullable MailSender[] senders;

  MailTable(
      Mailbox mailbox, Partitioner partitioner, Placement placement, int worker, KeptTables kept) {
    Placement.Machine machine = placement.machines().get(worker);
    MailStorage storage = new MailStorage(kept.files(), machine.heapBytes(), machine.threads());
    super(
        mailbox,
        partitioner,
        placement,
        worker,
        partition ->
            kept.take(
                mailbox.index(), partition, _ -> true, () -> new MailPartition(mailbox, storage)));
    this.mailbox = mailbox;
    this.storage = storage;
    this.placement = placement;
    this.worker = worker;
    senders = new MailSender[machine.threads()];
  }

  /** What the thread with this index sends through. */
  public MailSender sender(int thread) {
    MailSender sender = senders[thread];
    if (sender == null) {
      sender = new MailSender(mailbox, storage, placement);
      senders[thread] = sender;
    }
    return sender;
  }

  @Override
  public void flush(int index, TaskThread thread) {
    MailSender sender = senders[index];
    senders[index] = null;
    if (sender != null) {
      long hash = Partitioner.mix((long) worker << Integer.SIZE | index);
      sender.flush(Math.floorMod(hash, placement.partitions()), thread);
    }
  }

  @Override
  void forEachPlace(int partition, IntConsumer visitor) {
    MessageBatches batches = partition(partition).unsorted();
    for (int longs; (longs = batches.next()) > 0; ) {
      for (int at = 0; at < longs; at += 1 + mailbox.width()) {
        visitor.accept(partitionOf(batches.messages()[at]));
      }
    }
  }

  @Override
  public void receive(ShuffleMessages.Kind kind, ByteBuffer message) {
    int index = ShuffleMessages.readCount(message);
    int length = message.remaining();
    int start = ShuffleMessages.skip(message, length);
    partition(index).receive(message.array(), start, start + length);
  }

  @Override
  public byte[] answer(ByteBuffer question) {
    throw new WireException("a mailbox has no remote reads");
  }
}
