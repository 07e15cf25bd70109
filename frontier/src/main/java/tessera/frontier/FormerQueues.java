package tessera.frontier;

import static tessera.frontier.FrontierTables.upper;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.frontier.protocol.QueueName;

/**
 * The tables in which formats before 11 kept their queues, by number. Those releases held all
 * queues and the order of all dates in memory, and so saved no {@link BTree}s.
 */
record FormerQueues(ObjectTable<Long, Saved> saved, ObjectTable<Long, Long> limits) {
  /** The fields are those of {@link Queue} and its {@link QueueSlots}. */
  record Saved(
      QueueName name,
      int members,
      int[] tail,
      int cursor,
      int fresh,
      int finished,
      long delaySeconds,
      long blockedUntil,
      boolean everLeased,
      boolean deleted) {}

  /**
   * Moves a partition's queues to the present tables, if it has any here. They keep their numbers,
   * so no URL is read. It takes one round, and less memory than the former release needed.
   */
  void moveTo(Queues queues, Partition partition, RoundWrites round) {
    Map<Integer, Saved> byNumber = new TreeMap<>();
    partition.of(saved).forEach((key, queue) -> byNumber.put(upper(key), queue));
    if (byNumber.isEmpty()) {
      return;
    }
    Map<Integer, Queue> moved = new TreeMap<>();
    byNumber.forEach(
        (number, former) -> {
          Queue queue = queues.addAs(round, former.name, number);
          queue.takeOver(former);
          queue.limit = partition.of(limits).get(queue.key(0)).orElse(0L);
          if (former.deleted) {
            queues.delete(round, queue);
          }
          moved.put(number, queue);
          partition.of(saved).remove(queue.key(0));
          partition.of(limits).remove(queue.key(0));
        });
    round
        .dates()
        .forEachSaved(
            (key, date) -> {
              Queue queue = Objects.requireNonNull(moved.get(upper(key)));
              if (!queue.isDeleted()) {
                queue.scheduled.index(round, key.intValue(), date);
              }
            });
    moved.values().forEach(queue -> queues.changed(round, queue));
  }
}
