package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Codec;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.protocol.Failure;

/** A partition belongs to its kernel's thread, until the kernel returns. */
class ConfinementTest {
  private static final Output OUTPUT = new Output("out", false, Output.Format.TEXT);

  enum Use {
    UPDATE,
    REMOVE,
    READ,
    UPDATE_OBJECT,
    READ_OBJECT,
    AGGREGATE,
    FIELD,
    END_OF_LINE
  }

  private LongTable counts;
  private ObjectTable<String, String> names;
  private LongAggregate total;
  private final FakeWorkers workers = new FakeWorkers(2, this::declare);

  private void declare(Tables tables) {
    counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    names = tables.objects("names", Codec.STRING, Codec.STRING, (one, _) -> one);
    total = tables.longAggregate("total", Merge.sum());
  }

  @ParameterizedTest
  @EnumSource
  void aUseFromAnotherThreadFailsTheJobEvenIfNobodySeesTheException(Use use) {
    Failure failure =
        failureOf(
            partition ->
                CompletableFuture.runAsync(
                        prepare(use, partition), Thread.ofPlatform().name("helper")::start)
                    .exceptionally(_ -> null)
                    .join());

    assertThat(failure.kind()).isEqualTo(Failure.Kind.ERROR);
    assertThat(failure.message()).contains("partition 0", "\"helper\"", "parallel stream");
  }

  @ParameterizedTest
  @EnumSource
  void aUseAfterTheKernelReturnedFailsTheJobEvenIfItIsCaught(Use use) {
    List<Runnable> kept = new ArrayList<>();
    workers.round(partition -> kept.add(prepare(use, partition)));

    Failure failure = failureOf(_ -> catchThrowable(kept.getFirst()::run));

    assertThat(failure.message()).contains("only while");
  }

  @Test
  void aThreadThatOutlivesItsKernelFailsTheNextRound() {
    List<Runnable> kept = new ArrayList<>();
    workers.round(partition -> kept.add(prepare(Use.UPDATE, partition)));
    CompletableFuture.runAsync(kept.getFirst()).exceptionally(_ -> null).join();

    assertThat(failureOf(_ -> {}).message()).contains("only while");
  }

  @Test
  void otherThreadsMayComputeWhatTheKernelThenSends() {
    workers.round(
        partition -> {
          int sum = IntStream.range(0, 1000).parallel().map(i -> i + partition.index()).sum();
          partition.of(counts).update(partition.index(), sum);
        });
    workers.round(partition -> assertThat(partition.of(counts).get(1)).isEqualTo(500_500));
  }

  /** Takes the views now, and uses them later. */
  private Runnable prepare(Use use, Partition partition) {
    LongTable.View numbers = partition.of(counts);
    ObjectTable.View<String, String> objects = partition.of(names);
    Output.Lines lines = partition.of(OUTPUT);
    return switch (use) {
      case UPDATE -> () -> numbers.update(1, 1);
      case REMOVE -> () -> numbers.remove(1);
      case READ -> () -> numbers.get(1);
      case UPDATE_OBJECT -> () -> objects.update("key", "value");
      case READ_OBJECT -> () -> objects.get("key");
      case AGGREGATE -> () -> partition.update(total, 1);
      case FIELD -> () -> lines.add(1);
      case END_OF_LINE -> lines::endLine;
    };
  }

  private Failure failureOf(Consumer<Partition> kernel) {
    Throwable thrown = catchThrowable(() -> workers.round(kernel));
    assertThat(thrown).as("the round's failure").isNotNull();
    return Failure.of(thrown);
  }
}
