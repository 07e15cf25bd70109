package tessera.graph.links.share;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.ids.IdCounts;

/**
 * Where links and pages lie among the ids.
 *
 * @param sources the sources of one link in every {@code linksEach}
 * @param pages one page in every {@code pagesEach}, perhaps repeated. Pages are chosen by a hash of
 *     the id, so all workers choose the same ones, and a hub is as likely as any other
 */
public record Sample(long linksEach, long[] sources, long pagesEach, long[] pages) {
  /** What a page costs in a job, in links: it is visited, reset, saved and written. */
  static final int PAGE_COST = 4;

  /** Reached only if the number of links was badly underestimated. */
  private static final int MAX_IDS = 1 << 21;

  public Sample with(Sample other) {
    if (linksEach != other.linksEach) {
      return linksEach < other.linksEach ? halved().with(other) : with(other.halved());
    }
    long[] allPages = distinct(Bits.concatenate(pages, other.pages));
    return new Sample(linksEach, Bits.concatenate(sources, other.sources), pagesEach, allPages)
        .bounded();
  }

  public long estimatePages() {
    return pages.length * pagesEach;
  }

  private Sample bounded() {
    return sources.length + pages.length > MAX_IDS ? halved().bounded() : this;
  }

  private Sample halved() {
    long limit = hashLimit(2 * pagesEach);
    return new Sample(
        2 * linksEach,
        IntStream.range(0, sources.length / 2).mapToLong(i -> sources[2 * i]).toArray(),
        2 * pagesEach,
        Arrays.stream(pages).filter(id -> hash(id) <= limit).toArray());
  }

  private static long[] distinct(long[] ids) {
    Arrays.sort(ids);
    int kept = 0;
    for (long id : ids) {
      if (kept == 0 || ids[kept - 1] != id) {
        ids[kept++] = id;
      }
    }
    return Arrays.copyOf(ids, kept);
  }

  private static long hash(long id) {
    return (id * Bits.GOLDEN) >>> 1;
  }

  private static long hashLimit(long pagesEach) {
    return Long.MAX_VALUE / pagesEach;
  }

  /** Draws a sample from what one lane reads. */
  public static final class Drawing {
    private final long linksEach;
    private final long pagesEach;
    private final long limit;
    private final LongStream.Builder sources = LongStream.builder();
    private final IdCounts pages = new IdCounts();
    private long seen;
    private long drawn;
    private long next;

    public Drawing(long linksEach) {
      this.linksEach = linksEach;
      pagesEach = Math.max(1, linksEach / PAGE_COST);
      limit = hashLimit(pagesEach);
      next = linksEach / 2;
    }

    /**
     * Takes one link from each {@code linksEach}, at a place that varies so that no period can fool
     * it.
     */
    public void addSources(long[] ids, int count) {
      while (next < seen + count) {
        sources.add(ids[(int) (next - seen)]);
        drawn++;
        next = drawn * linksEach + Long.remainderUnsigned(Bits.fold(0, drawn), linksEach);
      }
      seen += count;
    }

    public void addPages(long[] ids, int count) {
      for (int i = 0; i < count; i++) {
        if (hash(ids[i]) <= limit) {
          pages.mention(ids[i]);
        }
      }
    }

    public Sample sample() {
      return new Sample(linksEach, sources.build().toArray(), pagesEach, pages.ascending())
          .bounded();
    }
  }
}
