package tessera.engine.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.engine.port.LinkSource.Split;
import tessera.engine.step.Placement;

class ReadersTest {
  private static final int WORKERS = 100;
  private static final int SPLITS_EACH = 20;

  private final Random random = new Random(1);
  private final Placement placement =
      new Placement(
          new int[0],
          IntStream.range(0, WORKERS)
              .mapToObj(worker -> new Placement.Machine("host" + worker, 1, 1))
              .toList());

  @Test
  void aFileIsReadWhereItWasWrittenThoughItsCopiesLieAnywhere() {
    Readers readers =
        readers(
            split -> List.of(anyHost(), "host" + (WORKERS - 1 - split / SPLITS_EACH), anyHost()));
    long strays = 0;
    for (int worker = 0; worker < WORKERS; worker++) {
      int file = WORKERS - 1 - worker;
      assertThat(readers.of(worker)).hasSize(SPLITS_EACH);
      strays +=
          readers.of(worker).stream().filter(each -> each.index() / SPLITS_EACH != file).count();
    }
    // A copy of a file's last split can extend the next file's stretch, and is as good a choice.
    assertThat(strays).isLessThan(WORKERS * SPLITS_EACH / 100);
  }

  @Test
  void scatteredBlocksAreSharedFairlyAndMostlyReadWhereTheyLie() {
    Readers readers = readers(_ -> List.of(anyHost(), anyHost(), anyHost()));
    List<Integer> read = new ArrayList<>();
    long local = 0;
    for (int worker = 0; worker < WORKERS; worker++) {
      String host = "host" + worker;
      assertThat(readers.of(worker)).hasSizeBetween(SPLITS_EACH - 1, SPLITS_EACH + 1);
      readers.of(worker).forEach(each -> read.add(each.index()));
      local +=
          readers.of(worker).stream().filter(each -> each.split().hosts().contains(host)).count();
    }
    assertThat(read).hasSize(WORKERS * SPLITS_EACH).doesNotHaveDuplicates();
    assertThat(local).isGreaterThan(read.size() * 9L / 10);
  }

  private String anyHost() {
    return "host" + random.nextInt(WORKERS);
  }

  private Readers readers(IntFunction<List<String>> hosts) {
    return new Readers(
        IntStream.range(0, WORKERS * SPLITS_EACH)
            .mapToObj(
                i -> new Reading(i, new Split("links", i, i + 1, 1000, "", hosts.apply(i)), false))
            .toList(),
        placement);
  }
}
