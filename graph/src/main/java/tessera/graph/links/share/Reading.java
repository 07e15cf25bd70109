package tessera.graph.links.share;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.engine.step.Lane;
import tessera.engine.wire.Wire;
import tessera.graph.GraphInput;
import tessera.graph.links.packed.Run;
import tessera.storage.links.LinkSource;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.ReadSummary;
import tessera.storage.records.Split;

/**
 * A split that a worker is to read.
 *
 * @param index its place among all of the input's splits
 * @param lone whether it lists pages, not links
 * @param checksum what reading it gave the first time, if this is not the first
 */
public record Reading(int index, Split split, boolean lone, Optional<Integer> checksum) {
  public Reading(int index, Split split, boolean lone) {
    this(index, split, lone, Optional.empty());
  }

  /** What one worker is told to read. */
  record Assignment(List<Reading> readings) {}

  /** Takes links by column. It may not change them. */
  public interface Sink {
    void accept(long[][] columns, int count);
  }

  public static List<Reading> decode(byte[] own) {
    return own.length == 0 ? List.of() : Wire.decode(Assignment.class, own).readings();
  }

  /** What reading it takes, in bytes of text. */
  public long cost() {
    return Math.max(1, split.bytes());
  }

  /** Hands over each link, and its reverse if the input is undirected, or else each lone page. */
  public ReadSummary read(LinkSource source, GraphInput input, Lane lane, Sink sink)
      throws IOException {
    boolean weighted = input.weighted() && !lone;
    long[][] columns = new long[lone ? 1 : Run.columnsFor(input)][0];
    ReadSummary found =
        source.read(
            split,
            lone ? Columns.IDS : weighted ? Columns.WEIGHTED_LINKS : Columns.LINKS,
            (sources, targets, weights, count) -> {
              lane.checkAborted();
              if (weighted) {
                columns[Run.WEIGHT] = toBits(weights, count, columns[Run.WEIGHT]);
              }
              columns[Run.SOURCE] = sources;
              if (!lone) {
                columns[Run.TARGET] = targets;
              }
              sink.accept(columns, count);
              if (input.undirected() && !lone) {
                columns[Run.SOURCE] = targets;
                columns[Run.TARGET] = sources;
                sink.accept(columns, count);
              }
            });
    if (checksum.orElse(found.checksum()) != found.checksum()) {
      throw new BadInputException(
          split.location() + ": changed since the job loaded it, so the job must start anew");
    }
    return found;
  }

  private static long[] toBits(double[] weights, int count, long[] spare) {
    long[] bits = spare.length >= count ? spare : new long[weights.length];
    for (int i = 0; i < count; i++) {
      bits[i] = Double.doubleToRawLongBits(weights[i]);
    }
    return bits;
  }
}
