package org.example;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.DoubleAggregate;
import tessera.api.FloatRows;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PendingRead;
import tessera.api.Program;
import tessera.api.RowTable;
import tessera.api.State;
import tessera.api.Tables;

/**
 * Matrix factorisation by gradient descent, as on a parameter server. A partition keeps its users'
 * factors as its own state. In each round it pulls the rows of the items that a batch of them has
 * rated, and pushes the steps. The output is {@code round error}, with the mean squared error.
 */
public final class MatrixFactorisation implements Job {
  private static final int RANK = Ratings.RANK;

  /**
   * One partition's part of a batch: its users, the distinct items, and each rating's among those.
   */
  private record Slice(int[] users, long[] items, int[] rows) {
    static Slice of(Ratings data, Partition partition, int batch) {
      int[] users =
          usersOf(data, partition).filter(user -> user % data.batches() == batch).toArray();
      int[] rows = new int[users.length * Ratings.EACH];
      int[] rowOfItem = new int[1 << data.itemBits()];
      for (int i = 0; i < rows.length; i++) {
        rows[i] = data.item(users[i / Ratings.EACH], i % Ratings.EACH);
        rowOfItem[rows[i]] = 1;
      }
      long[] items =
          IntStream.range(0, rowOfItem.length)
              .filter(item -> rowOfItem[item] > 0)
              .asLongStream()
              .toArray();
      for (int row = 0; row < items.length; row++) {
        rowOfItem[(int) items[row]] = row;
      }
      Arrays.setAll(rows, i -> rowOfItem[rows[i]]);
      return new Slice(users, items, rows);
    }

    /** The factors are those of the users from {@code firstUser} on. */
    double learn(Ratings data, int firstUser, float[] factors, RowTable.View<float[]> table) {
      PendingRead<float[]> pull = table.pull(items, new float[items.length * RANK]);
      float[] steps = new float[items.length * RANK];
      float[] pulled = pull.await();
      double squares = 0;
      for (int i = 0; i < rows.length; i++) {
        int user = users[i / Ratings.EACH];
        squares +=
            data.learn(
                user,
                (int) items[rows[i]],
                factors,
                (user - firstUser) * RANK,
                pulled,
                steps,
                rows[i] * RANK);
      }
      table.push(items, steps);
      return squares;
    }
  }

  private static int firstUser(Ratings data, int index, int partitions) {
    return (int) ((long) data.users() * index / partitions);
  }

  private static IntStream usersOf(Ratings data, Partition partition) {
    return IntStream.range(
        firstUser(data, partition.index(), partition.count()),
        firstUser(data, partition.index() + 1, partition.count()));
  }

  private static float[] startOf(int... ids) {
    float[] rows = new float[ids.length * RANK];
    for (int i = 0; i < ids.length; i++) {
      Ratings.start(ids[i], rows, i * RANK);
    }
    return rows;
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Ratings data =
        new Ratings(
            (int) options.integer("--users", 1, 1 << 23, 500_000),
            (int) options.integer("--item-bits", 2, 22, 15),
            (int) options.integer("--batches", 1, 1000, 20));
    int rounds = (int) options.integer("--rounds", 1, 100_000, 100);
    FloatRows items =
        tables.floatRows("items", Partitioner.hash(), RANK, Merge.sum(), Lifetime.JOB);
    State<float[]> users =
        tables.state(
            "users", Codec.FLOATS, partition -> startOf(usersOf(data, partition).toArray()));
    Derived<List<Slice>> slices =
        tables.derived(
            "slices",
            partition ->
                IntStream.range(0, data.batches())
                    .mapToObj(batch -> Slice.of(data, partition, batch))
                    .toList());
    DoubleAggregate squares = tables.doubleAggregate("squared_error", Merge.sum());
    LongAggregate count = tables.longAggregate("ratings", Merge.sum());
    Output output = tables.output();

    var start =
        tables.kernel(
            "start",
            partition -> {
              for (int item = partition.index();
                  item < 1 << data.itemBits();
                  item += partition.count()) {
                partition.of(items).update(item, startOf(~item));
              }
            });
    var learn =
        tables.kernel(
            "learn",
            Codec.INT,
            (partition, batch) -> {
              Slice slice = partition.get(slices).get(batch);
              int first = firstUser(data, partition.index(), partition.count());
              partition.update(
                  squares, slice.learn(data, first, partition.get(users), partition.of(items)));
              partition.update(count, slice.rows.length);
            });
    var write =
        tables.kernel(
            "write",
            Codec.DOUBLES,
            (partition, errors) -> {
              for (int round = 0; partition.index() == 0 && round < rounds; round++) {
                partition.of(output).add(round).add(errors[round]).endLine();
              }
            });

    return controller -> {
      controller.pass(start);
      double[] errors = new double[rounds];
      for (int round = 0; round < rounds; round++) {
        controller.round(learn, round % data.batches());
        errors[round] = controller.get(squares) / Math.max(1, controller.get(count));
      }
      controller.pass(write, errors);
    };
  }
}
