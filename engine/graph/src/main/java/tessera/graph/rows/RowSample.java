package tessera.graph.rows;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.core.stage.Task;
import tessera.graph.ids.Bits;
import tessera.protocol.Wire;

/**
 * What one task has seen of the rows, from which the ranges of ids are chosen.
 *
 * @param ids the lowest and the highest of all ids
 * @param firstSource the lowest source, if it was given edges of precedence 0
 * @param sources with {@code targets}, one edge in every {@code 1 << edgeShift}
 * @param vertices one in every {@code 1 << vertexShift}. They are chosen by a hash of the id, so
 *     all tasks choose the same ones, and a hub is as likely as any other
 * @param mentionedBy for each of those, the source of any one row that mentions it
 */
public record RowSample(
    Extent ids,
    Optional<Long> firstSource,
    long rows,
    long edges,
    boolean hasWeights,
    int edgeShift,
    long[] sources,
    long[] targets,
    int vertexShift,
    long[] vertices,
    long[] mentionedBy) {
  /** A vertex is in a sample if its hash has as many leading zeros as the sample's shift. */
  public static boolean isSampled(long id, int shift) {
    return Long.numberOfLeadingZeros(hash(id)) >= shift;
  }

  static long hash(long id) {
    long bits = (id + 1) * Bits.GOLDEN;
    return (bits ^ bits >>> 32) * Bits.GOLDEN;
  }

  /** Those of the results that a task reads of an input. */
  public static List<RowSample> readBy(Task task, int input) {
    return task.read(input, RowWriter.SAMPLE).stream()
        .map(block -> Wire.decode(RowSample.class, block.bytes().read(new byte[0])))
        .toList();
  }

  /** The sources of those sampled edges whose ends are further apart than this. */
  public long[] sourcesOfLongEdges(double distance) {
    return IntStream.range(0, sources.length)
        .filter(i -> Math.abs((double) (targets[i] - sources[i])) > distance)
        .mapToLong(i -> sources[i])
        .toArray();
  }
}
