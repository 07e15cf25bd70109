package tessera.core.coordinator.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.core.driver.DriverMessage;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.published.StoredPiece;
import tessera.core.store.Manifest;
import tessera.protocol.KeptInfo;

/** What a job is to keep of an input table, once its files are durable. */
public record StagedPieces(
    DriverMessage.WriteKept request, KeepStep.Written written, Manifest manifest)
    implements Catalog.Staged {
  /** That of the kept input. */
  public String name() {
    return request.kept().target().or(request.kept()::source).orElseThrow();
  }

  public List<String> columns() {
    return request.pieces().names().stream().filter(piece -> !piece.equals(KeptInfo.BASE)).toList();
  }

  Map<String, StoredPiece> pieces(String job, long unixMillis) {
    Map<String, StoredPiece> pieces = new TreeMap<>();
    Collection<List<byte[]>> partitions = new TreeMap<>(written.summaries()).values();
    new TreeMap<>(request.pieces().types())
        .forEach(
            (name, type) -> {
              int table = pieces.size();
              Map<String, Long> counts = name.equals(KeptInfo.BASE) ? request.counts() : Map.of();
              List<byte[]> summaries = partitions.stream().map(each -> each.get(table)).toList();
              pieces.put(name, new StoredPiece(table, type, job, unixMillis, counts, summaries));
            });
    return pieces;
  }
}
