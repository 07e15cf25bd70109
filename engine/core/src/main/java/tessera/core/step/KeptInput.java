package tessera.core.step;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Kept;
import tessera.protocol.KeptInfo;

/**
 * An input that the cluster keeps, as one job reads it.
 *
 * @param pieces by name: the base, and the columns that the job has asked for. If it has asked for
 *     one that is missing, all that there are
 * @param layouts each has a part for every partition of the job that wrote it. The columns that one
 *     job saves share one, so that many columns take little room
 */
public record KeptInput(Map<String, Piece> pieces, List<List<Part>> layouts) {
  /**
   * The base, or a column.
   *
   * @param firstShard what the shards of its layout count from
   */
  public record Piece(String type, Map<String, Long> counts, int layout, int firstShard) {}

  /**
   * What one partition wrote, and what it said of that.
   *
   * @param version with the shard, what the leader locates it by, unless it has no bytes
   * @param hosts the machines that hold it, if it is of the base
   */
  public record Part(long version, int shard, long bytes, byte[] summary, List<String> hosts) {}

  public Piece piece(String name) {
    return Objects.requireNonNull(pieces.get(name));
  }

  /** By partition. */
  public List<Part> partsOf(String name) {
    Piece piece = piece(name);
    return layouts.get(piece.layout).stream()
        .map(
            part ->
                new Part(
                    part.version,
                    piece.firstShard + part.shard,
                    part.bytes,
                    part.summary,
                    part.hosts))
        .toList();
  }

  /**
   * What a job reads of a kept input: the base, and either all columns or those listed, each with
   * its {@link Kept#mention}.
   */
  public record Need(String name, List<String> columns, boolean allColumns, List<String> mentions) {
    /** One for each kept input that these tables read. */
    public static List<Need> of(List<Input<?>> inputs) {
      Map<String, Need> needs = new TreeMap<>();
      for (Input<?> input : inputs) {
        Kept kept = input.kept();
        kept.source()
            .ifPresent(
                name ->
                    needs.merge(
                        name,
                        new Need(
                            name,
                            kept.columns(),
                            kept.target().isPresent(),
                            Collections.nCopies(kept.columns().size(), kept.mention())),
                        Need::with));
      }
      return List.copyOf(needs.values());
    }

    /** Returns what was found, or throws if that falls short. */
    public KeptInput require(Optional<KeptInput> found) {
      if (found.isEmpty()) {
        throw new BadInputException(
            KeptInfo.noSuchGraph(name)
                + ". A job that is run without --cluster gets a new cluster, which keeps none");
      }
      for (String column : columns) {
        if (!found.get().pieces.containsKey(column)) {
          throw new BadInputException(
              mentions.get(columns.indexOf(column))
                  + KeptInfo.noSuchColumn(name, column, found.get().pieces.keySet()));
        }
      }
      return found.get();
    }

    private Need with(Need other) {
      return new Need(
          name,
          Stream.concat(columns.stream(), other.columns.stream()).toList(),
          allColumns || other.allColumns,
          Stream.concat(mentions.stream(), other.mentions.stream()).toList());
    }
  }
}
