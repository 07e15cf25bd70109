package tessera.graph.kept;

import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.step.KeptInput;
import tessera.graph.GraphInput;
import tessera.graph.saved.PartFiles;
import tessera.graph.saved.UnwritableIds;
import tessera.protocol.Frames;
import tessera.protocol.KeptInfo;
import tessera.protocol.Wire;

/** One version of a kept graph, with the columns that a job reads. */
final class KeptGraph {
  /**
   * Gives a part's bytes from a position on. It may wait, and throws if no copy is within reach.
   */
  @FunctionalInterface
  interface Source {
    Source NONE =
        (_, _) -> {
          throw new IllegalStateException("the driver reads no part of a kept graph");
        };

    InputStream open(KeptInput.Part part, long position);
  }

  /**
   * What is recorded of a part of the base. Its blocks of ids follow its names. Only the first part
   * may describe the built form.
   */
  record Summary(
      PartFiles.Part files,
      List<VertexOrder.Block> ids,
      UnwritableIds unwritable,
      BuiltForm.Offsets offsets,
      Optional<BuiltForm.Whole> built) {}

  final List<KeptInput.Part> base;
  final List<Summary> summaries;
  final VertexOrder order;
  final Source source;
  private final KeptInput kept;

  KeptGraph(KeptInput kept, Source source) {
    this.kept = kept;
    this.source = source;
    base = partsOf(KeptInfo.BASE);
    summaries = base.stream().map(part -> Wire.decode(Summary.class, part.summary())).toList();
    order = new VertexOrder(base, summaries, source);
  }

  /** A part of the base, from a position on. */
  InputStream open(int partition, long position) {
    return source.open(base.get(partition), position);
  }

  KeptInput.Piece piece(String name) {
    return kept.piece(name);
  }

  List<KeptInput.Part> partsOf(String piece) {
    return kept.partsOf(piece);
  }

  /** The type of each piece. */
  Map<String, String> types() {
    Map<String, String> types = new TreeMap<>();
    kept.pieces().forEach((name, piece) -> types.put(name, piece.type()));
    return types;
  }

  /** Throws if the job would write all of these ids, in a format that cannot hold one of them. */
  void requireWritable(GraphInput input) {
    String format = input.edgeOptions().outputFormat().name();
    Optional<String> problem =
        summaries.stream()
            .flatMap(each -> Stream.ofNullable(each.unwritable.problems().get(format)))
            .findFirst();
    if (problem.isPresent()
        && input.edgeOptions().grouping().isEmpty()
        && input.changes().locations().isEmpty()) {
      throw new BadInputException(input.location() + ": " + problem.get());
    }
  }

  /** Present if it has a built form that this build reads. */
  Optional<BuiltForm.Whole> built() {
    return summaries.getFirst().built.filter(whole -> whole.build() == Frames.BUILD);
  }

  boolean hasNames() {
    return summaries.stream().anyMatch(each -> each.files.manifest().hasNames());
  }
}
