package tessera.protocol;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Something that happened to a job.
 *
 * @param serial rises through a job's events, also across a change of leader
 */
public record Event(long serial, String kind, List<Field> fields) {
  /** A named value: text, or a number or an object as JSON writes it. */
  public record Field(String name, String value, boolean text) {
    public static Field of(String name, String value) {
      return new Field(name, value, true);
    }

    public static Field of(String name, long value) {
      return new Field(name, Long.toString(value), false);
    }

    public static Field of(String name, double value) {
      return new Field(name, Double.toString(value), !Double.isFinite(value));
    }

    /** Of numbers and other objects, whose names need no escapes. */
    public static Field object(String name, List<Field> members) {
      String json =
          members.stream()
              .map(member -> "\"" + member.name + "\":" + member.value)
              .collect(Collectors.joining(",", "{", "}"));
      return new Field(name, json, false);
    }

    /** A duration in seconds, to the microsecond. */
    public static Field seconds(String name, long nanos) {
      return new Field(name, BigDecimal.valueOf(nanos / 1000, 6).toPlainString(), false);
    }
  }

  // In a round of serving, these say which worker is short of room, and of what.
  public static final String FULL = "why_full";
  public static final String NEARLY_FULL = "why_nearly_full";

  /**
   * The fields that a round or a pass has whatever its job. The others are the job's aggregates.
   */
  private static final Set<String> ROUND_FIELDS =
      Set.of(
          "round",
          "seconds",
          "at",
          "bytes_sent",
          "compute_seconds",
          "exchange_seconds",
          "kernel",
          "expected_rounds",
          "kept_parts",
          "published_rows",
          "kept_lines",
          FULL,
          NEARLY_FULL,
          "slowest_worker");

  /** Of a round or a pass: the job's aggregates that it updated. */
  public List<Field> aggregates() {
    return fields.stream().filter(field -> !ROUND_FIELDS.contains(field.name)).toList();
  }

  public Optional<String> get(String name) {
    return fields.stream().filter(field -> field.name.equals(name)).map(Field::value).findFirst();
  }

  /** For logs: the kind, and then {@code name=value} for each field. */
  @Override
  public String toString() {
    return kind
        + fields.stream()
            .map(field -> " " + field.name + "=" + field.value)
            .collect(Collectors.joining());
  }
}
