package tessera.core.kernel.view;

import org.jspecify.annotations.Nullable;
import tessera.api.Mailbox;
import tessera.core.table.MailTable;
import tessera.core.table.mail.MailSender;
import tessera.core.table.mail.SortedMessages;

/** A mailbox, as one kernel sees it. */
public final class MailView implements Mailbox.View {
  private final KernelRun run;
  private final MailTable table;
  private final MailSender sender;
  private final int width;
  private @Nullable SortedMessages sorted;

  public MailView(KernelRun run, Mailbox mailbox) {
    this.run = run;
    table = run.tables().mail(mailbox);
    sender = table.sender(run.thread().index());
    width = mailbox.width();
  }

  @Override
  public void send(long key, long value) {
    int partition = table.partitionOf(key);
    int at = begin(partition, key, 1);
    sender.buffer(partition)[at] = value;
  }

  @Override
  public void send(long key, long first, long second) {
    int partition = table.partitionOf(key);
    int at = begin(partition, key, 2);
    long[] buffer = sender.buffer(partition);
    buffer[at] = first;
    buffer[at + 1] = second;
  }

  @Override
  public void send(long key, long[] values) {
    int partition = table.partitionOf(key);
    int at = begin(partition, key, values.length);
    System.arraycopy(values, 0, sender.buffer(partition), at, width);
  }

  /** Writes a message's key to the partition's buffer, and returns where its values go. */
  private int begin(int partition, long key, int values) {
    run.beginEffect();
    if (values != width) {
      throw wrongWidth(values);
    }
    if (sender.isFull(partition)) {
      run.beginFlush();
      sender.makeRoom(partition, run.thread());
      run.endFlush();
    }
    int at = sender.claim(partition);
    sender.buffer(partition)[at] = key;
    return at + 1;
  }

  private IllegalArgumentException wrongWidth(int values) {
    return new IllegalArgumentException(
        "mailbox \"%s\" takes messages of %d longs, not %d".formatted(table.name(), width, values));
  }

  @Override
  public long size() {
    run.checkRunning();
    return table.partition(run.partition()).size();
  }

  @Override
  public Mailbox.Reader read() {
    run.checkRunning();
    if (sorted == null) {
      sorted = table.partition(run.partition()).sort(run.thread());
      run.atEnd(sorted::close);
    }
    return sorted.reader(
        () -> {
          run.checkRunning();
          run.thread().checkAborted();
        });
  }
}
