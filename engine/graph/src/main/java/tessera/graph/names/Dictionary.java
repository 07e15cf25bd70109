package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tessera.core.step.TaskThread;
import tessera.graph.ids.Bits;
import tessera.graph.input.NameForm;
import tessera.graph.names.DictionaryServer.Question;
import tessera.internal.Varints;
import tessera.protocol.Wire;

/**
 * All of a graph's names and their ids, as one thread sees them. They are the results of {@link
 * MergeBuckets}, wherever those are.
 */
final class Dictionary {
  /** Even with the longest names, a request or an answer is 16 MiB. */
  private static final int KEYS_PER_REQUEST = 1024;

  /**
   * Where the buckets are in one epoch.
   *
   * @param stage the identity of their {@link MergeBuckets}
   * @param firstIds no id in each is less
   * @param numbered whether the keys are {@link SortKeys#numbered}, so that their numbers are ids
   */
  record Layout(
      long stage,
      Buckets buckets,
      long[] firstIds,
      int[] holders,
      boolean numbered,
      NameForm form) {
    /** Of several that begin with the same id, all but the last are empty. */
    int bucketOf(long id) {
      return Bits.firstAbove(firstIds, 0, firstIds.length, id) - 1;
    }

    /** What to add to a bucket's numbers to get ids. */
    long offsetOf(int bucket) {
      return numbered ? 0 : firstIds[bucket];
    }
  }

  /** Sends a request to the worker that holds its bucket. */
  interface Holders {
    CompletableFuture<byte[]> ask(int worker, DictionaryServer.Request request);

    /** A thread that reads names in order has waited so long for that worker. */
    default void waited(int worker, long nanos) {}
  }

  /** An id that has no name. */
  static final class NoSuchId extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final long id;

    NoSuchId(long id) {
      super(Long.toUnsignedString(id) + " is not a vertex");
      this.id = id;
    }
  }

  /** A request for the items before index {@code end} that earlier requests did not cover. */
  private record Asked(int bucket, int end, CompletableFuture<byte[]> answer) {}

  final Layout layout;
  final TaskThread thread;
  private final Holders holders;

  Dictionary(Layout layout, Holders holders, TaskThread thread) {
    this.layout = layout;
    this.holders = holders;
    this.thread = thread;
  }

  /** The names of distinct ids that ascend as unsigned numbers. */
  List<ByteString> namesOf(long[] ids) {
    List<Asked> asked = new ArrayList<>();
    for (int from = 0, to; from < ids.length; from = to) {
      int bucket = layout.bucketOf(ids[from]);
      to = Math.min(ids.length, from + KEYS_PER_REQUEST);
      if (bucket + 1 < layout.buckets.count()) {
        to = Bits.firstAbove(ids, from, to, layout.firstIds[bucket + 1] - 1);
      }
      long[] numbers =
          Arrays.stream(ids, from, to).map(id -> id - layout.offsetOf(bucket)).toArray();
      asked.add(new Asked(bucket, to, ask(bucket, new Question.NamesOf(numbers))));
    }
    List<ByteString> names = new ArrayList<>();
    for (Asked each : asked) {
      for (ByteBuffer answer = ByteBuffer.wrap(thread.await(each.answer));
          names.size() < each.end; ) {
        if (!answer.hasRemaining()) {
          throw new NoSuchId(ids[names.size()]);
        }
        int length = (int) Varints.read(answer);
        ByteString name = new ByteString();
        answer.get(name.resize(length), 0, length);
        names.add(name);
      }
    }
    return names;
  }

  /** The id of each key, or {@link DictionaryServer#ABSENT}. */
  long[] idsOf(List<byte[]> keys) {
    List<Integer> order =
        IntStream.range(0, keys.size())
            .boxed()
            .sorted(Comparator.comparing(keys::get, Arrays::compareUnsigned))
            .toList();
    List<Asked> asked = new ArrayList<>();
    for (int from = 0, to = 0; from < order.size(); from = to) {
      int bucket = layout.buckets.of(keys.get(order.get(from)));
      KeyRange range = layout.buckets.range(bucket);
      List<byte[]> some = new ArrayList<>();
      int limit = Math.min(order.size(), from + KEYS_PER_REQUEST);
      for (; to < limit && range.endsAbove(keys.get(order.get(to))); to++) {
        some.add(keys.get(order.get(to)));
      }
      asked.add(new Asked(bucket, to, ask(bucket, new Question.NumbersOf(some))));
    }
    long[] ids = new long[keys.size()];
    int next = 0;
    for (Asked each : asked) {
      for (long number : Wire.decode(long[].class, thread.await(each.answer))) {
        ids[order.get(next++)] =
            number == DictionaryServer.ABSENT ? number : layout.offsetOf(each.bucket) + number;
      }
    }
    return ids;
  }

  /** Waits for the answer to a request for a window of a bucket. */
  byte[] awaitWindow(int bucket, CompletableFuture<byte[]> answer) {
    long startNanos = thread.nowNanos();
    byte[] bytes = thread.await(answer);
    holders.waited(layout.holders[bucket], thread.nowNanos() - startNanos);
    return bytes;
  }

  CompletableFuture<byte[]> ask(int bucket, Question question) {
    return holders.ask(
        layout.holders[bucket], new DictionaryServer.Request(layout.stage, bucket, question));
  }
}
