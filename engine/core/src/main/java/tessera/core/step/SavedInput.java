package tessera.core.step;

import java.util.List;
import java.util.Map;

/**
 * What is recorded of one input table that a serving job has saved.
 *
 * @param input its index among the job's inputs
 * @param counts what only parsing could count, such as bad records
 * @param description of the whole input, in the terms of its kind
 * @param parts by partition
 */
public record SavedInput(
    int input, Map<String, Long> counts, byte[] description, List<Part> parts) {
  /** How much one partition wrote, and what it said of that. */
  public record Part(long bytes, byte[] summary) {}
}
