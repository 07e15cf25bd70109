package tessera.core.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;

/**
 * Expands {@code *}, {@code ?}, {@code [a-z]}, {@code [!a-z]} and <code>{one,two}</code>, each
 * within one part of a path, on any store. A location that exists as it is written is not a glob,
 * nor is a directory at its start, such as the working directory.
 */
public final class Glob {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");
  private static final Pattern PART_WITH_ANY = Pattern.compile("/([^/]*[*?][^/]*)");
  private static final Pattern ROOT = Pattern.compile("^([a-z][a-z0-9]*://[^/]*)?");

  /** No wildcard stands for the first character of a hidden name. */
  private static final String NOT_HIDDEN = "(?!^[._])";

  private Glob() {}

  /** What the location names, in name order. Throws {@link BadInputException} if nothing. */
  public static List<Entry> expand(FileStore files, String location) throws IOException {
    return expand(files, location, (_, _) -> {});
  }

  /** The same. Also shows each directory that is searched, with all its children. */
  public static List<Entry> expand(
      FileStore files, String location, BiConsumer<String, List<Entry>> searched)
      throws IOException {
    if (files.rules().isFirst() && matchesOnlyDirectories(location)) {
      return expand(files, location.replaceFirst("/+$", ""), searched);
    }
    Entry literal = files.describe(location).orElse(null);
    if (literal != null) {
      refuseIfAmbiguous(files, location);
      return matchesOnlyDirectories(location)
          ? expand(files, location.replaceFirst("/+$", ""), searched)
          : List.of(literal);
    }
    // An IPv6 address has brackets too.
    int pathStart = location.length() - ROOT.matcher(location).replaceFirst("").length();
    int slash = slashBeforePattern(files, location, pathStart);
    if (slash < 0) {
      throw new BadInputException(location + ": no such file or directory");
    }
    String base = withoutFinalSlash(location.substring(0, slash + 1));
    refuseIfAmbiguous(files, base);
    List<Entry> matches = List.of(new Entry(base, true, 0, ""));
    String[] parts = location.substring(slash + 1).split("/", -1);
    for (int i = 0; i < parts.length; i++) {
      if (!parts[i].isEmpty()) {
        matches = children(files, matches, parts[i], i == parts.length - 1, location, searched);
      }
    }
    if (location.endsWith("/")) {
      matches = matches.stream().filter(Entry::directory).toList();
    }
    if (matches.isEmpty()) {
      throw new BadInputException(location + ": no file or directory matches");
    }
    return matches;
  }

  /**
   * Whether the last part has a wildcard and a slash follows it, which then must not be dropped.
   */
  public static boolean matchesOnlyDirectories(String location) {
    return location.matches("(?s)(?!generated:).*[*?\\[{][^/]*/+");
  }

  /**
   * For a location that the user wrote with a final slash, which it has not kept. Throws if a file
   * would be read where only directories were meant.
   */
  static void refuseIfSlashMatters(FileStore files, String location) throws IOException {
    Optional<Entry> literal = files.describe(location);
    if (literal.isEmpty()) {
      refuseIfAnyIsAFile(files, location);
    } else if (!location.startsWith("/")
        && !literal.get().directory()
        && files.describe(location + "/").filter(Entry::directory).isPresent()) {
      throw new BadInputException(
          "%s is both an object and a directory; write '%s/*' to read the directory, or no final slash to read the object"
              .formatted(location, location));
    }
  }

  private static void refuseIfAnyIsAFile(FileStore files, String glob) throws IOException {
    List<Entry> matches;
    try {
      matches = expand(files, glob);
    } catch (BadInputException _) {
      // Whoever uses the location will report that.
      return;
    }
    for (Entry match : matches) {
      if (!match.directory() && !match.isBrokenLink()) {
        throw new BadInputException(
            "%s is a file; write '%s/*' to read only directories, or no final slash to read it too"
                .formatted(match.location(), glob));
      }
    }
  }

  /**
   * Whether what is read at a location can lie in a directory: that is on the way to a match, is
   * one, or lies below one under no hidden name. Both are absolute paths.
   */
  public static boolean reaches(String location, String directory) {
    List<String> parts = List.of(location.split("/+"));
    List<String> names = List.of(directory.split("/+"));
    for (int i = 0; i < names.size(); i++) {
      if (i < parts.size() ? !matches(parts.get(i), names.get(i)) : isHidden(names.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** Whether a glob's last part is matched with the files of a directory that it searches. */
  public static boolean endsIn(String glob, String directory) {
    return !glob.endsWith("/")
        && glob.split("/+", -1).length == (directory + "/name").split("/+", -1).length;
  }

  private static boolean matches(String part, String name) {
    try {
      return part.equals(name)
          || (WILDCARD.matcher(part).find()
              && Pattern.compile(toRegex(part), Pattern.DOTALL).matcher(name).matches());
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

  /** Whether the name marks a file that is not data, such as {@code _SUCCESS}. */
  public static boolean isHidden(String name) {
    return name.startsWith("_") || name.startsWith(".");
  }

  /**
   * Throws if a part of an existing path, with a * or ? in it, matches other names. A shell leaves
   * such files behind, and either reading would surprise somebody.
   */
  private static void refuseIfAmbiguous(FileStore files, String path) throws IOException {
    if (files.rules().isEarlier()) {
      return;
    }
    Matcher part = PART_WITH_ANY.matcher(path);
    while (part.find()) {
      String name = part.group(1);
      Pattern pattern;
      try {
        pattern = Pattern.compile(toRegex(name), Pattern.DOTALL);
      } catch (PatternSyntaxException _) {
        continue;
      }
      for (Entry other : files.list(withoutFinalSlash(path.substring(0, part.start(1))))) {
        if (!other.name().equals(name) && pattern.matcher(other.name()).matches()) {
          throw new BadInputException(
              "%s exists under that very name, and as a glob it also matches %s; remove it, or write [*], [?] and [[] to read only it"
                  .formatted(path.substring(0, part.end()), other.name()));
        }
      }
    }
  }

  private static String withoutFinalSlash(String directory) {
    return directory.replaceFirst("(?<=[^:/])/$", "");
  }

  /** Where the directories that exist as they are written end; -1 if no wildcard follows them. */
  private static int slashBeforePattern(FileStore files, String location, int from)
      throws IOException {
    Matcher wildcard = WILDCARD.matcher(location);
    for (int next = from; wildcard.find(next); ) {
      next = location.indexOf('/', wildcard.start());
      if (next < 0
          || files.rules().isFirst()
          || files.describe(location.substring(0, next)).filter(Entry::directory).isEmpty()) {
        return location.lastIndexOf('/', wildcard.start());
      }
    }
    return -1;
  }

  private static List<Entry> children(
      FileStore files,
      List<Entry> parents,
      String part,
      boolean isLast,
      String location,
      BiConsumer<String, List<Entry>> searched)
      throws IOException {
    Pattern pattern;
    try {
      pattern =
          Pattern.compile(
              files.rules().isFirst() ? toFirstRegex(part) : toRegex(part), Pattern.DOTALL);
    } catch (PatternSyntaxException _) {
      throw new BadInputException(
          "%s: no such file or directory, and \"%s\" is not a valid glob"
              .formatted(location, part));
    }
    List<Entry> matches = new ArrayList<>();
    List<Entry> directories = parents.stream().filter(Entry::directory).toList();
    directories.forEach(Entry::requireReadable);
    List<List<Entry>> listings = files.askEach(directories, each -> files.list(each.location()));
    for (int i = 0; i < directories.size(); i++) {
      Entry parent = directories.get(i);
      List<Entry> children = listings.get(i);
      List<Entry> found =
          children.stream().filter(child -> pattern.matcher(child.name()).matches()).toList();
      if (!found.isEmpty()) {
        searched.accept(parent.location(), children);
      } else {
        // Another job may be about to commit any name here, though Tessera commits no directory.
        searched.accept(
            parent.location(),
            children.stream()
                .filter(child -> isLast || !child.name().startsWith("_staging-"))
                .toList());
      }
      matches.addAll(found);
    }
    return matches;
  }

  /** Only a part that starts as a hidden name does matches any. */
  private static String toFirstRegex(String glob) {
    String any =
        toRegex(glob)
            .replace(NOT_HIDDEN, "")
            .replace(unlessWrittenIn("."), "")
            .replace(unlessWrittenIn("_"), "");
    return isHidden(glob) ? any : NOT_HIDDEN + "(?:" + any + ")";
  }

  private static String toRegex(String glob) {
    StringBuilder regex = new StringBuilder();
    int openBraces = 0;
    boolean inClass = false;
    for (int i = 0; i < glob.length(); i++) {
      char next = glob.charAt(i);
      if (inClass) {
        boolean negates = glob.charAt(i - 1) == '[' && (next == '!' || next == '^');
        inClass = next != ']';
        regex.append(negates ? "^" : next == '-' || next == ']' ? next : escaped(next));
        continue;
      }
      inClass = next == '[';
      regex.append(
          switch (next) {
            case '*' -> NOT_HIDDEN + ".*";
            case '?' -> NOT_HIDDEN + ".";
            case '[' -> unlessWrittenIn(glob.substring(i + 1).replaceFirst("(?s)].*", "")) + "[";
            case '{' -> "(?:";
            case ',' -> openBraces > 0 ? "|" : ",";
            case '}' -> ")";
            default -> escaped(next);
          });
      openBraces += next == '{' ? 1 : next == '}' ? -1 : 0;
    }
    return regex.toString();
  }

  /** Keeps a class from matching the start of a hidden name, unless it lists that character. */
  private static String unlessWrittenIn(String members) {
    return (members.contains("_") ? "" : "(?!^_)") + (members.contains(".") ? "" : "(?!^\\.)");
  }

  private static String escaped(char literal) {
    return (literal < 128 && !Character.isLetterOrDigit(literal) ? "\\" : "") + literal;
  }
}
