package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.formats.edges.TextEdges;

/**
 * A worker's part in {@link DictionaryCommand.Scan}. It reads until its splits or its memory budget
 * run out, or until the first worker to get that far with a large sample tells all to stop: the
 * rest is read in the next step, where fast workers can steal it. The first records of the unread
 * splits are sampled too, so that a sorted input does not mislead.
 */
final class ScanStep implements Step {
  record Report(List<Splitters.Sample> samples) {}

  /** Opening a split costs about as much as reading a megabyte of it. */
  private static final int MAX_SAMPLED_SPLITS = 32;

  private final EncodingPass encoding;
  private final int wanted;
  private final int workers;
  private final List<Splitters.Sample> samples = Collections.synchronizedList(new ArrayList<>());

  ScanStep(EncodingPass encoding, int wanted, int workers) {
    this.encoding = encoding;
    this.wanted = wanted;
    this.workers = workers;
  }

  EncodingPass encoding() {
    return encoding;
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    List<Encoder> encoders = encoding.encoders();
    threads.forEach(encoders.size(), (thread, item) -> encoders.get(item).scan(thread));

    if (encoding.hasLargeSample() && !encoding.hasScanEnded()) {
      threads.forEach(1, (thread, _) -> tellAllToStop(thread));
    }

    List<TextSplit> unread = encoding.unreadSplits();
    double unreadShare =
        unread.stream().mapToLong(TextSplit::bytes).sum() / (1.0 + encoding.assignedBytes());
    // Weights are numbers of names, which are taken to be as dense in the rest as in what was read.
    double names = encoders.stream().mapToLong(Encoder::unsentNames).sum();
    double readBytes = 1 + encoders.stream().mapToLong(Encoder::textBytes).sum();
    double allOverRead = encoding.isOverBudget() ? encoding.assignedBytes() / readBytes : 1;
    long weight = 1 + (long) (names * Math.max(allOverRead, 1 / (1 - unreadShare)) / wanted);

    long stride = 1 + (long) (names / (wanted * (1 - unreadShare)));
    encoders.forEach(encoder -> encoder.sample(stride, weight, samples));

    int unreadSamples = (int) (wanted * unreadShare);
    int splits = Math.min(unreadSamples, Math.min(MAX_SAMPLED_SPLITS, unread.size()));
    threads.forEach(
        splits,
        (_, item) -> {
          int count = unreadSamples / splits;
          long each = weight * unreadSamples / (count * splits);
          sampleStart(unread.get((int) ((long) item * unread.size() / splits)), count, each);
        });
  }

  private void tellAllToStop(TaskThread thread) {
    for (int worker = 0; worker < workers; worker++) {
      thread.message(worker, 1).put((byte) 0);
      thread.send();
    }
  }

  @Override
  public void receive(ByteBuffer stop) {
    encoding.endScan();
  }

  private void sampleStart(TextSplit split, int count, long weight) throws IOException {
    try {
      encoding
          .input()
          .read(
              split,
              records -> {
                sample(records, !split.verticesOnly(), count, weight);
                throw new TextInput.StopReading();
              });
    } catch (TextInput.StopReading _) {
      // One batch is enough.
    }
  }

  private void sample(TextEdges records, boolean hasTargets, int count, long weight) {
    SortKeys sortKeys = new SortKeys();
    for (int i = 0; i < count; i++) {
      boolean target = hasTargets && i % 2 == 1;
      int record = (int) ((long) i * records.count() / count);
      int start = (target ? records.targetStarts() : records.sourceStarts())[record];
      int end = (target ? records.targetEnds() : records.sourceEnds())[record];
      samples.add(Splitters.Sample.of(sortKeys.toKey(records.bytes(), start, end), weight));
    }
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    return Reports.encode(Report.class, new Report(samples));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Reports.combine(report, other);
  }
}
