package tessera.frontier.protocol;

/** What a {@link Command.Once} does. A queue may be delayed or blocked before it has any URLs. */
public sealed interface Change {
  /** Sets the least time between two leases from a queue. */
  record Delay(QueueName queue, long seconds) implements Change {}

  /** Sets the delay of the queues that have none of their own. */
  record DefaultDelay(long seconds) implements Change {}

  /** Stops leases from a queue until a date. */
  record Block(QueueName queue, long date) implements Change {}

  /** Forgets a queue and its URLs. The answer counts those that were still to be fetched. */
  record Delete(QueueName queue) implements Change {}

  /** Stops or restarts all leasing. */
  record Activate(boolean active) implements Change {}

  /** Stops leases from a queue once it has so many finished URLs; 0 for no limit. */
  record Limit(QueueName queue, long urls) implements Change {}

  /** Forgets every queue of a crawl. The answer counts as that of {@link Delete} does. */
  record DeleteCrawl(String crawl) implements Change {}

  /**
   * A {@link Delete} of a host's queue by another spelling than its name. If that spelling once had
   * a queue of its own, it forgets only the URLs that are spelt so.
   */
  record DeleteAs(QueueName spelt) implements Change {}
}
