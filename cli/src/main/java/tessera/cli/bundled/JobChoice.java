package tessera.cli.bundled;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.core.job.OptionListing;
import tessera.protocol.Frames;

/** How {@code run} and {@code plan} name a job: by its name or its jar, and then its options. */
public final class JobChoice {
  @Parameters(
      paramLabel = "JOB",
      arity = "0..*",
      completionCandidates = Names.class,
      description = "A bundled job or a class in the jar, and then its own options.")
  List<String> words = new ArrayList<>();

  @Option(names = "--jar", paramLabel = "FILE", description = "The jar that holds CLASS.")
  @Nullable Path jar;

  public boolean isNamed() {
    return !words.isEmpty() && !words.getFirst().startsWith("-");
  }

  /** For {@code --help}. It runs the job's declarations in this process. */
  public String describeOptions() {
    Map<String, String> options;
    try {
      options = OptionListing.of(BundledJobs.loader().load(code(), readJar()));
    } catch (IOException | BadInputException e) {
      return "%nThe job's options cannot be listed: %s%n".formatted(e.getMessage());
    }
    StringBuilder text = new StringBuilder("%nOptions of %s:%n".formatted(code()));
    options.forEach(
        (option, description) ->
            text.append("      %-26s %s".formatted(option, description).stripTrailing())
                .append('\n'));
    return options.isEmpty() ? "%n%s takes no options.%n".formatted(code()) : text.toString();
  }

  /** A bundled job's name, or that of a class in the jar. */
  public String code() {
    if (!isNamed()) {
      throw new BadInputException(
          jar == null
              ? "name a job before its options: " + String.join(", ", new Names())
              : "name the job's class after the jar");
    }
    return words.getFirst();
  }

  /** The job's own options. */
  public List<String> arguments() {
    return words.stream().skip(1).toList();
  }

  /** The jar's bytes; none for a bundled job. */
  public byte[] readJar() throws IOException {
    if (jar == null) {
      return new byte[0];
    }
    if (!Files.isRegularFile(jar) || Files.size(jar) == 0) {
      throw new BadInputException("--jar: " + jar + " is missing, empty or not a file");
    }
    if (Files.size(jar) > Frames.MAX_VALUE_BYTES) {
      throw new BadInputException(
          "--jar: %s is over %d MiB".formatted(jar, Frames.MAX_VALUE_BYTES >> 20));
    }
    return Files.readAllBytes(jar);
  }

  static final class Names implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return BundledJobs.ALL.stream().map(BundledJobs.Entry::name).iterator();
    }
  }
}
