package tessera.cli.bundled;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help;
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
    return position() >= 0;
  }

  /**
   * Where the job is named. Only the job knows which of its options take a value, so after one of
   * them the name is the first word that is a known job.
   */
  private int position() {
    if (!words.isEmpty() && !words.getFirst().startsWith("-")) {
      return 0;
    }
    return IntStream.range(0, words.size())
        .filter(at -> isJob(words.get(at)))
        .findFirst()
        .orElse(-1);
  }

  private boolean isJob(String word) {
    if (jar == null) {
      return BundledJobs.listed().stream().anyMatch(entry -> entry.name().equals(word));
    }
    try (ZipFile classes = new ZipFile(jar.toFile())) {
      return classes.getEntry(word.replace('.', '/') + ".class") != null;
    } catch (IOException e) {
      throw new BadInputException("--jar: cannot read " + jar + ": " + e.getMessage());
    }
  }

  /** For {@code --help}. */
  public static String describeJobs(Help help) {
    Map<String, String> jobs = new LinkedHashMap<>();
    BundledJobs.listed().forEach(entry -> jobs.put(entry.name(), entry.description()));
    return "%nJobs (\"tessera run JOB --help\" lists a job's options):%n%s"
        .formatted(help.createTextTable(jobs));
  }

  /** For {@code --help}. It runs the job's declarations in this process. */
  public String describeOptions(Help help) {
    Map<String, String> options;
    try {
      options = OptionListing.of(BundledJobs.loader().load(code(), readJar()));
    } catch (IOException | BadInputException e) {
      return "%nThe job's options cannot be listed: %s%n".formatted(e.getMessage());
    }
    return options.isEmpty()
        ? "%n%s takes no options.%n".formatted(code())
        : "%nOptions of %s:%n%s".formatted(code(), help.createTextTable(options));
  }

  /** A bundled job's name, or that of a class in the jar. */
  public String code() {
    if (!isNamed()) {
      throw new BadInputException(
          jar == null
              ? "name a job: " + String.join(", ", new Names())
              : "give the full name of the job's class in " + jar);
    }
    return words.get(position());
  }

  /** The job's own options. */
  public List<String> arguments() {
    List<String> options = new ArrayList<>(words);
    options.remove(position());
    return options;
  }

  /** The jar's bytes; none for a bundled job. */
  public byte[] readJar() throws IOException {
    return jar == null ? new byte[0] : readJar(jar);
  }

  /** The bytes of the file that {@code --jar} names. */
  public static byte[] readJar(Path jar) throws IOException {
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
      return BundledJobs.listed().stream().map(BundledJobs.Entry::name).iterator();
    }
  }
}
