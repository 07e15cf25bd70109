package tessera.api;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What an input table has to do with those that a cluster keeps between jobs, such as kept graphs.
 * A library makes it; a job does not.
 *
 * @param source the kept input that the table is read from
 * @param columns those of its columns that the table reads
 * @param into the columns of the source that the job's main output becomes
 * @param target the name under which the table itself is kept, with its source's columns
 * @param mention where the user named the columns, for the error if one is missing; or empty
 */
public record Kept(
    Optional<String> source,
    List<String> columns,
    List<String> into,
    Optional<String> target,
    String mention) {
  public static final Kept NONE =
      new Kept(Optional.empty(), List.of(), List.of(), Optional.empty());

  public Kept {
    source.ifPresent(Kept::requireValidName);
    target.ifPresent(Kept::requireValidName);
    columns.forEach(Kept::requireValidColumn);
    into.forEach(Kept::requireValidColumn);
    if (Set.copyOf(into).size() < into.size()) {
      throw new BadInputException("--into names a column twice: " + String.join(",", into));
    }
    columns = List.copyOf(columns);
    into = List.copyOf(into);
  }

  public Kept(
      Optional<String> source, List<String> columns, List<String> into, Optional<String> target) {
    this(source, columns, into, target, "");
  }

  /** Whether the job leaves anything in the cluster. */
  public boolean writes() {
    return target.isPresent() || !into.isEmpty();
  }

  private static void requireValidName(String name) {
    if (!name.matches(PublishedInput.NAME)) {
      throw new BadInputException(
          "a name to keep something by is up to 100 letters, digits, dots, dashes and underscores, not \""
              + name
              + "\"");
    }
  }

  private static void requireValidColumn(String name) {
    if (!name.matches("[A-Za-z_][A-Za-z0-9_]{0,199}") || name.equalsIgnoreCase("id")) {
      throw new BadInputException(
          "a column's name is up to 200 letters, digits and underscores, starts with no digit, and is not \"id\"; found \""
              + name
              + "\"");
    }
  }
}
