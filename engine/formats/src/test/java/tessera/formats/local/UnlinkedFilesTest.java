package tessera.formats.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;

/** The core's local files on a real disk. */
class UnlinkedFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 3 << 20, 1 << 30})
  void blocksThatThreadsAppendAtOnceAreReadBack(long cacheBytes) {
    long[] numbers = LongStream.range(0, 100_000).toArray();
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory, () -> cacheBytes))) {
      LocalFile file = files.create();
      List<LocalFile.Block<long[]>> blocks =
          IntStream.range(0, 40)
              .parallel()
              .mapToObj(i -> file.append(numbers, i, 2000 * i))
              .toList();

      for (int i = 0; i < blocks.size(); i++) {
        assertArrayEquals(
            Arrays.copyOfRange(numbers, i, 2001 * i), blocks.get(i).read(new long[0]));
      }
      assertEquals(0, directory.toFile().list().length);
    }
  }

  @Test
  void blocksThatWereReadAheadComeBackAsWritten() {
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory, () -> 0))) {
      byte[] all = new byte[3_500_000];
      new Random(1).nextBytes(all);
      LocalFile file = files.create();
      List<LocalFile.Block<byte[]>> blocks =
          IntStream.range(0, 500).mapToObj(i -> file.append(all, 7000 * i, 7000)).toList();

      for (int from = 480; from >= 0; from -= 20) {
        assertThat(LocalFile.readAhead(blocks.subList(from, from + 20))).isEqualTo(20);
        for (int i = from; i < from + 20; i++) {
          assertThat(blocks.get(i).read(new byte[0]))
              .isEqualTo(Arrays.copyOfRange(all, 7000 * i, 7000 * (i + 1)));
        }
      }
      assertThat(LocalFile.readAhead(List.of(blocks.get(0), blocks.get(1), blocks.get(3))))
          .isEqualTo(2);
    }
  }

  @Test
  void smallBlocksAreReadInAnyOrderBeforeAndAfterTheCacheHasRoomForThem() {
    Random random = new Random(1);
    byte[] bytes = new byte[50_000];
    random.nextBytes(bytes);
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory, () -> 2 << 20))) {
      LocalFile earlier = files.create();
      earlier.append(new byte[3 << 20], 0, 3 << 20);
      LocalFile file = files.create();
      List<LocalFile.Block<byte[]>> blocks =
          IntStream.range(0, 500)
              .mapToObj(i -> file.append(bytes, i, 1 + i * 7919 % 40_000))
              .toList();
      IntConsumer check =
          i ->
              assertArrayEquals(
                  Arrays.copyOfRange(bytes, i, i + blocks.get(i).length()),
                  blocks.get(i).read(new byte[0]));

      IntStream.range(0, 500).forEach(check);
      random.ints(2000, 0, 500).parallel().forEach(check);
      earlier.close();
      random.ints(2000, 0, 500).parallel().forEach(check);
    }
  }

  @Test
  void onlyBlocksBeyondTheHeapLimitGoToTheDisk() {
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory))) {
      LocalFile file = files.create(4);
      LocalFile.Block<char[]> first = file.append("abc".toCharArray(), 1, 2);
      LocalFile.Block<char[]> second = file.append("abc".toCharArray(), 0, 2);
      char[] buffer = "xyz".toCharArray();

      assertEquals("bc", new String(first.read(buffer)));
      assertSame(buffer, second.read(buffer));
      assertEquals("abz", new String(buffer));
      assertEquals(List.of(8L, 4L), List.of(file.bytes(), file.heapBytes()));
    }
  }

  @Test
  void temporaryFilesShareTheirMemoryAndReuseThatOfFreedBlocks() {
    int[] numbers = IntStream.range(0, 200_000).toArray();
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory))) {
      LocalFile one = files.createTemporary(1 << 20);
      LocalFile other = files.createTemporary(1 << 20);
      LocalFile.Block<int[]> kept = one.append(numbers, 3, 1000);
      LocalFile.Block<int[]> freed = one.append(numbers, 0, 150_000);
      LocalFile.Block<int[]> spilled = other.append(numbers, 1, 150_000);
      freed.free();
      LocalFile.Block<int[]> reusing = other.append(numbers, 2, 150_000);

      assertEquals(List.of(0L, 600_000L), List.of(one.bytes(), other.bytes()));
      assertArrayEquals(Arrays.copyOfRange(numbers, 3, 1003), kept.read(new int[0]));
      assertArrayEquals(Arrays.copyOfRange(numbers, 1, 150_001), spilled.read(new int[0]));
      assertArrayEquals(Arrays.copyOfRange(numbers, 2, 150_002), reusing.read(new int[0]));
      assertThrows(NullPointerException.class, () -> freed.read(new int[0]));
    }
  }

  @Test
  void anInterruptedThreadLeavesTheFileOpen() {
    try (LocalFiles files = new LocalFiles(new UnlinkedFiles(directory))) {
      LocalFile.Block<int[]> block = files.create().append(new int[] {7}, 0, 1);

      Thread.currentThread().interrupt();
      assertArrayEquals(new int[] {7}, block.read(new int[1]));
      assertTrue(Thread.interrupted());
      assertArrayEquals(new int[] {7}, block.read(new int[1]));
    }
  }

  @Test
  void writingStopsBeforeTheDiskIsFull() throws IOException {
    LocalDisk disk = new OneFile(new UnlinkedFiles(directory).create(), 100 << 20, "");
    try (LocalFiles files = new LocalFiles(disk)) {
      LocalFile file = files.create();
      byte[] block = new byte[1 << 20];

      assertThrows(
          LocalFile.DiskException.class,
          () -> IntStream.range(0, 50).forEach(_ -> file.append(block, 0, block.length)));
    }
  }

  private record OneFile(LocalDisk.File create, long freeBytes, String location)
      implements LocalDisk {}

  @Test
  void aDamagedBlockIsRefusedAndRemembered() throws IOException {
    LocalDisk.File onDisk = new UnlinkedFiles(directory).create();
    try (LocalFiles files = new LocalFiles(new OneFile(onDisk, Long.MAX_VALUE, ""))) {
      LocalFile.Block<byte[]> block = files.create().append(new byte[100], 0, 100);
      onDisk.write(50, ByteBuffer.wrap(new byte[] {1}));

      assertThrows(LocalFile.DiskException.class, () -> block.read(new byte[100]));
      assertTrue(files.failure().isPresent());
    }
  }
}
