package tessera.jobs.frontier;

import java.util.Arrays;
import java.util.List;
import tessera.jobs.frontier.Command.Completion;

/**
 * A URL as its table holds it.
 *
 * @param scheme which scheme, followed by the queue's key, was cut from the front; or {@link
 *     #WHOLE}
 * @param date that of its last completion
 * @param stamps those of its last few completions, newest last
 */
record StoredUrl(int scheme, String rest, byte[] metadata, long date, int[] stamps) {
  private static final int WHOLE = -1;
  private static final List<String> SCHEMES = List.of("https://", "http://");
  private static final int REMEMBERED_STAMPS = 4;
  private static final int[] NO_STAMPS = {};

  static StoredUrl discovered(Url url) {
    String text = url.text();
    String key = url.queue().key();
    for (int scheme = 0; scheme < SCHEMES.size(); scheme++) {
      int host = SCHEMES.get(scheme).length();
      if (text.startsWith(SCHEMES.get(scheme)) && text.startsWith(key, host)) {
        String rest = text.substring(host + key.length());
        return new StoredUrl(scheme, rest, url.metadata(), 0, NO_STAMPS);
      }
    }
    return new StoredUrl(WHOLE, text, url.metadata(), 0, NO_STAMPS);
  }

  Url in(QueueName queue) {
    return new Url(
        queue, scheme == WHOLE ? rest : SCHEMES.get(scheme) + queue.key() + rest, metadata);
  }

  boolean sameUrl(StoredUrl other) {
    return scheme == other.scheme && rest.equals(other.rest);
  }

  boolean neverCompleted() {
    return stamps.length == 0;
  }

  boolean finished() {
    return !neverCompleted() && date == Completion.NEVER;
  }

  /**
   * Whether a completion was applied before, and applying it again could free the URL: from a later
   * date, or from the lease of whoever has taken it since.
   */
  boolean endangeredBy(Completion completion, long today) {
    boolean postpones =
        completion.date() == Completion.NEVER
            || (!finished() && completion.date() > today && completion.date() >= date);
    return !postpones
        && Arrays.stream(stamps)
            .anyMatch(stamp -> stamp == completion.stamp() || stamp == completion.content());
  }

  StoredUrl completed(Completion completion, byte[] newMetadata) {
    int oldest = Math.max(0, stamps.length + 1 - REMEMBERED_STAMPS);
    int[] newStamps = Arrays.copyOfRange(stamps, oldest, stamps.length + 1);
    newStamps[newStamps.length - 1] = completion.stamp();
    return new StoredUrl(scheme, rest, newMetadata, completion.date(), newStamps);
  }
}
