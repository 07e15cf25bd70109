package tessera.core.table.mail;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.core.input.LocalFile;
import tessera.core.step.Aborted;
import tessera.core.step.Snapshot;
import tessera.core.step.TaskThread;
import tessera.core.table.partition.Segment;
import tessera.core.table.partition.TablePartition;
import tessera.protocol.WireException;

/**
 * One partition of a mailbox: a frozen spool, and a pending one. Its chain lasts from epoch to
 * epoch. A segment is some consecutive blocks of the frozen spool, each after its length.
 */
public final class MailPartition implements TablePartition {
  /** A restore holds a whole segment in memory. */
  private static final int BLOCKS_PER_SEGMENT = 128;

  private final MailStorage storage;
  private final int stride;
  private final Lifetime lifetime;

  /** For each saved segment, its first block. */
  private final List<Integer> segmentStarts = new ArrayList<>();

  /** The spool of each segment that has yet to be written. */
  private final Map<Object, Spool> pins = new LinkedHashMap<>();

  private volatile Spool frozen;
  private volatile Spool pending;
  private int savedBlocks;

  /** Whether the saved chain is of messages that have been dropped. */
  private boolean chainIsStale;

  private boolean keeping;
  private boolean clearing;

  /** How many marks there have been since the frozen messages changed. */
  private int marks;

  public MailPartition(Mailbox mailbox, MailStorage storage) {
    this.storage = storage;
    stride = 1 + mailbox.width();
    lifetime = mailbox.lifetime();
    frozen = storage.newSpool(stride);
    pending = storage.newSpool(stride);
  }

  @Override
  public long size() {
    return frozen.size();
  }

  /** The frozen messages, in the order of their arrival. */
  public MessageBatches unsorted() {
    return frozen.read();
  }

  /** Sorts the frozen messages. The caller closes the result. */
  public SortedMessages sort(TaskThread thread) {
    return new SortedMessages(frozen, storage, stride, thread::checkAborted);
  }

  /** Takes what a {@link MailSender} packed. */
  public synchronized void receive(byte[] runs, int from, int to) {
    pending.addRuns(runs, from, to);
  }

  @Override
  public synchronized void keep() {
    keeping = true;
  }

  @Override
  public synchronized void clear() {
    clearing = true;
  }

  @Override
  public synchronized boolean commit() {
    boolean dropping = clearing || (lifetime == Lifetime.ROUND && !keeping);
    endRound();
    if (pending.size() == 0 && (!dropping || frozen.size() == 0)) {
      return true;
    }
    marks = 0;
    pending.flush();
    if (dropping || frozen.size() == 0) {
      frozen.release();
      frozen = pending;
      chainIsStale |= savedBlocks > 0;
      segmentStarts.clear();
      savedBlocks = 0;
    } else {
      frozen.addAll(pending);
      frozen.flush();
      pending.release();
    }
    pending = storage.newSpool(stride);
    return true;
  }

  private void endRound() {
    keeping = false;
    clearing = false;
  }

  /** Drops what is stale, and the small segments at the end that the new ones will replace. */
  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    int dropsNewest = 0;
    for (int blocks = frozen.blocks.size(); !segmentStarts.isEmpty(); dropsNewest++) {
      int start = segmentStarts.getLast();
      // As in a binary counter, so a block is written again only a few times.
      if (savedBlocks - start > blocks - savedBlocks || blocks - start > BLOCKS_PER_SEGMENT) {
        break;
      }
      savedBlocks = segmentStarts.removeLast();
    }
    int dropsOldest = chainIsStale ? Integer.MAX_VALUE : 0;
    chainIsStale = false;
    return new Segment(dropsOldest, dropsNewest, _ -> {}, () -> {})
        .asLastingSnapshot(table, partition);
  }

  @Override
  public synchronized List<Snapshot> snapshots(int table, int partition) {
    List<Snapshot> snapshots = new ArrayList<>(List.of(snapshot(table, partition)));
    while (savedBlocks < frozen.blocks.size()) {
      segmentStarts.add(savedBlocks);
      savedBlocks = Math.min(frozen.blocks.size(), savedBlocks + BLOCKS_PER_SEGMENT);
      snapshots.add(pin(segmentStarts.size() - 1).asLastingSnapshot(table, partition));
    }
    return snapshots;
  }

  @Override
  public synchronized Snapshot renew(int table, int partition, int position) {
    return chainIsStale
        ? Segment.NONE.asLastingSnapshot(table, partition)
        : pin(position).asRenewal(table, partition, position);
  }

  private Segment pin(int position) {
    int end = position + 1 < segmentStarts.size() ? segmentStarts.get(position + 1) : savedBlocks;
    var blocks = List.copyOf(frozen.blocks.subList(segmentStarts.get(position), end));
    Spool pinned = frozen;
    pinned.retain();
    Object held = new Object();
    pins.put(held, pinned);
    return new Segment(
        0, 0, out -> write(pinned, blocks, new DataOutputStream(out)), () -> unpin(held));
  }

  private synchronized void unpin(Object pin) {
    Optional.ofNullable(pins.remove(pin)).ifPresent(Spool::release);
  }

  /** A checkpoint that its epoch's end has cut short unpins nothing. */
  private void unpinAll() {
    pins.values().forEach(Spool::release);
    pins.clear();
  }

  private static void write(Spool spool, List<LocalFile.Block<byte[]>> blocks, DataOutputStream out)
      throws IOException {
    byte[] buffer = {};
    for (LocalFile.Block<byte[]> block : blocks) {
      // The writer of an ended epoch may still be running.
      if (!spool.retain()) {
        throw new Aborted();
      }
      try {
        buffer = block.read(buffer);
      } finally {
        spool.release();
      }
      out.writeInt(block.length());
      out.write(buffer, 0, block.length());
    }
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    for (byte[] header = segment.readNBytes(Integer.BYTES);
        header.length > 0;
        header = segment.readNBytes(Integer.BYTES)) {
      int length = header.length < Integer.BYTES ? 0 : ByteBuffer.wrap(header).getInt();
      byte[] runs = segment.readNBytes(Math.clamp(length, 0, Spool.BLOCK_BYTES));
      if (length == 0 || runs.length != length) {
        throw new WireException("a segment of messages is malformed");
      }
      frozen.addRuns(runs, 0, length);
    }
    frozen.flush();
    segmentStarts.add(savedBlocks);
    savedBlocks = frozen.blocks.size();
  }

  @Override
  public synchronized void mark(boolean undoable) {
    marks = Math.min(marks + 1, 2);
  }

  @Override
  public synchronized boolean revert(int age) {
    boolean unchanged = age < marks;
    unpinAll();
    marks = 0;
    endRound();
    pending.release();
    pending = storage.newSpool(stride);
    return unchanged;
  }

  @Override
  public synchronized void release() {
    unpinAll();
    frozen.release();
    pending.release();
  }

  @Override
  public long bytes() {
    return frozen.memoryBytes() + pending.memoryBytes();
  }
}
