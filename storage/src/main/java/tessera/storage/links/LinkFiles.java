package tessera.storage.links;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.storage.generate.GeneratedLinks;
import tessera.storage.generate.Recipes;
import tessera.storage.optional.OptionalLibraries;

/**
 * Links from files. A split is a range of a file's bytes, cut without opening the file; the first
 * bytes decide the format when it is read, so a name is only a hint.
 */
public final class LinkFiles implements LinkSource {
  private static final byte[] PARQUET_MAGIC = {'P', 'A', 'R', '1'};

  private final FileStore files;
  private final LinkSource generated = new GeneratedLinks();

  public LinkFiles(FileStore files) {
    this.files = files;
  }

  @Override
  public List<Split> split(String location, long targetBytes) throws IOException {
    if (Recipes.isRecipe(location)) {
      return generated.split(location, targetBytes);
    }
    try {
      return new Splitter(files, Math.max(1, targetBytes)).split(location);
    } catch (AccessDeniedException e) {
      throw forbidden(Objects.requireNonNullElse(e.getFile(), location));
    }
  }

  @Override
  public int read(Split split, Columns columns, Sink sink) throws IOException {
    if (Recipes.isRecipe(split.location())) {
      return generated.read(split, columns, sink);
    }
    long fileBytes = unchanged(split).bytes();
    int checksum;
    try (FileStore.Reader file = open(split)) {
      ChecksumReader summed = new ChecksumReader(file);
      // Other stores give every change a new version.
      FileStore.Reader reader = split.location().matches("(hdfs|s3a?)://.*") ? file : summed;
      formatOf(reader).read(new OpenSplit(split, reader, fileBytes), columns, sink);
      checksum = summed.checksum();
    } catch (IOException | BadInputException e) {
      // A file that is being rewritten looks malformed, but that is not the cause.
      if (!Thread.currentThread().isInterrupted()) {
        unchanged(split);
      }
      throw e;
    }
    unchanged(split);
    return checksum;
  }

  @Override
  public long estimateLinks(List<Split> splits) throws IOException {
    return new Estimate(split -> estimateLinks(split) / split.bytes()).linksIn(splits);
  }

  private double estimateLinks(Split split) throws IOException {
    if (Recipes.isRecipe(split.location())) {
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
