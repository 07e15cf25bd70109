package tessera.frontier;

import java.util.Arrays;
import java.util.stream.LongStream;
import tessera.frontier.protocol.Command.Completion;

/**
 * What a URL remembers of its completions, in bounded space. Every one that it ever had is either
 * in {@code marks}, or said never, or has a date no later than {@code forgottenUpTo}.
 *
 * @param marks each a date in the upper half and a stamp in the lower; distinct, and newest last
 */
record Completions(long[] marks, long forgottenUpTo) {
  static final Completions NONE = new Completions(new long[0], Completion.NEVER);

  private static final int NEWEST_KEPT = 8;

  /**
   * Older ones stay until their date alone shows a repeat to be old: until it has passed, and the
   * URL has been given a later one. Forgetting them sooner would put honest dates in doubt. Those
   * whose repeat could still postpone or finish the URL are counted apart, so that no number of
   * fetches pushes them out.
   */
  private static final int MOST_KEPT = 256;

  boolean includes(Completion completion) {
    long sent = mark(completion.date(), completion.stamp());
    long earlierTry = mark(completion.date(), completion.content());
    long formerTry = mark(completion.date(), completion.formerContent());
    return Arrays.stream(marks)
        .anyMatch(mark -> mark == sent || mark == earlierTry || mark == formerTry);
  }

  boolean mayHaveForgotten(Completion completion) {
    return completion.date() != Completion.NEVER
        && ScheduledUrls.held(completion.date()) <= forgottenUpTo;
  }

  /** However often one completion arrives, it takes one place and so pushes no others out. */
  Completions with(Completion completion, long today) {
    long added = mark(completion.date(), completion.stamp());
    long[] all =
        LongStream.concat(Arrays.stream(marks).filter(mark -> mark != added), LongStream.of(added))
            .toArray();
    long next = completion.date() == Completion.NEVER ? Long.MAX_VALUE : completion.date();
    int kept = 0;
    long ahead = Arrays.stream(all).filter(mark -> isAhead(mark, today)).count();
    long forgotten = forgottenUpTo;
    for (int at = 0; at < all.length; at++) {
      long date = all[at] >>> 32;
      int age = all.length - at;
      boolean outdated = date != Completion.NEVER && date <= today && date < next;
      long rank = isAhead(all[at], today) ? ahead-- : age;
      if (age <= NEWEST_KEPT || (rank <= MOST_KEPT && !outdated)) {
        all[kept++] = all[at];
      } else {
        forgotten = Math.max(forgotten, date);
      }
    }
    return new Completions(Arrays.copyOf(all, kept), forgotten);
  }

  private static boolean isAhead(long mark, long today) {
    long date = mark >>> 32;
    return date == Completion.NEVER || date > today;
  }

  /** The next completion trims them to their usual number. */
  Completions plus(Completions other) {
    return new Completions(
        LongStream.concat(Arrays.stream(marks), Arrays.stream(other.marks)).distinct().toArray(),
        Math.max(forgottenUpTo, other.forgottenUpTo));
  }

  private static long mark(long date, int stamp) {
    return FrontierTables.key((int) ScheduledUrls.held(date), stamp);
  }
}
