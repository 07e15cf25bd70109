package tessera.core.job;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The command that starts a round on every worker.
 *
 * @param round its number; for a pass, that of the round before it
 * @param numbered false for a pass
 * @param kernel the kernel's index, or {@link #SERVE}
 * @param shared encoded values, by index, that were set since the epoch's previous round
 * @param partPrefix the location that a staged output file is named by, with the part's number in
 *     five or more digits and then {@code partSuffix} after it
 * @param writingRound how many of the program's rounds before this one wrote output files
 * @param repeat present if the workers may go on to further rounds by themselves
 */
public record RoundCommand(
    long round,
    boolean numbered,
    int kernel,
    byte[] argument,
    Map<Integer, byte[]> shared,
    String partPrefix,
    String partSuffix,
    int writingRound,
    Optional<Repeat> repeat) {
  /** Rounds go on while the aggregate of longs with this index is positive, up to the last. */
  public record Repeat(int aggregate, long lastRound) {}

  /** For a single round. */
  public RoundCommand(
      long round,
      boolean numbered,
      int kernel,
      byte[] argument,
      Map<Integer, byte[]> shared,
      String partPrefix,
      String partSuffix,
      int writingRound) {
    this(
        round,
        numbered,
        kernel,
        argument,
        shared,
        partPrefix,
        partSuffix,
        writingRound,
        Optional.empty());
  }

  /**
   * In place of a kernel: each service handles the {@link CallList} that a worker alone is told.
   */
  public static final int SERVE = -1;

  /** A round of serving has no kernel, so its argument can carry this. */
  public RoundCommand whileFull(String cause) {
    return new RoundCommand(
        round,
        numbered,
        kernel,
        cause.getBytes(StandardCharsets.UTF_8),
        shared,
        partPrefix,
        partSuffix,
        writingRound,
        repeat);
  }

  /** See {@link tessera.api.Partition#whyFull}. */
  public Optional<String> whyFull() {
    return kernel == SERVE && argument.length > 0
        ? Optional.of(new String(argument, StandardCharsets.UTF_8))
        : Optional.empty();
  }

  /** How errors and the status name it. */
  public String label() {
    return (numbered ? "round " : "pass after round ") + round;
  }

  /**
   * The same for another run of a kernel, whose files need other names: the first may yet finish
   * its own.
   */
  public RoundCommand forRun(String infix) {
    return new RoundCommand(
        round,
        numbered,
        kernel,
        argument,
        shared,
        partPrefix,
        infix + partSuffix,
        writingRound,
        repeat);
  }

  public RoundCommand withoutShared() {
    return after(0);
  }

  /** The same, so many rounds later, for workers that have the shared values. */
  public RoundCommand after(int rounds) {
    return new RoundCommand(
        round + rounds,
        numbered,
        kernel,
        argument,
        Map.of(),
        partPrefix,
        partSuffix,
        writingRound,
        repeat);
  }

  /** Formats a number for the name of an output file. */
  public static String digitsOf(int partition) {
    String digits = Integer.toString(partition);
    return "0".repeat(Math.max(0, 5 - digits.length())) + digits;
  }

  /** One worker's outside requests for a round, in the order of their arrival. */
  public record CallList(List<Call> calls) {}

  /** An encoded request, and the number that its reply goes by. */
  public record Call(int id, int service, int partition, byte[] request) {}
}
