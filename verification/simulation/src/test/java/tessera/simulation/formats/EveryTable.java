package tessera.simulation.formats;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.step.Snapshot;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.partition.TablePartition;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.ids.IdIndex;
import tessera.graph.layout.Vertices;
import tessera.protocol.Placement;

/** A table of each kind that is saved in a way of its own, each with the one partition 0. */
public final class EveryTable {
  private static final Placement PLACEMENT =
      new Placement(new int[1], List.of(new Placement.Machine("host", 1, 1 << 20)));
  private static final Declarations JOB =
      Declarations.of(
          (tables, options) -> {
            Graph links =
                Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
            tables.longs("longs", Partitioner.hash(), Merge.sum());
            tables.vectors("vectors", Partitioner.hash(), 3, Merge.sum(), Lifetime.JOB);
            tables.objects("objects", Codec.STRING, Codec.LONG, Long::sum);
            tables.longs("kept pages", links.vertices(), Merge.min());
            tables.doubles("fresh pages", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
            return _ -> {};
          },
          new Arguments(List.of("--input", "unread"), "/"));

  private EveryTable() {}

  /** The pages have the ids from 0. */
  public static List<OwnedTable<?>> empty(int pages) {
    KeyRanges ranges =
        new KeyRanges() {
          @Override
          public int partitionOf(long id) {
            return 0;
          }

          @Override
          public Vertices keysOf(int partition) {
            return new Vertices(
                new IdIndex(LongStream.range(0, pages).toArray(), pages),
                new int[pages],
                Map.of(),
                null);
          }
        };
    return new OwnedTables(JOB.allTables(), PLACEMENT, 0, _ -> ranges).all();
  }

  /** The partition's next segment. */
  public static byte[] save(TablePartition partition) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    Snapshot snapshot = partition.snapshot(0, 0);
    snapshot.content().writeTo(saved);
    snapshot.unpin().run();
    return saved.toByteArray();
  }
}
