package tessera.core.store;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest.SavedFile;

/**
 * The checksums of {@link Stripes}, as text for a report. No manifest records them. Each holder of
 * a stripe computes its own, and the holder of the full copy computes what they should be.
 */
final class StripeSums {
  private StripeSums() {}

  static String ofStripe(SavedFile file, int stripe, FileStore.Reader reader) throws IOException {
    CRC32C sum = new CRC32C();
    byte[] cell = new byte[file.cellBytes()];
    long end = file.stripes().stripeBytes(stripe, file.bytes());
    for (long at = 0; at < end; at += cell.length) {
      sum.update(cell, 0, readCell(reader, at, end, cell));
    }
    return textOf(sum);
  }

  /** Those of every stripe, and last that of the parity. */
  static String ofFullCopy(SavedFile file, FileStore.Reader reader) throws IOException {
    Stripes stripes = file.stripes();
    List<CRC32C> sums = Stream.generate(CRC32C::new).limit(stripes.width() + 1L).toList();
    byte[] cell = new byte[file.cellBytes()];
    byte[] parity = new byte[cell.length];
    for (long row = 0; row < file.bytes(); row += stripes.rowBytes()) {
      Arrays.fill(parity, (byte) 0);
      for (int stripe = 0; stripe < stripes.width(); stripe++) {
        int length = readCell(reader, row + (long) stripe * cell.length, file.bytes(), cell);
        sums.get(stripe).update(cell, 0, length);
        Stripes.addInto(parity, cell, 0, length);
      }
      sums.getLast().update(parity, 0, (int) Math.min(parity.length, file.bytes() - row));
    }
    return sums.stream().map(StripeSums::textOf).collect(Collectors.joining("\n"));
  }

  static boolean agree(String ofFullCopy, int stripe, String ofStripe) {
    return ofFullCopy.lines().skip(stripe).limit(1).anyMatch(ofStripe::equals);
  }

  private static int readCell(FileStore.Reader reader, long at, long end, byte[] cell)
      throws IOException {
    int length = Math.clamp(end - at, 0, cell.length);
    if (length > 0 && reader.read(at, cell, 0, length) < length) {
      throw new EOFException("its copy is too short");
    }
    return length;
  }

  private static String textOf(CRC32C sum) {
    return Long.toHexString(sum.getValue());
  }
}
