package tessera.core.table.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Partitioner;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryDisk;
import tessera.core.step.Aborted;
import tessera.core.step.Snapshot;

class MailPartitionTest {
  private static final Mailbox MAILBOX =
      new Mailbox(0, "mail", Partitioner.hash(), 1, Lifetime.JOB);

  private final MailStorage storage = new MailStorage(new LocalFiles(new MemoryDisk()), 1 << 20, 1);
  private final MailPartition partition = new MailPartition(MAILBOX, storage);
  private final List<byte[]> chain = new ArrayList<>();

  @Test
  void aChainStaysShortAndRestoresThroughClearsAndRewrites() throws IOException {
    long held = 0;
    for (int round = 1; round <= 300; round++) {
      if (round % 130 == 0) {
        partition.clear();
        held = 0;
      }
      deliver(round);
      held += round;
      if (!chain.isEmpty()) {
        save(partition.renew(0, 0, round % chain.size()));
      }
      for (Snapshot snapshot : partition.snapshots(0, 0)) {
        save(snapshot);
      }
      assertThat(chain).hasSizeLessThan(10);
      assertThat(restoredSum()).isEqualTo(held);
    }
  }

  @Test
  void aCheckpointThatWasCutShortDoesNotKeepDroppedMessages() {
    deliver(1);
    Snapshot unwritten = partition.snapshots(0, 0).getLast();
    partition.mark(false);
    assertThat(partition.revert(0)).isTrue();
    partition.clear();
    partition.commit();

    assertThatThrownBy(() -> save(unwritten)).isInstanceOf(Aborted.class);
  }

  /** Release 0.2.0 wrote these bytes, for two runs of keys and values. */
  @Test
  void segmentOfFormat9IsRead() throws IOException {
    String segment =
        "000000420400000001000000000000002c01000000000000000000000001002b01070000000000000000000000000100000003000000000400000000f9ffffffff00000000000000003802000000000000000000008005000000000000000000000000000000000500000000000080ffffffffffffffff0000000000000000000001";

    partition.restore(new ByteArrayInputStream(HexFormat.of().parseHex(segment)));

    List<Long> read = new ArrayList<>();
    MessageBatches batches = partition.unsorted();
    for (int longs; (longs = batches.next()) > 0; ) {
      Arrays.stream(batches.messages(), 0, longs).forEach(read::add);
    }
    assertThat(read)
        .containsExactly(1L, 10L, 1L, 11L, 2L, 1L << 40, 300L, 7L, Long.MIN_VALUE, -1L, 5L, 0L);
  }

  private void deliver(long value) {
    byte[] run = new byte[RunPacking.maxBytes(2, 2)];
    partition.receive(run, 0, RunPacking.pack(new long[] {0, value}, 0, 2, 2, run, 0));
    partition.commit();
  }

  private void save(Snapshot snapshot) throws IOException {
    var out = new ByteArrayOutputStream();
    snapshot.content().writeTo(out);
    snapshot.unpin().run();
    chain.subList(0, Math.min(chain.size(), snapshot.dropsOldest())).clear();
    chain.subList(chain.size() - snapshot.dropsNewest(), chain.size()).clear();
    if (snapshot.rewrites().isPresent()) {
      chain.set(snapshot.rewrites().get(), out.toByteArray());
    } else if (out.size() > 0) {
      chain.add(out.toByteArray());
    }
  }

  private long restoredSum() throws IOException {
    MailPartition restored = new MailPartition(MAILBOX, storage);
    for (byte[] segment : chain) {
      restored.restore(new ByteArrayInputStream(segment));
    }
    long sum = 0;
    MessageBatches batches = restored.unsorted();
    for (int longs; (longs = batches.next()) > 0; ) {
      sum += Arrays.stream(batches.messages(), 0, longs).sum();
    }
    return sum;
  }
}
