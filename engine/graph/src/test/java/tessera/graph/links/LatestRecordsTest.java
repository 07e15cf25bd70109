package tessera.graph.links;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.ByteSlice;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;
import tessera.core.stage.Block;
import tessera.core.stage.LoneTask;
import tessera.formats.Storage;

class LatestRecordsTest {
  private long bytesRead;

  @Test
  void largeBucketIsReadOnlyAFewTimes(@TempDir Path disk) {
    int sources = 50_000;
    try (LocalFiles files = new LocalFiles(counting(LocalDisk.class, Storage.localDisk(disk)))) {
      LoneTask noting = new LoneTask(List.of(), files.create());
      Sections sections = new Sections(noting);
      LatestRecords versions = new LatestRecords(sections, 1, new VersionTypes(false));
      for (long record = 0; record < 2L * sources; record++) {
        byte[] source = ("x".repeat(1000) + record % sources).getBytes(UTF_8);
        versions.add(new ByteSlice().set(source, 0, source.length), record / sources, record);
      }
      versions.end();
      sections.flush();
      List<Block> bucket = noting.finish().blocks(1);
      LoneTask comparing = new LoneTask(bucket, files.create());

      LatestRecords.compare(comparing, _ -> false);

      assertThat(
              LatestRecords.supersededIn(
                  new LoneTask(comparing.finish().blocks(0), files.create()), 0, 0))
          .isEqualTo(LongStream.range(0, 2L * sources).map(bound -> bound / 2).toArray());
      assertThat(bytesRead / bucket.stream().mapToLong(block -> block.bytes().length()).sum())
          .isBetween(1L, 3L);
    }
  }

  @Test
  void blockFromTheDiskIsNotReadIntoOneOnTheHeap(@TempDir Path disk) {
    try (LocalFiles files = new LocalFiles(Storage.localDisk(disk))) {
      LocalFile file = files.create();
      List<Block> blocks =
          Stream.of(file.wrap(new byte[] {1}), file.append(new byte[] {2}, 0, 1))
              .map(bytes -> new Block(0, 0, 0, 0, 0, bytes))
              .toList();
      List<Integer> seen = new ArrayList<>();

      for (int pass = 0; pass < 2; pass++) {
        Sections.read(new LoneTask(blocks, file), blocks, entry -> seen.add((int) entry.get()));
      }

      assertThat(seen).containsExactly(1, 2, 1, 2);
    }
  }

  private <T> T counting(Class<T> type, T real) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          bytesRead +=
              method.getName().equals("read") ? ((ByteBuffer) arguments[1]).remaining() : 0;
          Object result = method.invoke(real, arguments);
          return result instanceof LocalDisk.File file
              ? counting(LocalDisk.File.class, file)
              : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
