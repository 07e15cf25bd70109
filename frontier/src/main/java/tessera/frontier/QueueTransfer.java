package tessera.frontier;

import java.util.ArrayList;
import java.util.List;
import tessera.frontier.protocol.QueueName;

/**
 * URLs and settings on their way from one queue to another. The fields are those of {@link Queue}.
 */
record QueueTransfer(
    QueueName to,
    long delaySeconds,
    long blockedUntil,
    long limit,
    boolean everLeased,
    List<UrlState> urls) {
  static QueueTransfer withSettings(Queue from, QueueName to) {
    return new QueueTransfer(
        to, from.delaySeconds, from.blockedUntil, from.limit, from.everLeased, new ArrayList<>());
  }

  static QueueTransfer withoutSettings(Queue from, QueueName to) {
    return new QueueTransfer(
        to, Queue.NO_DELAY_OF_ITS_OWN, 0, 0, from.everLeased, new ArrayList<>());
  }
}
