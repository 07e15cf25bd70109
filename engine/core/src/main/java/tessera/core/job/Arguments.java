package tessera.core.job;

import static tessera.protocol.Locations.isUri;
import static tessera.protocol.Locations.withoutScheme;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Options;
import tessera.api.Records;
import tessera.core.spi.FileStore;
import tessera.internal.AddedOptions;
import tessera.protocol.ArgumentRules;
import tessera.protocol.JobSpec;

/** A job's options, which remember what was asked of them so that the rest can be refused. */
public final class Arguments implements Options, AddedOptions {
  /**
   * The command line passes on what it does not know, so misspellings of its options end up here.
   */
  public static final List<String> RUN_OPTIONS =
      List.of(
          "--any-owner",
          "--attach",
          "--checkpoint-every",
          "--checkpoints",
          "--cluster",
          "--debug",
          "--detach",
          "--events",
          "--help",
          "--jar",
          "--memory",
          "--min-workers",
          "--name",
          "--partitions",
          "--priority",
          "--rerun",
          "--store",
          "--threads",
          "--workers");

  /** How far a misspelt option may be from the one that was meant. */
  private static final int MAX_EDITS = 2;

  private final List<String> words;
  private final String directory;
  private final ArgumentRules rules;
  private final BitSet used = new BitSet();
  private final Set<String> known = new TreeSet<>();
  private final Set<String> withFinalSlash = new TreeSet<>();
  private final Map<String, Function<Records.Reader, List<String>>> toInfer = new TreeMap<>();
  private boolean hasRelativePaths;

  public Arguments(List<String> words, String directory) {
    this(words, directory, ArgumentRules.CURRENT);
  }

  public Arguments(List<String> words, String directory, ArgumentRules rules) {
    this.rules = rules;
    this.words = words;
    this.directory = directory;
  }

  @Override
  public Options added() {
    return rules.ownsAddedOptions() ? new Arguments(List.of(), directory) : this;
  }

  @Override
  public boolean flag(String name) {
    known.add(name);
    int at = words.indexOf(name);
    if (at >= 0) {
      used.set(at);
    }
    return at >= 0;
  }

  @Override
  public Optional<String> optionalText(String name) {
    return values(name, 1).stream().findFirst();
  }

  @Override
  public List<String> optionalTexts(String name) {
    return values(name, Integer.MAX_VALUE);
  }

  @Override
  public List<String> inferredTexts(String name, Function<Records.Reader, List<String>> infer) {
    toInfer.put(name, infer);
    return optionalTexts(name);
  }

  /** Whether an option is given with just this value, and so is taken. Any other stays unused. */
  boolean takes(String name, String value) {
    boolean given =
        words.contains(name + "=" + value)
            || Collections.indexOfSubList(words, List.of(name, value)) >= 0;
    return given && optionalTexts(name).contains(value);
  }

  /** Whether the job has asked for an option that it was not given. */
  boolean lacks(String name) {
    return known.contains(name) && words.stream().noneMatch(word -> isOption(word, name));
  }

  private static boolean isOption(String word, String name) {
    return word.equals(name) || word.startsWith(name + "=");
  }

  /**
   * The job that has these arguments, with what it wants to have found in its files as they are
   * now, in place of what an earlier admission found. May block.
   */
  public JobSpec infer(JobSpec job, Records.Reader reader) {
    List<String> found = new ArrayList<>(job.inferred());
    toInfer.forEach(
        (name, infer) -> {
          if (job.arguments().stream().noneMatch(word -> isOption(word, name))) {
            found.removeIf(word -> isOption(word, name));
            infer.apply(reader).forEach(value -> found.add(name + "=" + value));
          }
        });
    return job.withInferred(found);
  }

  @Override
  public String text(String name) {
    refuseMisspelling(name);
    return Options.super.text(name);
  }

  @Override
  public String location(String name) {
    refuseMisspelling(name);
    return Options.super.location(name);
  }

  private List<String> values(String name, int most) {
    known.add(name);
    List<String> values = new ArrayList<>();
    for (int at = 0; at < words.size() && values.size() < most; at++) {
      if (words.get(at).startsWith(name + "=")) {
        used.set(at);
        values.add(words.get(at).substring(name.length() + 1));
      } else if (words.get(at).equals(name)) {
        if (at + 1 == words.size() || words.get(at + 1).startsWith("--")) {
          throw new BadInputException(name + " needs a value");
        }
        used.set(at, at + 2);
        values.add(words.get(at + 1));
      }
    }
    return values;
  }

  @Override
  public Optional<String> optionalLocation(String name) {
    return optionalText(name).map(text -> toLocation(name, text));
  }

  @Override
  public List<String> locations(String name) {
    List<String> locations = optionalLocations(name);
    return locations.isEmpty() ? Options.super.locations(name) : locations;
  }

  @Override
  public List<String> optionalLocations(String name) {
    return values(name, Integer.MAX_VALUE).stream()
        .map(text -> toLocation(name, text) + (Glob.matchesOnlyDirectories(text) ? "/" : ""))
        .toList();
  }

  private String toLocation(String name, String text) {
    if (text.isBlank()) {
      throw new BadInputException(name + " needs a path or URI");
    }
    if (rules.pathsByName() && !isUri(text)) {
      // By name alone, and with a host taken for the start of a relative path.
      Path path = Path.of(text.replaceFirst("^file:(//|(?=/))", ""));
      hasRelativePaths |= !path.isAbsolute();
      return Path.of(directory).resolve(path).normalize().toString();
    }
    hasRelativePaths |= !isUri(text) && !withoutScheme(text).startsWith("/");
    String location = resolve(directory, text);
    if (text.endsWith("/") && !text.startsWith("generated:")) {
      withFinalSlash.add(location);
    }
    return location;
  }

  /** Throws if an input has lost its final slash, and would read a file that the slash excludes. */
  public void refuseIfSlashMatters(List<String> inputs, FileStore files) throws IOException {
    for (String location : inputs) {
      if (withFinalSlash.contains(location)) {
        Glob.refuseIfSlashMatters(files, location);
      }
    }
  }

  /** Whether any location that the job has asked for depends on the working directory. */
  public boolean hasRelativePaths() {
    return hasRelativePaths;
  }

  /** A URI as it is, or a path made absolute; only a root ends with a slash. */
  public static String resolve(String directory, String location) {
    if (isUri(location)) {
      return location.replaceFirst("(?<=[^:/])/+$", "");
    }
    try {
      Path path = Path.of(directory).resolve(withoutScheme(location));
      Path shortened = Objects.requireNonNullElse(path.getRoot(), Path.of(""));
      for (Path name : path) {
        shortened =
            name.toString().equals("..") ? above(shortened) : shortened.resolve(name).normalize();
      }
      return shortened.toString();
    } catch (InvalidPathException e) {
      throw new BadInputException("not a valid path: " + e.getMessage());
    }
  }

  /**
   * Where {@code ..} leads from a directory. After a symbolic link, that is the parent of the
   * link's target, which only the system knows. No simulated path has {@code ..} in it.
   */
  private static Path above(Path directory) {
    Path byName = directory.resolve("..").normalize();
    try {
      var _ = directory.toRealPath(LinkOption.NOFOLLOW_LINKS);
    } catch (IOException _) {
      // What is not there is no link.
      return byName;
    }
    try {
      Path real = directory.toRealPath().resolve("..").normalize();
      return real.equals(byName.toRealPath()) ? byName : real;
    } catch (IOException e) {
      throw new BadInputException("cannot tell where " + directory + "/.. leads: " + e);
    }
  }

  /** Refuses the first word that the job did not ask for. */
  void refuseUnused() {
    int at = used.nextClearBit(0);
    if (at >= words.size()) {
      return;
    }
    String word = words.get(at).replaceFirst("=.*", "");
    if (known.contains(word)) {
      throw new BadInputException(word + " is given twice, or with a value that it does not take");
    }
    List<String> options = Stream.concat(known.stream(), RUN_OPTIONS.stream()).toList();
    String advice =
        RUN_OPTIONS.contains(word)
            ? "it is an option of \"tessera run\""
            : nearest(word, options)
                .map(name -> "did you mean " + name + "?")
                .orElse("this job takes " + (known.isEmpty() ? "none" : String.join(", ", known)));
    throw new BadInputException("unknown option " + word + "; " + advice);
  }

  /** Before a required option is reported as missing, looks for a misspelling of it. */
  private void refuseMisspelling(String name) {
    List<String> unknown =
        words.stream()
            .map(word -> word.replaceFirst("=.*", ""))
            .filter(word -> word.startsWith("-") && (word.equals(name) || !known.contains(word)))
            .toList();
    Optional<String> near = nearest(name, unknown).filter(word -> !word.equals(name));
    if (near.isPresent()) {
      throw new BadInputException(
          "this job needs the option %s; did you mean that by %s?".formatted(name, near.get()));
    }
  }

  /** The candidate that is nearest to the word, if any is near. */
  private static Optional<String> nearest(String word, Collection<String> candidates) {
    return candidates.stream()
        .filter(candidate -> distance(candidate, word) <= MAX_EDITS)
        .min(Comparator.comparingInt(candidate -> distance(candidate, word)));
  }

  /** How many single-letter edits turn one word into the other. */
  private static int distance(String from, String to) {
    int[] row = IntStream.rangeClosed(0, to.length()).toArray();
    for (int i = 0; i < from.length(); i++) {
      int diagonal = row[0]++;
      for (int j = 0; j < to.length(); j++) {
        int replaced = diagonal + (from.charAt(i) == to.charAt(j) ? 0 : 1);
        diagonal = row[j + 1];
        row[j + 1] = Math.min(replaced, Math.min(row[j], diagonal) + 1);
      }
    }
    return row[to.length()];
  }
}
