package tessera.core.published;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Partitioner;
import tessera.api.Row;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryDisk;
import tessera.core.spi.FileStore;
import tessera.core.step.TaskThreads;
import tessera.internal.ByteSink;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TableLayout;

class ShardBuilderTest {
  private static final List<Row.Type> COLUMNS = List.of(Row.Type.INT64, Row.Type.INT64);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 600, 65_536})
  void partStartsWhereItsPredecessorEnds(int parts) {
    for (int part = 0; part < parts; part++) {
      assertThat(TableLayout.partOf(TableLayout.startOf(part, parts), parts)).isEqualTo(part);
      assertThat(TableLayout.partOf(TableLayout.startOf(part + 1, parts) - 1, parts))
          .isEqualTo(part);
    }
  }

  /** With 3,000 bytes there are more segments than buckets. */
  @ParameterizedTest
  @ValueSource(ints = {3000, 1 << 20})
  void rowsThatDoNotFitInMemoryAreAllInTheirBlocks(int segmentBytes) throws IOException {
    int count = 300_000;
    ShardBuilder.Built built = build(count, segmentBytes);

    long found = 0;
    for (int segment = 0; segment < built.shard().segments(); segment++) {
      FileStore.Reader file = readerOf(built.segments().get(segment).read(new byte[0]));
      for (int block = 0; block < built.shard().blocks(); block++) {
        for (EncodedRow row : rowsOf(file, block)) {
          long position = TableLayout.within(row.hash(), built.shard().segments());
          if (TableLayout.partOf(row.hash(), built.shard().segments()) == segment
              && TableLayout.partOf(position, built.shard().blocks()) == block
              && row.getLong(1) == -row.getLong(0)) {
            found++;
          }
        }
      }
    }

    assertThat(found).isEqualTo(count);
    built.store().close();
  }

  @Test
  void damageToAnyByteOfASegmentIsNoticedOrHarmless() throws IOException {
    ShardBuilder.Built built = build(6, 1 << 20);
    byte[] sound = built.segments().getFirst().read(new byte[0]);
    built.store().close();

    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      byte[] zeroed = sound.clone();
      Arrays.fill(zeroed, at, zeroed.length, (byte) 0);
      for (byte[] damaged : List.of(flipped, zeroed, Arrays.copyOf(sound, at))) {
        for (int block = 0; block < built.shard().blocks(); block++) {
          try {
            assertThat(rowsOf(readerOf(damaged), block)).isEqualTo(rowsOf(readerOf(sound), block));
          } catch (IOException _) {
            // Noticed.
          }
        }
      }
    }
  }

  private ShardBuilder.Built build(int count, int segmentBytes) throws IOException {
    ShardBuilder builder =
        new ShardBuilder(
            COLUMNS, segmentBytes, 0, () -> new LocalFiles(new MemoryDisk()).create(50_000));
    ByteSink rows = new ByteSink(64);
    for (long key = 0; key < count; key++) {
      rows.writeLittleEndianLong(Partitioner.mix(key));
      for (long field : new long[] {key, -key}) {
        rows.writeVarint(Long.BYTES);
        rows.writeLittleEndianLong(field);
      }
    }
    builder.add(new ByteInput(rows.toArray()));
    return builder.build(
        new TaskThreads() {
          @Override
          public int count() {
            return 1;
          }

          @Override
          public void forEach(int items, Work step) throws IOException {
            for (int item = 0; item < items; item++) {
              step.run(null, item);
            }
          }
        });
  }

  private static List<EncodedRow> rowsOf(FileStore.Reader file, int block) throws IOException {
    List<EncodedRow> rows = new ArrayList<>();
    EncodedRow.forEach(COLUMNS, SegmentFormat.readBlock(file, 0, block), rows::add);
    return rows;
  }

  private static FileStore.Reader readerOf(byte[] bytes) {
    return new FileStore.Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) {
        int count = Math.clamp(bytes.length - position, 0, length);
        System.arraycopy(bytes, (int) Math.min(position, bytes.length), into, offset, count);
        return count;
      }

      @Override
      public void close() {}
    };
  }
}
