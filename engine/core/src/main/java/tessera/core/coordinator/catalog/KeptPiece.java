package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tessera.core.published.StoredPiece;
import tessera.core.step.KeptInput;
import tessera.core.store.Manifest;
import tessera.protocol.KeptInfo;
import tessera.protocol.SavedFileName;

/** One piece of a kept input, in the version that holds it. */
record KeptPiece(String name, TableVersion version) {
  StoredPiece stored() {
    return Objects.requireNonNull(version.pieces().get(name));
  }

  KeptInfo.Piece describe(Ownership ownership) {
    StoredPiece stored = stored();
    long bytes =
        version.manifest().chains().stream()
            .filter(chain -> chain.table() == stored.table())
            .mapToLong(KeptPiece::bytesOf)
            .sum();
    return new KeptInfo.Piece(
        name,
        stored.type(),
        version.id(),
        stored.job(),
        ownership.ofPiece(version.info().name(), name),
        stored.keptMillis(),
        bytes,
        version.describe().copies(),
        version.inStore());
  }

  /** {@code hosts} has the machine of each of the job's workers, by name. */
  KeptInput.Piece forJob(Map<String, String> hosts) {
    StoredPiece stored = stored();
    Manifest manifest = version.manifest();
    Map<SavedFileName, List<String>> machines = new HashMap<>();
    for (Manifest.SavedFile file : manifest.files()) {
      machines.put(
          file.name(),
          file.holders().stream()
              .flatMap(holder -> Stream.ofNullable(hosts.get(holder)))
              .distinct()
              .toList());
    }
    List<KeptInput.Part> parts = new ArrayList<>();
    stored
        .summaries()
        .forEach(summary -> parts.add(new KeptInput.Part(version.id(), 0, 0, summary, List.of())));
    for (int shard = 0; shard < manifest.chains().size(); shard++) {
      Manifest.Chain chain = manifest.chains().get(shard);
      if (chain.table() == stored.table()) {
        List<String> holders = machines.getOrDefault(chain.segments().getFirst().file(), List.of());
        parts.set(
            chain.partition(),
            new KeptInput.Part(
                version.id(),
                shard,
                bytesOf(chain),
                stored.summaries().get(chain.partition()),
                holders));
      }
    }
    return new KeptInput.Piece(stored.type(), stored.counts(), parts);
  }

  static long bytesOf(Manifest.Chain chain) {
    return chain.segments().stream().mapToLong(Manifest.Segment::bytes).sum();
  }
}
