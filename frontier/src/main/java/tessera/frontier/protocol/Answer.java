package tessera.frontier.protocol;

import java.util.List;
import tessera.api.Codec;

/** What a partition says to a {@link Command}. */
public sealed interface Answer {
  Codec<Answer> CODEC = Codec.ofRecord(Answer.class);

  record Done(long count) implements Answer {}

  /**
   * All items were stored but those at these positions. If their crawler still waits, send them
   * again with this {@link Command.Put#began}.
   *
   * @param refused the positions of others that fail
   * @param cause why some of those do
   */
  record Deferred(List<Integer> items, List<Integer> refused, String cause, long began)
      implements Answer {}

  /**
   * The change was not made, because the partition has forgotten what was changed since it began.
   */
  record Expired() implements Answer {}

  /**
   * The change was not made, because the same thing has been changed since it began. If its crawler
   * still waits, it may be sent again with this {@link Command.Once#began}.
   */
  record Overtaken(long began) implements Answer {}

  /**
   * The URLs, how many queues they came from, and whether more queues could have given some.
   *
   * @param neededBytes if there are none only because the next is too large, the {@link
   *     Command.Lease#roomBytes} that it takes; otherwise 0
   * @param outOfRoom whether a queue was left waiting, because leases fill the partition's memory
   */
  record Leased(List<Url> urls, int queues, boolean more, int neededBytes, boolean outOfRoom)
      implements Answer {}

  /**
   * Counts of URLs and queues.
   *
   * @param open URLs that are still to be fetched, leased ones included
   * @param activeQueues those with open URLs
   */
  record Totals(long open, long leased, long completed, long queues, long activeQueues)
      implements Answer {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    public Totals plus(Totals other) {
      return new Totals(
          open + other.open,
          leased + other.leased,
          completed + other.completed,
          queues + other.queues,
          activeQueues + other.activeQueues);
    }
  }

  /** The keys that were asked for, and how many there are in all. */
  record Keys(List<String> keys, long total) implements Answer {}

  /** How many matched, and where to go on from unless the search is finished. */
  record Matches(long count, boolean finished, long next) implements Answer {}

  record Activity(boolean active) implements Answer {}

  /** The command was not run, because its envelope had the wrong number of partitions. */
  record Resized(int partitions) implements Answer {}

  /** The command was not run, because this round's answers are large enough. Send it again. */
  record Later() implements Answer {}

  /** The command was not run, because the partition has no room for its new queues or crawls. */
  record Full() implements Answer {}

  /** The command was not run, because it could not be decoded. */
  record Unreadable() implements Answer {}

  /**
   * A URL and when it is next to be fetched.
   *
   * @param date that of its last completion, or {@link #NEVER_FETCHED}
   */
  record Listed(Url url, long date) {
    /** A date that is long past, and yet not the 0 which means "never again". */
    public static final long NEVER_FETCHED = 1;

    /** About what it takes in memory, which is no less than in a message. */
    public long roughBytes() {
      int characters =
          url.text().length() + url.queue().key().length() + url.queue().crawl().length();
      return 64 + 3L * characters + url.metadata().length;
    }
  }

  /** URLs, how many were passed over before them, and where to go on from unless it is finished. */
  record Page(List<Listed> urls, long skipped, boolean finished, long next) implements Answer {}

  record Former(List<QueueName> keys) implements Answer {}
}
