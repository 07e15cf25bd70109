package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.core.backup.BackupContents;
import tessera.core.published.StoredPiece;
import tessera.core.store.Manifest;

/**
 * What a backup of a kept input copies: the pieces of several versions, as one manifest.
 *
 * @param sources the manifests that have its files, each with the id of its dataset
 */
public record KeptBackup(BackupContents contents, List<Manifest> sources) {
  static KeptBackup of(String name, List<KeptPiece> pieces) {
    Map<String, StoredPiece> stored = new TreeMap<>();
    List<Manifest.Chain> chains = new ArrayList<>();
    Map<Long, Map<Integer, List<Manifest.Chain>>> byVersion = new TreeMap<>();
    for (KeptPiece piece : pieces) {
      int table = stored.size();
      stored.put(piece.name(), piece.stored().inTable(table));
      byVersion
          .computeIfAbsent(
              piece.version().id(),
              _ ->
                  piece.version().manifest().chains().stream()
                      .collect(Collectors.groupingBy(Manifest.Chain::table)))
          .getOrDefault(piece.stored().table(), List.of())
          .forEach(
              chain ->
                  chains.add(new Manifest.Chain(table, chain.partition(), true, chain.segments())));
    }
    List<Manifest> sources =
        pieces.stream().map(KeptPiece::version).distinct().map(TableVersion::manifest).toList();
    List<Manifest.SavedFile> files =
        sources.stream().flatMap(each -> each.files().stream()).toList();
    Manifest all = new Manifest(0, 0, new byte[0], files, chains, 0).only(_ -> true);
    return new KeptBackup(
        new BackupContents(new BackupContents.Graph(name, stored), Optional.of(all)), sources);
  }
}
