package tessera.core.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.spi.LocalDisk;

class LocalFileTest {
  /** More than one transfer, so that the disk is called in the middle of a copy. */
  private static final int LONGS = 20_000;

  private final MemoryDisk disk = new MemoryDisk();
  private final LocalFiles files = new LocalFiles(disk);

  @ParameterizedTest
  @ValueSource(classes = {byte.class, char.class, int.class, long.class, float.class, double.class})
  void blocksOfAnyLengthComeBackFromDiskAndFromPages(Class<?> type) {
    Random random = new Random(1);
    for (LocalFile file : List.of(files.create(), files.createTemporary(4 << 20))) {
      for (int length : new int[] {0, 1, 2, 3, 7, 8, 63, 64, 1025, 140_000}) {
        Object array = Array.newInstance(type, length + 3);
        for (int i = 3; i < length + 3; i++) {
          int value = random.nextInt();
          Array.set(array, i, type == byte.class ? (Object) (byte) value : (Object) (char) value);
        }
        Object read = Array.newInstance(type, length + 3);

        file.append(array, 3, length).copyTo(read, 3);

        assertThat(read).isEqualTo(array);
      }
    }
  }

  @Test
  void blocksThatLeaveTheirPoolAreReadFromTheDiskAndItsMemoryGoes() {
    PagePool pool = new PagePool();
    LocalFile file = files.createIn(pool, 4 << 20);
    LocalFile.Block<long[]> first = file.append(ones(), 0, 77);
    LocalFile.Block<long[]> second = file.append(ones(), 0, LONGS);
    assertThat(file.bytes()).isZero();

    file.leavePool();

    assertThat(pool.bytes()).isZero();
    assertThat(first.read(new long[0])).isEqualTo(Arrays.copyOf(ones(), 77));
    assertThat(second.read(new long[0])).isEqualTo(ones());
  }

  @Test
  void wordsThatAreZeroedOnTheirWayToTheDiskAreNoticed() {
    long[] written = ones();
    disk.atEachCall = () -> written[LONGS - 1] = 0;
    LocalFile.Block<long[]> block = files.create().append(written, 0, LONGS);

    assertThatThrownBy(() -> block.read(new long[0])).hasMessageContaining("checksum");
  }

  @Test
  void wordsThatAreZeroedOnTheirWayToTheCallerAreNoticed() {
    LocalFile.Block<long[]> block = files.create().append(ones(), 0, LONGS);
    long[] read = new long[LONGS];
    disk.atEachCall = () -> read[1] = 0;

    assertThatThrownBy(() -> block.copyTo(read, 0)).hasMessageContaining("checksum");
  }

  @Test
  void aListOfBlocksOnTheDiskKeepsNoneOfTheirRecords() {
    LocalFile file = files.create(40);
    LocalFile.BlockList<int[]> list = file.new BlockList<>();
    List<LocalFile.Block<int[]>> added = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      added.add(file.append(new int[] {i}, 0, 1));
      list.add(added.getLast());
    }
    List<LocalFile.Block<int[]>> found = new ArrayList<>();

    list.forEach(found::add);

    assertThat(found.stream().map(block -> block.read(new int[0])[0]))
        .hasSize(1000)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(found).filteredOn(added::contains).hasSize(10).allMatch(LocalFile.Block::isOnHeap);
  }

  @Test
  void zeroedValuesWithOnlyHighBitsChangeTheChecksum() {
    double[] twos = new double[16];
    Arrays.fill(twos, 2);
    long whole = new ArraySlice(twos, 0, twos.length).checksum();
    for (int i = 1; i < twos.length; i += 2) {
      twos[i] = 0;
    }

    assertThat(new ArraySlice(twos, 0, twos.length).checksum() >>> 32).isNotEqualTo(whole >>> 32);
  }

  private static long[] ones() {
    long[] ones = new long[LONGS];
    Arrays.fill(ones, 1);
    return ones;
  }

  /** It holds one file. */
  private static final class MemoryDisk implements LocalDisk, LocalDisk.File {
    private final byte[] bytes = new byte[2 << 20];
    Runnable atEachCall = () -> {};

    @Override
    public File create() {
      return this;
    }

    @Override
    public long freeBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public String location() {
      return "memory";
    }

    @Override
    public void write(long position, ByteBuffer from) {
      atEachCall.run();
      from.get(bytes, (int) position, from.remaining());
    }

    @Override
    public void read(long position, ByteBuffer into) {
      atEachCall.run();
      into.put(bytes, (int) position, into.remaining());
    }

    @Override
    public void close() {}
  }
}
