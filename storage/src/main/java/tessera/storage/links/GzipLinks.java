package tessera.storage.links;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import tessera.api.BadInputException;
import tessera.storage.compression.GzipMembers;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;

/** Gzipped text. It can only be read from its start, so every line belongs to the first split. */
final class GzipLinks implements LinkFormat {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SAMPLE_BUFFER_BYTES = 1 << 11;
  private static final int SAMPLE_BYTES = 1 << 18;

  @Override
  public void read(OpenSplit input, Columns columns, Sink sink) throws IOException {
    if (input.split().start() > 0) {
      return;
    }
    try (InputStream text = new GzipMembers(input.bytesFrom(0), BUFFER_BYTES)) {
      new LineReader(text, 0, Long.MAX_VALUE)
          .read(false, new LineParser(columns, sink, input.fileBytes()));
    } catch (MalformedLine e) {
      try (InputStream text = new GzipMembers(input.bytesFrom(0), BUFFER_BYTES)) {
        throw e.locate(input.split().location(), text);
      }
    } catch (ZipException e) {
      throw damaged(input, e);
    }
  }

  @Override
  public double linksAByte(OpenSplit input) throws IOException {
    OpenSplit.Bytes compressed = input.bytesFrom(0);
    try (InputStream text = new GzipMembers(compressed, SAMPLE_BUFFER_BYTES)) {
      return TextLinks.countLinks(text.readNBytes(SAMPLE_BYTES)) / (double) compressed.position();
    } catch (ZipException e) {
      throw damaged(input, e);
    }
  }

  private static BadInputException damaged(OpenSplit input, ZipException cause) {
    return new BadInputException(
        input.split().location() + ": damaged gzip file: " + cause.getMessage());
  }
}
