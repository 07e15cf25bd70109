package tessera.api;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;

/**
 * Where a job declares its tables and kernels. Names are unique within a job. What is returned is
 * only a handle: kernels use it through their {@link Partition}, and the program through its {@link
 * Controller}.
 *
 * <p>Every merge must be commutative and associative, because updates are combined on the sender
 * and arrive in any order.
 */
public interface Tables {
  /** A table of long keys and unboxed long values. */
  LongTable longs(String name, Keys keys, Merge.OfLongs merge, Lifetime lifetime);

  /** A table of long keys and unboxed long values, kept for the whole job. */
  default LongTable longs(String name, Keys keys, Merge.OfLongs merge) {
    return longs(name, keys, merge, Lifetime.JOB);
  }

  /** A table of long keys and unboxed double values. */
  DoubleTable doubles(String name, Keys keys, Merge.OfDoubles merge, Lifetime lifetime);

  /** A table of long keys and unboxed double values, kept for the whole job. */
  default DoubleTable doubles(String name, Keys keys, Merge.OfDoubles merge) {
    return doubles(name, keys, merge, Lifetime.JOB);
  }

  /** A table of long keys and unboxed vectors of one length, merged element by element. */
  VectorTable vectors(String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime);

  /**
   * A table of long keys and rows of floats. With {@link Merge#sum}, {@link Merge#min} or {@link
   * Merge#max} an element is held and sent in four bytes, and sums of {@code n} updates can differ
   * between runs by {@code n * 2^-23} of their summed magnitudes. With any other merge, such as
   * {@link Merge#exactSum}, it is held as in {@link #vectors} and rounded when it is read.
   */
  FloatRows floatRows(String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime);

  /** A table of long keys and rows of ints. Sums wrap around. */
  IntRows intRows(String name, Keys keys, int length, Merge.Basic merge, Lifetime lifetime);

  /**
   * A table of any keys and values, held encoded. Keys are equal when their encodings are.
   *
   * @param placement gives the number that the partitioner places a key by; keys with the same
   *     number share a partition. {@link KeyHash} spreads them evenly, and {@link Hosts#hash} keeps
   *     the URLs of a site together
   * @param merge may change and return its first argument
   */
  <K, V> ObjectTable<K, V> objects(
      String name,
      Codec<K> keyCodec,
      Codec<V> valueCodec,
      ToLongFunction<K> placement,
      Partitioner partitioner,
      BinaryOperator<V> merge,
      Lifetime lifetime);

  /** A table of any keys and values, spread by a hash of the key and kept for the whole job. */
  default <K, V> ObjectTable<K, V> objects(
      String name, Codec<K> keyCodec, Codec<V> valueCodec, BinaryOperator<V> merge) {
    return objects(
        name,
        keyCodec,
        valueCodec,
        new KeyHash<>(keyCodec),
        Partitioner.hash(),
        merge,
        Lifetime.JOB);
  }

  /**
   * A table of long keys and any values, placed as a table of numbers with these keys would be. It
   * holds only the keys that were updated, even with {@link Keys.Dense} keys.
   *
   * @param merge may change and return its first argument
   */
  <V> ObjectTable<Long, V> objects(
      String name, Keys keys, Codec<V> valueCodec, BinaryOperator<V> merge, Lifetime lifetime);

  /**
   * A table of messages, each of a key and so many longs. With {@link Lifetime#JOB} they collect
   * until it is cleared.
   */
  Mailbox mailbox(String name, Keys keys, int width, Lifetime lifetime);

  /** A table of messages that the next round or pass reads, and no later one. */
  default Mailbox mailbox(String name, Keys keys, int width) {
    return mailbox(name, keys, width, Lifetime.ROUND);
  }

  /**
   * An input table of a kind that a library defines. A job calls the library, such as {@code
   * Graph.declare}, and the library calls this.
   *
   * @param handle makes the handle from its {@link Input#index}
   */
  <I extends Input<?>> I input(IntFunction<I> handle);

  /** A number that kernels update and the program reads after the round. Shown as progress. */
  LongAggregate longAggregate(String name, Merge.OfLongs merge);

  /** A number that kernels update and the program reads after the round. Shown as progress. */
  DoubleAggregate doubleAggregate(String name, Merge.OfDoubles merge);

  /**
   * An aggregate of any value. Those of one round may take 48 MiB together. The merge may change
   * and return its first argument.
   */
  <T> Aggregate<T> aggregate(String name, Codec<T> codec, BinaryOperator<T> merge);

  /**
   * An aggregate of the k greatest values that kernels offer in a round. Among values that the
   * order cannot tell apart, the least encoding comes first, so the result is the same in every
   * run.
   */
  default <T> TopK<T> topK(String name, int k, Codec<T> codec, Comparator<? super T> order) {
    return TopK.declare(this, name, k, codec, order);
  }

  /** A value of up to 48 MiB that the program sets and every worker holds a copy of. */
  <T> Shared<T> shared(String name, Codec<T> codec);

  /**
   * A copy on every worker of all the records of a small input. Do not declare the records {@link
   * Records.Source#cached cached}, so that they are not also held by partition.
   *
   * @param collector gets the records in the order of the files. Any that it keeps must not refer
   *     to the parser's {@link Fields}
   */
  <R, T> Broadcast<T> broadcast(
      String name, Records<R> records, Collector<? super R, ?, T> collector);

  /**
   * A copy on every worker of all the rows of a small published table. With {@link
   * PublishedInput.Mode#LATEST} it is built again for each new version.
   */
  <T> Broadcast<T> broadcast(
      String name, PublishedInput table, Collector<? super Row, ?, T> collector);

  /**
   * A copy on every worker of all the rows of a table, for a model that is too large to be {@link
   * #shared}. Rows of floats or doubles use {@link Codec#FLOATS} or {@link Codec#DOUBLES}.
   */
  <K, V, T> Replica<T> replicated(
      String name, ObjectTable<K, V> table, Function<Map<K, V>, T> build);

  /** Something that a partition derives from its tables and keeps between rounds. */
  <T> Derived<T> derived(String name, Function<Partition, T> build);

  /** Something that a partition keeps between rounds, and that is saved with the tables. */
  <T> State<T> state(String name, Codec<T> codec, Function<Partition, T> initial);

  /** A kernel that is given one argument by the program. */
  <A> Kernel<A> kernel(String name, Codec<A> argument, Kernel.Body<A> body);

  /** A kernel that takes no argument. */
  default Kernel<Codec.Nothing> kernel(String name, Consumer<Partition> body) {
    return kernel(name, Codec.NOTHING, (partition, nothing) -> body.accept(partition));
  }

  /**
   * Lets outside clients send requests to the running job; see {@link Controller#serve}.
   *
   * @param placement gives the number that the partitioner places a request by
   */
  <Q, R> Service<Q, R> service(
      String name,
      Codec<Q> requestCodec,
      Codec<R> replyCodec,
      ToLongFunction<Q> placement,
      Partitioner partitioner,
      Service.Handler<Q, R> handler);

  /**
   * The job's main output, {@code part-*} in the output directory, from {@code --output}, {@code
   * --overwrite} and {@code --output-format} and {@code --output-compression}. With {@code
   * --publish NAME} its lines also become the rows of a published table, whose key is each line's
   * first field, and {@code --output} may be left out.
   */
  Output output();

  /**
   * The main output, from {@code --output} and {@code --overwrite} alone, for a job that has a file
   * format of its own. It and any further outputs are {@link Output.Format#BINARY}.
   */
  Output binaryOutput();

  /** The main output, with named and typed columns. */
  Output output(List<Column> columns);

  /**
   * A further output, whose files are {@code NAME-part-*} in the same directory and format. All of
   * a job's outputs appear together, under one {@code _SUCCESS}.
   *
   * @param name lower-case letters, digits and underscores, starting with a letter
   * @param columns may be empty, to leave the lines unchecked
   */
  Output output(String name, List<Column> columns);

  /**
   * One {@link Output.Format#BINARY} file in the output directory, which one partition writes in
   * one round. It is for what is too large for {@link Controller#write}, and is not kept with a
   * published table.
   *
   * @param fileName letters, digits and underscores, with an extension, such as {@code model.bin}
   */
  Output file(String fileName);
}
