package tessera.graph.dictionary;

import java.io.IOException;
import java.util.List;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.kernel.InputEstimate;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;

/**
 * Lets {@code tessera plan} sample a graph with text ids as if it had numbers, and notes on the way
 * what its dictionary would hold. A name's stand-in is a hash of its host followed by a hash of all
 * of it, so an edge within a host is short, as it will be with the real ids.
 */
public final class NameSample implements EdgeReader {
  /** So many keys of each read are kept, to see how well they compress. */
  private static final int KEYS_PER_READ = 1 << 14;

  private static final int MAX_KEPT_BYTES = 128 << 20;

  private final EdgeReader source;
  private final SortKeys sortKeys = new SortKeys();
  private final NameBatch first = new NameBatch(1);
  private final NameBatch second = new NameBatch(2);
  private final NameInterner kept = new NameInterner();
  private final int[] unusedIndexes = new int[NameBatch.CAPACITY];
  private int keysLeft;
  private long keysOffered;
  private long keyBytes;
  private long edges;
  private long newSources;
  private long edgesLeavingHost;

  public NameSample(EdgeReader source) {
    this.source = source;
  }

  @Override
  public List<Split> split(FileInput input, long targetBytes) throws IOException {
    return source.split(input, targetBytes);
  }

  @Override
  public long estimateLinks(List<Split> splits) throws IOException {
    return source.estimateLinks(splits);
  }

  @Override
  public ReadSummary read(Split split, Columns columns, Sink sink) throws IOException {
    long[] sources = new long[TextEdges.CAPACITY];
    long[] targets = new long[TextEdges.CAPACITY];
    keysLeft = KEYS_PER_READ;
    return source.readText(
        split,
        columns,
        text -> {
          for (int i = 0; i < text.count(); i++) {
            sources[i] = standIn(text.bytes(), text.sourceStarts()[i], text.sourceEnds()[i]);
            targets[i] = standIn(text.bytes(), text.targetStarts()[i], text.targetEnds()[i]);
            newSources += i == 0 || sources[i] != sources[i - 1] ? 1 : 0;
            edgesLeavingHost += (sources[i] ^ targets[i]) >>> Integer.SIZE != 0 ? 1 : 0;
          }
          edges += text.count();
          sink.accept(sources, targets, text.weights(), text.count());
        });
  }

  /**
   * After sampling: adds the dictionary to the estimate for the numbered graph.
   *
   * @param records how many edges the files hold
   */
  public InputEstimate addTo(InputEstimate numbered, long records, boolean weighted) {
    double idBytes = Math.log((double) numbered.keys() + 1) / Math.log(256) + 0.5;
    double leaving = (double) edgesLeavingHost / edges;
    double edgeBytes =
        1
            + idBytes * newSources / edges
            + idBytes * leaving
            + Math.min(2, idBytes) * (1 - leaving)
            + (weighted ? Double.BYTES : 0);
    return new TextGraphEstimate(
        numbered,
        records * edgeBytes,
        records * 2.0 * kept.size() / keysOffered,
        (double) keyBytes / (2 * edges),
        (double) Shard.build(kept, new int[kept.size()]).bytes() / kept.size());
  }

  private long standIn(byte[] text, int start, int end) {
    ByteString key = sortKeys.toKey(text, start, end);
    int hostLength = SortKeys.hostLength(key);
    keyBytes += key.length();
    first.count = 0;
    first.add(key.array(), 0, key.length());
    second.count = 0;
    second.add(key.array(), 0, hostLength > 0 ? hostLength : key.length());
    if (keysLeft-- > 0 && kept.bytes() < MAX_KEPT_BYTES) {
      keysOffered++;
      kept.addAll(key.array(), first, unusedIndexes, 0);
    }
    return (long) (second.hashes[0] >>> 2) << Integer.SIZE
        | Integer.toUnsignedLong(first.hashes[0]);
  }
}
