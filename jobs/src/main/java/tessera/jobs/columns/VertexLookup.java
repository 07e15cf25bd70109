package tessera.jobs.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.api.Shared;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.VertexIds;

/**
 * Finds the vertices that a file's ids stand for. Where a list has given numbered vertices names,
 * the ids are numbers if most look like numbers, and otherwise names. Such a graph has no index of
 * its names, so this builds one.
 */
final class VertexLookup {
  private static final long SEVERAL = -1;

  private final Graph graph;
  private final ObjectTable<String, Long> numbers;
  private final Shared<Boolean> byName;
  private final LongAggregate moreNames;
  private final Kernel<Codec.Nothing> count;
  private final Kernel<Codec.Nothing> index;

  /** {@code ids} visits a partition's share of the file's ids. */
  VertexLookup(Tables tables, Graph graph, BiConsumer<Partition, Consumer<byte[]>> ids) {
    this.graph = graph;
    numbers = tables.objects("numbers", Codec.STRING, Codec.LONG, (_, _) -> SEVERAL);
    byName = tables.shared("by-name", Codec.BOOLEAN);
    moreNames = tables.longAggregate("more-names", Merge.sum());
    count =
        tables.kernel(
            "count-names",
            partition -> {
              if (partition.of(graph).ids().areNamedNumbers()) {
                ids.accept(
                    partition,
                    id ->
                        partition.update(
                            moreNames, textOf(id).chars().allMatch(Character::isDigit) ? -1 : 1));
              }
            });
    index =
        tables.kernel(
            "index-names",
            partition -> {
              VertexIds names = partition.of(graph).ids();
              partition
                  .of(graph)
                  .forEachVertex(
                      vertex ->
                          partition.of(numbers).update(names.format(vertex.id()), vertex.id()));
            });
  }

  void prepare(Controller controller) {
    controller.pass(count);
    boolean names = controller.get(moreNames) > 0;
    controller.set(byName, names);
    if (names) {
      controller.pass(index);
    }
  }

  /** As {@link VertexIds#parseAll}. */
  List<OptionalLong> find(Partition partition, List<byte[]> ids) {
    if (!partition.get(byName)) {
      return partition.of(graph).ids().parseAll(ids);
    }
    List<OptionalLong> found =
        partition
            .of(numbers)
            .fetch(ids.stream().map(VertexLookup::textOf).toList())
            .await()
            .stream()
            .map(number -> number.map(OptionalLong::of).orElse(OptionalLong.empty()))
            .toList();
    int unclear = found.indexOf(OptionalLong.of(SEVERAL));
    if (unclear >= 0) {
      throw new BadInputException(
          "several vertices are named %s; give their numbers".formatted(textOf(ids.get(unclear))));
    }
    return found;
  }

  private static String textOf(byte[] id) {
    return new String(id, UTF_8);
  }
}
