package tessera.graph.source;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.step.TaskThread;
import tessera.formats.edges.ReadSummary;
import tessera.protocol.Placement;

/**
 * An input of edges with numeric ids, cut into splits. Every node has an instance: the one that
 * directs the load lists and assigns splits, and those of the workers read them.
 */
public interface EdgeSource {
  /**
   * Cuts the input into splits. Called before any is assigned in an epoch.
   *
   * @param splitBytes 0 the first time, and afterwards what the first listing said
   */
  Listing list(Placement placement, long splitBytes) throws IOException;

  /**
   * Says which worker is to read each of some splits of the last listing, and in what order. Called
   * before every step that reads any.
   */
  Map<Integer, List<Split>> assign(List<Split> wanted, Placement placement);

  /**
   * For each split of the last listing, the workers that can read it without the network,
   * ascending. None are named if it is as near to one as to another.
   */
  int[][] holders(Placement placement);

  /**
   * Hands over each edge of the split once; the same edges every time, or else it throws.
   *
   * @return what else was found. Its checksum comes back with the split if it is read again
   */
  ReadSummary read(Split split, TaskThread thread, Sink sink) throws IOException;

  /**
   * An input's splits, in order.
   *
   * @param splitBytes the size that was aimed at. The same size gives the same splits again
   * @param fingerprint changes if the input does
   * @param estimatedEdges roughly how many the splits hold; needed only in the first listing
   */
  record Listing(long splitBytes, long fingerprint, long estimatedEdges, List<Split> splits) {}

  /**
   * A part of the input that can be read alone.
   *
   * @param index its position in the listing
   * @param verticesOnly whether it lists vertices, which it hands over as sources, and no edges
   * @param address whatever the source needs to read it
   * @param checksum what reading it gave the first time, if this is not the first
   */
  record Split(int index, boolean verticesOnly, byte[] address, Optional<Integer> checksum) {
    public Split(int index, boolean verticesOnly, byte[] address) {
      this(index, verticesOnly, address, Optional.empty());
    }
  }

  /** Takes edges by column. It neither changes nor keeps the arrays. */
  @FunctionalInterface
  interface Sink {
    /** The weights are read only if the graph is weighted. */
    void accept(long[] sources, long[] targets, double[] weights, int count);
  }
}
