package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

  KeptInfo.Piece describe(Ownership ownership, int copies) {
    StoredPiece stored = stored();
    return new KeptInfo.Piece(
        name,
        stored.type(),
        version.id(),
        stored.job(),
        ownership.ofPiece(version.info().name(), name),
        stored.keptMillis(),
        version.index.of(name).bytes(),
        copies,
        version.inStore());
  }

  /** {@code hosts} has the machine of each of the job's workers, by name. */
  static KeptInput forJob(List<KeptPiece> all, Map<String, String> hosts) {
    KeptInput input = new KeptInput(new TreeMap<>(), new ArrayList<>());
    Map<Long, Map<Integer, Integer>> places = new HashMap<>();
    for (KeptPiece piece : all) {
      PieceIndex.Entry entry = piece.version.index.of(piece.name);
      int place =
          places
              .computeIfAbsent(piece.version.id(), _ -> new HashMap<>())
              .computeIfAbsent(entry.layout(), _ -> input.layouts().size());
      if (place == input.layouts().size()) {
        List<KeptInput.Part> layout = piece.version.index.layouts.get(entry.layout());
        input
            .layouts()
            .add(
                piece.name.equals(KeptInfo.BASE)
                    ? piece.located(layout, entry.firstShard(), hosts)
                    : layout);
      }
      input
          .pieces()
          .put(
              piece.name,
              new KeptInput.Piece(
                  piece.stored().type(), piece.stored().counts(), place, entry.firstShard()));
    }
    return input;
  }

  private List<KeptInput.Part> located(
      List<KeptInput.Part> layout, int firstShard, Map<String, String> hosts) {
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
    return layout.stream()
        .map(
            part ->
                part.bytes() == 0
                    ? part
                    : new KeptInput.Part(
                        part.version(),
                        part.shard(),
                        part.bytes(),
                        part.summary(),
                        machines.getOrDefault(
                            manifest
                                .chains()
                                .get(firstShard + part.shard())
                                .segments()
                                .getFirst()
                                .file(),
                            List.of())))
        .toList();
  }

  static long bytesOf(Manifest.Chain chain) {
    return chain.segments().stream().mapToLong(Manifest.Segment::bytes).sum();
  }
}
