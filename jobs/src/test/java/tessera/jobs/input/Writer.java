package tessera.jobs.input;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** How a tool writes a table of ids as text, and the options that state it. */
enum Writer {
  PANDAS_CSV("links.csv", ",", Quoting.WHERE_NEEDED),
  QUOTED_CSV("links.csv", ",", Quoting.ALWAYS),
  SPARK_CSV("part-00000-c000.csv", ",", Quoting.WITH_BACKSLASHES),
  SEMICOLONS("links.csv", ";", Quoting.WHERE_NEEDED),
  BARS("links.csv", "|", Quoting.WHERE_NEEDED),
  PANDAS_TSV("links.tsv", "\t", Quoting.WHERE_NEEDED),
  DUCKDB_TSV("links.tsv", "\t", Quoting.ALSO_FOR_HASH),
  R_TABLE("links.txt", " ", Quoting.ALWAYS),
  BARE_TSV("links.tsv", "\t", Quoting.NEVER),
  HADOOP("part-00000", "\t", Quoting.NEVER),
  HIVE("000000_0", "\u0001", Quoting.NEVER),
  SPACES("links.txt", " ", Quoting.NEVER),
  BARE_COMMAS("links.edges", ",", Quoting.NEVER);

  private enum Quoting {
    NEVER,
    WHERE_NEEDED,
    ALSO_FOR_HASH,
    WITH_BACKSLASHES,
    ALWAYS
  }

  final String fileName;
  private final String separator;
  private final Quoting quoting;

  Writer(String fileName, String separator, Quoting quoting) {
    this.fileName = fileName;
    this.separator = separator;
    this.quoting = quoting;
  }

  /** Leaves out what the reference says that an id without quotes cannot be. */
  boolean canWrite(String id) {
    if (!field(id).equals(id)) {
      return true;
    }
    boolean isPadded = id.startsWith(" ") || (separator.equals("\t") && id.endsWith(" "));
    boolean isSplit = id.contains(separator) || id.contains("\n");
    boolean hasBareTab = quoting == Quoting.NEVER && id.contains("\t");
    boolean passesForQuoted =
        separator.equals(",") ? id.contains("\"") : id.matches("\"\"|\".*#.*\"|\"[^\"]*");
    return !isPadded && !isSplit && !hasBareTab && !passesForQuoted;
  }

  /** Words between spaces or Hive's signs are a link unless {@code --header} is given. */
  boolean hasItsHeaderDoubted() {
    return this != HIVE && !separator.equals(" ");
  }

  String line(List<String> fields) {
    return fields.stream().map(this::field).collect(joining(separator, "", "\n"));
  }

  /**
   * What the manual tells users to give for such a file: outside CSV, {@code #} starts comments.
   */
  List<String> required(RandomLinks graph) {
    if (quoting == Quoting.WITH_BACKSLASHES) {
      return List.of("--csv-escape=backslash");
    }
    boolean mayBeComment =
        !fileName.endsWith(".csv")
            && graph.links().stream().anyMatch(link -> field(link.source()).startsWith("#"));
    return mayBeComment ? List.of("--comment=!") : List.of();
  }

  /** What is true of its files, for a user who is asked. */
  List<String> facts() {
    String name =
        switch (separator) {
          case "\t" -> "tab";
          case " " -> "space";
          case "\u0001" -> "\\001";
          default -> separator;
        };
    return quoting == Quoting.NEVER
        ? List.of("--separator=" + name, "--comment=!")
        : List.of("--separator=" + name, "--comment=!", "--csv");
  }

  private String field(String id) {
    boolean needed = id.contains(separator) || id.contains("\"") || id.contains("\n");
    String doubled = '"' + id.replace("\"", "\"\"") + '"';
    return switch (quoting) {
      case NEVER -> id;
      case WHERE_NEEDED -> needed ? doubled : id;
      case ALSO_FOR_HASH -> needed || id.contains("#") ? doubled : id;
      case WITH_BACKSLASHES ->
          needed ? '"' + id.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : id;
      case ALWAYS -> doubled;
    };
  }
}
