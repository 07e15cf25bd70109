package tessera.frontier;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Change;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.QueueName;

/**
 * One partition's latest changes, so that a repeated or overtaken change is not made. Each has two
 * receipts: one under its token, and one under a hash of what it changed.
 */
final class DeduplicationLog {
  private static final int KEPT = 1 << 15;

  /** The partition's receipt with this serial number. */
  record Saved(long serial, long token, long result) {}

  private final int partition;
  private final Map<Long, Saved> latestByToken = new HashMap<>();
  private long nextSerial;

  /** No delete has this serial or a later one. */
  private long afterDeletes;

  DeduplicationLog(RoundWrites round, int partition) {
    this.partition = partition;
    round
        .receipts()
        .forEachSaved(
            (_, receipt) -> {
              latestByToken.merge(receipt.token, receipt, (a, b) -> a.serial > b.serial ? a : b);
              nextSerial = Math.max(nextSerial, receipt.serial + 1);
            });
    afterDeletes = nextSerial;
  }

  long nextSerial() {
    return nextSerial;
  }

  /** Whether the queue may have been deleted since {@link #nextSerial} was this. */
  boolean mayBeDeletedSince(QueueName queue, long began) {
    return began < afterDeletes
        && (isForgotten(began)
            || isChangedSince(subject(new Change.Delete(queue)), began)
            || isChangedSince(subject(new Change.DeleteCrawl(queue.crawl())), began));
  }

  Answer once(RoundWrites round, Command.Once asked, LongSupplier change) {
    Saved earlier = latestByToken.get(asked.token());
    if (earlier != null) {
      return new Answer.Done(earlier.result);
    }
    long subject = subject(asked.change());
    if (isChangedSince(subject, asked.began())) {
      return new Answer.Overtaken(nextSerial);
    } else if (isForgotten(asked.began())) {
      return new Answer.Expired();
    }
    long result = change.getAsLong();
    add(round, asked.token(), result);
    add(round, subject, 0);
    if (asked.change() instanceof Change.Delete
        || asked.change() instanceof Change.DeleteAs
        || asked.change() instanceof Change.DeleteCrawl) {
      afterDeletes = nextSerial;
    }
    return new Answer.Done(result);
  }

  private boolean isChangedSince(long subject, long serial) {
    Saved latest = latestByToken.get(subject);
    return latest != null && latest.serial >= serial;
  }

  private boolean isForgotten(long serial) {
    return serial < nextSerial - KEPT;
  }

  private void add(RoundWrites round, long token, long result) {
    long key = FrontierTables.key(partition, (int) (nextSerial % KEPT));
    round.receipts().get(key).ifPresent(oldest -> latestByToken.remove(oldest.token, oldest));
    Saved receipt = new Saved(nextSerial++, token, result);
    round.receipts().replace(key, receipt);
    latestByToken.put(token, receipt);
  }

  /** The same for two changes of which the later leaves no trace of the earlier. */
  private static long subject(Change change) {
    String subject =
        switch (change) {
          case Change.Delay(var queue, _) -> "delay " + name(queue);
          case Change.Block(var queue, _) -> "block " + name(queue);
          case Change.Limit(var queue, _) -> "limit " + name(queue);
          case Change.Delete(var queue) -> "delete " + name(queue);
          case Change.DeleteAs(var spelt) -> "delete " + name(spelt.asHost());
          case Change.DeleteCrawl(var crawl) -> "crawl " + crawl;
          case Change.DefaultDelay _ -> "default";
          case Change.Activate _ -> "active";
        };
    UUID hash = UUID.nameUUIDFromBytes(subject.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  private static String name(QueueName queue) {
    return queue.crawl().length() + " " + queue.crawl() + queue.key();
  }
}
