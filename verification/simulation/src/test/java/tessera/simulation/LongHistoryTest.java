package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** A job with a large aggregate and a checkpoint every round. */
class LongHistoryTest {
  private static final int ROUNDS = 12;
  private static final int AGGREGATE_BYTES = 3 * SavedHistory.PAGE_BYTES;

  private Cluster cluster;

  private final Job job =
      (tables, _) -> {
        Aggregate<byte[]> large = tables.aggregate("large", Codec.BYTES, (first, _) -> first);
        var fill =
            tables.kernel("fill", partition -> partition.update(large, valueOf(partition.round())));
        return controller -> {
          for (int round = 1; round <= ROUNDS; round++) {
            controller.round(fill);
            for (int step = 0; step < 50; step++) {
              cluster.world().compute();
            }
            if (!Arrays.equals(controller.get(large).orElseThrow(), valueOf(round))) {
              throw new AssertionError("round " + round + " has another aggregate");
            }
          }
        };
      };

  private final List<Integer> writtenBytes = new ArrayList<>();

  @Test
  void eachAggregateIsWrittenOnceAndInSmallWrites() {
    run(_ -> {});

    assertThat(writtenBytes).allMatch(bytes -> bytes < 2 * SavedHistory.PAGE_BYTES);
    assertThat(writtenBytes.stream().mapToLong(bytes -> bytes).sum())
        .isBetween(3L * AGGREGATE_BYTES, (ROUNDS + 1L) * AGGREGATE_BYTES);
    assertThat(cluster.ensemble().metadata().keySet()).noneMatch(key -> key.startsWith("history-"));
  }

  @Test
  void newLeaderReplaysTheHistoryFromItsPages() {
    AtomicBoolean restarted = new AtomicBoolean();
    SingleJobRun.Ending ending =
        run(
            stage ->
                stage
                    .submission()
                    .onEvent(
                        event -> {
                          boolean due =
                              event.kind().equals("checkpoint")
                                  && Long.parseLong(event.get("round").orElseThrow()) > 1;
                          if (due && !restarted.getAndSet(true)) {
                            cluster.controllers().getFirst().kill();
                            cluster.start(cluster.controllers().getFirst());
                          }
                        }));

    assertThat(ending.events())
        .anyMatch(
            event ->
                event.kind().equals("recovery")
                    && Long.parseLong(event.get("from_round").orElseThrow()) > 1);
  }

  @Test
  void recoveryWritesNoPageAgain() {
    AtomicBoolean killed = new AtomicBoolean();
    run(
        stage ->
            stage
                .submission()
                .onEvent(
                    event -> {
                      boolean due =
                          event.kind().equals("checkpoint")
                              && Long.parseLong(event.get("round").orElseThrow()) > ROUNDS / 2;
                      if (due && !killed.getAndSet(true)) {
                        cluster.controllers().getFirst().kill();
                        cluster.start(cluster.controllers().getFirst());
                      }
                    }));

    assertThat(killed).isTrue();
    // Only rounds that are run again may be written twice.
    assertThat(writtenBytes.stream().mapToLong(bytes -> bytes).sum())
        .isLessThan((ROUNDS + ROUNDS / 2L) * AGGREGATE_BYTES);
  }

  private SingleJobRun.Ending run(Consumer<SingleJobRun.Stage> prepare) {
    Observer sizes =
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            writtenBytes.add(puts.values().stream().mapToInt(value -> value.length).sum());
          }
        };
    return new SingleJobRun(() -> job, List.of(), Map.of())
        .run(
            3,
            1,
            1,
            stage -> {
              cluster = stage.cluster();
              cluster.world().addObserver(sizes);
              prepare.accept(stage);
            })
        .requireDone();
  }

  private static byte[] valueOf(long round) {
    byte[] value = new byte[AGGREGATE_BYTES];
    Arrays.fill(value, (byte) round);
    return value;
  }
}
