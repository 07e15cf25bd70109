package tessera.frontier.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import crawlercommons.urlfrontier.CrawlID;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tessera.api.KeyHash;
import tessera.api.Partitioner;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.HostKeys;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/** Translates between the API's URLs and the job's, and decides which are bad. */
final class Items {
  static final int MOST_KEY_CHARACTERS = HostKeys.MOST_CHARACTERS;
  static final int MOST_URL_CHARACTERS = 16 << 10;
  private static final int MOST_METADATA_BYTES = 256 << 10;
  private static final byte[] NO_METADATA = {};

  /** At three bytes each, within the 4 MiB that a gRPC client takes unless told otherwise. */
  static final int MOST_ID_CHARACTERS = 1 << 20;

  /** A URL in its queue, unless its key is ambiguous, which {@link QueueKeys} settles. */
  record Parsed(Url url, Optional<Completion> completion) {}

  private Items() {}

  /** What an item's acknowledgement names it by; cut short if that could end the stream. */
  static String id(URLItem item) {
    String id = item.getID().isEmpty() ? info(item).getUrl() : item.getID();
    return id.substring(0, Math.min(id.length(), MOST_ID_CHARACTERS));
  }

  /** Empty if the item is bad, and so should not be sent again. */
  static Optional<Parsed> parse(URLItem item) {
    return parse(info(item))
        .map(
            each ->
                item.hasKnown()
                    ? new Parsed(each.url, Optional.of(completion(item, each.url)))
                    : each);
  }

  static Optional<Parsed> parse(URLInfo info) {
    String text = info.getUrl();
    int colon = schemeLength(text);
    if (colon == 0 || text.length() > MOST_URL_CHARACTERS || hasControlCharacter(text)) {
      return Optional.empty();
    }
    String key = info.getKey().isEmpty() ? HostKeys.spelling(text) : info.getKey();
    String crawl = CrawlID.normaliseCrawlID(info.getCrawlID());
    byte[] metadata =
        info.getMetadataCount() == 0
            ? NO_METADATA
            : URLInfo.newBuilder().putAllMetadata(info.getMetadataMap()).build().toByteArray();
    if (key.isEmpty()
        || Math.max(key.length(), crawl.length()) > MOST_KEY_CHARACTERS
        || metadata.length > MOST_METADATA_BYTES) {
      return Optional.empty();
    }
    Url url = new Url(new QueueName(crawl, key), text, metadata);
    boolean isHost = info.getKey().isEmpty() || !HostKeys.isAmbiguous(key);
    return Optional.of(new Parsed(isHost ? url.atHost() : url, Optional.empty()));
  }

  static URLInfo info(Url url) {
    try {
      return URLInfo.newBuilder()
          .mergeFrom(url.metadata())
          .setUrl(url.text())
          .setKey(url.queue().key())
          .setCrawlID(url.queue().crawl())
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** In the form that {@code PutURLs} takes, so that a listing can be loaded into any frontier. */
  static URLItem known(Answer.Listed listed) {
    return URLItem.newBuilder()
        .setKnown(
            KnownURLItem.newBuilder()
                .setInfo(info(listed.url()))
                .setRefetchableFromDate(listed.date()))
        .build();
  }

  private static URLInfo info(URLItem item) {
    return item.hasKnown() ? item.getKnown().getInfo() : item.getDiscovered().getInfo();
  }

  /**
   * A completion is stamped by its content, so that the crawler's own retries are recognised too.
   * The exception is "due at once" with no id, which a crawler may well mean twice in the same
   * words.
   */
  private static Completion completion(URLItem item, Url url) {
    long date = Dates.fromApi(item.getKnown().getRefetchableFromDate());
    boolean hasOwnId = !id(item).equals(url.text());
    int content = stamp(date, hashOfContent(item));
    int formerContent =
        stamp(date, (long) id(item).hashCode() << 32 ^ Arrays.hashCode(url.metadata()));
    boolean distinct = date == Completion.NEVER || date > Dates.today() || hasOwnId;
    int stamp = distinct ? content : ThreadLocalRandom.current().nextInt();
    return new Completion(date, stamp, content, formerContent, hasOwnId);
  }

  private static int stamp(long date, long hash) {
    return (int) Partitioner.mix(Partitioner.mix(date) + hash);
  }

  /** Protobuf fixes no order for a map's entries, so their hashes are added. Saved URLs keep it. */
  private static long hashOfContent(URLItem item) {
    long sum = hash(0, id(item));
    for (var entry : info(item).getMetadataMap().entrySet()) {
      long hash = hash(1, entry.getKey());
      for (String value : entry.getValue().getValuesList()) {
        hash = hash(hash, value);
      }
      sum += hash;
    }
    return sum;
  }

  private static long hash(long before, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Partitioner.mix(Partitioner.mix(before) + KeyHash.of(bytes, 0, bytes.length));
  }

  /** Where the colon after the scheme is, or 0 if there is no scheme or nothing follows it. */
  private static int schemeLength(String url) {
    int colon = url.indexOf(':');
    for (int at = 0; at < colon; at++) {
      char c = url.charAt(at);
      boolean letter = c < 0x80 && Character.isLetter(c);
      if (!letter && (at == 0 || "0123456789+-.".indexOf(c) < 0)) {
        return 0;
      }
    }
    return colon == url.length() - 1 ? 0 : Math.max(colon, 0);
  }

  private static boolean hasControlCharacter(String url) {
    for (int at = 0; at < url.length(); at++) {
      if (url.charAt(at) < ' ' || url.charAt(at) == 0x7f) {
        return true;
      }
    }
    return false;
  }
}
