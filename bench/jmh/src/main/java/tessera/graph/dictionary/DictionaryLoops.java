package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
import tessera.formats.edges.EdgeReader;
import tessera.formats.generate.GeneratedEdges;

/** The dictionary's hot loops, in time for each target of a generated crawl's first edges. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(DictionaryLoops.NAMES)
@Fork(value = 2, jvmArgsAppend = "-Xmx3g")
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@State(Scope.Thread)
public class DictionaryLoops {
  static final int NAMES = 4_000_000;

  private final ByteString text = new ByteString();
  private final int[] starts = new int[NAMES];
  private final int[] ends = new int[NAMES];
  private final int[] indexes = new int[NAMES];
  private final SortKeys sortKeys = new SortKeys();
  private NameInterner distinct = new NameInterner();
  private Splitters splitters = new Splitters(List.of());
  private int count;

  @Setup
  public void generate() throws IOException {
    EdgeReader source = new GeneratedEdges();
    source.readText(
        source.split("generated:web?ids=urls&links=" + NAMES, Long.MAX_VALUE).getFirst(),
        EdgeReader.Columns.LINKS,
        edges -> {
          for (int i = 0; i < edges.count(); i++, count++) {
            int start = edges.targetStarts()[i];
            int length = edges.targetEnds()[i] - start;
            starts[count] = text.length();
            ends[count] = text.length() + length;
            System.arraycopy(edges.bytes(), start, text.resize(ends[count]), starts[count], length);
          }
        });
    distinct = lookUpAll();
    List<Splitters.Sample> samples =
        IntStream.range(0, NAMES / 500)
            .mapToObj(i -> Splitters.Sample.of(key(500 * i), 1))
            .toList();
    splitters = new Splitters(Splitters.chooseBounds(samples, 1024));
  }

  @Benchmark
  public int deduplicate() {
    return lookUpAll().size();
  }

  @Benchmark
  public int route() {
    int sum = 0;
    for (int name = 0; name < NAMES; name++) {
      sum += splitters.shardOf(key(name));
    }
    return sum;
  }

  /** There is a distinct name for every 13. */
  @Benchmark
  public int sortAndCompress() {
    return Arrays.hashCode(Shard.build(distinct, indexes).blocks().getLast());
  }

  private NameInterner lookUpAll() {
    NameInterner table = new NameInterner();
    NameBatch batch = new NameBatch(1);
    for (int from = 0; from < NAMES; from += NameBatch.CAPACITY) {
      batch.fill(text.array(), starts, ends, from, from + NameBatch.CAPACITY);
      table.addAll(text.array(), batch, indexes, from);
    }
    return table;
  }

  private ByteString key(int name) {
    return sortKeys.toKey(text.array(), starts[name], ends[name]);
  }
}
