package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.listing.TablePins;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;

/** An Iceberg or Delta table, with the log and the version by which it is read. */
record PinnedTable(FileStore files, String location, Kind kind, String version) {
  /** Recorded listings hold these names. */
  enum Kind {
    DELTA,
    ICEBERG;

    TableLog log() {
      return this == DELTA ? TableLog.delta() : TableLog.iceberg();
    }
  }

  /** A pin is a line with the kind, and then the version. */
  public static final class Pins implements TablePins {
    @Override
    public Optional<byte[]> pin(FileStore files, Entry input) throws IOException {
      return latest(files, input).map(table -> (table.kind + "\n" + table.version).getBytes(UTF_8));
    }

    @Override
    public List<String> filesOf(FileStore files, Entry input) throws IOException {
      PinnedTable table = latest(files, input).orElse(null);
      return table == null
          ? List.of()
          : table.kind.log().locations(files, table.location, table.version);
    }
  }

  /** The table that an input names, if it does: as the job's listing fixed it, or else as it is. */
  static Optional<PinnedTable> of(FileStore files, Entry input) throws IOException {
    Optional<byte[]> pin = files.pinOf(input.location());
    if (pin.isEmpty()) {
      return latest(files, input);
    }
    String[] parts = new String(pin.get(), UTF_8).split("\n", 2);
    return Optional.of(new PinnedTable(files, input.location(), Kind.valueOf(parts[0]), parts[1]));
  }

  List<TableLog.File> plan(TableLog.Query query) throws IOException {
    return kind.log().plan(files, location, version, query);
  }

  private static Optional<PinnedTable> latest(FileStore files, Entry input) throws IOException {
    List<Kind> kinds = new TableFormats(files).logsOf(input);
    return switch (kinds.size()) {
      case 0 -> Optional.empty();
      case 1 -> Optional.of(latest(files, input.location(), kinds.getFirst()));
      // A table that was converted in place keeps its old log, and a mirror's log may lag.
      default ->
          throw new BadInputException(
              "%1$s has both a Delta and an Iceberg log, and either may be out of date; in its place give %1$s/_delta_log, or the current %1$s/metadata/*.metadata.json"
                  .formatted(input.location()));
    };
  }

  private static PinnedTable latest(FileStore files, String location, Kind kind)
      throws IOException {
    return new PinnedTable(files, location, kind, kind.log().pin(files, location));
  }
}
