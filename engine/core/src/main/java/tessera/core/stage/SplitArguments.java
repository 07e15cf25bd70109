package tessera.core.stage;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.core.input.Deflated;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.input.TablePart;
import tessera.protocol.Wire;

/**
 * Encodes the splits of a scan's tasks. The driver holds those of all tasks at once, so they are
 * compressed, and the columns of a table are sent once for the stage and not with each file.
 */
final class SplitArguments {
  private record Shared(List<List<TablePart.Column>> schemas) {}

  /** A split without its table's columns, and their position among the shared ones. */
  private record Bare(SplitRead read, Optional<Integer> schema) {}

  private record Argument(List<Bare> splits) {}

  private final List<List<TablePart.Column>> schemas = new ArrayList<>();
  private final IdentityHashMap<List<TablePart.Column>, Integer> positions =
      new IdentityHashMap<>();

  private SplitArguments(Stream<List<TablePart.Column>> all) {
    all.forEachOrdered(
        schema -> {
          if (positions.putIfAbsent(schema, schemas.size()) == null) {
            schemas.add(schema);
          }
        });
  }

  /** In the driver. */
  static SplitArguments of(List<Split> splits) {
    return new SplitArguments(
        splits.stream().flatMap(split -> split.part().stream()).map(TablePart::schema));
  }

  /** On a worker, from {@link #shared}. */
  static SplitArguments sharing(byte[] shared) {
    return new SplitArguments(Wire.decode(Shared.class, shared).schemas.stream());
  }

  byte[] shared() {
    return Wire.encode(Shared.class, new Shared(schemas));
  }

  byte[] encode(Stream<SplitRead> splits) {
    Stream<Bare> bare =
        splits.map(
            read ->
                new Bare(
                    withSchema(read, List.of()),
                    read.split().part().map(TablePart::schema).map(positions::get)));
    return Deflated.encode(Argument.class, new Argument(bare.toList()));
  }

  List<SplitRead> decode(byte[] argument) {
    return Deflated.decode(Argument.class, argument).splits.stream()
        .map(bare -> withSchema(bare.read, bare.schema.map(schemas::get).orElse(List.of())))
        .toList();
  }

  private static SplitRead withSchema(SplitRead read, List<TablePart.Column> schema) {
    Split split = read.split().withPart(read.split().part().map(part -> part.withSchema(schema)));
    return new SplitRead(read.index(), read.input(), split, read.checksum());
  }
}
