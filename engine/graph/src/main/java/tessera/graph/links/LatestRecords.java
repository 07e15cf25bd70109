package tessera.graph.links;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.api.ByteSlice;
import tessera.core.input.LocalFile;
import tessera.core.stage.Block;
import tessera.core.stage.Task;
import tessera.formats.edges.FirstPassResults;
import tessera.formats.expressions.RawBytes;
import tessera.formats.expressions.Values;
import tessera.internal.ByteSink;

/**
 * Finds the records that {@code --latest-by} leaves out. An instance deals one task's versions to
 * buckets, by a hash of their sources. Adjacent records of one source and version are one entry.
 */
@SuppressWarnings("ByteBufferBackingArray") // Sections wraps whole arrays.
public final class LatestRecords implements FirstPassResults.Versions {
  /** A bucket is compared in parts of about this size, so that a large one needs no more memory. */
  private static final long PART_BYTES = 8 << 20;

  private static final int MOST_PARTS = 128;
  private static final int BLOCK_BYTES = 60 << 10;

  // How a version is encoded.
  private static final byte NULL = 0;
  private static final byte WHOLE = 1;
  private static final byte REAL = 2;
  private static final byte TIME = 3;
  private static final byte TEXT = 4;
  private static final byte DECIMAL = 5;

  private final Sections output;
  private final int buckets;
  private final VersionTypes types;
  private final ByteSink entry = new ByteSink(64);
  private final ByteSink source = new ByteSink(64);
  private @Nullable Object version;
  private int input;
  private int split;
  private long first = -1;
  private long last;

  /** It writes the sections from 1 to the number of buckets. */
  public LatestRecords(Sections output, int buckets, VersionTypes types) {
    this.types = types;
    this.output = output;
    this.buckets = buckets;
  }

  /** Records compete only within one of the scan's inputs, since changes replace them anyway. */
  public void begin(int ofInput, int splitNumber) {
    input = ofInput;
    split = splitNumber;
  }

  @Override
  public void add(ByteSlice id, @Nullable Object value, long position) {
    if (first < 0
        || !Objects.equals(value, version)
        || !Arrays.equals(
            source.array(),
            0,
            source.length(),
            id.array(),
            id.offset(),
            id.offset() + id.length())) {
      end();
      source.clear();
      source.write(id.array(), id.offset(), id.length());
      version = value;
      first = position;
    }
    last = position;
  }

  /** Ends the open entry, as is due after each split. */
  public void end() {
    if (first < 0) {
      return;
    }
    long hash = FirstPassResults.hash(new ByteSlice().set(source.array(), 0, source.length()));
    entry.clear();
    entry.writeInt(0);
    entry.writeInt((int) hash);
    entry.writeInt(Integer.BYTES + source.length());
    entry.writeInt(input);
    entry.write(source.array(), 0, source.length());
    writeVersion();
    entry.writeInt(split);
    entry.writeLong(first);
    entry.writeLong(last);
    ByteBuffer.wrap(entry.array()).putInt(entry.length());
    output.add(1 + (int) ((hash >>> Integer.SIZE) % buckets), entry);
    first = -1;
  }

  private void writeVersion() {
    Object value = version == null ? null : Values.widened(types.note(input, version));
    switch (value) {
      case null -> entry.write(NULL);
      case Long whole -> {
        entry.write(WHOLE);
        entry.writeLong(whole);
      }
      // It is what pandas has for a missing number.
      case Double real when real.isNaN() -> entry.write(NULL);
      case Double real -> {
        entry.write(REAL);
        entry.writeDouble(real);
      }
      case Instant time -> {
        entry.write(TIME);
        entry.writeLong(time.getEpochSecond());
        entry.writeInt(time.getNano());
      }
      case Object other -> {
        byte[] text = RawBytes.of(other);
        entry.write(other instanceof BigDecimal ? DECIMAL : TEXT);
        entry.writeInt(text.length);
        entry.write(text);
      }
    }
  }

  private static @Nullable Object readVersion(ByteBuffer entry, boolean isText) {
    return switch (entry.get()) {
      case NULL -> null;
      case WHOLE -> entry.getLong();
      case REAL -> entry.getDouble();
      case TIME -> Instant.ofEpochSecond(entry.getLong(), entry.getInt());
      case DECIMAL -> new BigDecimal(readText(entry));
      default -> isText ? readText(entry) : VersionTypes.besideNumbers(readText(entry));
    };
  }

  /** A character for each byte, which keeps the order of UTF-8. */
  private static String readText(ByteBuffer entry) {
    int length = entry.getInt();
    entry.position(entry.position() + length);
    return new String(entry.array(), entry.position() - length, length, ISO_8859_1);
  }

  /**
   * A bucket's task. The section of each split's number gets the ranges that are superseded there.
   *
   * @param isText whether the versions of one of the scan's inputs are text
   */
  public static byte[] compare(Task task, IntPredicate isText) {
    Sections output = new Sections(task);
    compare(
        task,
        task.read(0, 1 + task.index()).stream().map(Block::bytes).toList(),
        1,
        isText,
        output);
    output.flush();
    return new byte[0];
  }

  /** Deals many entries to parts, by the digits of their hashes above the divisor. */
  private static void compare(
      Task task,
      List<LocalFile.Block<byte[]>> entries,
      long divisor,
      IntPredicate isText,
      Sections output) {
    long bytes = bytesOf(entries);
    int count = Math.clamp(Math.ceilDiv(bytes, PART_BYTES), 1, MOST_PARTS);
    if (count == 1) {
      compareInMemory(task, entries, isText, output);
      return;
    }
    for (List<LocalFile.Block<byte[]>> part : deal(task, entries, divisor, count)) {
      // A part that is hardly smaller has few sources, which take little memory.
      if (count < MOST_PARTS || 2 * bytesOf(part) > bytes) {
        compareInMemory(task, part, isText, output);
      } else {
        compare(task, part, divisor * count, isText, output);
      }
      part.forEach(LocalFile.Block::free);
    }
  }

  private static long bytesOf(List<LocalFile.Block<byte[]>> blocks) {
    return blocks.stream().mapToLong(LocalFile.Block::length).sum();
  }

  private static List<List<LocalFile.Block<byte[]>>> deal(
      Task task, List<LocalFile.Block<byte[]>> entries, long divisor, int count) {
    List<List<LocalFile.Block<byte[]>>> parts = new ArrayList<>();
    List<ByteSink> buffers = new ArrayList<>();
    while (parts.size() < count) {
      parts.add(new ArrayList<>());
      buffers.add(new ByteSink(64));
    }
    IntConsumer flush =
        part -> {
          ByteSink buffer = buffers.get(part);
          parts.get(part).add(task.temporaryFile().append(buffer.array(), 0, buffer.length()));
          buffer.clear();
        };
    Sections.readBytes(
        task,
        entries,
        entry -> {
          int start = entry.position();
          int length = entry.getInt();
          int part = (int) (Integer.toUnsignedLong(entry.getInt()) / divisor % count);
          buffers.get(part).write(entry.array(), start, length);
          entry.position(start + length);
          if (buffers.get(part).length() >= BLOCK_BYTES) {
            flush.accept(part);
          }
        });
    IntStream.range(0, count).filter(part -> buffers.get(part).length() > 0).forEach(flush);
    return parts;
  }

  private static void compareInMemory(
      Task task, List<LocalFile.Block<byte[]>> entries, IntPredicate isText, Sections output) {
    Map<String, Object> greatest = new HashMap<>();
    forEachIn(
        task,
        entries,
        entry -> {
          int input = inputOf(entry);
          String source = readText(entry);
          Object version = readVersion(entry, isText.test(input));
          if (version != null) {
            greatest.merge(source, version, (a, b) -> isLess(a, b) ? b : a);
          }
        });
    ByteSink range = new ByteSink(2 * Long.BYTES);
    forEachIn(
        task,
        entries,
        entry -> {
          int input = inputOf(entry);
          Object latest = greatest.get(readText(entry));
          Object version = readVersion(entry, isText.test(input));
          if (latest != null && (version == null || isLess(version, latest))) {
            int split = entry.getInt();
            range.clear();
            range.write(entry.array(), entry.position(), 2 * Long.BYTES);
            output.add(split, range);
          }
        });
  }

  /** Shows each entry from its source on. */
  private static void forEachIn(
      Task task, List<LocalFile.Block<byte[]>> entries, Consumer<ByteBuffer> reader) {
    Sections.readBytes(
        task,
        entries,
        entry -> {
          int end = entry.position() + entry.getInt();
          reader.accept(entry.position(entry.position() + Integer.BYTES));
          entry.position(end);
        });
  }

  private static int inputOf(ByteBuffer entry) {
    return entry.getInt(entry.position() + Integer.BYTES);
  }

  private static boolean isLess(Object one, Object other) {
    return Values.compare(one, other) < 0;
  }

  /** For {@link FirstPassResults#superseded}, from an input that is the buckets' stage. */
  public static long[] supersededIn(Task task, int input, int split) {
    LongStream.Builder bounds = LongStream.builder();
    Sections.read(task, task.read(input, split), range -> bounds.add(range.getLong()));
    // Ranges do not overlap, so their bounds can be sorted one by one.
    return bounds.build().sorted().toArray();
  }
}
