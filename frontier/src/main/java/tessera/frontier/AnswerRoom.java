package tessera.frontier;

import java.util.function.Supplier;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.frontier.protocol.Answer;

/**
 * One partition's room for large answers in one round. Crawlers may ask for everything, and many at
 * once, but all of a round's answers travel in one message, which must fit in each worker's memory.
 * So a partition puts off further large answers once it has filled its share.
 */
final class AnswerRoom {
  /** However much memory there is. A longer message would only delay the round. */
  private static final long MAX_ROUND_BYTES = 12 << 20;

  /** Large URLs are few objects, and their rounds are rare, so they may take more than is usual. */
  private static final int LARGE_ITEM_FACTOR = 3;

  final long shareBytes;
  private final Partition partition;
  private long answeredBytes;
  private boolean hasListed;

  AnswerRoom(Partition partition) {
    this.partition = partition;
    shareBytes =
        Math.ceilDiv(Math.min(partition.replyRoomBytes(), MAX_ROUND_BYTES), partition.count());
  }

  /** Makes an answer, or puts it off. */
  Answer answer(Supplier<Answer> bulky) {
    return answer(0, bulky);
  }

  /** The same for one that may take so much for an item that is larger than the share. */
  Answer answer(long itemBytes, Supplier<Answer> bulky) {
    if (answeredBytes >= shareBytes || !hasTurnFor(itemBytes)) {
      return new Answer.Later();
    }
    Answer answer = bulky.get();
    answeredBytes += Answer.CODEC.encode(answer).length;
    return answer;
  }

  /**
   * If the memory has no room for such an item from every partition, they take turns. The order is
   * random, or a crawler that asks in every second round might never meet its turn.
   */
  private boolean hasTurnFor(long itemBytes) {
    long turns =
        Math.ceilDiv(itemBytes * partition.count() / LARGE_ITEM_FACTOR, partition.replyRoomBytes());
    return turns <= 1
        || Math.floorMod(Partitioner.mix(partition.round()), turns) == partition.index() % turns;
  }

  /**
   * One page a round, outside the share: a page can be larger than that, and would delay leases.
   */
  Answer page(Supplier<Answer> page) {
    if (hasListed) {
      return new Answer.Later();
    }
    hasListed = true;
    return page.get();
  }
}
