package tessera.core.table.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tessera.core.table.partition.Segment;
import tessera.core.table.primitive.LongList;

/** A map that returns to a mark holds what it did then, and its chain goes on from there. */
class RevertTest {
  private record Saved(Map<Byte, String> entries, List<byte[]> segments) {}

  private long checkpoints;
  private final Random random = new Random(1);
  private final LogMap map = new LogMap();
  private final LogChain chain = new LogChain(map);
  private final Marks marks = new Marks(map, chain, new LongList());

  @Test
  void revertedMapEqualsItsCheckpointAndLaterCheckpointsRestoreIt() throws IOException {
    Saved recorded = save(new Saved(Map.of(), List.of()));
    for (int epoch = 0; epoch < 2000; epoch++) {
      write();
      recorded = save(recorded);
      write();
      int age = random.nextInt(2);
      if (age == 1) {
        save(recorded);
        write();
      }
      assertThat(marks.revert(age)).isTrue();
      assertThat(entriesOf(map)).isEqualTo(recorded.entries);
      marks.add(true);
    }
  }

  @Test
  void mapThatLogsNothingReturnsOnlyUntilItsNextCommit() {
    marks.add(false);
    assertThat(marks.revert(0)).isTrue();
    marks.add(false);
    marks.beforeCommit();
    marks.add(false);
    assertThat(marks.revert(1)).isFalse();
  }

  @Test
  void logThatOutgrowsItsMapIsGivenUp() {
    marks.add(true);
    for (int round = 0; round < 5000; round++) {
      put(new byte[] {1}, new byte[100]);
    }
    assertThat(marks.bytes()).isLessThan(1000);
    assertThat(marks.revert(0)).isFalse();
  }

  private void write() {
    marks.beforeCommit();
    if (random.nextInt(20) == 0) {
      map.clear();
    }
    for (int left = random.nextInt(3) * random.nextInt(40); left > 0; left--) {
      byte[] key = {(byte) random.nextInt(200)};
      byte[] value = new byte[random.nextBoolean() ? 8 : random.nextInt(300)];
      random.nextBytes(value);
      if (random.nextInt(4) == 0) {
        map.remove(key, 0, 1);
      } else {
        put(key, value);
      }
    }
    map.clean();
  }

  private void put(byte[] key, byte[] value) {
    map.put(LogRecord.LIVE, map.find(key, 0, 1), key, 0, 1, value, 0, value.length);
  }

  /** Also checks that the chain restores the map. */
  private Saved save(Saved base) throws IOException {
    Segment next = chain.next(new long[0], ++checkpoints);
    marks.add(true);
    List<byte[]> segments =
        new ArrayList<>(
            base.segments.subList(next.dropsOldest(), base.segments.size() - next.dropsNewest()));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    next.content().writeTo(bytes);
    next.unpin().run();
    if (bytes.size() > 0) {
      segments.add(bytes.toByteArray());
    }
    LogMap restored = new LogMap();
    for (byte[] segment : segments) {
      LogSegment.read(new ByteArrayInputStream(segment), 0, new LongList(), restored::apply);
    }
    assertThat(entriesOf(restored)).isEqualTo(entriesOf(map));
    return new Saved(entriesOf(map), segments);
  }

  private static Map<Byte, String> entriesOf(LogMap map) {
    Map<Byte, String> entries = new TreeMap<>();
    map.forEachRecord(
        /* withTombstones= */ true,
        (slab, at) -> {
          byte[] value =
              Arrays.copyOfRange(slab, LogRecord.valueAt(slab, at), at + LogRecord.size(slab, at));
          entries.put(slab[LogRecord.keyAt(slab, at)], HexFormat.of().formatHex(value));
        });
    return entries;
  }
}
