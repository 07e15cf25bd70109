package tessera.graph.names;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import tessera.api.Codec;
import tessera.core.spi.FileStore;
import tessera.formats.records.ShortStrings;
import tessera.graph.input.NameForm;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.PageWriter;
import tessera.internal.ByteSource;
import tessera.internal.Varints;

/**
 * The names in a saved graph: one more sorted run of keys, in files of the store. A file is a
 * series of blocks, each of zstd frames with front-coded keys. Before each key is its number, as a
 * varint difference from the one before.
 *
 * @param numbered whether the keys are {@link SortKeys#numbered}
 * @param blocks in the order of their keys
 */
record SavedNames(boolean numbered, List<Block> blocks, NameForm form) {
  static final SavedNames NONE = new SavedNames(false, List.of(), NameForm.AS_WRITTEN);

  private static final int BLOCK_BYTES = 8 << 20;

  /**
   * What the graph's manifest says of a block.
   *
   * @param file its name in the graph's directory
   */
  record Block(
      String file,
      long offset,
      GraphManifest.Frame frame,
      byte[] firstKey,
      int keys,
      long lastNumber) {}

  /** By the bytes that stand for them. */
  private static final List<NameForm> FORMS =
      List.of(NameForm.AS_WRITTEN, NameForm.NORMAL, NameForm.HOSTS);

  /** The byte of the names' form follows it, unless that is 0. Releases up to 0.2.0 wrote none. */
  private record Stored(boolean numbered, List<Block> blocks) {}

  private static final Codec<Stored> CODEC = Codec.ofRecord(Stored.class);

  /** Those of all the parts that a manifest lists. */
  static SavedNames of(GraphManifest manifest) {
    List<SavedNames> parts =
        manifest.parts().stream()
            .map(GraphManifest.Part::names)
            .filter(bytes -> bytes.length > 0)
            .map(SavedNames::decode)
            .toList();
    return new SavedNames(
        parts.stream().anyMatch(SavedNames::numbered),
        parts.stream().flatMap(part -> part.blocks.stream()).toList(),
        parts.stream()
            .map(SavedNames::form)
            .max(Comparator.naturalOrder())
            .orElse(NameForm.AS_WRITTEN));
  }

  private static SavedNames decode(byte[] bytes) {
    ByteSource in = new ByteSource(bytes, 0, bytes.length);
    try {
      Stored stored = CODEC.read(in);
      return new SavedNames(
          stored.numbered, stored.blocks, FORMS.get(in.available() > 0 ? in.readByte() : 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For {@link GraphManifest.Part#names}. */
  byte[] encode() {
    byte[] stored = CODEC.encode(new Stored(numbered, blocks));
    return form != NameForm.AS_WRITTEN
        ? ByteBuffer.allocate(stored.length + 1).put(stored).put((byte) FORMS.indexOf(form)).array()
        : stored;
  }

  /** Changes if the names or their numbers do. */
  int fingerprint() {
    return blocks.stream().map(block -> block.frame.checksum()).toList().hashCode();
  }

  /** The first key of each block, which stands for all of the block's. */
  List<Buckets.Sample> samples() {
    return blocks.stream()
        .map(
            each ->
                new Buckets.Sample(
                    numbered ? Arrays.copyOf(each.firstKey, Long.BYTES) : each.firstKey, each.keys))
        .toList();
  }

  /** Every number is below this. There must be a block. */
  long endOfNumbers() {
    return blocks.getLast().lastNumber + 1;
  }

  /** Those of the blocks that may hold keys of a range. */
  List<Block> overlapping(KeyRange range) {
    int first = 0;
    int end = 0;
    for (; end < blocks.size() && range.endsAbove(blocks.get(end).firstKey); end++) {
      first = Arrays.compareUnsigned(blocks.get(end).firstKey, range.lower()) <= 0 ? end : first;
    }
    return blocks.subList(first, end);
  }

  /** Some blocks as a run of a merge, from the start of a range on. */
  static final class Reader implements KeyMerge.Run {
    private static final int KEYS_AT_ONCE = 1 << 10;

    private final FileStore files;
    private final String directory;
    private final Iterator<Block> unread;
    private final ByteString lower;
    private final ByteString key = new ByteString();
    private final FrontCoder entries = new FrontCoder();
    private final long[] numbers = new long[KEYS_AT_ONCE];
    private ByteBuffer block = ByteBuffer.allocate(0);
    private boolean inRange;
    private long number;
    private int taken;

    Reader(FileStore files, String directory, List<Block> blocks, KeyRange range) {
      this.files = files;
      this.directory = directory;
      unread = blocks.iterator();
      lower = ByteString.of(range.lower());
    }

    @Override
    public ByteBuffer next() throws IOException {
      entries.clear();
      taken = 0;
      // A block's first key is whole, so it has to be the first of those that are handed over.
      while (entries.count() == 0 && (block.hasRemaining() || unread.hasNext())) {
        if (!block.hasRemaining()) {
          open(unread.next());
        }
        while (block.hasRemaining() && entries.count() < KEYS_AT_ONCE) {
          readEntry();
        }
      }
      int length = entries.bytes.reserve(ByteString.PADDING);
      return ByteBuffer.wrap(entries.bytes.array(), 0, length);
    }

    /** Call it once for each key that the merge takes from this run: its number in the graph. */
    long nextNumber() {
      return numbers[taken++];
    }

    private void open(Block next) throws IOException {
      try (InputStream in = next.frame.open(files, directory + "/" + next.file, next.offset)) {
        block = ByteBuffer.wrap(in.readAllBytes());
      }
      number = 0;
    }

    private void readEntry() {
      number += Varints.read(block);
      int shared = entries.count() == 0 ? 0 : FrontCoder.lengthAt(block.array(), block.position());
      block.position(key.readNext(block.array(), block.position()));
      inRange = inRange || key.compareTo(lower) >= 0;
      if (inRange) {
        numbers[entries.count()] = number;
        entries.add(key.array(), 0, key.length(), shared);
      }
    }
  }

  /** Writes one file, of keys in the order of their numbers. */
  static final class Writer {
    private final String file;
    private final PageWriter out;
    private final FrontCoder page = new FrontCoder();
    private final List<Block> blocks = new ArrayList<>();
    private final ByteString lastKey = new ByteString();
    private byte[] firstKeyOfBlock = {};
    private byte[] firstKeyOfPage = {};
    private long firstNumberOfPage;
    private int keysOfBlock;
    private long lastNumber;
    private long offset;

    Writer(String file, PageWriter out) {
      this.file = file;
      this.out = out;
    }

    void add(long number, ByteString key) throws IOException {
      if (page.count() == 0) {
        firstKeyOfPage = key.toArray();
        firstNumberOfPage = number;
      }
      if (keysOfBlock++ == 0) {
        firstKeyOfBlock = firstKeyOfPage;
        lastNumber = 0;
        lastKey.resize(0);
      }
      page.bytes.writeVarint(number - lastNumber);
      int common = Math.min(lastKey.length(), key.length());
      page.add(
          key.array(),
          0,
          key.length(),
          ShortStrings.shared(lastKey.array(), 0, key.array(), 0, common));
      lastKey.set(key.array(), 0, key.length());
      lastNumber = number;
      if (out.frameContent() + page.bytes.length() >= BLOCK_BYTES) {
        endBlock();
      } else if (page.bytes.length() >= PageWriter.PAGE_BYTES) {
        endPage();
      }
    }

    List<Block> finish() throws IOException {
      if (keysOfBlock > 0) {
        endBlock();
      }
      return blocks;
    }

    private void endPage() throws IOException {
      if (page.count() > 0) {
        out.write(page.bytes, firstNumberOfPage, firstKeyOfPage);
        page.clear();
      }
    }

    private void endBlock() throws IOException {
      endPage();
      GraphManifest.Frame frame = out.endFrame();
      blocks.add(new Block(file, offset, frame, firstKeyOfBlock, keysOfBlock, lastNumber));
      offset += frame.bytes();
      keysOfBlock = 0;
    }
  }
}
