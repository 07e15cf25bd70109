package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Records;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.InputTable.Loaded;
import tessera.core.table.OwnedTables;
import tessera.core.table.access.ThreadContext;
import tessera.formats.parsed.RecordTable;

/** Loading a cached table of records again after a loss, on real files. */
class RecordInputTest {
  @TempDir Path input;

  private final AtomicInteger parsed = new AtomicInteger();
  private InlineWorkers<RecordTable<Integer>> workers;
  private Loaded loaded;

  @BeforeEach
  void loadOneFileOnEachOfTwoWorkers() throws IOException {
    Files.writeString(input.resolve("a"), "1\n2\n3\n");
    Files.writeString(input.resolve("b"), "4\n5\n");
    Records.Source<Integer> source =
        Records.columns(
            FileInput.of(input.toString()), List.of("n"), _ -> parsed.incrementAndGet());
    Records<Integer> records = new Records<>(0, "numbers", source.cached(Codec.INT));
    workers =
        new InlineWorkers<>(
            () -> new RecordTable<>(records, Storage.files(), InlineWorkers.localFiles()), 2);
    loaded = workers.load(Optional.empty(), 0, 1);
  }

  @Test
  void survivorsKeepTheirPartitionsAndOnlyLostOnesAreRead() throws IOException {
    assertThat(loaded.counts()).containsEntry("records", 5L).containsEntry("files", 2L);
    workers.load(Optional.of(loaded), 0, 0);
    assertThat(parsed).hasValue(5 + 2);
    assertThat(List.of(workers.bytesOf(0), workers.bytesOf(1))).containsExactly(20L, 0L);
  }

  @Test
  void aBroadcastOpensAFileOnceHoweverManyPartitionsThereAre() throws IOException {
    Path file = Files.writeString(input.resolve("large"), "123456789\n".repeat(100_000));
    ObservedStore store = new ObservedStore();
    Records<String> records =
        new Records<>(0, "lines", Records.lines(FileInput.of(file.toString()), _ -> ""));
    var many =
        new InlineWorkers<>(() -> new RecordTable<>(records, store, InlineWorkers.localFiles()), 1);
    many.load(Optional.empty(), new int[1000]);
    OwnedTables none =
        new OwnedTables(
            List.of(),
            many.placement(),
            0,
            _ -> {
              throw new AssertionError();
            });
    KernelRun run =
        new KernelRun(
            0, many, none, new ThreadContext(none, many.placement(), 0, 0), new IllegalCall());
    store.calls.clear();

    many.tables.getFirst().scanAll(run, _ -> parsed.incrementAndGet());

    assertThat(parsed).hasValue(5 + 100_000);
    assertThat(store.calls).containsOnlyOnce("open").hasSizeLessThan(30);
  }

  @Test
  void addedFileIsRefused() throws IOException {
    Files.writeString(input.resolve("c"), "6\n");
    assertRefused();
  }

  @Test
  void changeThatKeepsTheSizeAndTheTimeIsRefused() throws IOException {
    FileTime time = Files.getLastModifiedTime(input.resolve("b"));
    Files.writeString(input.resolve("b"), "4\n6\n");
    Files.setLastModifiedTime(input.resolve("b"), time);
    assertRefused();
  }

  private void assertRefused() {
    assertThatThrownBy(() -> workers.load(Optional.of(loaded), 0, 0))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the input changed");
  }

  @Test
  void listsMayFirstShowLateInAFileOfJson() throws IOException {
    Path file =
        Files.writeString(
            input.resolve("late.jsonl"),
            "{\"id\":1}\n".repeat(100)
                + "{\"id\":2,\"v\":[1,2.5],\"links\":[{\"text\":\"a\"},{}]}\n");
    List<String> seen = new ArrayList<>();
    Records.Source<Integer> source =
        Records.columns(
            FileInput.of(file.toString()),
            List.of("id", "v", "links.text"),
            row -> {
              if (!row.isNull(1)) {
                seen.add(Arrays.toString(row.getDoubles(1)) + row.getList(2).size());
              }
              return 0;
            });
    Records<Integer> records = new Records<>(0, "late", source.cached(Codec.INT));

    new InlineWorkers<>(
            () -> new RecordTable<>(records, Storage.files(), InlineWorkers.localFiles()), 1)
        .load(Optional.empty(), 0);

    assertThat(seen).containsExactly("[1.0, 2.5]2");
  }
}
