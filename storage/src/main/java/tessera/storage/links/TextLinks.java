package tessera.storage.links;

import java.io.IOException;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;
import tessera.storage.links.LinkSource.Split;

/** Plain text. A line belongs to the split that holds its first byte. */
final class TextLinks implements LinkFormat {
  private static final int SAMPLE_BYTES = 1 << 15;

  @Override
  public void read(OpenSplit input, Columns columns, Sink sink) throws IOException {
    Split split = input.split();
    // Starting a byte early tells whether a line begins exactly at the split's start.
    long position = Math.max(0, split.start() - 1);
    try {
      new LineReader(input.bytesFrom(position), position, split.end())
          .read(split.start() > 0, new LineParser(columns, sink, split.end() - split.start()));
    } catch (MalformedLine e) {
      throw e.locate(split.location(), input.bytesFrom(0));
    }
  }

  @Override
  public double linksAByte(OpenSplit input) throws IOException {
    Split split = input.split();
    // From the middle, as a file's head may be all comments and its ids the shortest.
    long middle = (split.start() + split.end()) / 2;
    long position = Math.max(0, Math.min(middle, input.fileBytes() - SAMPLE_BYTES));
    byte[] sample = input.bytesFrom(position).readNBytes(SAMPLE_BYTES);
    return countLinks(sample) / (double) Math.max(1, sample.length);
  }

  /** The lines that begin with a digit, blanks aside. */
  static int countLinks(byte[] text) {
    int links = 0;
    boolean atStart = true;
    for (byte character : text) {
      if (atStart && Digits.isDigit(character)) {
        links++;
      }
      atStart = character == '\n' || (atStart && (character == ' ' || character == '\t'));
    }
    return links;
  }
}
