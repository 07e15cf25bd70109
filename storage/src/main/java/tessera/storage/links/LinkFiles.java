package tessera.storage.links;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.engine.port.LinkSource;
import tessera.storage.generate.GeneratedLinks;
import tessera.storage.optional.OptionalLibraries;
import tessera.storage.remote.Sampling;

/**
 * Links from files. A split is a range of a file's bytes, cut without opening the file; the first
 * bytes decide the format when it is read, so a name is only a hint.
 */
public final class LinkFiles implements LinkSource {
  private static final int SAMPLED_SPLITS = 12;
  private static final Duration FOR_FIRST_SAMPLE = Duration.ofSeconds(6);
  private static final Duration FOR_NEXT_SAMPLE = Duration.ofMillis(300);
  private static final double USUAL_LINKS_A_BYTE = 1.0 / 24;
  private static final byte[] PARQUET_MAGIC = {'P', 'A', 'R', '1'};

  private final FileStore files;
  private final LinkSource generated = new GeneratedLinks();

  public LinkFiles(FileStore files) {
    this.files = files;
  }

  @Override
  public List<Split> split(String location, long targetBytes) throws IOException {
    if (GeneratedLinks.names(location)) {
      return generated.split(location, targetBytes);
    }
    try {
      return new Splitter(files, Math.max(1, targetBytes)).split(location);
    } catch (AccessDeniedException e) {
      throw forbidden(Objects.requireNonNullElse(e.getFile(), location));
    }
  }

  @Override
  public void read(Split split, Columns columns, Sink sink) throws IOException {
    if (GeneratedLinks.names(split.location())) {
      generated.read(split, columns, sink);
      return;
    }
    long fileBytes = unchanged(split).bytes();
    try (FileStore.Reader reader = open(split)) {
      formatOf(reader).read(new OpenSplit(split, reader, fileBytes), columns, sink);
    } catch (IOException | BadInputException e) {
      // A file that is being rewritten looks malformed, but that is not the cause.
      if (!Thread.currentThread().isInterrupted()) {
        unchanged(split);
      }
      throw e;
    }
    unchanged(split);
  }

  @Override
  public long estimateLinks(List<Split> splits) throws IOException {
    double totalBytes = splits.stream().mapToLong(Split::bytes).sum();
    double bytesASample = totalBytes / Math.min(SAMPLED_SPLITS, 2 * splits.size());
    List<Split> samples = new ArrayList<>();
    double passedBytes = 0;
    // Samples lie at even distances in the input, so a split stands for as many as fall in it.
    for (Split split : splits) {
      passedBytes += split.bytes();
      while (samples.size() < Math.round(passedBytes / bytesASample)) {
        samples.add(split);
      }
    }
    return samples.isEmpty() ? 0 : Math.round(totalBytes * linksAByte(samples));
  }

  private double linksAByte(List<Split> samples) throws IOException {
    if (!samples.getFirst().location().startsWith("hdfs:")) {
      Map<Split, Double> taken = new HashMap<>();
      double sum = 0;
      for (Split split : samples) {
        Double known = taken.get(split);
        double density = known != null ? known : estimateLinks(split) / split.bytes();
        taken.put(split, density);
        sum += density;
      }
      return sum / samples.size();
    }
    // Each lies on machines of its own, to which this one may have no path, and the job is waiting.
    OptionalDouble mean =
        Sampling.mean(
            samples.stream()
                .<Callable<Double>>map(split -> () -> estimateLinks(split) / split.bytes())
                .toList(),
            FOR_FIRST_SAMPLE,
            FOR_NEXT_SAMPLE);
    if (mean.isEmpty()) {
      LoggerFactory.getLogger(LinkFiles.class)
          .warn("no sample of the input could be read in time; guessing how many links it has");
    }
    return mean.orElse(USUAL_LINKS_A_BYTE);
  }

  private double estimateLinks(Split split) throws IOException {
    if (GeneratedLinks.names(split.location())) {
      return (double) generated.estimateLinks(List.of(split));
    }
    long fileBytes = unchanged(split).bytes();
    try (FileStore.Reader reader = open(split)) {
      double density = formatOf(reader).linksAByte(new OpenSplit(split, reader, fileBytes));
      return density * (split.end() - split.start());
    }
  }

  private FileStore.Reader open(Split split) throws IOException {
    try {
      return files.open(split.location());
    } catch (NoSuchFileException _) {
      throw missing(split);
    } catch (AccessDeniedException _) {
      throw forbidden(split.location());
    }
  }

  private FileStore.Entry unchanged(Split split) throws IOException {
    Optional<FileStore.Entry> file = files.describe(split.location());
    if (!file.orElseThrow(() -> missing(split)).version().equals(split.version())) {
      throw new BadInputException(
          split.location() + ": the input changed after the job started; run the job again");
    }
    return file.get();
  }

  private static LinkFormat formatOf(FileStore.Reader reader) throws IOException {
    byte[] magic = new byte[PARQUET_MAGIC.length];
    reader.read(0, magic, 0, magic.length);
    if (magic[0] == (byte) 0x1f && magic[1] == (byte) 0x8b) {
      return new GzipLinks();
    }
    if (Arrays.equals(magic, PARQUET_MAGIC)) {
      return OptionalLibraries.instance(LinkFormat.class, "tessera.storage.parquet.ParquetLinks");
    }
    return new TextLinks();
  }

  private static BadInputException missing(Split split) {
    return new BadInputException(
        split.location() + ": no such file; the input changed after the job started");
  }

  private static BadInputException forbidden(String location) {
    return new BadInputException(location + ": permission denied");
  }
}
