package tessera.graph.dictionary;

import java.io.IOException;
import java.util.List;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;

/**
 * Lets {@code tessera plan} sample a graph with text ids as if it had numbers. A name's stand-in is
 * a hash of its host followed by a hash of all of it, so an edge within a host is short, as it will
 * be with the real ids. The names themselves stay on disk, and add nothing to the estimate.
 */
public final class NameSample implements EdgeReader {
  private final EdgeReader source;
  private final SortKeys sortKeys = new SortKeys();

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
    double[] weights = new double[TextEdges.CAPACITY];
    return source.readText(
        split,
        columns,
        text -> {
          int count = 0;
          for (int i = 0; i < text.count(); i++) {
            if (text.hasTarget(i)) {
              sources[count] = standIn(text.bytes(), text.sourceStarts()[i], text.sourceEnds()[i]);
              targets[count] = standIn(text.bytes(), text.targetStarts()[i], text.targetEnds()[i]);
              weights[count++] = text.weights()[i];
            }
          }
          sink.accept(sources, targets, weights, count);
        });
  }

  private long standIn(byte[] text, int start, int end) {
    ByteString key = sortKeys.toKey(text, start, end);
    int hostLength = SortKeys.hostLength(key);
    long host = ByteString.hash(key.array(), 0, hostLength > 0 ? hostLength : key.length());
    return host >>> 34 << Integer.SIZE | ByteString.hash(key.array(), 0, key.length()) >>> 32;
  }
}
