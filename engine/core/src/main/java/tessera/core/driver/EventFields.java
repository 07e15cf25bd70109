package tessera.core.driver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.DoubleAggregate;
import tessera.api.ExactTotal;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.kernel.RoundResults;
import tessera.core.step.InputTable;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.Event;
import tessera.protocol.Event.Field;
import tessera.protocol.Member;

/** The fields of the events that report an epoch's steps. */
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
    counts.keySet().removeIf(name -> name.startsWith(InputTable.Loaded.HIDDEN));
    List<Field> fields = new ArrayList<>(List.of(Field.seconds("seconds", nanos)));
    counts.forEach((name, count) -> fields.add(Field.of(name, count)));
    return fields;
  }

  /**
   * The costs of a round or a pass, and then the aggregates that it updated, if their names are
   * free.
   *
   * @param expectedRounds 0 if the program has not said
   */
  static List<Field> ofRound(
      Declarations job,
      List<Member> members,
      RoundCommand command,
      long expectedRounds,
      long nanos,
      Report step,
      RoundReport report) {
    RoundReport.Outcome outcome = report.outcome();
    Map<String, Field> fields = new LinkedHashMap<>();
    Consumer<Field> add = field -> fields.putIfAbsent(field.name(), field);
    add.accept(Field.of("round", command.round()));
    add.accept(Field.seconds("seconds", nanos));
    add.accept(Field.of("bytes_sent", step.bytesSent() + step.remoteReadBytes()));
    add.accept(Field.seconds("compute_seconds", 1000 * step.computeMicros()));
    add.accept(Field.seconds("exchange_seconds", 1000 * step.exchangeMicros()));
    if (command.kernel() != RoundCommand.SERVE) {
      add.accept(Field.of("kernel", job.allKernels().get(command.kernel()).name()));
    }
    if (expectedRounds > 0) {
      add.accept(Field.of("expected_rounds", expectedRounds));
    }
    report
        .shortage()
        .map(it -> Field.of(it.isFull() ? Event.FULL : Event.NEARLY_FULL, it.describe(members)))
        .ifPresent(add);
    // The others are from second runs and borrowers in this very pass.
    long kept =
        outcome.keptParts().values().stream()
            .filter(it -> !it.endsWith(command.partSuffix()))
            .count();
    if (kept > 0) {
      add.accept(Field.of("kept_parts", kept));
    }
    int longs = job.allLongAggregates().size();
    for (int index : report.updated()) {
      if (index < longs) {
        add.accept(Field.of(job.allLongAggregates().get(index).name(), outcome.longs()[index]));
      } else {
        DoubleAggregate aggregate = job.allDoubleAggregates().get(index - longs);
        add.accept(
            Field.of(
                aggregate.name(), RoundResults.value(aggregate, outcome.doubles()[index - longs])));
      }
    }
    for (Aggregate<?> aggregate : job.allAggregates()) {
      byte[] encoded = outcome.objects().get(aggregate.index());
      if (encoded != null && aggregate.codec().equals(ExactTotal.CODEC)) {
        add.accept(Field.of(aggregate.name(), ExactTotal.CODEC.decode(encoded).value()));
      }
    }
    fields.keySet().removeAll(List.of("event", "at", SLOWEST));
    return List.copyOf(fields.values());
  }
}
