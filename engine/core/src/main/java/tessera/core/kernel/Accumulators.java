package tessera.core.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.LongAggregate;
import tessera.core.job.Declarations;
import tessera.core.job.RoundReport;
import tessera.core.job.SmallValues;
import tessera.core.kernel.output.PartitionParts;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.primitive.Merger;
import tessera.protocol.Reply;
import tessera.protocol.Shortage;
import tessera.protocol.WireException;

/**
 * Accumulates a {@link RoundReport}, for a thread, a worker or many. Its magnitudes are those of
 * the double aggregates and then those of the tables.
 */
final class Accumulators {
  /** Keeps what two threads write for every key out of one cache line. */
  private static final int PADDING = 16;

  private final Declarations job;
  private final Merger[] longMergers;
  private final Merger[] doubleMergers;
  private final int magnitudeCount;
  private final long[] longs;
  private final long[] doubles;
  private final long[] magnitudes;
  private final boolean[] updated;
  private final Map<Integer, Object> objects = new TreeMap<>();

  /** To outside requests, by their ids. */
  final Map<Integer, byte[]> replies = new HashMap<>();

  private final Map<Integer, Integer> checksumsByPart = new TreeMap<>();

  /** See {@link RoundReport#earlier}. */
  final List<long[]> earlier = new ArrayList<>(0);

  private Optional<Shortage> shortage = Optional.empty();
  private final TreeSet<String> advice = new TreeSet<>();
  private final Map<Integer, String> keptParts = new HashMap<>();

  Accumulators(Declarations job) {
    this.job = job;
    longMergers =
        job.allLongAggregates().stream().map(RoundResults::mergerOf).toArray(Merger[]::new);
    doubleMergers =
        job.allDoubleAggregates().stream().map(RoundResults::mergerOf).toArray(Merger[]::new);
    magnitudeCount = firstMagnitudeOf(job.allTables().size());
    longs = identities(longMergers);
    doubles = identities(doubleMergers);
    updated = new boolean[longMergers.length + doubleMergers.length + PADDING * Long.BYTES];
    magnitudes = new long[magnitudeCount + PADDING];
  }

  private static long[] identities(Merger[] mergers) {
    long[] values = new long[mergers.length + PADDING];
    Arrays.setAll(values, i -> i < mergers.length ? mergers[i].identity() : 0);
    return values;
  }

  void update(LongAggregate aggregate, long value) {
    int index = aggregate.index();
    longs[index] = longMergers[index].apply(longs[index], value);
    updated[index] = true;
  }

  void update(DoubleAggregate aggregate, double value) {
    int index = aggregate.index();
    Merger merger = doubleMergers[index];
    long bits = merger.toBits(value);
    doubles[index] = merger.apply(doubles[index], bits);
    updated[longMergers.length + index] = true;
    if (merger.isExact()) {
      addMagnitude(index, Math.abs(bits));
    }
  }

  /**
   * A merge may change its first argument. So, as in a table, that is never the kernel's own value,
   * which may be immutable or in use elsewhere.
   */
  <T> void update(Aggregate<T> aggregate, T value) {
    Codec<T> codec = aggregate.codec();
    boolean first = value != null && !objects.containsKey(aggregate.index());
    merge(aggregate.index(), first ? codec.decode(codec.encode(value)) : value);
  }

  /** Merges a value into the aggregate of objects that has this index. */
  private void merge(int index, Object value) {
    Aggregate<Object> aggregate = aggregateAt(index);
    Object before = objects.get(index);
    Object after = before == null ? value : aggregate.merge().apply(before, value);
    if (after == null) {
      String what =
          before == null ? "the update of \"%s\" is null" : "the merge of \"%s\" returned null";
      throw new NullPointerException(what.formatted(aggregate.name()));
    }
    objects.put(index, after);
  }

  void addPart(int number, PartitionParts.Committed part) {
    checksumsByPart.put(number, part.checksum());
    part.keptSuffix().ifPresent(suffix -> keptParts.put(number, suffix));
  }

  void addTable(OwnedTable<?> table) {
    if (table instanceof NumberTable numbers) {
      numbers.merger().checkNoneRefused();
    }
    int next = firstMagnitudeOf(table.index());
    for (long magnitude : table.takeMagnitudes()) {
      addMagnitude(next++, magnitude);
    }
    if (table.hasManySingleReads()) {
      advice.add(
          "kernels call get on table \""
              + table.name()
              + "\" for many keys of other workers, and each call waits a network round trip;"
              + " read the keys together with prefetch or fetch");
    }
  }

  private int firstMagnitudeOf(int table) {
    int place = doubleMergers.length;
    for (int i = 0; i < table; i++) {
      place += OwnedTable.magnitudesOf(job.allTables().get(i));
    }
    return place;
  }

  private void addMagnitude(int index, long magnitude) {
    magnitudes[index] = Merger.addMagnitudes(magnitudes[index], magnitude);
  }

  /** Adds a thread's accumulators, and takes over their objects. */
  void add(Accumulators other) {
    addNumbers(other.longs, other.doubles, other.magnitudes);
    other.updatedIndexes().forEach(index -> updated[index] = true);
    other.objects.forEach(this::merge);
  }

  void add(RoundReport report) {
    RoundReport.Outcome outcome = report.outcome();
    if (outcome.longs().length != longMergers.length
        || outcome.doubles().length != doubleMergers.length
        || report.checksums().length != outcome.parts().length
        || report.magnitudes().length != magnitudeCount) {
      throw new WireException("a report does not fit this job's declarations");
    }
    addNumbers(outcome.longs(), outcome.doubles(), report.magnitudes());
    Arrays.stream(report.updated()).forEach(index -> updated[index] = true);
    outcome
        .objects()
        .forEach((index, bytes) -> merge(index, aggregateAt(index).codec().decode(bytes)));
    for (int i = 0; i < outcome.parts().length; i++) {
      checksumsByPart.put(outcome.parts()[i], report.checksums()[i]);
    }
    keptParts.putAll(outcome.keptParts());
    replies.putAll(report.replies());
    advice.addAll(report.advice());
    report.shortage().ifPresent(this::add);
    for (int round = 0; round < report.earlier().size(); round++) {
      if (round == earlier.size()) {
        earlier.add(new long[magnitudeCount]);
      }
      long[] sums = earlier.get(round);
      long[] more = report.earlier().get(round);
      Arrays.setAll(sums, i -> Merger.addMagnitudes(sums[i], more[i]));
    }
  }

  void add(Shortage found) {
    shortage = Optional.of(shortage.map(found::worse).orElse(found));
  }

  private void addNumbers(long[] moreLongs, long[] moreDoubles, long[] moreMagnitudes) {
    for (int i = 0; i < longMergers.length; i++) {
      longs[i] = longMergers[i].apply(longs[i], moreLongs[i]);
    }
    for (int i = 0; i < doubleMergers.length; i++) {
      doubles[i] = doubleMergers[i].apply(doubles[i], moreDoubles[i]);
    }
    for (int i = 0; i < magnitudeCount; i++) {
      addMagnitude(i, moreMagnitudes[i]);
    }
  }

  long longAt(int aggregate) {
    return longs[aggregate];
  }

  long[] magnitudes() {
    return Arrays.copyOf(magnitudes, magnitudeCount);
  }

  RoundReport report() {
    Map<Integer, byte[]> encoded = new TreeMap<>();
    objects.forEach((index, value) -> encoded.put(index, aggregateAt(index).codec().encode(value)));
    if (!encoded.isEmpty()) {
      SmallValues.check(
          "the aggregates",
          encoded.keySet().stream().map(index -> aggregateAt(index).name()).toList(),
          encoded.values().stream().mapToLong(bytes -> bytes.length).sum());
    }
    return new RoundReport(
        new RoundReport.Outcome(
            Arrays.copyOf(longs, longMergers.length),
            Arrays.copyOf(doubles, doubleMergers.length),
            encoded,
            checksumsByPart.keySet().stream().mapToInt(Integer::intValue).toArray(),
            keptParts),
        checksumsByPart.values().stream().mapToInt(Integer::intValue).toArray(),
        repliesThatFit(),
        magnitudes(),
        updatedIndexes().toArray(),
        List.copyOf(advice),
        earlier,
        shortage);
  }

  private IntStream updatedIndexes() {
    return IntStream.range(0, longMergers.length + doubleMergers.length)
        .filter(index -> updated[index]);
  }

  /**
   * Outside clients decide how much is asked of a round, so too much must not fail it. The earliest
   * replies are kept at every level of the tree, so the first call loses none to the others.
   */
  private Map<Integer, byte[]> repliesThatFit() {
    long room = Reply.Served.MOST_BYTES;
    if (replies.values().stream().mapToLong(Reply.Served::bytesOf).sum() <= room) {
      return replies;
    }
    Map<Integer, byte[]> kept = new HashMap<>();
    for (Map.Entry<Integer, byte[]> reply : new TreeMap<>(replies).entrySet()) {
      room -= Reply.Served.bytesOf(reply.getValue());
      if (room < 0) {
        break;
      }
      kept.put(reply.getKey(), reply.getValue());
    }
    return kept;
  }

  @SuppressWarnings("unchecked") // Only this handle's updates are under its index.
  private Aggregate<Object> aggregateAt(int index) {
    return (Aggregate<Object>) job.allAggregates().get(index);
  }
}
