package tessera.graph.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFiles;
import tessera.formats.Storage;
import tessera.graph.layout.Vertices;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;

class SourcesTest {
  @AutoClose
  private final LocalFiles files =
      new LocalFiles(Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir"))));

  private final long[] histogram = new long[Sources.GREATEST_DEGREE + 1];

  @Test
  void aSourceMayHaveMoreEdgesThanAnIntCounts() throws IOException {
    Sources sources = oneSource(5, 1 << 30);
    Sources.Block block = sources.blocks.getFirst();

    Vertices vertices =
        new Vertices(sources.index(), block.degrees().read(new int[0]), block.hugeDegrees(), null);

    assertThat(vertices.outDegree(0)).isEqualTo(5L << 30);
    assertThat(vertices.greatestDegree()).isEqualTo(5L << 30);
    assertThat(vertices.sinkBit(0)).isZero();
  }

  @Test
  void partitionsShareOneHistogramOfDegrees() throws IOException {
    oneSource(1, 6);
    oneSource(2, 3);

    assertThat(histogram[6]).isEqualTo(2);
  }

  /** A partition with one row, in so many batches without their targets. */
  private Sources oneSource(int batches, int edgesEach) throws IOException {
    RowBatch batch = new RowBatch(false);
    batch.rows = 1;
    batch.sources = new long[] {7};
    batch.starts = new int[] {0, edgesEach};
    RowCursor cursor =
        new RowCursor() {
          private int left = batches;

          @Override
          public boolean next() {
            return left-- > 0;
          }

          @Override
          public RowBatch batch() {
            return batch;
          }
        };
    return new Sources(cursor, 4, false, files.create(), histogram);
  }
}
