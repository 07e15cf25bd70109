package tessera.client;

import java.util.List;
import tessera.protocol.KeptInfo;

/**
 * A graph that the cluster keeps, as it was when it was asked for.
 *
 * @param version greater after each import or change
 * @param job the name of the job that left this version
 * @param bytes of one copy, without the columns
 * @param copies the fewest good copies that any part has; 0 if it cannot be read
 * @param columns in the order of their names
 * @param owner the name of the credentials that own it, or empty
 */
public record KeptGraph(
    String name,
    long version,
    String job,
    long vertices,
    long edges,
    long bytes,
    int copies,
    List<Column> columns,
    String owner) {
  /**
   * One column.
   *
   * @param type {@code double}, an integer type such as {@code int64}, or {@code id} for vertices
   */
  public record Column(
      String name, String type, long version, String job, int copies, String owner) {}

  static KeptGraph of(KeptInfo info) {
    KeptInfo.Piece base = info.base();
    return new KeptGraph(
        info.name(),
        base.version(),
        base.job(),
        info.counts().getOrDefault("vertices", 0L),
        info.counts().getOrDefault("edges", 0L),
        base.bytes(),
        base.copies(),
        info.columns().stream()
            .map(
                each ->
                    new Column(
                        each.name(),
                        each.type(),
                        each.version(),
                        each.job(),
                        each.copies(),
                        each.owner()))
            .toList(),
        base.owner());
  }
}
