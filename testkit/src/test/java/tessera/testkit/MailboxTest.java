package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Output;
import tessera.api.Partitioner;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class MailboxTest {
  private static final int ROUNDS = 7;
  private static final int KEPT_ROUND = 3;
  private static final int CLEARED_ROUND = 5;

  @ParameterizedTest
  @EnumSource(Lifetime.class)
  void eachMessageIsReadOnceAndInOrderOnAnyClusterThroughCrashes(
      Lifetime lifetime, JobTester tester) {
    List<String> due = model(lifetime, 9000);
    assertThat(tester.run(() -> exchanging(lifetime, 9000)).lines()).isEqualTo(due);
    tester.workers(5).partitions(11).crashRuns(2);
    assertThat(tester.run(() -> exchanging(lifetime, 9000)).lines()).isEqualTo(due);
  }

  @Test
  void aPartitionOfSeveralSegmentsSurvivesCrashes(JobTester tester) {
    tester.partitions(1).crashRuns(2);
    assertThat(tester.run(() -> exchanging(Lifetime.JOB, 300_000)).lines())
        .isEqualTo(model(Lifetime.JOB, 300_000));
  }

  @Test
  void seekingJoinsAndRefusesToGoBack(JobTester tester) {
    tester.partitions(1).crashRuns(0);
    assertThat(tester.run(() -> seeking(0, 4, 5, 8, -2, -1)).lines())
        .containsExactlyInAnyOrder(
            "0 true 0", "4 true 40", "5 false", "8 true 80", "-2 true -20", "-1 false");
    assertThatThrownBy(() -> tester.run(() -> seeking(5, 4)))
        .hasMessageContaining("cannot go back from key 5 to 4");
  }

  @Test
  void aMessageOfAnotherWidthFailsTheJob(JobTester tester) {
    Job job =
        (tables, _) -> {
          Mailbox mail = tables.mailbox("mail", Partitioner.hash(), 2);
          var send = tables.kernel("send", partition -> partition.of(mail).send(1, 2));
          return controller -> controller.round(send);
        };
    assertThatThrownBy(() -> tester.run(() -> job))
        .hasMessageContaining("mailbox \"mail\" takes messages of 2 longs, not 1");
  }

  private static Job seeking(long... keys) {
    return (tables, _) -> {
      Mailbox mail = tables.mailbox("mail", Partitioner.hash(), 1);
      Output output = tables.output();
      var send =
          tables.kernel(
              "send",
              partition ->
                  LongStream.range(-1, 9).forEach(i -> partition.of(mail).send(2 * i, 20 * i)));
      var read =
          tables.kernel(
              "read",
              partition -> {
                Mailbox.Reader reader = partition.of(mail).read();
                for (long key : keys) {
                  Output.Lines line = partition.of(output).add(key).add("" + reader.seek(key));
                  while (reader.nextMessage()) {
                    line.add(reader.get(0));
                  }
                  line.endLine();
                }
              });
      return controller -> List.of(send, read).forEach(controller::round);
    };
  }

  /** A third go to one key, and each is sent twice. Round 2 sends few. */
  private static Stream<long[]> sentIn(long round, int count) {
    return LongStream.range(0, round == 2 ? 5 : count)
        .map(i -> Partitioner.mix(i / 2 + (round << 32)))
        .mapToObj(hash -> new long[] {hash % 3 == 0 ? 7 : hash % 40, hash % 2, hash});
  }

  /** Each round writes a digest of each key's messages that depends on their order. */
  private static Job exchanging(Lifetime lifetime, int count) {
    return (tables, _) -> {
      Mailbox mail = tables.mailbox("mail", Partitioner.hash(), 2, lifetime);
      Output output = tables.output();
      var step =
          tables.kernel(
              "step",
              partition -> {
                Mailbox.View view = partition.of(mail);
                for (Mailbox.Reader reader = view.read(); reader.nextKey(); ) {
                  long digest = 0;
                  while (reader.nextMessage()) {
                    digest = Partitioner.mix(digest + reader.get(0)) + reader.get(1);
                  }
                  partition
                      .of(output)
                      .add(partition.round())
                      .add(reader.key())
                      .add(digest)
                      .endLine();
                }
                int[] next = {0};
                sentIn(partition.round(), count)
                    .filter(_ -> next[0]++ % partition.count() == partition.index())
                    .forEach(each -> view.send(each[0], each[1], each[2]));
                if (partition.round() == KEPT_ROUND) {
                  partition.keep(mail);
                } else if (partition.round() == CLEARED_ROUND) {
                  partition.clear(mail);
                }
              });
      return controller -> IntStream.range(0, ROUNDS).forEach(_ -> controller.round(step));
    };
  }

  private static List<String> model(Lifetime lifetime, int count) {
    List<String> lines = new ArrayList<>();
    List<long[]> held = new ArrayList<>();
    for (int round = 1; round <= ROUNDS; round++) {
      held.sort(Arrays::compareUnsigned);
      Map<Long, Long> digests = new HashMap<>();
      for (long[] each : held) {
        digests.put(
            each[0], Partitioner.mix(digests.getOrDefault(each[0], 0L) + each[1]) + each[2]);
      }
      for (var each : digests.entrySet()) {
        lines.add(round + " " + each.getKey() + " " + each.getValue());
      }
      if (round == CLEARED_ROUND || (lifetime == Lifetime.ROUND && round != KEPT_ROUND)) {
        held.clear();
      }
      sentIn(round, count).forEach(held::add);
    }
    return lines.stream().sorted().toList();
  }
}
