package tessera.frontier.grpc;

import java.time.Instant;

/** Dates as the job takes them, in seconds since 1970. It has no wall clock but its gateways'. */
final class Dates {
  private Dates() {}

  static long today() {
    return Instant.now().getEpochSecond();
  }

  /** The API's dates are unsigned. */
  static long fromApi(long unsigned) {
    return unsigned < 0 ? Long.MAX_VALUE : unsigned;
  }
}
