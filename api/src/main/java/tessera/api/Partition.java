package tessera.api;

import java.util.List;
import java.util.Optional;

/**
 * A kernel's handle on its partition and the rest of the job. It and its views may be used only on
 * the kernel's own thread, and only until the kernel returns. A read, update or output line from
 * another thread, such as one of a parallel stream, fails the job even if the exception is caught.
 */
public interface Partition {
  /** This partition's number, from 0. */
  int index();

  /** How many partitions every table has. */
  int count();

  /**
   * The number of this round; for a pass, that of the round before it. A recovery takes it back
   * with the tables, so it never falls below one that a service's reply has shown.
   */
  long round();

  /**
   * Monotonic time, for services whose answers depend on it. The origin is arbitrary and a recovery
   * may change it, so keep readings only in {@link Derived} state, never in a table.
   */
  long nanoTime();

  /**
   * For a service: why the job's tables have no room to grow, if its last round found that on any
   * worker. It should then refuse what adds entries. Room is kept for changing and removing them.
   */
  default Optional<String> whyFull() {
    return Optional.empty();
  }

  /**
   * For a service: about how many bytes of replies the job's memory has room for in one round, from
   * all partitions together. A service that can give large replies should put off what exceeds its
   * share.
   */
  default long replyRoomBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * For a service: about how many bytes of the heap this partition may use beside its tables, as
   * for {@link Derived} state. It shrinks when its worker takes over more partitions.
   */
  default long stateRoomBytes() {
    return Long.MAX_VALUE;
  }

  LongTable.View of(LongTable table);

  DoubleTable.View of(DoubleTable table);

  VectorTable.View of(VectorTable table);

  <A> RowTable.View<A> of(RowTable<A> table);

  <K, V> ObjectTable.View<K, V> of(ObjectTable<K, V> table);

  Mailbox.View of(Mailbox mailbox);

  /** This partition of an input table. */
  <V> V of(Input<V> input);

  /** This partition's file in the output. */
  Output.Lines of(Output output);

  /** What the program last set. Kernels share the one instance, so none may change it. */
  <T> T get(Shared<T> shared);

  /**
   * This worker's copy, which is built now if it has none. Kernels share the one instance, so none
   * may change it.
   */
  <T> T get(Broadcast<T> broadcast);

  /**
   * This worker's replica for this round, which is read now if it has none. Kernels share the one
   * instance, so none may change it.
   */
  <T> T get(Replica<T> replica);

  /** This partition's own value, which is built now if it has none. */
  <T> T get(Derived<T> derived);

  /** This partition's own value, to read and to change. It is made now if it has none. */
  <T> T get(State<T> state);

  /** Sends an update, which the program sees after the round. */
  void update(LongAggregate aggregate, long value);

  /** Sends an update, which the program sees after the round. */
  void update(DoubleAggregate aggregate, double value);

  /** Sends an update. The value then belongs to the aggregate. */
  <T> void update(Aggregate<T> aggregate, T value);

  /** Offers a value, which then belongs to the aggregate. */
  default <T> void update(TopK<T> top, T value) {
    update(top.aggregate(), List.of(value));
  }

  /**
   * Keeps this partition's entries of a {@link Lifetime#ROUND} table for one more round. Any
   * updates of this round are merged into them, as in a table that lasts.
   */
  void keep(Table table);

  /**
   * Removes all the entries that this partition of a table had before this round, even if the table
   * is kept. This round's writes still apply. A {@link State} is dropped at once: the next {@link
   * #get(State)} makes a new value, whose changes are kept.
   */
  void clear(Table table);
}
