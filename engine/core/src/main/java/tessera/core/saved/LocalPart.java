package tessera.core.saved;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.internal.ByteSink;

/** An owner's copy of one part. It is filled on one thread at a time, and then only read. */
final class LocalPart extends OutputStream {
  static final int BLOCK_BYTES = 128 << 10;

  private final LocalFile file;
  private final List<LocalFile.Block<byte[]>> blocks = new ArrayList<>();
  private final ByteSink open = new ByteSink(0);

  /** Where each segment of its chain ends. */
  private final List<Long> segmentEnds = new ArrayList<>();

  private long length;

  LocalPart(LocalFiles files) {
    file = files.create(BLOCK_BYTES);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) {
    for (int done = 0; done < count; ) {
      int piece = Math.min(count - done, BLOCK_BYTES - open.length());
      open.write(bytes, offset + done, piece);
      done += piece;
      if (open.length() == BLOCK_BYTES) {
        closeBlock();
      }
    }
    length += count;
  }

  /** Appends the next segment of a chain that is being fetched. */
  void addSegment(InputStream segment) throws IOException {
    segment.transferTo(this);
    segmentEnds.add(length);
  }

  /** Decides the segments of a part that has been written, and has no chain yet. */
  void cutInto(long segmentBytes) {
    for (long start = 0; start < length; start += segmentBytes) {
      segmentEnds.add(Math.min(length, start + segmentBytes));
    }
  }

  /** Called after the last byte. */
  void finish() {
    closeBlock();
    open.reallocate(0);
  }

  private void closeBlock() {
    blocks.add(file.append(open.array(), 0, open.length()));
    open.clear();
  }

  long length() {
    return length;
  }

  int segments() {
    return segmentEnds.size();
  }

  void writeSegment(int segment, OutputStream out) throws IOException {
    long start = segment == 0 ? 0 : segmentEnds.get(segment - 1);
    copy(start, segmentEnds.get(segment), out);
  }

  void copy(long start, long end, OutputStream out) throws IOException {
    byte[] buffer = new byte[length > BLOCK_BYTES ? BLOCK_BYTES : 0];
    for (long at = start; at < end; ) {
      int inBlock = (int) (at % BLOCK_BYTES);
      int piece = (int) Math.min(end - at, BLOCK_BYTES - inBlock);
      out.write(blocks.get((int) (at / BLOCK_BYTES)).read(buffer), inBlock, piece);
      at += piece;
    }
  }

  void delete() {
    file.close();
  }
}
