package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;
import tessera.core.table.primitive.LongList;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.records.ShortStrings;

/** The hot loops that number names, in time for each target of a generated crawl's first edges. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(NameLoops.NAMES)
@Fork(value = 2, jvmArgsAppend = "-Xmx3g")
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@State(Scope.Thread)
public class NameLoops {
  static final int NAMES = 4_000_000;
  private static final int RUNS = 4000;

  private final ByteString text = new ByteString();
  private final int[] starts = new int[NAMES];
  private final int[] ends = new int[NAMES];
  private final int[] indexes = new int[NAMES];
  private final List<FrontCoder> runs = Stream.generate(FrontCoder::new).limit(RUNS).toList();
  private final NameTable table = new NameTable(1 << 28);
  private final KeySorter sorter = new KeySorter();
  private final NameSorter nameSorter = new NameSorter(1 << 24);
  private final List<RunCoder.Keys> blocks = new ArrayList<>();
  private final Packer packer = new Packer();
  private RunCoder coder = new RunCoder(packer, Vocabulary.NONE);
  private final LongList keys = new LongList();
  private byte[] distinct = {};
  private int count;

  @Setup
  public void generate() throws IOException {
    EdgeReader source = Storage.links(Storage.files());
    source.readText(
        source.split("generated:sites?ids=urls&links=" + NAMES, Long.MAX_VALUE).getFirst(),
        EdgeReader.Columns.LINKS,
        edges -> {
          for (int i = 0; i < edges.count(); i++, count++) {
            int start = edges.targetStarts[i];
            int length = edges.targetEnds[i] - start;
            starts[count] = text.length();
            ends[count] = text.length() + length;
            System.arraycopy(edges.bytes(), start, text.resize(ends[count]), starts[count], length);
          }
        });
    deduplicate();
    distinct = table.text().clone();
    SortKeys sortKeys = new SortKeys();
    for (int name = 0, start = NameTable.firstStart(); name < table.size(); name++) {
      int end = start + NameTable.lengthAt(distinct, start);
      keys.add(sortKeys.toKeyInPlace(distinct, start, end));
      keys.add(end);
      start = NameTable.nextStart(end);
    }
    Random random = new Random(1);
    List<ByteString> lasts = Stream.generate(ByteString::new).limit(RUNS).toList();
    sort(
        (start, end, _) -> {
          int run = random.nextInt(RUNS);
          ByteString last = lasts.get(run);
          int common = Math.min(last.length(), end - start);
          runs.get(run)
              .add(
                  distinct,
                  start,
                  end,
                  ShortStrings.shared(last.array(), 0, distinct, start, common));
          last.set(distinct, start, end);
        });
    List<byte[]> entries = runs.stream().map(run -> run.bytes.toArray()).toList();
    coder = new RunCoder(packer, RunCoder.learn(entries));
    entries.forEach(block -> blocks.add(RunCoder.Keys.of(block)));
    runs.forEach(run -> run.bytes.truncate(run.bytes.reserve(ByteString.PADDING)));
  }

  @Benchmark
  public int deduplicate() {
    table.clear(1);
    table.addAll(text.array(), starts, ends, NAMES, indexes);
    return table.size();
  }

  /** There is a distinct name for about every 11, here and in {@link #merge}. */
  @Benchmark
  public void sort(Blackhole sorted) {
    sort((start, _, _) -> sorted.consume(start));
  }

  /** Sorting names overwrites them, so this includes {@link #deduplicate}. */
  @Benchmark
  public void sortBySites(Blackhole sorted) {
    deduplicate();
    nameSorter.sortNames(table, 1, (start, _, _) -> sorted.consume(start));
  }

  @Benchmark
  public byte[] packAndUnpack() {
    byte[] entries = new byte[1 << 16];
    for (RunCoder.Keys block : blocks) {
      byte[] packed = coder.pack(block).toArray();
      coder.unpack(packed, packed.length, (int) coder.tag(), entries);
    }
    return entries;
  }

  @Benchmark
  public int merge() throws IOException {
    List<KeyMerge.Run> inputs = new ArrayList<>();
    for (FrontCoder run : runs) {
      Iterator<ByteBuffer> blocks =
          List.of(
                  ByteBuffer.wrap(run.bytes.array().clone(), 0, run.bytes.length()),
                  ByteBuffer.allocate(0))
              .iterator();
      inputs.add(blocks::next);
    }
    int bytes = 0;
    for (KeyMerge merge = new KeyMerge(inputs, new KeyRange(new byte[0], new byte[0]));
        merge.next(); ) {
      bytes += merge.key().length();
    }
    return bytes;
  }

  private void sort(KeySorter.Visitor visitor) {
    sorter.begin(distinct, keys.size() / 2);
    for (int i = 0; i < keys.size(); i += 2) {
      sorter.add((int) keys.get(i), (int) keys.get(i + 1));
    }
    sorter.sort(1, visitor);
  }
}
