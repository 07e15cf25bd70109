package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.BadInputException;
import tessera.api.Broadcast;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Records;
import tessera.api.Tables;

/** Joining with a small input of which every worker holds a copy. */
@ExtendWith(TesseraExtension.class)
class BroadcastTest {
  /** Enough for several splits. */
  private static final List<Long> NUMBERS =
      IntStream.range(0, 2000).mapToObj(i -> i * 7919L % 2003).toList();

  private static final String LINES =
      NUMBERS.stream().map(number -> number + "\n").collect(Collectors.joining());

  @Test
  void everyPartitionSeesAllRecordsInOrderThroughCrashes(JobTester tester) {
    tester.file("small", LINES).crashRuns(4);

    JobResult result =
        tester.run(
            () ->
                printing(
                    tables -> tables.broadcast("all", numbers(tables, 0), Collectors.toList())));

    assertThat(result.byKey()).hasSize(6);
    assertThat(result.byKey().values()).containsOnly(String.valueOf(NUMBERS.hashCode()));
  }

  @Test
  void eachWorkerBuildsOneCopy(JobTester tester) {
    AtomicInteger copies = new AtomicInteger();
    var counting =
        Collectors.collectingAndThen(
            Collectors.<Long>counting(),
            count -> {
              copies.incrementAndGet();
              return count;
            });

    tester.file("small", LINES).workers(2).partitions(8).crashRuns(0);
    tester.run(() -> printing(tables -> tables.broadcast("all", numbers(tables, 0), counting)));

    assertThat(copies).hasValue(2);
  }

  @Test
  void badRecordsFailTheJobUnlessTheyAreAllowed(JobTester tester) {
    tester.file("small", "1\nx\n2\n").crashRuns(0);

    assertThatThrownBy(
            () ->
                tester.run(
                    () ->
                        printing(
                            tables ->
                                tables.broadcast("all", numbers(tables, 0), Collectors.toList()))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("small");
    JobResult result =
        tester.run(
            () ->
                printing(
                    tables -> tables.broadcast("all", numbers(tables, 1), Collectors.toList())));
    assertThat(result.byKey().values()).containsOnly(String.valueOf(List.of(1L, 2L).hashCode()));
  }

  @Test
  void everyPartitionSeesAllRowsOfAPublishedTableThroughCrashes(JobTester tester) {
    Map<Long, Long> squares = NUMBERS.stream().collect(Collectors.toMap(n -> n, n -> n * n));
    tester.published("squares", NUMBERS.stream().map(n -> List.of(n, n * n)).toList()).crashRuns(3);

    JobResult result =
        tester.run(
            () ->
                printing(
                    tables ->
                        tables.broadcast(
                            "all",
                            PublishedInput.declare(
                                tables, "squares", "squares", PublishedInput.Mode.REQUIRED),
                            Collectors.toMap(row -> row.getLong(0), row -> row.getLong(1)))));

    assertThat(result.byKey().values()).containsOnly(String.valueOf(squares.hashCode()));
  }

  private static Records<Long> numbers(Tables tables, long maxBadRecords) {
    var files =
        new FileInput(
            List.of("/shared/small"),
            List.of(),
            FileInput.Header.ABSENT,
            false,
            false,
            maxBadRecords);
    return Records.declare(
        tables, "small", Records.lines(files, line -> Long.parseLong(line.getString(0))));
  }

  /** Each partition reads the copy in several rounds, and then writes its hash code. */
  private static Job printing(Function<Tables, Broadcast<?>> declare) {
    return (tables, _) -> {
      Broadcast<?> all = declare.apply(tables);
      Output output = tables.output();
      var read = tables.kernel("read", partition -> partition.get(all));
      var write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(output)
                      .add(partition.index())
                      .add(partition.get(all).hashCode())
                      .endLine());
      return controller -> {
        controller.round(read);
        controller.round(read);
        controller.pass(write);
      };
    };
  }
}
