package tessera.core.driver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.job.Declarations;
import tessera.core.job.RoundReport;
import tessera.core.kernel.RoundResults;
import tessera.core.step.InputTable;
import tessera.core.wire.EpochMessage.Report;
import tessera.core.wire.Event.Field;

/** What watchers are told of an epoch's steps. */
public final class EventFields {
  private static final String SLOWEST = "slowest_worker";

  private EventFields() {}

  public static Field slowest(String worker) {
    return Field.of(SLOWEST, worker);
  }

  /** The fields of a phase, and then its slowest worker. */
  public static List<Field> withSlowest(List<Field> fields, String worker) {
    return Stream.concat(fields.stream(), Stream.of(slowest(worker))).toList();
  }

  /** How long loading took, and then the inputs' sizes. */
  public static List<Field> ofLoading(long nanos, List<InputTable.Loaded> inputs) {
    Map<String, Long> counts = new TreeMap<>(Comparator.reverseOrder());
    // The first input of each kind is the main one; a later one may be, say, some centroids.
    inputs.forEach(input -> input.counts().forEach(counts::putIfAbsent));
    List<Field> fields = new ArrayList<>(List.of(Field.seconds("seconds", nanos)));
    counts.forEach((name, count) -> fields.add(Field.of(name, count)));
    return fields;
  }

  /** The costs of a round or a pass, and then those of its aggregates whose names are free. */
  public static List<Field> ofRound(
      Declarations job, long round, long nanos, Report step, RoundReport.Outcome outcome) {
    Map<String, Field> fields = new LinkedHashMap<>();
    Consumer<Field> add = field -> fields.putIfAbsent(field.name(), field);
    add.accept(Field.of("round", round));
    add.accept(Field.seconds("seconds", nanos));
    add.accept(Field.of("bytes_sent", step.bytesSent() + step.remoteReadBytes()));
    add.accept(Field.seconds("compute_seconds", 1000 * step.computeMicros()));
    add.accept(Field.seconds("exchange_seconds", 1000 * step.exchangeMicros()));
    if (!outcome.keptParts().isEmpty()) {
      add.accept(Field.of("kept_parts", outcome.keptParts().size()));
    }
    job.allLongAggregates()
        .forEach(each -> add.accept(Field.of(each.name(), outcome.longs()[each.index()])));
    job.allDoubleAggregates()
        .forEach(
            each ->
                add.accept(
                    Field.of(
                        each.name(), RoundResults.value(each, outcome.doubles()[each.index()]))));
    fields.keySet().removeAll(List.of("event", "at", SLOWEST));
    return List.copyOf(fields.values());
  }
}
