package tessera.formats.edges;

import java.util.Arrays;
import java.util.Map;

/** The type in which numeric ids are written: the one that they came in. */
public enum IdType {
  INT32,
  UINT32,
  INT64,
  /** Also the type of numbers in text and CSV. */
  UINT64;

  public boolean isSigned() {
    return this == INT32 || this == INT64;
  }

  /** The type in a load's counts, which hold those of {@link ReadSummary#counts}. */
  public static IdType recordedIn(Map<String, Long> counts) {
    return Arrays.stream(values())
        .filter(type -> counts.entrySet().containsAll(type.toCounts().entrySet()))
        .findFirst()
        .orElse(UINT64);
  }

  Map<String, Long> toCounts() {
    long bits = this == INT32 || this == UINT32 ? Integer.SIZE : Long.SIZE;
    return this == UINT64 ? Map.of() : Map.of("id_bits", bits, "signed_ids", isSigned() ? 1L : 0L);
  }
}
