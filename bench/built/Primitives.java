import java.util.function.BiConsumer;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.GraphInput;

/**
 * What a message and a built edge cost. Each round sends {@code --count} messages between random
 * vertices, and reads those of the round before. Then so many edges are added and built, thrice.
 */
public final class Primitives implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long count = options.integer("--count", 1 << 10, 1L << 40);
    long vertices = count / 16;
    Mailbox mail = tables.mailbox("mail", Partitioner.hash(), 1);
    BuiltGraph built =
        BuiltGraph.declare(tables, "graph", BuiltGraph.Edges.of(GraphInput.Use.FOLLOW));
    LongAggregate sum = tables.longAggregate("sum", Merge.sum());
    BiConsumer<Partition, LongTable.Visitor> pairs =
        (partition, visitor) -> {
          for (long i = partition.index(); i < count; i += partition.count()) {
            long hash = Partitioner.mix(i + count * partition.round());
            visitor.visit(
                Math.unsignedMultiplyHigh(hash, vertices),
                Math.unsignedMultiplyHigh(hash << 32, vertices));
          }
        };
    var exchange =
        tables.kernel(
            "exchange",
            partition -> {
              long total = 0;
              for (Mailbox.Reader reader = partition.of(mail).read(); reader.nextKey(); ) {
                while (reader.nextMessage()) {
                  total += reader.get(0);
                }
              }
              partition.update(sum, total);
              pairs.accept(partition, partition.of(mail)::send);
            });
    var add =
        tables.kernel(
            "add", partition -> pairs.accept(partition, built.builder(partition)::addEdge));
    return controller -> {
      for (int round = 0; round < 8; round++) {
        controller.round(exchange);
      }
      for (int round = 0; round < 3; round++) {
        controller.round(add);
        built.build(controller);
      }
    };
  }
}
