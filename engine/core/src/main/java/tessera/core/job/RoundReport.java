package tessera.core.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.protocol.Shortage;

/**
 * The result of a round.
 *
 * @param checksums the CRC-32C of each of the outcome's parts, in their order
 * @param replies encoded, by {@link RoundCommand.Call#id}; without the last ones if they do not all
 *     fit
 * @param magnitudes whatever the tables need to check exact sums against their bounds
 * @param updated the aggregates of numbers that had an update: the long ones by index, and the
 *     double ones counting on from those
 * @param advice on calls that would make the job faster, for the driver to show once
 * @param earlier the magnitudes of each earlier round that the workers ran on the same command
 * @param shortage the worst that a round of serving has found
 */
public record RoundReport(
    Outcome outcome,
    int[] checksums,
    Map<Integer, byte[]> replies,
    long[] magnitudes,
    int[] updated,
    List<String> advice,
    List<long[]> earlier,
    Optional<Shortage> shortage) {
  /**
   * The part that the program can observe, which is recorded.
   *
   * @param longs each long aggregate
   * @param doubles each double aggregate, in the bits that its merge works on
   * @param objects the other aggregates that had an update, encoded, by index
   * @param parts the numbers of the output files that were written, which are durable. A part's
   *     number is its output's index times the number of partitions, plus its partition
   * @param keptParts those of them whose file an earlier epoch or a second run wrote, and how its
   *     name ends
   */
  public record Outcome(
      long[] longs,
      long[] doubles,
      Map<Integer, byte[]> objects,
      int[] parts,
      Map<Integer, String> keptParts) {}
}
