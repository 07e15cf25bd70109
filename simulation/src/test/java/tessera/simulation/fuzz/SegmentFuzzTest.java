package tessera.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.job.Arguments;
import tessera.engine.job.Declarations;
import tessera.engine.links.Pages;
import tessera.engine.step.Placement;
import tessera.engine.table.HeldTable;
import tessera.engine.table.HeldTables;
import tessera.engine.table.PageRanges;
import tessera.engine.table.TablePartition;
import tessera.engine.wire.Wire;
import tessera.engine.wire.WireException;
import tessera.simulation.Simulation;
import tessera.simulation.world.Disk;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Observer;

/**
 * A checkpoint's segment is checksummed, but a checksum stops neither malice nor a bug. Every kind
 * of partition must refuse any bytes with a {@link WireException}, or hold something that it can
 * save again. The build runs only the seeds; to search, set {@code JAZZER_FUZZ=1}.
 */
class SegmentFuzzTest {
  private static final int PAGES = 5;
  private static final Placement PLACEMENT =
      new Placement(new int[1], List.of(new Placement.Machine("host", 1, 1 << 20)));
  private static final Declarations JOB =
      new Declarations(
          (tables, options) -> {
            Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.FOLLOW));
            tables.longs("longs", Partitioner.hash(), Merge.sum());
            tables.vectors("vectors", Partitioner.hash(), 3, Merge.sum(), Lifetime.JOB);
            tables.objects("objects", Codec.STRING, Codec.LONG, Long::sum);
            tables.longs("kept pages", links.pages(), Merge.min());
            tables.doubles("fresh pages", links.pages(), Merge.exactSum(1), Lifetime.ROUND);
            return _ -> {};
          },
          new Arguments(List.of("--input", "unread"), "/"));

  /** Segments of many lengths that simulated jobs saved, and those of empty partitions. */
  static List<byte[]> segments() throws IOException {
    Specimens specimens = new Specimens();
    for (long seed = 1; seed <= 8; seed++) {
      Simulation.run(seed, world -> world.addObserver(specimens));
    }
    List<byte[]> segments = new ArrayList<>(specimens.byLength.values());
    for (HeldTable<?> table : emptyTables()) {
      segments.add(save(table.partition(0)));
    }
    return segments;
  }

  @MethodSource("segments")
  @FuzzTest(maxDuration = "1m")
  void aSegmentIsRefusedOrLeavesAPartitionThatCanBeSaved(byte[] bytes) throws IOException {
    for (HeldTable<?> table : emptyTables()) {
      TablePartition partition = table.partition(0);
      try {
        partition.restore(new ByteArrayInputStream(bytes == null ? new byte[0] : bytes));
      } catch (WireException _) {
        continue;
      }
      assertThat(partition.size()).isNotNegative();
      save(partition);
    }
  }

  private static byte[] save(TablePartition partition) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    partition.snapshot(0, 0).writeTo(saved);
    return saved.toByteArray();
  }

  private static List<HeldTable<?>> emptyTables() {
    PageRanges ranges =
        new PageRanges() {
          @Override
          public int partitionOf(long id) {
            return 0;
          }

          @Override
          public Pages pages(int partition) {
            return new Pages(LongStream.range(0, PAGES).toArray(), new int[PAGES], null);
          }
        };
    return new HeldTables(JOB.allTables(), PLACEMENT, 0, _ -> ranges).all();
  }

  private static final class Specimens implements Observer {
    final Map<Long, byte[]> byLength = new TreeMap<>();
    private final Map<String, byte[]> pieces = new TreeMap<>();

    @Override
    public void committed(Machine machine, Disk disk, String location) {
      String name = location.substring(location.lastIndexOf('/') + 1);
      disk.read(location).ifPresent(content -> pieces.put(name, content));
    }

    @Override
    public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
      puts.entrySet().stream()
          .filter(put -> put.getKey().startsWith("checkpoint-"))
          .flatMap(put -> Wire.decode(Manifest.class, put.getValue()).chains().stream())
          .flatMap(chain -> chain.segments().stream())
          .filter(segment -> segment.bytes() < 400)
          .forEach(this::keep);
    }

    private void keep(Manifest.Segment segment) {
      byte[] bytes = new byte[(int) segment.bytes()];
      ByteBuffer.wrap(pieces.get(segment.piece().fileName())).get((int) segment.offset(), bytes);
      byLength.putIfAbsent(segment.bytes() / 8, bytes);
    }
  }
}
