package tessera.core.job;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.api.State;
import tessera.api.Table;
import tessera.internal.Schema;
import tessera.protocol.Failure;

/**
 * The {@link Schema} of each codec on which a job's checkpoints depend. They are recorded when the
 * job is admitted, and go with it into its backups.
 *
 * @param byUse under the names that the methods here give, which therefore must not change
 */
public record Schemas(Map<String, Schema> byUse) {
  public static final Schemas NONE = new Schemas(Map.of());

  private static final String ARGUMENT = "the argument of kernel ";

  /** As the job declares them. */
  public static Schemas of(Declarations job) {
    Map<String, Schema> all = new TreeMap<>();
    codecsOf(job).forEach((use, codec) -> all.put(use, Schema.of(codec)));
    return new Schemas(all);
  }

  private static Map<String, Codec<?>> codecsOf(Declarations job) {
    Map<String, Codec<?>> all = new TreeMap<>();
    for (Table table : job.allTables()) {
      if (table instanceof ObjectTable<?, ?> objects) {
        all.put(keysOf(table.name()), objects.keyCodec());
        all.put(valuesOf(table.name()), objects.valueCodec());
      } else if (table instanceof State<?> state) {
        all.put(valuesOf(table.name()), state.codec());
      }
    }
    job.allAggregates().forEach(each -> all.put(aggregate(each.index()), each.codec()));
    job.allShared().forEach(each -> all.put(shared(each.index()), each.codec()));
    job.allKernels().forEach(each -> all.put(argumentOf(each.name()), each.argument()));
    return all;
  }

  static String keysOf(String table) {
    return "the keys of table " + table;
  }

  static String valuesOf(String table) {
    return "the values of table " + table;
  }

  /** By index, as the history has it, so that renaming it hides no other change. */
  static String aggregate(int index) {
    return "aggregate " + (index + 1);
  }

  static String shared(int index) {
    return "shared value " + (index + 1);
  }

  static String argumentOf(String kernel) {
    return ARGUMENT + kernel;
  }

  /**
   * Whether some saved bytes may be from a codec that the job wrote by hand. Tessera's own such
   * codecs are recorded alike, so only the job's jar can tell, except in the tables that {@link
   * tessera.api.ServedTable} declares.
   */
  public boolean mayBeOpaque() {
    return byUse.entrySet().stream()
        .filter(each -> !each.getKey().startsWith(ARGUMENT))
        .filter(each -> !each.getKey().endsWith(".stamped-ids"))
        .anyMatch(each -> each.getValue().hasPartByHand());
  }

  /** The first of these uses whose bytes the job reads with a codec that it has written by hand. */
  public Optional<String> firstOpaqueIn(Declarations job) {
    return codecsOf(job).entrySet().stream()
        .filter(each -> !each.getKey().startsWith(ARGUMENT) && byUse.containsKey(each.getKey()))
        .filter(each -> Schema.isOpaque(each.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * The first reason that these codecs cannot read what was saved. A kernel's argument may change:
   * only its fingerprint is saved, and a replay notices if that matters.
   */
  public Optional<String> whyNotReading(Schemas saved) {
    return byUse.keySet().stream()
        .sorted()
        .filter(use -> !use.startsWith(ARGUMENT))
        .flatMap(use -> misfitOf(use, saved).map(why -> "in " + use + ", " + why).stream())
        .findFirst();
  }

  /** These schemas, each in the saved order if it can read what was saved. */
  public Schemas inOrderOf(Schemas saved) {
    Map<String, Schema> ordered = new TreeMap<>(byUse);
    ordered.replaceAll(
        (use, now) ->
            misfitOf(use, saved).isEmpty()
                ? now.inOrderOf(saved.byUse.getOrDefault(use, now))
                : now);
    return new Schemas(ordered);
  }

  private Optional<String> misfitOf(String use, Schemas saved) {
    return Optional.ofNullable(byUse.get(use))
        .flatMap(now -> now.whyNotReading(saved.byUse.getOrDefault(use, now)));
  }

  /** The codec that a job is to use in place of the one that it declares. */
  <T> Codec<T> applyTo(String use, Codec<T> declared) {
    Schema saved = byUse.get(use);
    if (saved == null
        || (use.startsWith(ARGUMENT) && Schema.of(declared).whyNotReading(saved).isPresent())) {
      return declared;
    }
    return apply(use, saved, declared);
  }

  /** The same for one schema. Fails the job if the codec cannot read what that describes. */
  public static <T> Codec<T> apply(String use, Schema saved, Codec<T> declared) {
    try {
      return saved.applyTo(declared);
    } catch (IllegalArgumentException e) {
      throw new Failure.Expected(
          "the job's declarations differ between its saved state and its code: in %s, %s"
              .formatted(use, e.getMessage()));
    }
  }
}
