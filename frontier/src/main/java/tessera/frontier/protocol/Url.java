package tessera.frontier.protocol;

/** A URL in its queue, with whatever bytes the crawler keeps beside it. */
public record Url(QueueName queue, String text, byte[] metadata) {
  /** The same URL, with its key taken for a host. */
  public Url atHost() {
    return new Url(
        new QueueName(queue.crawl(), HostKeys.asHost(queue.key(), text)), text, metadata);
  }
}
