package tessera.core.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.api.Aggregate;
import tessera.api.DoubleTable;
import tessera.api.FloatRows;
import tessera.api.Input;
import tessera.api.IntRows;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.Service;
import tessera.api.Shared;
import tessera.api.State;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.protocol.Failure;
import tessera.protocol.Wire;

/**
 * What a job declared, as far as that is data and not code. Messages and checkpoints name a handle
 * by its index, so all who share them must have the same outline.
 *
 * @param handles of each kind, in the order of their indexes
 */
public record Outline(Map<String, List<String>> handles) {
  private static final String TABLE = "table";
  private static final String INPUT = "input";
  private static final String LONG_AGGREGATE = "aggregate of longs";
  private static final String DOUBLE_AGGREGATE = "aggregate of doubles";
  private static final String AGGREGATE = "aggregate";
  private static final String SHARED = "shared value";

  /** The outlines that workers have: one, or two that differ. */
  private record Found(List<Outline> outlines) {}

  public static Outline of(Declarations job) {
    Map<String, List<String>> handles = new TreeMap<>();
    handles.put(TABLE, each(job.allTables(), Outline::describe));
    handles.put(INPUT, each(job.allInputs(), Input::name));
    handles.put(
        LONG_AGGREGATE,
        each(job.allLongAggregates(), it -> it.name() + " (" + describeMerge(it.merge()) + ")"));
    handles.put(
        DOUBLE_AGGREGATE,
        each(job.allDoubleAggregates(), it -> it.name() + " (" + describeMerge(it.merge()) + ")"));
    handles.put(AGGREGATE, each(job.allAggregates(), Aggregate::name));
    handles.put(SHARED, each(job.allShared(), Shared::name));
    handles.put("kernel", each(job.allKernels(), Kernel::name));
    handles.put("service", each(job.allServices(), Service::name));
    handles.put("output", each(job.allOutputs(), it -> it.partPrefix() + "* " + it.columns()));
    return new Outline(handles);
  }

  /** A worker's report that it has joined an epoch. */
  public byte[] report() {
    return Wire.encode(Found.class, new Found(List.of(this)));
  }

  public static byte[] combine(List<byte[]> reports) {
    List<Outline> all = new ArrayList<>();
    reports.forEach(report -> all.addAll(Wire.decode(Found.class, report).outlines));
    return Wire.encode(Found.class, new Found(all.stream().distinct().limit(2).toList()));
  }

  /** Fails the job unless every worker has reported this outline. */
  public void requireSameOnWorkers(byte[] report) {
    for (Outline other : Wire.decode(Found.class, report).outlines) {
      for (String kind : handles.keySet()) {
        Optional<String> difference = firstDifference(kind, other);
        if (difference.isPresent()) {
          throw new Failure.Expected(
              "the job's declarations differ between the driver and a worker: %s. declare() must do the same on every node; it must not, for one, loop over Set.of or Map.of"
                  .formatted(difference.get()));
        }
      }
    }
  }

  /** Fails the job unless it can go on from what was saved under an earlier outline. */
  public void requireFits(Outline saved) {
    Optional<String> difference = whyNotFitting(saved);
    if (difference.isPresent()) {
      throw new Failure.Expected(
          "the job's declarations differ between its saved state and its code: %s. declare() must do the same every time. If an upgrade has changed a batch job's program, cancel the job and run it again"
              .formatted(difference.get()));
    }
  }

  /**
   * The first difference that keeps the job from going on with what was saved. Another release or
   * jar may have added tables at the end, and changed the other handles. But the history has
   * aggregates and shared values by their indexes, so none may have moved, and each round's
   * fingerprint depends on the number of shared values.
   */
  public Optional<String> whyNotFitting(Outline saved) {
    for (String kind : handles.keySet()) {
      List<String> now = of(kind);
      List<String> then = saved.of(kind);
      boolean fits =
          switch (kind) {
            case TABLE -> now.size() >= then.size() && now.subList(0, then.size()).equals(then);
            case INPUT -> now.equals(then);
            case LONG_AGGREGATE, DOUBLE_AGGREGATE, AGGREGATE -> !hasMovedAny(kind, saved);
            case SHARED -> now.size() == then.size() && !hasMovedAny(kind, saved);
            default -> now.equals(then) || !Set.copyOf(now).equals(Set.copyOf(then));
          };
      if (!fits) {
        return saved.firstDifference(kind, this);
      }
    }
    return Optional.empty();
  }

  private boolean hasMovedAny(String kind, Outline saved) {
    return IntStream.range(0, saved.of(kind).size())
        .filter(index -> !saved.at(kind, index).equals(at(kind, index)))
        .anyMatch(index -> of(kind).contains(saved.at(kind, index)));
  }

  private Optional<String> firstDifference(String kind, Outline other) {
    for (int index = 0; index < Math.max(of(kind).size(), other.of(kind).size()); index++) {
      if (!at(kind, index).equals(other.at(kind, index))) {
        return Optional.of(
            "%s %d is %s in one, and %s in the other"
                .formatted(kind, index + 1, at(kind, index), other.at(kind, index)));
      }
    }
    return Optional.empty();
  }

  private List<String> of(String kind) {
    return handles.getOrDefault(kind, List.of());
  }

  private String at(String kind, int index) {
    return index < of(kind).size() ? of(kind).get(index) : "missing";
  }

  private static <T> List<String> each(List<T> handles, Function<T, String> describe) {
    return handles.stream().map(describe).toList();
  }

  /** Saved jobs have recorded this, so its words must not change. */
  private static String describe(Table table) {
    String values =
        switch (table) {
          case LongTable longs -> "longs, " + describeMerge(longs.merge());
          case DoubleTable doubles -> "doubles, " + describeMerge(doubles.merge());
          case VectorTable vectors ->
              "vectors of " + vectors.length() + ", " + describeMerge(vectors.merge());
          case FloatRows rows ->
              "rows of " + rows.length() + " floats, " + describeMerge(rows.merge());
          case IntRows rows -> "rows of " + rows.length() + " ints, " + describeMerge(rows.merge());
          case State<?> _ -> "state";
          case ObjectTable<?, ?> _ -> "objects";
          case Mailbox mailbox -> "messages of " + mailbox.width();
        };
    String keys =
        switch (table.keys()) {
          case Keys.Dense(Input<?> input) -> ", on the keys of " + input.name();
          case Keys.Colocated(Input<?> input) -> ", placed as " + input.name();
          case Partitioner _ -> "";
        };
    return "%s (%s%s, lifetime %s)".formatted(table.name(), values, keys, table.lifetime());
  }

  private static String describeMerge(Object merge) {
    return switch (merge) {
      case Merge.Basic basic -> basic.name();
      case Merge.ExactSum exact -> "exact sum up to " + exact.bound();
      default -> "its own merge";
    };
  }
}
