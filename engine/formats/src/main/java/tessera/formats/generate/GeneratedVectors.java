package tessera.formats.generate;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * Shows {@code generated:vectors?...} as one {@code .fvecs} file that is the same on every machine
 * and is made as it is read.
 */
public final class GeneratedVectors implements ReadOnlyFiles {
  @Override
  public Optional<Entry> describe(String location) {
    VectorRecipe recipe = VectorRecipe.parse(location);
    return Optional.of(new Entry(location, false, recipe.count() * recipe.recordBytes(), "1"));
  }

  @Override
  public Reader open(String location) {
    VectorRecipe recipe = VectorRecipe.parse(location);
    int recordBytes = recipe.recordBytes();
    ByteBuffer record = ByteBuffer.allocate(recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    return new Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) {
        int total = Math.clamp(recipe.count() * recordBytes - position, 0, length);
        for (int done = 0; done < total; ) {
          recipe.put((position + done) / recordBytes, record.clear());
          int skipped = (int) ((position + done) % recordBytes);
          int bytes = Math.min(recordBytes - skipped, total - done);
          record.get(skipped, into, offset + done, bytes);
          done += bytes;
        }
        return total;
      }

      @Override
      public void close() {}
    };
  }
}
