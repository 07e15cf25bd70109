package tessera.graph.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.formats.edges.ReadSummary;
import tessera.graph.assign.Sample;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.Bits;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Activity;
import tessera.protocol.Wire;

/**
 * Reads a worker's splits, packs their edges and samples them. Ranges are chosen only afterwards,
 * from all that was read, so no order of the input can mislead them.
 */
final class ReadStep implements Step {
  /** Once packed edges take this part of the heap, further splits are sampled and dropped. */
  private static final double KEPT_HEAP = 0.6;

  /** A worker steals splits only while its packed edges take less than this part of the heap. */
  private static final double STEALING_HEAP = 0.55;

  /**
   * What was in a split.
   *
   * @param count its edges or listed vertices; if none, the bounds mean nothing
   * @param least its lowest source or listed vertex
   * @param most its highest
   * @param kept whether its reader holds them for the shuffle
   */
  record Extent(int split, long count, long least, long most, boolean kept, int checksum) {}

  /** What was read, with the lowest and highest of all ids. */
  record Report(
      List<Extent> extents,
      long least,
      long most,
      long packedBytes,
      boolean hasWeights,
      Sample sample,
      ReadSummary summary) {
    /** One for each split. */
    List<Extent> extentsInOrder() {
      return extents.stream().sorted(Comparator.comparingInt(Extent::split)).toList();
    }

    Report with(Report other) {
      return new Report(
          Stream.concat(extents.stream(), other.extents.stream()).toList(),
          Bits.minUnsigned(least, other.least),
          Bits.maxUnsigned(most, other.most),
          packedBytes + other.packedBytes,
          hasWeights || other.hasWeights,
          sample.with(other.sample),
          summary.with(other.summary));
    }
  }

  private final SplitReader reader;
  private final SplitQueue queue;
  private final LoadCommand.Read command;
  private final KeptSplits kept;
  private final long heapBytes;
  private final List<Packer> packers = new ArrayList<>();
  private final LongAdder edgesRead = new LongAdder();

  ReadStep(
      SplitReader reader,
      SplitQueue queue,
      LoadCommand.Read command,
      KeptSplits kept,
      long heapBytes) {
    this.reader = reader;
    this.command = command;
    this.kept = kept;
    this.queue = queue;
    this.heapBytes = heapBytes;
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    for (int thread = 0; thread < threads.count(); thread++) {
      packers.add(new Packer());
    }
    threads.forEach(
        packers.size(),
        (thread, item) -> {
          for (var split = next(thread); split.isPresent(); split = next(thread)) {
            EdgeBuffer buffer = new EdgeBuffer(kept.pool(), reader.input().weighted());
            synchronized (kept) {
              kept.of(split.get().verticesOnly()).add(buffer);
            }
            packers.get(item).read(split.get(), buffer, thread);
          }
        });
  }

  private Optional<EdgeSource.Split> next(TaskThread thread) {
    boolean hasRoom = kept.pool().usedBytes() < STEALING_HEAP * heapBytes;
    return queue.next(0).or(() -> hasRoom ? queue.steal(thread) : Optional.empty());
  }

  @Override
  public long workDone() {
    return edgesRead.sum();
  }

  @Override
  public byte[] answer(byte[] request) {
    return queue.answer(request);
  }

  @Override
  public Optional<Activity> activity() {
    return Optional.of(Activity.of("reading edges").withPercent(queue.percentTaken()));
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    return Wire.encode(
        Report.class, packers.stream().map(Packer::report).reduce(Report::with).orElseThrow());
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        Report.class, Wire.decode(Report.class, report).with(Wire.decode(Report.class, other)));
  }

  private static boolean areOnes(long[] weights, int from, int to) {
    long one = Double.doubleToRawLongBits(1);
    return Bits.minUnsigned(weights, from, to) == one && Bits.maxUnsigned(weights, from, to) == one;
  }

  /** One thread's part. */
  private final class Packer {
    private final PackedEdges packed = PackedEdges.blank(reader.input().weighted());
    private final Sample.Sampler sampler = new Sample.Sampler(command.edgesPerSample());
    private final List<Extent> extents = new ArrayList<>();
    private long least = -1;
    private long most;
    private long packedBytes;
    private boolean hasWeights;
    private ReadSummary summary = ReadSummary.EMPTY;

    // Of the split that is being read.
    private long count;
    private long leastSource;
    private long mostSource;
    private boolean keeping;

    void read(EdgeSource.Split split, EdgeBuffer buffer, TaskThread thread) throws IOException {
      count = 0;
      leastSource = -1;
      mostSource = 0;
      keeping = true;
      ReadSummary found =
          reader.read(
              split,
              thread,
              (sources, targets, weights, from, length) -> {
                packed.pack(sources, targets, weights, from, length);
                least = Bits.minUnsigned(least, Bits.minUnsigned(targets, from, from + length));
                most = Bits.maxUnsigned(most, Bits.maxUnsigned(targets, from, from + length));
                sampler.addVertices(sources, from, from + length);
                if (!split.verticesOnly()) {
                  sampler.addVertices(targets, from, from + length);
                  sampler.addSources(sources, from, from + length);
                  hasWeights =
                      hasWeights
                          || (reader.input().weighted() && !areOnes(weights, from, from + length));
                }
                keep(buffer);
              });
      least = Bits.minUnsigned(least, leastSource);
      most = Bits.maxUnsigned(most, mostSource);
      extents.add(
          new Extent(split.index(), count, leastSource, mostSource, keeping, found.checksum()));
      summary = summary.with(found);
    }

    private void keep(EdgeBuffer buffer) {
      count += packed.count();
      edgesRead.add(packed.count());
      packedBytes += packed.length();
      leastSource = Bits.minUnsigned(leastSource, packed.leastSource());
      mostSource = Bits.maxUnsigned(mostSource, packed.mostSource());
      if (keeping && kept.pool().usedBytes() > KEPT_HEAP * heapBytes) {
        keeping = false;
        buffer.discard();
      }
      if (keeping) {
        buffer.add(packed);
      }
    }

    Report report() {
      return new Report(extents, least, most, packedBytes, hasWeights, sampler.sample(), summary);
    }
  }
}
