package tessera.formats.edges;

import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.formats.records.MatrixMarket;
import tessera.formats.records.RecordBatch;

/**
 * Turns the entries in one split of a {@link MatrixMarket} file into the edges that they stand for.
 */
record MatrixEntries(MatrixMarket matrix, String location, SeenIds seen, EdgeReader.Sink edges)
    implements EdgeReader.Sink {
  /** For the file's first split. */
  void addVertices() {
    seen.missingEntries += matrix.entries();
    seen.addUnsignedText(matrix.size());
    for (long first = 1; first <= matrix.size(); first += RecordBatch.CAPACITY) {
      long[] ids =
          LongStream.range(first, Math.min(matrix.size() + 1, first + RecordBatch.CAPACITY))
              .toArray();
      edges.acceptVertices(ids, ids.length);
    }
  }

  @Override
  public void accept(long[] rows, long[] columns, double[] weights, int count) {
    seen.missingEntries -= count;
    int room = matrix.symmetric() ? count : 0;
    long[] mirrorRows = new long[room];
    long[] mirrorColumns = new long[room];
    double[] mirrorWeights = new double[room];
    int mirrored = 0;
    for (int i = 0; i < count; i++) {
      if (Math.min(rows[i], columns[i]) < 1 || Math.max(rows[i], columns[i]) > matrix.size()) {
        throw new BadInputException(
            "%s: as Matrix Market, expected rows and columns from 1 to %d, found the entry %d %d"
                .formatted(location, matrix.size(), rows[i], columns[i]));
      } else if (matrix.symmetric() && rows[i] != columns[i]) {
        mirrorRows[mirrored] = columns[i];
        mirrorColumns[mirrored] = rows[i];
        mirrorWeights[mirrored++] = weights[i];
      }
    }
    edges.accept(rows, columns, weights, count);
    if (mirrored > 0) {
      edges.accept(mirrorRows, mirrorColumns, mirrorWeights, mirrored);
    }
  }

  @Override
  public void acceptVertices(long[] ids, int count) {
    edges.acceptVertices(ids, count);
  }
}
