package tessera.core.stage;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tessera.core.input.Split;
import tessera.protocol.Placement;

/** Finds the compressed file that one thread will still be reading when the others are done. */
final class LargeFile {
  /** Of the file. URLs shrink tenfold, so that is about a second's parsing. */
  private static final long LEAST_BYTES = 8 << 20;

  /** How many times an even share of the input it must be. */
  private static final double LEAST_SHARES = 1.5;

  private LargeFile() {}

  static Optional<String> adviceOn(List<Split> splits, Placement placement) {
    int threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    double share = (double) splits.stream().mapToLong(Split::bytes).sum() / threads;
    return splits.stream()
        .max(Comparator.comparingLong(Split::bytes))
        .filter(split -> split.isCompressed() && split.start() == 0)
        .filter(split -> split.end() >= LEAST_BYTES && split.bytes() >= LEAST_SHARES * share)
        .map(
            split ->
                "one thread must read %d MiB of %s alone, since it is compressed; split the input into at least %d files of like size"
                    .formatted(split.end() >> 20, split.location(), threads));
  }
}
