package tessera.core.published;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.FileStore;
import tessera.core.spi.OutputServices;
import tessera.core.step.TaskThreads;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.ByteOutput;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TableLayout;

class ShardBuilderTest {
  private static final List<Row.Type> COLUMNS = List.of(Row.Type.INT64, Row.Type.INT64);

  @TempDir Path work;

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
      FileStore.Reader file = readerOf(built.store().read(built.segments().get(segment)));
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
    byte[] sound = built.store().read(built.segments().getFirst());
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
            COLUMNS, 1, segmentBytes, () -> new SpillStore(new TemporaryFiles(), 50_000));
    ByteOutput rows = new ByteOutput();
    for (long key = 0; key < count; key++) {
      for (long field : new long[] {key, -key}) {
        rows.writeLength(Long.BYTES);
        rows.writeLong(field);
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

  private final class TemporaryFiles implements OutputServices {
    @Override
    public SeekableByteChannel temporaryFile() throws IOException {
      return Files.newByteChannel(
          Files.createTempFile(work, "rows", ""),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE);
    }

    @Override
    public ColumnFormat parquet() {
      throw new UnsupportedOperationException();
    }

    @Override
    public OutputStream compress(Output.Compression compression, OutputStream file) {
      throw new UnsupportedOperationException();
    }
  }
}
