package tessera.core.kernel.output;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tessera.core.job.RoundCommand;

/**
 * The last output file that a worker made durable under each part's number. It outlasts an epoch,
 * so that a round which is run again need not write again. A staged file is never changed or
 * removed before its job ends, and wins only by being named in a report of the present epoch.
 */
public final class WrittenParts {
  private final Map<Integer, Written> byNumber = new ConcurrentHashMap<>();

  /** What tells one file's fields from another's. */
  record Fingerprint(long inOrderHash, long anyOrderHash, long lines) {
    boolean matches(Fingerprint other, boolean anyOrder) {
      return anyOrder ? anyOrderHash == other.anyOrderHash && lines == other.lines : equals(other);
    }
  }

  record Written(
      String prefix, int writingRound, String suffix, Fingerprint fingerprint, int checksum) {}

  /** Only a file that was meant for the same final name will do: it cannot be given two. */
  Optional<Written> earlier(RoundCommand command, int number) {
    return Optional.ofNullable(byNumber.get(number))
        .filter(file -> file.prefix.equals(command.partPrefix()))
        .filter(file -> file.writingRound == command.writingRound());
  }

  void add(RoundCommand command, int number, Fingerprint fingerprint, int checksum) {
    byNumber.put(
        number,
        new Written(
            command.partPrefix(),
            command.writingRound(),
            command.partSuffix(),
            fingerprint,
            checksum));
  }
}
