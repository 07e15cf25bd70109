package tessera.frontier.protocol;

/** A URL in its queue, with whatever bytes the crawler keeps beside it. */
public record Url(QueueName queue, String text, byte[] metadata) {}
