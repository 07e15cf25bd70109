package tessera.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.store.Manifest;
import tessera.core.table.OwnedTable;
import tessera.core.table.partition.TablePartition;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.simulation.Simulation;
import tessera.simulation.formats.EveryTable;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * A checkpoint's segment is checksummed, but a checksum stops neither malice nor a bug. Every kind
 * of partition must refuse any bytes with a {@link WireException}, or hold something that it can
 * save again. The build runs only the seeds; to search, set {@code JAZZER_FUZZ=1}.
 */
class SegmentFuzzTest {
  private static final int PAGES = 5;

  /** Segments of many lengths that simulated jobs saved, and those of empty partitions. */
  static List<byte[]> segments() throws IOException {
    Specimens specimens = new Specimens();
    for (long seed = 1; seed <= 8; seed++) {
      Simulation.run(seed, world -> world.addObserver(specimens));
    }
    List<byte[]> segments = new ArrayList<>(specimens.byLength.values());
    for (OwnedTable<?> table : EveryTable.empty(PAGES)) {
      segments.add(EveryTable.save(table.partition(0)));
    }
    return segments;
  }

  @MethodSource("segments")
  @FuzzTest(maxDuration = "1m")
  void aSegmentIsRefusedOrLeavesAPartitionThatCanBeSaved(byte[] bytes) throws IOException {
    for (OwnedTable<?> table : EveryTable.empty(PAGES)) {
      TablePartition partition = table.partition(0);
      try {
        partition.restore(new ByteArrayInputStream(bytes == null ? new byte[0] : bytes));
      } catch (WireException _) {
        continue;
      }
      assertThat(partition.size()).isNotNegative();
      EveryTable.save(partition);
    }
  }

  private static final class Specimens implements Observer {
    final Map<Long, byte[]> byLength = new TreeMap<>();
    private final Map<String, byte[]> checkpointFiles = new TreeMap<>();

    @Override
    public void committed(Machine machine, Disk disk, String location) {
      String name = location.substring(location.lastIndexOf('/') + 1);
      disk.read(location).ifPresent(content -> checkpointFiles.put(name, content));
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
      ByteBuffer.wrap(checkpointFiles.get(segment.file().fileName()))
          .get((int) segment.offset(), bytes);
      byLength.putIfAbsent(segment.bytes() / 8, bytes);
    }
  }
}
