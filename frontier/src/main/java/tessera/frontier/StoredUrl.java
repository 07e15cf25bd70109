package tessera.frontier;

import java.util.List;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command.Completion;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * A URL as its table holds it.
 *
 * @param scheme which scheme, followed by the queue's key, was cut from the front; or {@link
 *     #WHOLE}
 * @param date that of its last completion
 */
record StoredUrl(int scheme, String rest, byte[] metadata, long date, Completions completions) {
  private static final int WHOLE = -1;
  private static final List<String> SCHEMES = List.of("https://", "http://");

  /** Holds a slot, so that a search goes on to the next. It equals no URL. */
  static final StoredUrl TOMBSTONE = new StoredUrl(WHOLE - 1, "", new byte[0], 0, Completions.NONE);

  static StoredUrl discovered(Url url) {
    String text = url.text();
    String key = url.queue().key();
    for (int scheme = 0; scheme < SCHEMES.size(); scheme++) {
      int host = SCHEMES.get(scheme).length();
      if (text.startsWith(SCHEMES.get(scheme)) && text.startsWith(key, host)) {
        String rest = text.substring(host + key.length());
        return new StoredUrl(scheme, rest, url.metadata(), 0, Completions.NONE);
      }
    }
    return new StoredUrl(WHOLE, text, url.metadata(), 0, Completions.NONE);
  }

  Url in(QueueName queue) {
    return new Url(
        queue, scheme == WHOLE ? rest : SCHEMES.get(scheme) + queue.key() + rest, metadata);
  }

  Answer.Listed listedIn(QueueName queue) {
    return new Answer.Listed(in(queue), neverCompleted() ? Answer.Listed.NEVER_FETCHED : date);
  }

  boolean sameUrl(StoredUrl other) {
    return scheme == other.scheme && rest.equals(other.rest);
  }

  boolean neverCompleted() {
    return completions.marks().length == 0;
  }

  boolean finished() {
    return !neverCompleted() && date == Completion.NEVER;
  }

  /**
   * Whether a completion is surely a repeat, which must change nothing. Without an id of its own, a
   * crawler may mean the same words twice.
   */
  boolean hasApplied(Completion completion) {
    return completion.hasOwnId() && completions.includes(completion);
  }

  /**
   * Whether a completion may have been applied before, and applying it again could free the URL:
   * from a later date, or from the lease of whoever has taken it since.
   */
  boolean endangeredBy(Completion completion, long today) {
    if (completion.date() == Completion.NEVER) {
      return false;
    }
    boolean earlier = finished() || completion.date() < date;
    return completions.includes(completion)
        ? earlier || completion.date() <= today
        : earlier && completions.mayHaveForgotten(completion);
  }

  /**
   * Whether it may have had this very completion, with a date, before. Such a one ends no lease.
   */
  boolean mayBeRepeat(Completion completion) {
    return completion.date() != Completion.NEVER
        && (completions.includes(completion) || completions.mayHaveForgotten(completion));
  }

  StoredUrl completed(Completion completion, byte[] newMetadata, long today) {
    return new StoredUrl(
        scheme, rest, newMetadata, completion.date(), completions.with(completion, today));
  }

  StoredUrl remembering(Completions other) {
    return new StoredUrl(scheme, rest, metadata, date, other);
  }

  /**
   * Of two records of one URL, the one that keeps it away for longer, with the completions of both.
   */
  StoredUrl merge(StoredUrl other) {
    StoredUrl later = finished() || (!other.finished() && date >= other.date) ? this : other;
    return new StoredUrl(
        scheme, rest, later.metadata, later.date, completions.plus(other.completions));
  }

  /** As another queue would hold it. */
  StoredUrl movedTo(Url url) {
    StoredUrl there = discovered(url);
    return new StoredUrl(there.scheme, there.rest, metadata, date, completions);
  }
}
