package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;
import tessera.formats.Storage;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowSink;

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
    StepFunction function = new StepFunction(values.length, files.create(), heapBytes, 1);

    fill(function);

    assertThat(files.heapBytes()).isBetween(heapBytes / 4L, heapBytes / 3L);
    assertThat(IntStream.range(0, values.length).map(function::at).toArray()).isEqualTo(values);
  }

  /** A saved graph's rows come in batches of 2^15 links, and their targets in no order. */
  @Test
  void renumberingBeyondTheHeapDoesNotReadTheDiskForEachFewLinks() {
    int numbers = 1 << 21;
    IntStream.range(0, numbers).forEach(number -> part.add(number, number));
    CountingDisk disk = new CountingDisk(Storage.localDisk(TEMPORARY));
    RowBatch rows = new RowBatch(false);
    int links = 1 << 15;
    long[] targets = new Random(1).longs(links, 0, numbers).toArray();
    rows.addEdges(new long[links], targets, new double[0], 0, links);
    long[] found = new long[links];

    try (LocalFiles counted = new LocalFiles(disk)) {
      StepFunction function = new StepFunction(numbers, counted.create(), 16 << 20, 1);
      fill(function);
      RowSink join =
          function.join(
              counted::create,
              () -> {},
              (batch, values) -> Arrays.setAll(found, edge -> values[batch.rows + edge]));
      join.add(rows);
      join.finish();
    }

    assertThat(found).isEqualTo(targets);
    assertThat(disk.reads).isLessThan(links / 100);
  }

  /** Nothing, a part and all of the function are on the heap. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20, 1 << 30})
  void joinGivesTheSameBatchesInTheSameOrderWithAnyHeap(int heapBytes) {
    Random random = new Random(2);
    int[] values = new int[300_000];
    for (int number = 1; number < values.length; number++) {
      values[number] = values[number - 1] + (number / 5000 % 3 == 0 ? 0 : random.nextInt(5) - 2);
      part.add(number, values[number]);
    }
    StepFunction function = new StepFunction(values.length, files.create(), heapBytes, 1);
    fill(function);
    List<Edge> expected = new ArrayList<>();
    List<Edge> found = new ArrayList<>();
    RowSink join =
        function.join(files::create, () -> {}, (rows, given) -> found.addAll(edges(rows, given)));

    for (int batch = 0; batch < 50; batch++) {
      int links = 1 + random.nextInt(4000);
      RowBatch rows = new RowBatch(true);
      rows.addEdges(
          random.longs(links, 0, 300).map(source -> 1000 * source).sorted().toArray(),
          random.longs(links, 0, values.length).toArray(),
          random.doubles(links).toArray(),
          0,
          links);
      LongStream numbers =
          LongStream.concat(
              Arrays.stream(rows.sources, 0, rows.rows), Arrays.stream(rows.targets, 0, links));
      expected.addAll(edges(rows, numbers.mapToInt(number -> values[(int) number]).toArray()));
      join.add(rows);
    }
    join.finish();

    assertThat(found).isEqualTo(expected);
  }

  private record Edge(
      int place, long source, long target, double weight, int ofSource, int ofTarget) {}

  private static List<Edge> edges(RowBatch rows, int[] values) {
    List<Edge> edges = new ArrayList<>();
    for (int row = 0; row < rows.rows; row++) {
      for (int at = rows.starts[row]; at < rows.starts[row + 1]; at++) {
        edges.add(
            new Edge(
                at,
                rows.sources[row],
                rows.targets[at],
                rows.weights[at],
                values[row],
                values[rows.rows + at]));
      }
    }
    return edges;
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
