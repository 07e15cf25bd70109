package tessera.frontier;

import java.util.List;
import java.util.Optional;
import tessera.api.ObjectTable;
import tessera.api.Partition;
import tessera.frontier.Conversion.Progress;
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

  boolean areLeftIn(Partition partition) {
    return partition.of(saved).size() > 0;
  }

  /**
   * Moves the next of a partition's queues to the present tables, in the order of their numbers,
   * which they keep. So no URL is read. A queue stays here until its dates are in their tree.
   *
   * @param from where the last pass stopped: at a queue that it had begun, or at position 0
   * @param reads how much to do, as {@link Conversion} counts it
   * @return where to go on, unless all have been moved
   */
  Optional<Progress> move(
      FrontierPartition frontier,
      Partition partition,
      RoundWrites round,
      Progress from,
      long reads) {
    Queues queues = frontier.queues;
    int position = from.position();
    for (long left = partition.of(saved).size(); left > 0; reads -= Conversion.COST_OF_QUEUE) {
      if (reads <= 0) {
        return Optional.of(Progress.at(queues.nextNumber()));
      }
      int number = position > 0 ? from.queue() : queues.nextNumber();
      Saved former = partition.of(saved).get(FrontierTables.key(number, 0)).orElse(null);
      if (former == null) {
        queues.skipNext(round);
        continue;
      }
      Queue queue =
          position > 0
              ? queues.withNumbers(round, List.of(number)).getFirst()
              : add(queues, partition, round, former);
      int end =
          former.deleted || former.members == former.fresh + former.finished ? 0 : former.members;
      for (; position < end && reads > 0; position++, reads--) {
        int slot = queue.members.slot(round, position);
        round
            .dates()
            .get(queue.key(slot))
            .ifPresent(date -> queue.scheduled.index(round, slot, date));
        frontier.leases.holdSaved(round, queue, slot);
      }
      queues.changed(round, queue);
      if (position < end) {
        return Optional.of(new Progress(number, position, 0, 0));
      }
      partition.of(saved).remove(queue.key(0));
      partition.of(limits).remove(queue.key(0));
      position = 0;
      left--;
    }
    return Optional.empty();
  }

  private Queue add(Queues queues, Partition partition, RoundWrites round, Saved former) {
    Queue queue = queues.addNext(round, former.name);
    queue.takeOver(former);
    queue.limit = partition.of(limits).get(queue.key(0)).orElse(0L);
    if (former.deleted) {
      queues.delete(round, queue);
    }
    return queue;
  }
}
