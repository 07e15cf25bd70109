package tessera.frontier;

import java.util.Arrays;
import java.util.stream.LongStream;
import tessera.frontier.protocol.Command.Completion;

/**
 * What a URL remembers of its completions, in bounded space. Every one that it ever had is either
 * in {@code marks}, or said never, or has a date no later than {@link #forgottenDate}.
 *
 * <p>A mark is <i>ahead</i> if its repeat could still postpone or finish the URL. The last 256 of
 * those stay for good, and older ones for at least a day. Marks have no times of their own.
 * Instead, a row with over 256 notes the hour, and how many marks it has by then; a day later those
 * may go.
 *
 * @param marks each a date in the upper half and a stamp in the lower; distinct, and newest last
 * @param forgottenUpTo from the top: 21 bits for that hour, 11 for that number of marks, and 32 for
 *     the date. The first two are 0 in most rows, and in all before stored format 11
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

  /** A row takes no further mark that is ahead, sooner than forget one within its day. */
  private static final int MOST_AHEAD = 1024;

  private static final long RETENTION_HOURS = 24;
  private static final long SECONDS_PER_HOUR = 3600;
  private static final int COUNT_BITS = 11;
  private static final int MOST_DATED = (1 << COUNT_BITS) - 1;

  private static Completions of(long[] marks, long forgottenDate, long hour, int dated) {
    long note = dated == 0 ? 0 : hour << COUNT_BITS | Math.min(dated, MOST_DATED);
    return new Completions(marks, note << 32 | forgottenDate);
  }

  private long forgottenDate() {
    return forgottenUpTo & 0xffff_ffffL;
  }

  /** How many of the oldest marks had arrived by the end of {@link #hour}. */
  private int dated() {
    return (int) (forgottenUpTo >>> 32) & MOST_DATED;
  }

  private long hour() {
    return forgottenUpTo >>> (32 + COUNT_BITS);
  }

  boolean includes(Completion completion) {
    long sent = mark(completion.date(), completion.stamp());
    long earlierTry = mark(completion.date(), completion.content());
    long formerTry = mark(completion.date(), completion.formerContent());
    return Arrays.stream(marks)
        .anyMatch(mark -> mark == sent || mark == earlierTry || mark == formerTry);
  }

  boolean mayHaveForgotten(Completion completion) {
    return completion.date() != Completion.NEVER
        && ScheduledUrls.held(completion.date()) <= forgottenDate();
  }

  /** However often one completion arrives, it takes one place and so pushes no others out. */
  Completions with(Completion completion, long today) {
    long added = mark(completion.date(), completion.stamp());
    long[] all =
        LongStream.concat(Arrays.stream(marks).filter(mark -> mark != added), LongStream.of(added))
            .toArray();
    int dated = dated();
    for (int at = 0; at < dated(); at++) {
      dated -= marks[at] == added ? 1 : 0;
    }
    long now = ScheduledUrls.held(today) / SECONDS_PER_HOUR;
    int expired = now > hour() + RETENTION_HOURS ? dated : 0;
    long next = completion.date() == Completion.NEVER ? Long.MAX_VALUE : completion.date();
    int kept = 0;
    int datedKept = 0;
    boolean hasSurplus = false;
    long ahead = countAhead(all, today);
    long forgotten = forgottenDate();
    for (int at = 0; at < all.length; at++) {
      long date = all[at] >>> 32;
      int age = all.length - at;
      boolean outdated = date != Completion.NEVER && date <= today && date < next;
      boolean isAhead = isAhead(all[at], today);
      long rank = isAhead ? ahead-- : age;
      boolean isSurplus = isAhead && rank > MOST_KEPT && at >= expired;
      if (age <= NEWEST_KEPT || (rank <= MOST_KEPT && !outdated) || isSurplus) {
        all[kept++] = all[at];
        datedKept += at < dated ? 1 : 0;
        hasSurplus |= isSurplus;
      } else {
        forgotten = Math.max(forgotten, date);
      }
    }
    long[] left = Arrays.copyOf(all, kept);
    return hasSurplus && (datedKept == 0 || expired > 0)
        ? of(left, forgotten, now, kept)
        : of(left, forgotten, hour(), datedKept);
  }

  /** Whether the newest mark is one more than a row may hold. */
  boolean overflows(long today) {
    return marks.length > MOST_AHEAD
        && isAhead(marks[marks.length - 1], today)
        && countAhead(marks, today) > MOST_AHEAD;
  }

  /**
   * Without the newest mark.
   *
   * @param isApplied whether its completion counts all the same, and so is forgotten
   */
  Completions withoutNewest(boolean isApplied) {
    int left = marks.length - 1;
    long forgotten = Math.max(forgottenDate(), isApplied ? marks[left] >>> 32 : 0);
    return of(Arrays.copyOf(marks, left), forgotten, hour(), Math.min(dated(), left));
  }

  private static long countAhead(long[] marks, long today) {
    return Arrays.stream(marks).filter(mark -> isAhead(mark, today)).count();
  }

  private static boolean isAhead(long mark, long today) {
    long date = mark >>> 32;
    return date == Completion.NEVER || date > today;
  }

  /** They count as new, and later completions trim them to their usual number. */
  Completions plus(Completions other) {
    return new Completions(
        LongStream.concat(Arrays.stream(marks), Arrays.stream(other.marks)).distinct().toArray(),
        Math.max(forgottenDate(), other.forgottenDate()));
  }

  private static long mark(long date, int stamp) {
    return FrontierTables.key((int) ScheduledUrls.held(date), stamp);
  }
}
