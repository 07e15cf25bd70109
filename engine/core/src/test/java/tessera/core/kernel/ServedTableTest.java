package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.Service;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.api.TableRequest.Get;
import tessera.api.TableRequest.NamedId;
import tessera.api.TableRequest.StampedId;
import tessera.api.TableRequest.Update;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;

class ServedTableTest {
  private static final int REMEMBERED = 10;

  private Service<TableRequest, TableReply> service;
  private FakeWorkers workers =
      new FakeWorkers(
          3,
          tables ->
              service =
                  ServedTable.declare(
                      tables,
                      tables.longs("counts", Partitioner.range(0, 9), Merge.sum()),
                      REMEMBERED));

  private List<TableReply> serve(TableRequest... requests) {
    RoundReport report =
        workers.serve(
            IntStream.range(0, requests.length).mapToObj(i -> call(i, requests[i])).toList());
    return IntStream.range(0, requests.length)
        .mapToObj(i -> TableReply.CODEC.decode(report.replies().get(i)))
        .toList();
  }

  private RoundCommand.Call call(int id, TableRequest request) {
    long place = service.placement().applyAsLong(request);
    int partition = service.partitioner().partitionOf(place, FakeWorkers.PARTITIONS);
    return new RoundCommand.Call(
        id, service.index(), partition, TableRequest.CODEC.encode(request));
  }

  @Test
  void anIdCountsOnceAcrossKeysAndRetriesInOneRoundOrLater() {
    NamedId id = new NamedId("order 17");
    assertThat(serve(new Update(1, 5, id), new Update(1, 5, id), new Update(8, 5, id)))
        .containsOnly(new TableReply.Saved());
    assertThat(serve(new Update(1, 5, id), new Update(7, 5, id)))
        .containsOnly(new TableReply.Saved());
    assertThat(serve(new Get(1), new Get(7), new Get(8)))
        .containsExactly(new TableReply.Value(5), new TableReply.Absent(), new TableReply.Absent());
  }

  @Test
  void anUpdateToAKeyThatADenseTableLacksIsRefusedAndTheOthersCount() {
    workers =
        new FakeWorkers(
            3,
            tables ->
                service =
                    ServedTable.declare(
                        tables,
                        tables.longs("counts", FakeWorkers.denseKeys(tables), Merge.sum())));
    assertThat(
            serve(
                new Update(4, 5, new NamedId("a")),
                new Update(-1, 5, new NamedId("b")),
                new Update(3, 7, new NamedId("a"))))
        .containsExactly(
            new TableReply.NoSuchKey(), new TableReply.NoSuchKey(), new TableReply.Saved());
    assertThat(serve(new Get(3), new Get(4)))
        .containsExactly(new TableReply.Value(7), new TableReply.Absent());
  }

  private TableReply.Stamp stamp() {
    return (TableReply.Stamp) serve(new TableRequest.GetStamp()).getFirst();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 20, 1L << 21, 1L << 30, 1L << 62})
  void aFloodOfIdsStampedAheadShutsNobodyOut(long ahead) {
    long late = stamp().after(Long.MAX_VALUE) + ahead;
    serve(
        IntStream.range(0, 300)
            .mapToObj(i -> new Update(1, 1, new StampedId(late, i)))
            .toArray(Update[]::new));
    for (int i = 0; i < 300; i++) {
      assertThat(serve(new Update(2, 1, new StampedId(stamp().value(), 1000 + i))))
          .containsOnly(new TableReply.Saved());
    }
    assertThat(serve(new Get(2))).containsExactly(new TableReply.Value(300));
  }

  @Test
  void anIdStampedAheadCountsAtMostOnceWhileTheTableCatchesUpWithIt() {
    Update early = new Update(1, 1, new StampedId(stamp().value() + (5L << 20), -1));
    assertThat(serve(early, new Get(1)))
        .containsExactly(new TableReply.Expired(), new TableReply.Absent());
    for (int i = 0; i < 300; i++) {
      serve(early, new Update(2, 1, new StampedId(stamp().value(), i)));
    }
    assertThat(serve(early, new Get(1)))
        .containsExactly(new TableReply.Expired(), new TableReply.Value(1));
  }

  @Test
  void stampedIdsAreForgottenYetNeverCountTwice() {
    for (int i = 0; i < 1000; i++) {
      Update update = new Update(1, 1, new StampedId(i, 31L * i));
      assertThat(serve(update, update)).containsOnly(new TableReply.Saved());
      serve(new Update(1, 1, new StampedId(i / 2, 31L * (i / 2))));
    }
    assertThat(serve(new Update(1, 1, new StampedId(0, 0)), new Get(1)))
        .containsExactly(new TableReply.Expired(), new TableReply.Value(1000));
    AtomicLong remembered = new AtomicLong();
    ObjectTable<?, ?> ids = (ObjectTable<?, ?>) workers.job.allTables().get(2);
    workers.round(partition -> remembered.addAndGet(partition.of(ids).size()));
    assertThat(remembered.get()).isBetween(1L, (REMEMBERED + 1L) * FakeWorkers.PARTITIONS);
  }
}
