package tessera.frontier.protocol;

import java.util.List;
import java.util.Optional;

/**
 * What one partition of a frontier can be asked. Every command may arrive more than once, even
 * after it was answered. Dates are in seconds since 1970, and {@code today} is the sender's: the
 * job itself never reads a wall clock.
 */
public sealed interface Command {
  /** Whether it only asks what is stored, and so need not wait while updates do. */
  default boolean isQuery() {
    return switch (this) {
      case Total _,
          ListQueues _,
          Search _,
          ListUrls _,
          Find _,
          ListCrawls _,
          IsActive _,
          AreFormer _,
          TotalOfAll _ ->
          true;
      case Put _, Lease _, Once _, BeginChange _, Delivered _, Extend _ -> false;
    };
  }

  /**
   * Stores URLs. Answered by {@link Answer.Done} or {@link Answer.Deferred}.
   *
   * @param began how far the partition's changes had come while the crawler was known to wait; 0 if
   *     nothing is known. An item whose queue has been deleted since is not stored, as it may be a
   *     late copy of one that was stored before that.
   */
  record Put(List<Item> items, long today, long began) implements Command {
    /** One that no delete overtakes. */
    public Put(List<Item> items, long today) {
      this(items, today, Long.MAX_VALUE);
    }
  }

  /**
   * A URL that was discovered, which changes nothing if it is known, or else one that was fetched.
   */
  record Item(Url url, Optional<Completion> completion) {}

  /**
   * The end of a fetch.
   *
   * @param date when to fetch the URL again, or {@link #NEVER}
   * @param stamp what the URL remembers this completion by
   * @param content the stamp under which an earlier try by the crawler would be remembered
   * @param formerContent the same by a simpler hash, which saved URLs may also remember
   * @param hasOwnId whether the crawler named this fetch, so that the same words are surely a
   *     repeat
   */
  record Completion(long date, int stamp, int content, int formerContent, boolean hasOwnId) {
    public static final long NEVER = 0;

    /** One without an id of its own. */
    public Completion(long date, int stamp, int content) {
      this(date, stamp, content, content, false);
    }
  }

  /**
   * Leases URLs that are due. Answered by {@link Answer.Leased}.
   *
   * @param token random; if leases granted to it are still held, they are given again instead, and
   *     their term starts again
   * @param graceMillis how long the answer may take to reach the crawler, which is added to the
   *     term and to politeness delays
   * @param roomBytes how much the URLs may take, if that is more than the partition's usual share
   */
  record Lease(long token, Wanted wanted, int queues, long graceMillis, long today, int roomBytes)
      implements Command {}

  /**
   * Which URLs a crawler wants.
   *
   * @param crawl or any, if empty
   * @param key or any, if empty
   * @param perQueue the most from one queue; a queue with this many under lease gives none
   */
  record Wanted(Optional<String> crawl, Optional<String> key, int perQueue, long termMillis) {}

  /**
   * Makes a change once, however often its random token arrives. Answered by {@link Answer.Done},
   * {@link Answer.Overtaken} or {@link Answer.Expired}.
   *
   * @param began what {@link BeginChange} answered. If the same thing has been changed since, this
   *     change does nothing. It may be a late copy of a call that its crawler has given up, and
   *     repeated at another gateway.
   */
  record Once(long token, long began, Change change) implements Command {
    /** A change that no other overtakes. */
    public Once(long token, Change change) {
      this(token, Long.MAX_VALUE, change);
    }
  }

  /** Asks how far the partition's changes have come. Answered by {@link Answer.Done}. */
  record BeginChange() implements Command {}

  /** Counts one queue or a whole crawl. Answered by {@link Answer.Totals}. */
  record Total(String crawl, Optional<String> key) implements Command {}

  /** Names queues, in an order that holds while none is added. Answered by {@link Answer.Keys}. */
  record ListQueues(String crawl, boolean inactiveToo, long skip, int take, long today)
      implements Command {}

  /**
   * Counts URLs that contain a text, a bounded stretch at a time. Answered by {@link
   * Answer.Matches}.
   *
   * @param from 0, or where the last answer stopped
   */
  record Search(String crawl, Optional<String> key, String text, boolean ignoreCase, long from)
      implements Command {
    public Search from(long position) {
      return new Search(crawl, key, text, ignoreCase, position);
    }
  }

  /** Answered by {@link Answer.Activity}. */
  record IsActive() implements Command {}

  /**
   * Lists the URLs that a search finds, a bounded page at a time. Answered by {@link Answer.Page}.
   *
   * @param skip how many to pass over first
   * @param take the most to list
   */
  record ListUrls(Search search, long skip, long take) implements Command {
    /** A page ends with the URL that takes it past this size. */
    public static final int PAGE_BYTES = 1 << 20;
  }

  /** Looks up one URL. Answered by {@link Answer.Page}, which is empty if the URL is unknown. */
  record Find(Url url) implements Command {}

  /**
   * Names the crawls that come after one in the alphabet. Answered by {@link Answer.Keys}, with at
   * least one if there is any.
   */
  record ListCrawls(Optional<String> after) implements Command {}

  /**
   * Says that a token's leases have been passed to the crawler, so that they end one term from now
   * at the latest, without the rest of their grace. Answered by {@link Answer.Done}.
   */
  record Delivered(long token, long termMillis) implements Command {}

  /**
   * Says that a token's URLs may leave the gateway for a further grace, so their terms start again
   * after that. Answered by {@link Answer.Done}.
   */
  record Extend(long token, long termMillis, long graceMillis) implements Command {}

  /**
   * Asks which of these keys a host's queue had before an upgrade. Answered by {@link
   * Answer.Former}.
   */
  record AreFormer(List<QueueName> keys) implements Command {}

  /** Counts all crawls together. Answered by {@link Answer.Totals}. */
  record TotalOfAll() implements Command {}
}
