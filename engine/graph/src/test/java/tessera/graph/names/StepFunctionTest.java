package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;
import tessera.formats.Storage;
import tessera.graph.rows.RowBatch;

class StepFunctionTest {
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  @AutoClose private final LocalFiles files = new LocalFiles(Storage.localDisk(TEMPORARY));

  private final List<ByteBuffer> blocks = new ArrayList<>();
  private final StepFunction.Part part =
      new StepFunction.Part(block -> blocks.add(ByteBuffer.wrap(block.toArray())));

  @Test
  void breakpointsThatFindNoRoomOnTheHeapAreReadFromAFile() {
    int heapBytes = 200_000;
    Random random = new Random(1);
    int[] values = new int[100_000];
    for (int number = 1; number < values.length; number++) {
      values[number] = values[number - 1] + random.nextInt(3) - 1;
      part.add(number, values[number]);
    }
    StepFunction function = new StepFunction(values.length, files.create(), heapBytes);

    fill(function);

    assertThat(files.heapBytes()).isBetween(heapBytes / 4L, heapBytes / 3L);
    assertThat(IntStream.range(0, values.length).map(function::at).toArray()).isEqualTo(values);
  }

  /** A saved graph's rows come in batches of 2^15 links, and their targets in no order. */
  @Test
  @Tag("known-bug")
  void renumberingBeyondTheHeapDoesNotReadTheDiskForEachFewLinks() {
    int numbers = 1 << 21;
    IntStream.range(0, numbers).forEach(number -> part.add(number, number));
    CountingDisk disk = new CountingDisk(Storage.localDisk(TEMPORARY));
    RowBatch rows = new RowBatch(false);
    int links = 1 << 15;
    long[] targets = new Random(1).longs(links, 0, numbers).toArray();
    rows.addEdges(new long[links], targets, new double[0], 0, links);

    try (LocalFiles counted = new LocalFiles(disk)) {
      StepFunction function = new StepFunction(numbers, counted.create(), 16 << 20);
      fill(function);
      function.addTo(rows);
    }

    assertThat(rows.targets[0]).isEqualTo(2 * targets[0]);
    assertThrows(AssertionError.class, () -> assertThat(disk.reads).isLessThan(links / 100));
  }

  private void fill(StepFunction function) {
    part.flush();
    blocks.forEach(block -> function.add(block, 0));
    function.finish();
  }

  private static final class CountingDisk implements LocalDisk {
    private final LocalDisk disk;
    int reads;

    CountingDisk(LocalDisk disk) {
      this.disk = disk;
    }

    @Override
    public File create() throws IOException {
      File file = disk.create();
      return new File() {
        @Override
        public void write(long position, ByteBuffer from) throws IOException {
          file.write(position, from);
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
          reads++;
          file.read(position, into);
        }

        @Override
        public void close() throws IOException {
          file.close();
        }
      };
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }

    @Override
    public String location() {
      return disk.location();
    }
  }
}
