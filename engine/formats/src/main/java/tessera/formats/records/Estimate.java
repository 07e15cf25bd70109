package tessera.formats.records;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.slf4j.LoggerFactory;
import tessera.core.input.Split;
import tessera.formats.remote.Sampling;

/** Guesses how many records an input has, from how dense a few of its splits are. */
record Estimate(RecordFiles files, Function<Split, Optional<RecordSink>> sinks) {
  private static final int SAMPLED_SPLITS = 12;
  private static final Duration FOR_FIRST_SAMPLE = Duration.ofSeconds(6);
  private static final Duration FOR_NEXT_SAMPLE = Duration.ofMillis(300);
  private static final double USUAL_RECORDS_PER_BYTE = 1.0 / 24;

  long recordsIn(List<Split> splits) throws IOException {
    double totalBytes = splits.stream().mapToLong(Split::bytes).sum();
    List<Split> samples = samples(splits, totalBytes);
    if (samples.isEmpty()) {
      return 0;
    }
    boolean scattered = samples.getFirst().location().matches("(hdfs|viewfs):.*");
    return Math.round(totalBytes * (scattered ? meanOfThePrompt(samples) : meanOfAll(samples)));
  }

  /** Samples lie at even distances in the input, so a split stands for as many as fall in it. */
  private static List<Split> samples(List<Split> splits, double totalBytes) {
    double bytesASample = totalBytes / Math.min(SAMPLED_SPLITS, 2 * splits.size());
    List<Split> samples = new ArrayList<>();
    double passedBytes = 0;
    for (Split split : splits) {
      passedBytes += split.bytes();
      while (samples.size() < Math.round(passedBytes / bytesASample)) {
        samples.add(split);
      }
    }
    return samples;
  }

  /** On the caller's thread alone, as the simulator needs. */
  private double meanOfAll(List<Split> samples) throws IOException {
    double sum = 0;
    for (Split split : new LinkedHashSet<>(samples)) {
      sum += density(split) * Collections.frequency(samples, split);
    }
    return sum / samples.size();
  }

  /** Each lies on machines of its own, to which this one may have no path. */
  private double meanOfThePrompt(List<Split> samples) throws IOException {
    List<Callable<Double>> tasks =
        samples.stream().<Callable<Double>>map(split -> () -> density(split)).toList();
    OptionalDouble mean = Sampling.mean(tasks, FOR_FIRST_SAMPLE, FOR_NEXT_SAMPLE);
    if (mean.isEmpty()) {
      LoggerFactory.getLogger(Estimate.class)
          .warn("no sample of the input could be read in time; guessing how many records it has");
    }
    return mean.orElse(USUAL_RECORDS_PER_BYTE);
  }

  /** Takes one sample: the records for each of {@link Split#bytes}. */
  private double density(Split split) throws IOException {
    try (OpenSplit input = files.open(split)) {
      RecordFormat format = FormatDetection.of(input);
      long fileBytes = split.end() - split.start();
      return format.recordsPerByte(input, sinks.apply(split)) * fileBytes / split.bytes();
    }
  }
}
