package tessera.graph.saved;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import tessera.graph.saved.GraphManifest.Frame;
import tessera.internal.ByteSink;

/**
 * Writes a file of rows or names as small <em>pages</em>, which are compressed apart so that a
 * lookup can read just one. The manifest lists many together as one {@link Frame}, which a load
 * reads as one stream.
 */
public final class PageWriter {
  /** Before compression. A page ends with the entry that takes it past this. */
  public static final int PAGE_BYTES = 64 << 10;

  /**
   * Where a page is, and what it begins with.
   *
   * @param offset in its file
   * @param firstKey that of its first name, or empty for rows
   */
  public record Page(long firstId, byte[] firstKey, long offset, Frame stored) {}

  private final CheckedOutputStream file;
  private final List<Page> pages = new ArrayList<>();
  private long offset;
  private long frameStart;
  private long frameContent;

  public PageWriter(OutputStream file) {
    this.file = new CheckedOutputStream(file, new CRC32C());
  }

  /** Adds a page to the open frame. */
  public void write(ByteSink content, long firstId, byte[] firstKey) throws IOException {
    Frame stored = Frame.write(content, file);
    pages.add(new Page(firstId, firstKey, offset, stored));
    offset += stored.bytes();
    frameContent += content.length();
  }

  /** How many bytes the open frame had before compression. */
  public long frameContent() {
    return frameContent;
  }

  public Frame endFrame() {
    var frame = new Frame((int) (offset - frameStart), (int) file.getChecksum().getValue());
    file.getChecksum().reset();
    frameStart = offset;
    frameContent = 0;
    return frame;
  }

  public List<Page> pages() {
    return pages;
  }
}
